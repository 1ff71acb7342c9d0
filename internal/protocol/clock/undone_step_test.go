//go:build integration

package clock_test

import (
	"fmt"
	"testing"
	"time"
)

// The baselines lag by 0.8 s after the first correction. Only the part of the last jump below true time is a step back.
func TestUndoneStepAheadIsNoStepBackWhileBaselinesLag(t *testing.T) {
	for _, steppedCount := range []int{1, voterCount + 1} {
		for _, finalOffset := range []time.Duration{0, -500 * time.Millisecond} {
			t.Run(fmt.Sprint(steppedCount, finalOffset), func(t *testing.T) {
				t.Parallel()
				c := newLaggingCluster(t, -1500*time.Millisecond, 0, 1, 2, 3, 4, 5)
				// With a finalOffset, a part of the first step remains too.
				c.stepWitnesses(c.nodes, finalOffset/2)
				c.runAndVerify(12 * time.Second)
				c.stepWitnesses(c.nodes[:steppedCount], 3*time.Second)
				c.runAndVerify(4 * time.Second)
				c.stepWitnesses(c.nodes, finalOffset)
				c.runAndVerify(4 * time.Second)
				c.requireReason("", c.nodes...)
			})
		}
	}
}
