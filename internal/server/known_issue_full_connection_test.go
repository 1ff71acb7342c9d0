package server

import (
	"context"
	"sync"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

func TestKnownIssueRevokeWaitsOnAConnectionWithoutAFreeStream(t *testing.T) {
	const maxStreamCount = 1024
	f := startFixture(t)
	client := f.newClient("user:admin")
	checkContext, cancelChecks := context.WithCancel(t.Context())
	var checks sync.WaitGroup
	defer checks.Wait()
	defer cancelChecks()
	for range maxStreamCount {
		checks.Go(func() { _, _ = client.Check(checkContext, newCheckRequest("waiting/x")) })
	}
	testutil.WaitUntil(t, testTimeout, "every check waits", func() bool { return f.backend.waiterCount.Load() >= maxStreamCount })
	testutil.ExpectFailure(t, "DeadlineExceeded", func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		_, err := client.Revoke(ctx, &pb.RevokeRequest{OperationId: testOperationID, GrantId: testGrantID.String()})
		return err
	})
}
