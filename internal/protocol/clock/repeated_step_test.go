//go:build integration

package clock_test

import (
	"fmt"
	"testing"
	"time"
)

// runAndVerify requires true time in every interval for duration.
func (c *testCluster) runAndVerify(duration time.Duration) {
	c.runFor(duration, func() {
		for _, node := range c.nodes {
			if !node.isDown {
				_, _ = c.getInterval(node)
			}
		}
	})
}

func (c *testCluster) setExtraDelay(delay time.Duration) {
	for _, node := range c.nodes {
		node.extraDelay = delay
	}
}

// acceptWitnessTime lets the nodes apply an acceptance one after another. The witnesses differ from true time by offset.
func (c *testCluster) acceptWitnessTime(nodes []*testNode, offset, gap time.Duration) {
	for _, node := range nodes {
		node.tracker.AcceptTime(c.getTrueTime().Add(offset), c.readClocks(node), c.readClocks(node))
		c.runFor(gap, nil)
	}
}

// requireNarrowIntervals requires that every node serves without covering a step. The intervals need not contain true time.
func (c *testCluster) requireNarrowIntervals() {
	c.t.Helper()
	maxWidth := 2*c.siteDelay + 100*time.Millisecond
	for _, node := range c.nodes {
		if interval, err := node.estimate.GetInterval(c.readClocks(node), 0, 0); err != nil || interval.GetWidth() > maxWidth {
			c.t.Fatalf("%s still covers a step: the width is %v with error %v, expected at most %v", node.name, interval.GetWidth(), err, maxWidth)
		}
	}
}

func TestAcceptanceEndsTheCoverOfABackwardStep(t *testing.T) {
	for _, voterCount := range []int{5, 6} {
		for _, siteDelay := range []time.Duration{nearSiteDelay, farSiteDelay} {
			for _, step := range []time.Duration{-600 * time.Millisecond, -time.Second, -1900 * time.Millisecond} {
				for _, gap := range []time.Duration{0, 300 * time.Millisecond} {
					for missedCount := range 3 {
						t.Run(fmt.Sprint(missedCount, " of ", voterCount, []time.Duration{siteDelay, step, gap}), func(t *testing.T) {
							t.Parallel()
							c := newFullCluster(t, voterCount, siteDelay)
							c.stepWitnesses(c.nodes, step)
							c.runFor(4*time.Second, nil)
							c.acceptWitnessTime(c.nodes[missedCount:], step, gap)
							c.runFor(6*time.Second, nil)
							c.requireNarrowIntervals()
						})
					}
				}
			}
		}
	}
}

// newLaggingCluster returns a cluster whose baselines have lost 0.8 s to freezes since the witnesses with steppedIndexes stepped back.
func newLaggingCluster(t *testing.T, step time.Duration, steppedIndexes ...int) *testCluster {
	c := newFullCluster(t, voterCount, nearSiteDelay)
	for _, index := range steppedIndexes {
		c.stepWitnesses(c.nodes[index:index+1], step)
	}
	c.runFor(4*time.Second, nil)
	c.freezeInTurn(1, 20*time.Millisecond, 80*time.Millisecond)
	return c
}

func TestLateWitnessFollowsABackwardStepAfterFreezes(t *testing.T) {
	const step = -1500 * time.Millisecond
	for _, lateStep := range []time.Duration{step, -time.Second, -1800 * time.Millisecond} {
		t.Run(lateStep.String(), func(t *testing.T) {
			t.Parallel()
			c := newLaggingCluster(t, step, 0, 1, 4)
			c.stepWitnesses(c.nodes, lateStep)
			c.runAndVerify(12 * time.Second)
			c.requireReason("", c.nodes...)
		})
	}
}

func TestBackwardStepsSumAcrossFreezes(t *testing.T) {
	const step = -1200 * time.Millisecond
	t.Run("within the limit", func(t *testing.T) {
		c := newLaggingCluster(t, step, 0, 1, 2, 3, 4, 5)
		c.stepWitnesses(c.nodes, step-600*time.Millisecond)
		c.runAndVerify(4 * time.Second)
		c.requireReason("", c.nodes...)
	})
	t.Run("during a partition", func(t *testing.T) {
		c := newLaggingCluster(t, step, 0, 1, 2, 3, 4, 5)
		c.setExtraDelay(time.Hour)
		c.runFor(settleDuration, nil)
		c.stepWitnesses(c.nodes, step-600*time.Millisecond)
		c.runFor(settleDuration, nil)
		c.setExtraDelay(0)
		c.runAndVerify(4 * time.Second)
		c.requireReason("", c.nodes...)
	})
	newRefusingCluster := func(t *testing.T) *testCluster {
		c := newLaggingCluster(t, step, 0, 1, 2, 3, 4, 5)
		c.stepWitnesses(c.nodes, 2*step)
		c.runAndVerify(4 * time.Second)
		c.freezeInTurn(1, 20*time.Millisecond, 80*time.Millisecond)
		if count := c.countServingVoters(time.Minute); count != 0 {
			t.Fatalf("%d voters serve after steps of %v in sum, expected none", count, 2*step)
		}
		return c
	}
	t.Run("corrected", func(t *testing.T) {
		c := newRefusingCluster(t)
		c.stepWitnesses(c.nodes, 0)
		c.runAndVerify(4 * time.Second)
		c.requireReason("", c.nodes...)
	})
	t.Run("accepted", func(t *testing.T) {
		c := newRefusingCluster(t)
		c.acceptWitnessTime(c.nodes, 2*step, 0)
		c.runFor(6*time.Second, nil)
		c.requireNarrowIntervals()
	})
}

// Each jump reaches half of the witnesses 400 ms after the others.
func TestCorrectedStepDoesNotReturnWithTheNextOne(t *testing.T) {
	for _, siteDelay := range []time.Duration{nearSiteDelay, farSiteDelay} {
		for _, secondStep := range []time.Duration{-500 * time.Millisecond, -time.Second, -1400 * time.Millisecond, -1900 * time.Millisecond} {
			t.Run(fmt.Sprint(siteDelay, secondStep), func(t *testing.T) {
				t.Parallel()
				c := newFullCluster(t, voterCount, siteDelay)
				for _, offset := range []time.Duration{-1800 * time.Millisecond, 0, secondStep, 0} {
					c.stepWitnesses(c.nodes[:3], offset)
					c.runAndVerify(400 * time.Millisecond)
					c.stepWitnesses(c.nodes[3:], offset)
					c.runAndVerify(4 * time.Second)
				}
				c.requireNarrowIntervals()
			})
		}
	}
}

// After a partition, the first replies to the frozen voter have long round trips, so it adopts a wide baseline.
// Two other voters cannot narrow that.
func TestWideBaselineStopsNoVoterDuringABackwardStep(t *testing.T) {
	for _, siteDelay := range []time.Duration{nearSiteDelay, farSiteDelay} {
		for _, delay := range []time.Duration{300 * time.Millisecond, 500 * time.Millisecond, 700 * time.Millisecond} {
			t.Run(fmt.Sprint(siteDelay, delay), func(t *testing.T) {
				c := newFullCluster(t, voterCount, siteDelay)
				c.stepWitnesses(c.nodes, -1500*time.Millisecond)
				c.runFor(4*time.Second, nil)
				c.nodes[2].isDown, c.nodes[3].isDown = true, true
				c.setExtraDelay(time.Hour)
				c.runFor(settleDuration, nil)
				c.freezeTogether(c.nodes[:1], time.Second)
				c.runFor(2*settleDuration, nil)
				c.nodes[0].extraDelay, c.nodes[1].extraDelay, c.nodes[4].extraDelay = 0, delay, delay
				c.runFor(2*settleDuration, nil)
				c.setExtraDelay(0)
				c.runAndVerify(4 * time.Second)
				c.requireReason("", c.nodes[0], c.nodes[1], c.nodes[4])
			})
		}
	}
}

// Each freeze looks like a correction, and no voter refutes that until the partition ends.
func TestIsolatedFreezesEndNoCoverOfABackwardStep(t *testing.T) {
	for _, freeze := range []time.Duration{time.Second, 1500 * time.Millisecond} {
		t.Run(freeze.String(), func(t *testing.T) {
			c := newFullCluster(t, voterCount, nearSiteDelay)
			c.stepWitnesses(c.nodes, -1500*time.Millisecond)
			c.runFor(4*time.Second, nil)
			c.nodes[2].isDown, c.nodes[3].isDown = true, true
			runningVoters := []*testNode{c.nodes[0], c.nodes[1], c.nodes[4]}
			for _, node := range runningVoters {
				node.extraDelay = time.Hour
				c.runFor(settleDuration, nil)
				c.freezeTogether([]*testNode{node}, freeze)
				c.runAndVerify(12 * time.Second)
				node.extraDelay = 0
				c.runAndVerify(4 * time.Second)
			}
			c.requireReason("", runningVoters...)
		})
	}
}
