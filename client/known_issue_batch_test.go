package client

import (
	"fmt"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

// After its last repeated round, BatchCheck turns an allow into a denial while the grant may still be valid.
func TestKnownIssueBatchCheckDeniesBeforeAReplicaWould(t *testing.T) {
	const remainingValidity, responseDelay = 400 * time.Millisecond, 450 * time.Millisecond
	decidedAt := time.Unix(1_800_000_000, 0)
	decision := Decision{Allowed: true, Reason: Allowed, Earliest: decidedAt, Latest: decidedAt, ExpiresAt: decidedAt.Add(remainingValidity)}
	listExpiringAllows([]*batchEntry{{decision: &decision, hasLatestExpiry: true}}, responseDelay, 0, true)
	testutil.ExpectFailure(t, "VALIDITY_UNCERTAIN", func() error {
		if !decision.Allowed {
			return fmt.Errorf("the decision became %s without a replica's denial", decision.Reason)
		}
		return nil
	})
}
