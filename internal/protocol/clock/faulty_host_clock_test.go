//go:build integration

package clock_test

import (
	"fmt"
	"testing"
	"time"

	"polaris.example/grantd/internal/protocol/clock"
)

// setHostRate changes the rate of node's host clock without a step.
func (c *testCluster) setHostRate(node *testNode, rate float64) {
	before := c.readClocks(node).Host
	node.host = clock.LinearClock{Rate: rate}
	node.host.BaseValue += before - c.readClocks(node).Host
}

// The baseline of the late voter has lost freezes, so only the other voters' steps show it true time.
func TestLateWitnessFollowsABackwardStepWithAFaultyHostClock(t *testing.T) {
	const step = -1500 * time.Millisecond
	for _, rate := range []float64{0, 2} {
		for _, lateStep := range []time.Duration{step, -time.Second} {
			t.Run(fmt.Sprint(rate, lateStep), func(t *testing.T) {
				t.Parallel()
				c := newLaggingCluster(t, step, 0, 1, 4)
				c.setHostRate(c.nodes[2], rate)
				c.setHostRate(c.nodes[3], rate)
				c.runFor(settleDuration, nil)
				c.stepWitnesses(c.nodes, lateStep)
				c.runAndVerify(4 * time.Second)
			})
		}
	}
}
