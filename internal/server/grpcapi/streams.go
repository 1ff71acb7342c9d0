package grpcapi

import (
	"cmp"
	"context"
	"math"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/server/codec"
	"polaris.example/grantd/internal/server/rpc"
	"polaris.example/grantd/internal/server/watch"
)

func (s *Server) serveCheckStream(_ any, stream grpc.ServerStream) error {
	ctx := stream.Context()
	// The buffers of one stream count as those of its connection.
	connection, tracked := getConnection(ctx), findOpenStream(ctx)
	tracked.setChargedBytes(math.MaxInt)
	defer tracked.endHandler()
	defer tracked.startTransfer()
	defer connection.checkStreamCount.Add(-1)
	if connection.checkStreamCount.Add(1) > 1 {
		buffers, err := s.api.Admission.StartRequest(connection.socket.GetSubject(), admission.Session)
		defer buffers.Finish()
		if err = cmp.Or(err, tracked.chargeHead(&buffers), buffers.AddMemory(streamWindowBytes)); err != nil {
			return s.api.Metrics.ReportError(err)
		}
	}
	caller, err := getCredentials(ctx).IdentifyCaller(ctx)
	if err != nil {
		return s.api.Metrics.ReportError(err)
	}
	endStreamWithToken(ctx, caller)
	transport := streamTransport{newMessageReceiver(ctx, rpc.MaxBatchRequestBytes), stream}
	defer transport.freeMessage()
	return s.api.Metrics.ReportError(s.api.Checks.ServeStream(ctx, transport, getCredentials(ctx)))
}

// streamTransport is the check.Transport of a CheckStream call.
type streamTransport struct {
	*messageReceiver
	stream grpc.ServerStream
}

func (t streamTransport) SendMessage(message []byte) {
	_ = t.stream.SendMsg(mem.Copy(message, messagePool))
}

func (s *Server) serveWatch(_ any, stream grpc.ServerStream) error {
	presented := getCredentials(stream.Context())
	defer findOpenStream(stream.Context()).startTransfer()
	return s.runHandler(stream.Context(), admission.Watch, func(ctx context.Context) error {
		endStreamWithToken(ctx, authn.GetCaller(ctx))
		receiver, request := newMessageReceiver(ctx, rpc.MaxRequestBytes), &pb.WatchRequest{}
		data, err := receiver.receiveRequest(ctx, admission.FindRequest(ctx))
		if err == nil {
			err = rpc.DecodeCharged(ctx, admission.FindRequest(ctx), codec.Protobuf{}, data, request)
		}
		if receiver.freeMessage(); err != nil {
			return err
		}
		return s.api.Backend.Watch(ctx, presented, request, func(page *watch.Page) error {
			encoded, err := page.EncodeProtobuf()
			if err != nil {
				return err
			}
			return stream.SendMsg(mem.Buffer(mem.SliceBuffer(encoded)))
		})
	})
}
