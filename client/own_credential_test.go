package client_test

import (
	"context"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/model/apierror"
)

// The write ends the caller's own credential, so b1 refuses the hedge before a1 acknowledges the first attempt.
func TestRefusedHedgeDoesNotHideTheResultOfAWrite(t *testing.T) {
	const checkTimeout = 4 * time.Second
	for writeDuration, expectedReason := range map[time.Duration]string{time.Second: "", time.Hour: client.ReasonOutcomeUnknown} {
		runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
			cluster.config.CheckTimeout = checkTimeout
			hedges := &revokeScript{errors: []error{apierror.New(apierror.Unauthenticated, "the token is revoked")}}
			cluster.addReplica("a1").onRevoke = func(ctx context.Context, _ *pb.RevokeRequest) error { return wait.Sleep(ctx, writeDuration) }
			cluster.addReplica("b1").onRevoke = hedges.handleRevoke
			sdk := cluster.newReadyClient()
			time.Sleep(time.Second)
			sentAt := time.Now()
			_, err := sdk.Revoke(t.Context(), &pb.RevokeRequest{GrantId: "g"})
			testutil.RequireEqual(t, "count of hedged operations", len(hedges.listDistinctIDs()), 1)
			if expectedReason == "" {
				testutil.RequireNoError(t, err)
				return
			}
			requireReason(t, err, expectedReason)
			testutil.RequireEqual(t, "whether the write ended before its own timeout", time.Since(sentAt) < 2*checkTimeout, true)
		})
	}
}
