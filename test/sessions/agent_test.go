package sessions

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/test/harness"
)

// A stream ends with a retryable error whenever its replica cannot decide, which a busy test machine can cause at any time.
func TestAgentForwardsASessionStream(t *testing.T) {
	t.Parallel()
	cluster := harness.GetSharedCluster(t)
	sessions := pb.NewSessionServiceClient(harness.StartAgent(t, cluster, "sessions", "a").GRPC)
	harness.WaitUntil(t, func() error {
		err := newFixture(t, cluster).followForwardedStream(sessions)
		if err != nil && !isUndecided(err) {
			t.Fatal(err)
		}
		return err
	})
}

// isUndecided reports whether err is a replica's refusal for lack of clock evidence, a quorum or progress. No agent causes those.
func isUndecided(err error) bool {
	reason := client.AsError(err).Reason
	return strings.HasPrefix(reason, "CLOCK_") ||
		slices.Contains([]string{client.ReasonNoQuorum, client.ReasonLagging, client.ReasonRecovering, client.ReasonDecisionPending}, reason)
}

// followForwardedStream returns the first unexpected error of a stream, and fails the test at a wrong response.
func (f *fixture) followForwardedStream(sessions pb.SessionServiceClient) error {
	t := f.t
	shorter, longer := f.grantAccess(time.Hour), f.grantAccess(2*time.Hour)
	registration := &pb.SessionRegistration{
		Id: 1, Check: &pb.CheckRequest{Subject: f.query.Subject, Action: f.query.Action, Resource: f.query.Resource},
	}
	openStream := func(registrations ...*pb.SessionRegistration) pb.SessionService_SessionStreamClient {
		stream, err := sessions.SessionStream(harness.NewContext(t))
		harness.RequireNoError(t, err)
		_ = stream.Send(&pb.SessionStreamRequest{Registrations: registrations}) // Recv returns the error of a failed stream.
		return stream
	}
	stream := openStream(registration)
	for _, step := range []struct {
		// last is nil at the end of the access.
		revoked, last  *pb.Grant
		expectedReason pb.Reason
	}{{nil, longer, client.Allowed}, {longer, shorter, client.Allowed}, {shorter, nil, client.Revoked}} {
		if step.revoked != nil {
			f.revokeGrant(step.revoked)
		}
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		testutil.RequireEqual(t, "has a confirmation", response.GetConfirmation() != nil, step.revoked == nil)
		testutil.RequireEqual(t, "reason", response.GetUpdates()[0].GetReason(), step.expectedReason)
		testutil.RequireEqual(t, "expiry", response.GetUpdates()[0].GetExpiresAtUnixNanos(), step.last.GetExpiresAt().AsTime().UnixNano())
	}
	harness.RequireNoError(t, stream.CloseSend())
	_, err := stream.Recv()
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	testutil.RequireEqual(t, "the stream ends without an error", errors.Is(err, io.EOF), true)
	_, err = openStream(registration, registration).Recv()
	if err != nil && client.AsError(err).IsRetryable() {
		return err
	}
	testutil.RequireEqual(t, "error of a repeated ID", client.AsError(err).Reason, client.ReasonInvalidArgument)
	return nil
}
