package server

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/server/codec"
)

// clientStream is the client's side of either transport.
type clientStream interface {
	Send(*pb.CheckStreamRequest) error
	Recv() (*pb.CheckStreamResponse, error)
}

type testStream struct {
	clientStream
	t *testing.T
}

func openStream(t *testing.T, client *testClient) testStream {
	return testStream{requireValue(client.CheckStream(t.Context())), t}
}

func (s testStream) sendChecks(firstID uint64, resources ...string) {
	s.t.Helper()
	request := &pb.CheckStreamRequest{FirstId: firstID, CallerNanos: int64(firstID)}
	for _, resource := range resources {
		request.Checks = append(request.Checks, newCheckRequest(resource))
	}
	if err := s.Send(request); err != nil && !errors.Is(err, io.EOF) {
		s.t.Fatal(err)
	}
}

// requireResults receives one response, whose results must be expected in the form "ID REASON".
func (s testStream) requireResults(expected ...string) *pb.CheckStreamResponse {
	s.t.Helper()
	response := requireValue(s.Recv())
	var actual []string
	for _, result := range response.GetResults() {
		actual = append(actual, fmt.Sprint(result.GetId(), " ", cmp.Or(result.GetError().GetReason(), result.GetReason().String())))
	}
	if !slices.Equal(actual, expected) {
		s.t.Fatalf("results = %q, expected %q", actual, expected)
	}
	return response
}

func TestWaitingCheckDelaysNoOther(t *testing.T) {
	f := startFixture(t)
	stream := openStream(t, f.newClient("service:a"))
	// Requests over 1 KiB arrive in pooled buffers, which later requests overwrite.
	padding := strings.Repeat("x", 1500)
	stream.sendChecks(1, "allowed/x", "waiting/"+padding, "a//b", "failing/x", "other")
	stream.requireResults("1 ALLOWED", "3 INVALID_ARGUMENT", "4 NO_QUORUM", "5 NO_GRANT")
	for range 20 {
		stream.sendChecks(6, padding+"x")
		stream.requireResults("6 NO_GRANT")
	}
	if err := stream.clientStream.(grpc.ClientStream).CloseSend(); err != nil {
		t.Fatal(err)
	}
	close(f.backend.resumeWaiters)
	if response := stream.requireResults("2 ALLOWED"); response.GetIndex() != 11 || response.GetLatestUnixNanos() != 2e9 {
		t.Errorf("response = %v, expected index 11 and latest 2 s", response)
	}
	if _, err := stream.Recv(); !errors.Is(err, io.EOF) {
		t.Errorf("after the last result: %v, expected EOF", err)
	}
}

func TestHeartbeatReportsReadiness(t *testing.T) {
	f := startFixture(t)
	stream := openStream(t, f.newClient("service:a"))
	stream.sendChecks(42)
	stream.requireResults()
	if stamp := f.backend.lastStamp.Load(); stamp != 42 {
		t.Errorf("the backend observed the stamp %d, expected 42", stamp)
	}
	f.backend.readiness.Store(errNoQuorum)
	stream.sendChecks(43)
	stream.requireResults("0 NO_QUORUM")
}

func TestOversizedMessageEndsStream(t *testing.T) {
	stream := openStream(t, startFixture(t).newClient("service:a"))
	stream.sendChecks(1, make([]string, codec.MaxBatchItems+1)...)
	_, err := stream.Recv()
	requireReason(t, err, apierror.LimitExceeded)
}

func TestWaitingChecksAreShedPerCaller(t *testing.T) {
	const waitingCount = 9
	f := startFixtureWithMemory(t, 160<<10) // A waiting check holds 4.3 KiB.
	noisyClient := f.newClient("service:noisy")
	noisy := openStream(t, noisyClient)
	for id := range uint64(waitingCount + 1) {
		noisy.sendChecks(1+id, "waiting/x")
	}
	noisy.requireResults("10 OVERLOADED")
	noisy.sendChecks(11, "allowed/a", "allowed/b")
	noisy.requireResults("11 ALLOWED", "12 ALLOWED")
	request := &pb.BatchCheckRequest{Checks: slices.Repeat([]*pb.CheckRequest{newCheckRequest("allowed/x")}, 10)}
	_, err := noisyClient.BatchCheck(t.Context(), request)
	requireReason(t, err, apierror.Overloaded)

	quiet := openStream(t, f.newClient("service:quiet"))
	quiet.sendChecks(1, "waiting/x", "allowed/x")
	quiet.requireResults("2 ALLOWED")
	close(f.backend.resumeWaiters)
	quiet.requireResults("1 ALLOWED")
}

func TestStoppingServerEndsStreams(t *testing.T) {
	f := startFixture(t)
	stream := openStream(t, f.newClient("service:a"))
	stream.sendChecks(1, "waiting/x")
	testutil.WaitUntil(t, testTimeout, "the check waits", func() bool { return f.backend.waiterCount.Load() == 1 })
	f.stopServer()
	if _, err := stream.Recv(); err == nil || !apierror.From(err).IsRetryable() {
		t.Errorf("error = %v, expected UNAVAILABLE", err)
	}
}
