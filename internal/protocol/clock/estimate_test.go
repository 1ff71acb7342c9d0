package clock_test

import (
	"testing"
	"time"
)

// The evidence of the lost site is much more precise than that of the distant voter.
func TestEstimateFollowsTheSurvivorsOfASiteLoss(t *testing.T) {
	// The distant voter's round trip and the interval between rounds take up to five rounds.
	const maxLagRoundCount = 5
	for seed := range uint64(10) {
		c := newTestCluster(t, seed)
		node := c.nodes[0]
		c.nodes[4].extraDelay = 120 * time.Millisecond
		c.runFor(settleDuration, nil)
		c.nodes[2].isDown, c.nodes[3].isDown = true, true
		c.runFor(time.Second, func() {
			c.requireReason("", node)
			if round := node.estimate.GetRound(); round+maxLagRoundCount < node.round {
				t.Fatalf("seed %d: GetRound = %d while round %d is the latest", seed, round, node.round)
			}
		})
	}
}
