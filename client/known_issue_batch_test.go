package client_test

import (
	"fmt"
	"testing"
	"time"

	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
)

func TestKnownIssueBatchCheckDeniesIfEveryCallStalls(t *testing.T) {
	reason := checkBatchWithStalls(t, true, 100*time.Millisecond)
	testutil.ExpectFailure(t, "VALIDITY_UNCERTAIN", func() error {
		if reason != client.Allowed {
			return fmt.Errorf("got %v, expected ALLOWED", reason)
		}
		return nil
	})
}
