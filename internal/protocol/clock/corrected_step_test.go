//go:build integration

package clock_test

import (
	"fmt"
	"testing"
	"time"

	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/replica/witness"
)

func setDown(nodes []*testNode, isDown bool) {
	for _, node := range nodes {
		node.isDown = isDown
	}
}

// restartTracker gives node the tracker of a new process, which cannot load the saved baseline if isReboot is true.
func (c *testCluster) restartTracker(node *testNode, isReboot bool) {
	boot := clock.WitnessBoot{ID: node.bootID}
	saved := node.tracker.GetSavedBaseline(boot, c.readClocks(node))
	if isReboot {
		boot.ID++
	}
	node.tracker = clock.NewTracker(clock.TrackerConfig{ClusterID: "test", Node: node.name, Verify: c.verifySignature, SavedBaseline: saved})
	node.tracker.SetNodes(c.nodeList)
	node.tracker.LoadBaseline(boot)
}

// restartInTurn restarts or reboots each of nodes, and requires true time in every interval meanwhile.
func (c *testCluster) restartInTurn(nodes []*testNode, isReboot bool) {
	for _, node := range nodes {
		c.restartTracker(node, isReboot)
		c.runAndVerify(settleDuration)
	}
}

// The frozen voters hear no other voter afterwards, so they observe the same as after a correction of their witnesses.
func TestJointFreezeEndsNoCoverOfABackwardStep(t *testing.T) {
	const step = -1500 * time.Millisecond
	for name, continueRun := range map[string]func(*testCluster, []*testNode){
		"alone":        func(*testCluster, []*testNode) {},
		"restarts":     func(c *testCluster, frozen []*testNode) { c.restartInTurn(frozen, false) },
		"reboots":      func(c *testCluster, frozen []*testNode) { c.restartInTurn(frozen, true) },
		"further step": func(c *testCluster, _ []*testNode) { c.stepWitnesses(c.nodes, step-400*time.Millisecond) },
	} {
		for _, test := range []struct{ voterCount, frozenCount int }{{5, 3}, {5, 4}, {6, 4}, {6, 5}} {
			for _, freeze := range []time.Duration{time.Second, step.Abs(), 3 * time.Second} {
				t.Run(fmt.Sprint(name, " ", test, freeze), func(t *testing.T) {
					t.Parallel()
					c := newFullCluster(t, test.voterCount, nearSiteDelay)
					c.stepWitnesses(c.nodes, step)
					c.runFor(2*settleDuration, nil)
					frozen, absent := c.nodes[:test.frozenCount], c.nodes[test.frozenCount:]
					setDown(absent, true)
					c.freezeAndVerify(frozen, freeze, 12*time.Second)
					continueRun(c, frozen)
					c.runFor(witness.PollInterval, nil)
					c.runAndVerify(4 * time.Second)
					c.requireReason("", frozen...)
					setDown(absent, false)
					c.runAndVerify(12 * time.Second)
					c.requireReason("", c.nodes...)
				})
			}
		}
	}
}

func TestCorrectionWaitsForMissingVotersOrAnAcceptance(t *testing.T) {
	for _, isAccepted := range []bool{false, true} {
		t.Run(fmt.Sprint("accepted ", isAccepted), func(t *testing.T) {
			c := newFullCluster(t, voterCount, nearSiteDelay)
			c.stepWitnesses(c.nodes, -1500*time.Millisecond)
			c.runFor(2*settleDuration, nil)
			setDown(c.nodes[3:], true)
			c.stepWitnesses(c.nodes, 0)
			c.runAndVerify(4 * time.Second)
			if isAccepted {
				c.acceptWitnessTime(c.nodes[:3], 0, 0)
				c.runAndVerify(6 * time.Second)
				if count := c.countServingVoters(100 * time.Millisecond); count != 3 {
					t.Fatalf("%d voters serve, expected 3", count)
				}
			}
			setDown(c.nodes[3:], false)
			c.runAndVerify(4 * time.Second)
			c.requireNarrowIntervals()
		})
	}
}

// No voter repairs a short freeze during a step back, so the baselines still lag by 0.8 s after its correction.
func TestLaggingBaselinesHideNoStepBack(t *testing.T) {
	newCorrectedCluster := func(t *testing.T) *testCluster {
		c := newLaggingCluster(t, -1500*time.Millisecond, 0, 1, 2, 3, 4, 5)
		c.stepWitnesses(c.nodes, 0)
		c.runAndVerify(12 * time.Second)
		return c
	}
	for name, stepBack := range map[string]func(*testCluster, time.Duration){
		"jump": func(c *testCluster, step time.Duration) { c.stepWitnesses(c.nodes, step) },
		"slew": func(c *testCluster, step time.Duration) {
			for offset := time.Duration(0); offset >= step; offset -= 2 * time.Millisecond {
				c.stepWitnesses(c.nodes, offset)
				c.runFor(witness.PollInterval, nil)
			}
		},
		"restarts": func(c *testCluster, step time.Duration) {
			c.restartInTurn(c.nodes, false)
			c.stepWitnesses(c.nodes, step)
		},
		"reboots": func(c *testCluster, step time.Duration) {
			c.restartInTurn(c.nodes, true)
			c.stepWitnesses(c.nodes, step)
		},
	} {
		for _, step := range []time.Duration{-400 * time.Millisecond, -800 * time.Millisecond, -1500 * time.Millisecond} {
			t.Run(fmt.Sprint(name, step), func(t *testing.T) {
				t.Parallel()
				c := newCorrectedCluster(t)
				stepBack(c, step)
				c.runFor(witness.PollInterval, nil)
				c.runAndVerify(12 * time.Second)
				c.requireReason("", c.nodes...)
			})
		}
	}
	t.Run("accepted", func(t *testing.T) {
		c := newCorrectedCluster(t)
		c.acceptWitnessTime(c.nodes[1:], 0, 0)
		c.runAndVerify(6 * time.Second)
		for _, offset := range []time.Duration{time.Second, 0} {
			c.stepWitnesses(c.nodes, offset)
			c.runAndVerify(4 * time.Second)
		}
		c.requireNarrowIntervals()
	})
}

// The step never became common at the isolated voter, and two voters are too few to move its baseline without it.
func TestIsolatedVoterLearnsOfAStepBackThatItsFreezeHasHidden(t *testing.T) {
	const step = -1500 * time.Millisecond
	c := newFullCluster(t, voterCount, nearSiteDelay)
	isolated := c.nodes[0]
	isolated.extraDelay = time.Hour
	c.runFor(settleDuration, nil)
	c.stepWitnesses(c.nodes, step)
	c.runFor(2*settleDuration, nil)
	setDown(c.nodes[2:4], true)
	c.freezeTogether([]*testNode{isolated}, step.Abs())
	c.runFor(12*time.Second, nil)
	isolated.extraDelay = 0
	c.runFor(settleDuration, nil)
	c.runAndVerify(4 * time.Second)
	c.requireReason("", isolated, c.nodes[1], c.nodes[4])
}
