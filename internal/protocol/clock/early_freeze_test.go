//go:build integration

package clock_test

import (
	"testing"
	"time"
)

// The step and the freeze begin within 10 s of the start, while a replica also follows the steps that other voters report.
func TestFreezeAcrossABackwardStepIsRepairedJustAfterTheStart(t *testing.T) {
	for _, freeze := range []time.Duration{time.Second, 1500 * time.Millisecond, 1600 * time.Millisecond} {
		c := newFullCluster(t, voterCount, nearSiteDelay)
		c.stepWitnesses(c.nodes, -1500*time.Millisecond)
		c.freezeTogether(c.nodes[:1], freeze)
		c.runFor(settleDuration, nil)
		c.requireReason("", c.nodes...)
	}
}
