package server

import (
	"context"
	"sync"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

func TestRevokePassesThousandsOfCallsOnAConnectionThatHasWritten(t *testing.T) {
	t.Parallel()
	const callCount = 2000
	f := startFixture(t)
	client, revocation := f.newClient("user:admin"), &pb.RevokeRequest{OperationId: testOperationID, GrantId: testGrantID.String()}
	requireValue(client.Revoke(t.Context(), revocation))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	for range callCount {
		calls.Go(func() { _, _ = client.Check(ctx, newCheckRequest("waiting/x")) })
	}
	testutil.WaitUntil(t, testTimeout, "every call waits", func() bool { return f.backend.waiterCount.Load() >= callCount })
	requireValue(client.Revoke(ctx, revocation))
}
