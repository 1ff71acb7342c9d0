package sessions

import (
	"errors"
	"io"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/test/harness"
)

func TestAgentForwardsASessionStream(t *testing.T) {
	t.Parallel()
	f := newFixture(t, harness.GetSharedCluster(t))
	shorter, longer := f.grantAccess(time.Hour), f.grantAccess(2*time.Hour)
	sessions := pb.NewSessionServiceClient(harness.StartAgent(t, f.cluster, "sessions", "a").GRPC)
	registration := &pb.SessionRegistration{
		Id: 1, Check: &pb.CheckRequest{Subject: f.query.Subject, Action: f.query.Action, Resource: f.query.Resource},
	}
	openStream := func(registrations ...*pb.SessionRegistration) pb.SessionService_SessionStreamClient {
		stream, err := sessions.SessionStream(harness.NewContext(t))
		harness.RequireNoError(t, err)
		harness.RequireNoError(t, stream.Send(&pb.SessionStreamRequest{Registrations: registrations}))
		return stream
	}
	stream := openStream(registration)
	// requireUpdate takes nil for the end of the access.
	requireUpdate := func(expectedReason pb.Reason, last *pb.Grant, expectsConfirmation bool) {
		t.Helper()
		response, err := stream.Recv()
		harness.RequireNoError(t, err)
		testutil.RequireEqual(t, "has a confirmation", response.GetConfirmation() != nil, expectsConfirmation)
		testutil.RequireEqual(t, "reason", response.GetUpdates()[0].GetReason(), expectedReason)
		testutil.RequireEqual(t, "expiry", response.GetUpdates()[0].GetExpiresAtUnixNanos(), last.GetExpiresAt().AsTime().UnixNano())
	}
	requireUpdate(client.Allowed, longer, true)
	f.revokeGrant(longer)
	requireUpdate(client.Allowed, shorter, false)
	f.revokeGrant(shorter)
	requireUpdate(client.Revoked, nil, false)
	harness.RequireNoError(t, stream.CloseSend())
	_, err := stream.Recv()
	testutil.RequireEqual(t, "the stream ends without an error", errors.Is(err, io.EOF), true)
	_, err = openStream(registration, registration).Recv()
	testutil.RequireEqual(t, "error of a repeated ID", client.AsError(err).Reason, client.ReasonInvalidArgument)
}
