//go:build integration

package clock_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/replica/witness"
)

func (c *testCluster) stepWitnesses(nodes []*testNode, offset time.Duration) {
	for _, node := range nodes {
		c.setFault(node, witness.Fault{Offset: offset})
	}
}

// freezeAndVerify freezes nodes, and then requires true time in each interval that a round after the freeze proves, for duration.
func (c *testCluster) freezeAndVerify(nodes []*testNode, freeze, duration time.Duration) {
	c.freezeTogether(nodes, freeze)
	arrivalRounds := map[*testNode]uint64{}
	for _, node := range c.nodes {
		arrivalRounds[node] = node.round
	}
	c.runFor(duration, func() {
		for _, node := range c.nodes {
			if node.estimate.GetRound() > arrivalRounds[node] {
				_, _ = c.getInterval(node)
			}
		}
	})
}

// Each freeze moves a baseline toward the stepped witnesses, and their sum exceeds the step.
func TestFreezesInTurnEndNoCoverOfABackwardStep(t *testing.T) {
	const millisecond = time.Millisecond
	for _, voterCount := range []int{5, 6} {
		for _, frozenCount := range []int{1, 2, 3} {
			for _, test := range []struct {
				siteDelay, step, freeze, gap time.Duration
				turnCount                    int
			}{
				{nearSiteDelay, -1500 * millisecond, time.Second, 4 * time.Second, 3},
				{nearSiteDelay, -1500 * millisecond, 1500 * millisecond, 2 * time.Second, 3},
				{nearSiteDelay, -1500 * millisecond, 3 * time.Second, 2 * time.Second, 3},
				{nearSiteDelay, -1500 * millisecond, 150 * millisecond, 300 * millisecond, 20},
				{nearSiteDelay, -500 * millisecond, 20 * millisecond, 100 * millisecond, 50},
				{nearSiteDelay, -500 * millisecond, 60 * millisecond, 200 * millisecond, 20},
				{farSiteDelay, -1500 * millisecond, 70 * millisecond, 300 * millisecond, 40},
				{farSiteDelay, -1500 * millisecond, 400 * millisecond, time.Second, 8},
				{farSiteDelay, -1500 * millisecond, time.Second, 2 * time.Second, 3},
			} {
				t.Run(fmt.Sprint(frozenCount, " of ", voterCount, []time.Duration{test.siteDelay, test.step, test.freeze}), func(t *testing.T) {
					t.Parallel()
					c := newFullCluster(t, voterCount, test.siteDelay)
					c.stepWitnesses(c.nodes, test.step)
					// The witnesses are still below the floor, so no replica has had a valid estimate since a large step.
					c.runFor(settleDuration, nil)
					for range test.turnCount {
						for nodes := range slices.Chunk(c.nodes[:voterCount], frozenCount) {
							c.freezeAndVerify(nodes, test.freeze, test.gap)
						}
					}
					c.runFor(settleDuration, nil)
					c.requireReason("", c.nodes...)
				})
			}
		}
	}
}

func TestCorrectionEndsTheCoverOfABackwardStep(t *testing.T) {
	const step = -1500 * time.Millisecond
	for name, correctWitnesses := range map[string]func(*testCluster){
		"one jump": func(c *testCluster) { c.stepWitnesses(c.nodes, 0) },
		"two jumps": func(c *testCluster) {
			c.stepWitnesses(c.nodes, step/2)
			c.runFor(settleDuration, nil)
			c.stepWitnesses(c.nodes, 0)
		},
		"during a freeze": func(c *testCluster) {
			c.stepWitnesses(c.nodes, 0)
			c.freezeTogether(c.nodes[:2], 3*time.Second)
		},
		// That is what short freezes look like, so it takes an acceptance, which one node misses.
		"slew": func(c *testCluster) {
			for offset := step; offset <= 0; offset += 10 * time.Millisecond {
				c.stepWitnesses(c.nodes, offset)
				c.runFor(witness.PollInterval, func() { c.countServingVoters(clock.DefaultMaxUncertainty - step) })
			}
			for _, node := range c.nodes[1:] {
				node.tracker.AcceptTime(c.getTrueTime(), c.readClocks(node), c.readClocks(node))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newFullCluster(t, voterCount, nearSiteDelay)
			c.stepWitnesses(c.nodes, step)
			c.runFor(settleDuration, nil)
			c.freezeAndVerify(c.nodes[:1], time.Second, settleDuration)
			correctWitnesses(c)
			c.runFor(2*settleDuration, nil)
			if count := c.countServingVoters(100 * time.Millisecond); count != voterCount {
				t.Errorf("%d voters serve, expected %d", count, voterCount)
			}
		})
	}
}

// The frozen node has not seen the step, so only the baselines of three voters prove its freeze.
func TestFreezeAcrossABackwardStepIsRepaired(t *testing.T) {
	for _, freeze := range []time.Duration{time.Second, 1500 * time.Millisecond, 1600 * time.Millisecond} {
		c := newFullCluster(t, voterCount, nearSiteDelay)
		// For 10 s after its start, a replica also follows the steps that other voters report.
		c.runFor(11*time.Second, nil)
		c.stepWitnesses(c.nodes, -1500*time.Millisecond)
		c.freezeTogether(c.nodes[:1], freeze)
		c.runFor(settleDuration, nil)
		c.requireReason("", c.nodes...)
	}
}

// The baselines lag by more than the step, so only the retained size shows it.
func TestNewProcessRetainsABackwardStep(t *testing.T) {
	for _, isReboot := range []bool{false, true} {
		t.Run(fmt.Sprint("reboot ", isReboot), func(t *testing.T) {
			c := newFullCluster(t, voterCount, nearSiteDelay)
			c.stepWitnesses(c.nodes, -500*time.Millisecond)
			c.runFor(settleDuration, nil)
			c.freezeInTurn(2, 20*time.Millisecond, 100*time.Millisecond)
			node := c.nodes[0]
			c.restartTracker(node, isReboot)
			c.runFor(settleDuration, func() { _, _ = c.getInterval(node) })
			c.requireReason("", node)
		})
	}
}
