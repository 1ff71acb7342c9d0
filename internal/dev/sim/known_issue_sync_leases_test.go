//go:build integration

package sim

import (
	"fmt"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

func TestKnownIssueBrokenSiteLinkExcludesHealthyVoters(t *testing.T) {
	s, split := newScenario(t, Options{Seed: 1, MayFreeze: true}), imageSplits[0]
	s.connectOnly(split.getWriters(), split.getRivals())
	testutil.ExpectFailure(t, "refused checks for", func() error {
		const step = 10 * time.Millisecond
		var refusedDuration time.Duration
		for end := s.now + placementTimeout; s.now < end; s.runFor(step) {
			if !s.getMachine("a1").isReady() {
				refusedDuration += step
			}
		}
		if refusedDuration > time.Second {
			return fmt.Errorf("a1 refused checks for %v, expected at most 1s", refusedDuration)
		}
		return nil
	})
}
