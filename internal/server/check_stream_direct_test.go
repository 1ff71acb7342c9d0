package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/pki"
	"polaris.example/grantd/internal/server/codec"
	"polaris.example/grantd/internal/server/rpc"
	"polaris.example/grantd/internal/wire"
	"polaris.example/grantd/internal/wire/directstream"
)

type directClientStream struct {
	*directstream.Stream
	connection *tls.Conn
}

func (s directClientStream) Send(request *pb.CheckStreamRequest) error {
	return s.SendMessage(requireValue(request.MarshalVT()))
}

func (s directClientStream) Recv() (*pb.CheckStreamResponse, error) {
	message, err := s.ReceiveMessage(rpc.MaxBatchRequestBytes)
	response := &pb.CheckStreamResponse{}
	return response, errors.Join(err, response.UnmarshalVT(message))
}

func openDirectStream(t *testing.T, client *testClient, authorization string) (testStream, *tls.Conn) {
	config := client.tlsConfig.Clone()
	config.NextProtos = []string{directstream.Protocol}
	connection := requireValue(tls.Dial("tcp", client.connection.Target(), config))
	t.Cleanup(func() { _ = connection.Close() })
	stream := directClientStream{directstream.New(connection), connection}
	testutil.RequireNoError(t, stream.SendMessage([]byte(authorization)))
	return testStream{stream, t}, connection
}

func TestDirectStreamAnswersAroundAWaitingCheck(t *testing.T) {
	f := startFixture(t)
	stream, _ := openDirectStream(t, f.newClient("service:a"), "")
	stream.sendChecks(1, "allowed/x", "waiting/x", "a//b")
	stream.requireResults("1 ALLOWED", "3 INVALID_ARGUMENT")
	// This message overwrites the buffer in which the waiting check arrived.
	stream.sendChecks(4, "otherxx/x", "otherxx/x")
	stream.requireResults("4 NO_GRANT", "5 NO_GRANT")
	close(f.backend.resumeWaiters)
	stream.requireResults("2 ALLOWED")
}

func TestDirectStreamAnswersEveryCheckOfMessagesOfAnySize(t *testing.T) {
	f := startFixture(t)
	close(f.backend.resumeWaiters)
	stream, _ := openDirectStream(t, f.newClient("service:a"), "")
	segments := []string{"allowed/", "other/", "waiting/"}
	reasons := []pb.Reason{pb.Reason_ALLOWED, pb.Reason_NO_GRANT, pb.Reason_ALLOWED}
	// The sizes surround a slice, a TLS record, and the largest frame that a loop buffers.
	var checkCount uint64
	for _, messageCheckCount := range []int{1, 64, 65, 500, 3000, 1, codec.MaxBatchItems, 2} {
		firstID, resources := 1+checkCount, make([]string, messageCheckCount)
		for index := range resources {
			checkCount++
			resources[index] = fmt.Sprintf("%s%020d", segments[checkCount%3], checkCount)
		}
		stream.sendChecks(firstID, resources...)
	}
	for isAnswered := map[uint64]bool{}; uint64(len(isAnswered)) < checkCount; {
		for _, result := range requireValue(stream.Recv()).GetResults() {
			if isAnswered[result.GetId()] || result.GetReason() != reasons[result.GetId()%3] {
				t.Fatalf("the result %v is wrong or repeated", result)
			}
			isAnswered[result.GetId()] = true
		}
	}
	f.waitForUsedBytes(4<<10, 4<<10)
}

func TestDirectStreamFollowsTheCAFile(t *testing.T) {
	f := startFixture(t)
	stream, _ := openDirectStream(t, f.newClient("service:a"), "")
	var err error
	sendCheck := func() bool {
		stream.sendChecks(1, "allowed/x")
		_, err = stream.Recv()
		return err != nil
	}
	sendCheck()
	testutil.RequireNoError(t, err)
	f.writeTLSFiles(requireValue(pki.NewAuthority("other")))
	testutil.WaitUntil(t, testTimeout, "the stream ends", sendCheck)
	requireReason(t, err, apierror.Unauthenticated)
}

func TestDirectStreamAuthenticatesItsCaller(t *testing.T) {
	f := startFixture(t, func(s *Server) {
		s.authenticator.VerifyToken = func(_ context.Context, token string) (*wire.Caller, *apierror.Error) {
			if token != "valid" {
				return nil, apierror.New(apierror.Unauthenticated, "the token is invalid")
			}
			return &wire.Caller{Subject: "user:alice", NotAfterUnixNanos: math.MaxInt64}, nil
		}
	})
	for authorization, expected := range map[string]string{
		"":              apierror.Unauthenticated,
		"Bearer forged": apierror.Unauthenticated,
		strings.Repeat("x", rpc.MaxHeaderBytes+1): apierror.InvalidArgument,
	} {
		stream, _ := openDirectStream(t, f.newClientWithChain(), authorization)
		stream.sendChecks(1, "allowed/x")
		_, err := stream.Recv()
		requireReason(t, err, expected)
	}
	stream, _ := openDirectStream(t, f.newClientWithChain(), "Bearer valid")
	stream.sendChecks(1, "allowed/x")
	stream.requireResults("1 ALLOWED")
}

func TestInvalidInputEndsDirectStreamWithItsCause(t *testing.T) {
	client := startFixture(t).newClient("service:a")
	stream, _ := openDirectStream(t, client, "")
	stream.sendChecks(1, make([]string, codec.MaxBatchItems+1)...)
	_, err := stream.Recv()
	requireReason(t, err, apierror.LimitExceeded)

	stream, connection := openDirectStream(t, client, "")
	requireValue(io.WriteString(connection, "GET / HTTP/1.1\r\n\r\n"))
	_, err = stream.Recv()
	requireReason(t, err, apierror.InvalidArgument)
}

func TestClosedDirectStreamReleasesItsMemory(t *testing.T) {
	f := startFixtureWithMemory(t, 40<<10) // A stream holds 4 KiB.
	client := f.newClient("service:a")
	isAdmitted := func() bool {
		stream, connection := openDirectStream(t, client, "")
		defer connection.Close()
		stream.sendChecks(1)
		_, err := stream.Recv()
		return err == nil
	}
	stream, connection := openDirectStream(t, client, "")
	stream.sendChecks(1, "waiting/x")
	testutil.WaitUntil(t, testTimeout, "the check waits", func() bool { return f.backend.waiterCount.Load() == 1 })
	second, _ := openDirectStream(t, client, "")
	second.sendChecks(1)
	requireValue(second.Recv())
	if isAdmitted() {
		t.Fatal("a third stream of the caller was admitted, expected OVERLOADED")
	}
	testutil.RequireNoError(t, connection.Close())
	testutil.WaitUntil(t, testTimeout, "a new stream is admitted", isAdmitted)
}

func TestStoppingServerEndsDirectStreams(t *testing.T) {
	f := startFixture(t)
	stream, _ := openDirectStream(t, f.newClient("service:a"), "")
	stream.sendChecks(1, "waiting/x")
	testutil.WaitUntil(t, testTimeout, "the check waits", func() bool { return f.backend.waiterCount.Load() == 1 })
	f.stopServer()
	_, err := stream.Recv()
	if err == nil {
		// The check's result may precede the end.
		_, err = stream.Recv()
	}
	// The handler names the cause if the drain began before it waited for the next message.
	if !errors.Is(err, io.ErrUnexpectedEOF) {
		requireReason(t, err, apierror.ShuttingDown)
	}
}
