//go:build integration

package sim

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

// a2 trusts c2 again only after a commit, and no other survivor has a log that a2 would vote for.
func TestKnownIssueLinkThatWasBrokenDuringAColdStartPreventsTheSecondElection(t *testing.T) {
	s := newDistantColdStart(t)
	s.verifyService(s.loseLeaderAfterColdStart(2 * time.Second))
	testutil.ExpectFailure(t, "a write through the healthy a2 failed", s.takeFailures)
}
