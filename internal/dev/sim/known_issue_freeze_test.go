//go:build integration

package sim

import (
	"fmt"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/protocol/continuity"
)

// The delay needs a gap that exceeds MaxGap on exactly three links, which depends on the phases of the heartbeats.
func TestKnownIssueFreezeOfAboutMaxGapDelaysTheRejoin(t *testing.T) {
	s := newFreezeScenario(t, 1)
	frozen := s.getMachines("c2")
	var longest time.Duration
	for excess := time.Duration(0); excess < 60*time.Millisecond && longest <= maxRejoinDuration; excess += 5 * time.Millisecond {
		s.freezeAndThaw(frozen, continuity.MaxGap+excess)
		longest = max(longest, s.measureRecovery(frozen))
		s.runFor(2*time.Second + excess)
	}
	testutil.ExpectFailure(t, "after the thaw", func() error {
		if longest > maxRejoinDuration {
			return fmt.Errorf("c2 recovered %v after the thaw, expected at most %v", longest, maxRejoinDuration)
		}
		return nil
	})
}
