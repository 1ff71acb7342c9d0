package server

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"

	"golang.org/x/net/http2"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/panics"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/server/httpapi"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/wire"
	"polaris.example/grantd/internal/wire/directstream"
)

// panicLog keeps the lines of a server's log that report a contained panic. Any that a test does not take fail it.
type panicLog struct {
	mutex sync.Mutex
	lines []string
}

func (l *panicLog) Write(line []byte) (int, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if strings.Contains(string(line), panics.LogMessage) {
		l.lines = append(l.lines, string(line))
	}
	return len(line), nil
}

func (l *panicLog) takeLines() (lines []string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	lines, l.lines = l.lines, nil
	return lines
}

// panickingBackend panics in every read, write and stream message, and after it has decided a check of "allowed/panic".
type panickingBackend struct{ *fakeBackend }

func (b panickingBackend) TryChecks(batch *protocol.CheckBatch) bool {
	isDone := b.fakeBackend.TryChecks(batch)
	if batch.Checks[0].Query.Resource == "allowed/panic" {
		panic("check")
	}
	return isDone
}

func (panickingBackend) Read(context.Context, *wire.Caller, func(*queries.Reader, model.Interval) error) error {
	panic("read")
}

func (panickingBackend) Write(context.Context, *wire.Caller, []*pb.Write) ([]*pb.WriteResult, error) {
	panic("write")
}

func (panickingBackend) ObserveCaller(*clock.CallerTimebase, int64) clock.Stamp { panic("stream") }

func TestPanicEndsOnlyItsCallOrConnection(t *testing.T) {
	f := newFixture(t)
	f.options.VerifyToken = func(context.Context, string) (*wire.Caller, *apierror.Error) { panic("token") }
	f.startServer(panickingBackend{f.backend})
	client, ctx := f.newClient("service:a"), t.Context()
	requirePanic := func(cause string) {
		t.Helper()
		// A deferred call can close the connection before the panic is logged.
		var lines []string
		testutil.WaitUntil(t, testTimeout, "the log has the panic "+cause, func() bool {
			lines = f.panics.takeLines()
			return len(lines) > 0
		})
		if !strings.Contains(lines[0], "panic: "+cause) {
			t.Fatalf("the log has %q, expected the panic %q", lines, cause)
		}
		requireValue(f.newClient("service:a").Check(ctx, newCheckRequest("allowed/x")))
		f.waitForUsedBytes(0, 0)
	}

	_, err := client.Check(ctx, newCheckRequest("allowed/panic"))
	requireReason(t, err, apierror.Recovering)
	requirePanic("check")
	_, err = client.ListGrants(ctx, &pb.ListGrantsRequest{})
	requireReason(t, err, apierror.Recovering)
	requirePanic("read")
	statusCode, _ := client.postJSON("/v1/list-grants", "{}")
	testutil.RequireEqual(t, "the status of a JSON read", statusCode, http.StatusServiceUnavailable)
	requirePanic("read")
	_, err = requireValue(pb.NewAuditServiceClient(client.connection).Watch(ctx, &pb.WatchRequest{})).Recv()
	requireReason(t, err, apierror.Recovering)
	requirePanic("read")
	_, err = client.Revoke(ctx, &pb.RevokeRequest{OperationId: testOperationID, GrantId: testGrantID.String()})
	requireReason(t, err, apierror.OutcomeUnknown)
	requirePanic("write")

	stream := requireValue(client.CheckStream(ctx))
	testutil.RequireNoError(t, stream.Send(&pb.CheckStreamRequest{}))
	_, err = stream.Recv()
	requireReason(t, err, apierror.Recovering)
	requirePanic("stream")
	directStream, connection := openDirectStream(t, client, "")
	directStream.sendChecks(1, "allowed/x")
	_, _ = io.Copy(io.Discard, connection)
	requirePanic("stream")
	_, connection = openDirectStream(t, client, "Bearer x")
	_, _ = io.Copy(io.Discard, connection)
	requirePanic("token")

	// The first connection is on grpc-go, and the second on a loop.
	for _, caller := range []*testClient{client, f.newClient("service:a")} {
		if _, err := caller.Check(metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer x"), newCheckRequest("allowed/x")); err == nil {
			t.Error("a check succeeded although the verification of its token panicked")
		}
		requirePanic("token")
	}
}

func TestEveryKindOfCallCanBeResetAtEveryStage(t *testing.T) {
	f := startFixture(t)
	type call struct {
		address, protocol string
		parts             [][]byte
	}
	directCall := [][]byte{directstream.AppendMessage(nil, nil), directstream.AppendMessage(nil,
		requireValue((&pb.CheckStreamRequest{FirstId: 1, Checks: []*pb.CheckRequest{newCheckRequest("waiting/x")}}).MarshalVT()))}
	calls := []call{{f.grpcAddress, directstream.Protocol, directCall}, {f.grpcAddress, directstream.FeedProtocol, directCall}}
	paths := []string{
		healthpb.Health_Check_FullMethodName, healthpb.Health_Watch_FullMethodName,
		pb.AdminService_GetStatus_FullMethodName, pb.AuditService_Watch_FullMethodName,
	}
	for _, name := range []string{"Check", "BatchCheck", "CheckStream", "Revoke", "BatchWrite", "ListGrants"} {
		paths = append(paths, "/"+pb.PermissionService_ServiceDesc.ServiceName+"/"+name)
		head := fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: grantd\r\nContent-Length: %d\r\n\r\n", httpapi.GetMethodPath(name), len(plainCheck))
		calls = append(calls, call{strings.TrimPrefix(f.httpURL, "https://"), "http/1.1", [][]byte{head, []byte(plainCheck), head}})
	}
	for _, path := range paths {
		script := newFrameScript()
		_, _ = script.Write([]byte(http2.ClientPreface))
		_ = script.WriteSettings()
		streamID, message := script.openStream(listCallHeaders(path)), encodeGRPCMessage(newCheckRequest("waiting/x"))
		_ = script.WriteData(streamID, false, message[:7])
		_ = script.WriteData(streamID, true, message[7:])
		_ = script.WriteRSTStream(streamID, http2.ErrCodeCancel)
		calls = append(calls, call{f.grpcAddress, "h2", script.frames})
	}
	for _, client := range []*testClient{f.newClientWithChain(), f.newClient("service:a")} {
		for _, next := range calls {
			config := client.tlsConfig.Clone()
			config.NextProtos = []string{next.protocol}
			var input []byte
			for _, part := range next.parts {
				input = append(input, part...)
				for _, lingerSeconds := range []int{0, -1} {
					connection := requireValue(tls.Dial("tcp", next.address, config))
					requireValue(connection.Write(input))
					socket := connection.NetConn().(*net.TCPConn)
					_, _ = socket.SetLinger(lingerSeconds), socket.Close()
				}
			}
		}
	}
	requireValue(f.newClient("service:a").Check(t.Context(), newCheckRequest("allowed/x")))
	close(f.backend.resumeWaiters)
	f.waitForUsedBytes(0, 0)
}
