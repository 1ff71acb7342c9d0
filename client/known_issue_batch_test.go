package client_test

import (
	"fmt"
	"testing"

	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
)

func TestKnownIssueBatchCheckDeniesAfterTwoSlowExplains(t *testing.T) {
	reason := checkBatchWithStalls(t, 2)
	testutil.ExpectFailure(t, "VALIDITY_UNCERTAIN", func() error {
		if reason != client.Allowed {
			return fmt.Errorf("got %v, expected ALLOWED", reason)
		}
		return nil
	})
}
