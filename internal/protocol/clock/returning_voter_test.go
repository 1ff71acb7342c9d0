//go:build integration

package clock_test

import (
	"fmt"
	"testing"
	"time"
)

// The absent voters hear no report of the step, and only their baselines have measured the freeze.
func TestReturningVoterEndsNoCoverOfABackwardStep(t *testing.T) {
	const step = -1500 * time.Millisecond
	for _, test := range []struct{ voterCount, frozenCount int }{{5, 3}, {5, 4}, {6, 4}, {6, 5}} {
		for _, freeze := range []time.Duration{step.Abs(), 3 * time.Second} {
			for _, absentStep := range []time.Duration{step, 0} {
				t.Run(fmt.Sprint(test, freeze, absentStep), func(t *testing.T) {
					t.Parallel()
					c := newFullCluster(t, test.voterCount, nearSiteDelay)
					frozen, absent := c.nodes[:test.frozenCount], c.nodes[test.frozenCount:]
					setDown(absent, true)
					c.runFor(settleDuration, nil)
					c.stepWitnesses(frozen, step)
					c.stepWitnesses(absent, absentStep)
					c.runFor(2*settleDuration, nil)
					c.freezeAndVerify(frozen, freeze, 3*time.Second)
					setDown(absent, false)
					c.runAndVerify(12 * time.Second)
					c.requireReason("", frozen...)
					c.stepWitnesses(c.nodes, 0)
					c.runAndVerify(4 * time.Second)
					c.requireReason("", c.nodes...)
				})
			}
		}
	}
}
