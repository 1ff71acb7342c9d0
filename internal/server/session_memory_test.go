package server

import (
	"context"
	"math"
	"strings"
	"testing"

	"golang.org/x/net/http2"
	"google.golang.org/protobuf/types/known/structpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/server/rpc"
	"polaris.example/grantd/internal/server/session"
)

// confirmingBackend answers each request of a session stream with an update for each registration, and a confirmation.
type confirmingBackend struct{ rpc.Backend }

func (confirmingBackend) ServeSessions(_ context.Context, _ session.Credentials, transport session.Transport) error {
	for {
		request, err := transport.Recv()
		if err != nil {
			return err
		}
		response := &pb.SessionStreamResponse{Confirmation: &pb.Interval{}}
		for _, registration := range request.Registrations {
			response.Updates = append(response.Updates, &pb.SessionUpdate{Id: registration.Id})
		}
		if err := transport.Send(response); err != nil {
			return err
		}
	}
}

func startSessionFixture(t *testing.T) *fixture {
	return startFixture(t, func(s *Server) { s.API.Backend = confirmingBackend{s.API.Backend} })
}

func newRegistrations(count int) *pb.SessionStreamRequest {
	request := &pb.SessionStreamRequest{RemovedIds: []uint64{1, 2}}
	for index := range count {
		request.Registrations = append(request.Registrations, &pb.SessionRegistration{Id: uint64(index)})
	}
	return request
}

func TestSessionRequestStaysChargedUntilItsConfirmationIsRead(t *testing.T) {
	const registrationCount, minChargedBytes = 2000, 2000 * 200
	f := startSessionFixture(t)
	connection, script := f.dialFrames(f.newClient("service:a"), emptyStreamWindow), newFrameScript()
	defer connection.Close()
	streamID := script.openStream(listCallHeaders(pb.SessionService_SessionStream_FullMethodName))
	_ = script.WriteData(streamID, false, encodeGRPCMessage(newRegistrations(registrationCount)))
	connection.sendBytes(script.takeBytes())
	readFrameOfType[*http2.MetaHeadersFrame](connection)
	f.waitForUsedBytes(minChargedBytes, math.MaxInt)
	testutil.RequireNoError(t, connection.framer.WriteWindowUpdate(streamID, 1<<20))
	f.waitForUsedBytes(1, minChargedBytes/8)

	_ = script.WriteSettings(emptyStreamWindow)
	streamID = script.openStream(listCallHeaders(pb.SessionService_SessionStream_FullMethodName))
	_ = script.WriteData(streamID, false, encodeGRPCMessage(newRegistrations(registrationCount)))
	connection.sendBytes(script.takeBytes())
	f.waitForUsedBytes(minChargedBytes, math.MaxInt)
	_ = connection.Close()
	f.waitForUsedBytes(0, 0)
}

func TestSessionRequestsHaveTheLimitsOfChecks(t *testing.T) {
	sessions := pb.NewSessionServiceClient(startSessionFixture(t).newClient("service:a").connection)
	sendRequest := func(request *pb.SessionStreamRequest) error {
		stream := requireValue(sessions.SessionStream(t.Context()))
		testutil.RequireNoError(t, stream.Send(request))
		_, err := stream.Recv()
		return err
	}
	testutil.RequireNoError(t, sendRequest(newRegistrations(model.MaxSessionRegistrationCount)))
	requireReason(t, sendRequest(newRegistrations(model.MaxSessionRegistrationCount+1)), apierror.LimitExceeded)
	for _, depth := range []int{100, 2000} {
		request, nested := newRegistrations(1), &structpb.Struct{}
		testutil.RequireNoError(t, nested.UnmarshalJSON([]byte(`{"a":`+strings.Repeat("[", depth)+strings.Repeat("]", depth)+"}")))
		request.Registrations[0].Check = &pb.CheckRequest{Context: nested}
		requireReason(t, sendRequest(request), apierror.LimitExceeded)
	}
	unknown := newRegistrations(1)
	unknown.ProtoReflect().SetUnknown([]byte{15 << 3, 1})
	requireReason(t, sendRequest(unknown), apierror.InvalidArgument)
}
