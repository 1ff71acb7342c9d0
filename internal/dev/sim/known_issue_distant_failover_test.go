//go:build integration

package sim

import (
	"fmt"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

// Each round trip of the election and of the new leader's first entry takes 300 ms.
func TestKnownIssueLossOfADistantLeaderSiteStallsWritesForOverASecond(t *testing.T) {
	revokeDuration, _ := measureLossOfLeaderSite(t, 1, (*machine).killProcess)
	testutil.ExpectFailure(t, "the write took", func() error {
		if revokeDuration > time.Second {
			return fmt.Errorf("the write took %v, expected at most 1 s", revokeDuration)
		}
		return nil
	})
}
