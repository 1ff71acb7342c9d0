package grpcapi

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/authn"
)

func (s *Server) serveSessionStream(_ any, stream grpc.ServerStream) error {
	presented := getCredentials(stream.Context())
	defer findOpenStream(stream.Context()).startLastTransfer()
	return s.runHandler(stream.Context(), admission.Watch, func(ctx context.Context) error {
		endStreamWithToken(ctx, authn.GetCaller(ctx))
		return s.api.Backend.ServeSessions(ctx, presented, sessionTransport{ctx: ctx, stream: stream, admission: s.api.Admission})
	})
}

// sessionTransport is the session.Transport of a SessionStream call.
type sessionTransport struct {
	ctx       context.Context
	stream    grpc.ServerStream
	admission *admission.Controller
}

// Recv has an admission.Request of its own, because it runs beside the call's handler and can outlast it.
// That stays charged for the decoded request, and so for the updates that answer it, until its confirmation is sent.
func (t sessionTransport) Recv() (*pb.SessionStreamRequest, error) {
	charge, failure := t.admission.StartRequest(authn.GetCaller(t.ctx).GetSubject(), admission.Session)
	defer charge.Finish()
	if failure != nil {
		return nil, failure
	}
	request := &pb.SessionStreamRequest{}
	if err := decodeLimitedMessage(admission.WithRequest(t.ctx, &charge), request, model.MaxSessionRequestBytes); err != nil {
		return nil, err
	}
	findOpenStream(t.ctx).countRequest(&charge, len(request.Registrations)+len(request.RemovedIds) > 0)
	return request, nil
}

func (t sessionTransport) Send(response *pb.SessionStreamResponse) error {
	encoded, err := response.MarshalVT()
	if err != nil {
		return err
	}
	// A refusal would end sessions that are registered. The charge makes the caller's further streams and sessions fail instead.
	request := admission.FindRequest(t.ctx)
	request.ReleaseMemory()
	if backlogBytes := findOpenStream(t.ctx).countResponse(len(encoded), response.Confirmation != nil); backlogBytes > 0 {
		_ = request.AddMemory(min(backlogBytes, writeQuotaBytes))
	}
	return t.stream.SendMsg(mem.Buffer(mem.SliceBuffer(encoded)))
}
