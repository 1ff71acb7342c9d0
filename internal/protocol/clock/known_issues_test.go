//go:build integration

package clock_test

import (
	"fmt"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/wire"
)

// A message within a site takes 5 ms here, so no voter is near enough to repair a freeze below a round trip between sites.
// Every interval must still contain true time.
func TestKnownIssueShortFreezesInTurnAccumulate(t *testing.T) {
	type freezeCase struct {
		voterCount, frozenCount int
		siteDelay, freeze, gap  time.Duration
	}
	var tests []freezeCase
	for _, voterCount := range []int{5, 6} {
		for _, frozenCount := range []int{1, 2, 3} {
			tests = append(tests,
				freezeCase{voterCount, frozenCount, nearSiteDelay, 5 * time.Millisecond, 150 * time.Millisecond},
				freezeCase{voterCount, frozenCount, nearSiteDelay, 20 * time.Millisecond, 50 * time.Millisecond},
				freezeCase{voterCount, frozenCount, nearSiteDelay, 20 * time.Millisecond, 400 * time.Millisecond},
				freezeCase{voterCount, frozenCount, farSiteDelay, 70 * time.Millisecond, 200 * time.Millisecond},
				freezeCase{voterCount, frozenCount, farSiteDelay, 200 * time.Millisecond, 500 * time.Millisecond},
			)
		}
	}
	for _, test := range tests {
		name := fmt.Sprintf("%d of %d %v", test.frozenCount, test.voterCount, []time.Duration{test.siteDelay, test.freeze, test.gap})
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newFullCluster(t, test.voterCount, test.siteDelay)
			c.freezeInTurn(test.frozenCount, test.freeze, test.gap)
			maxWidth := 2*test.siteDelay + 60*time.Millisecond
			var lastError error
			for _, node := range c.nodes {
				if interval, err := c.getInterval(node); err != nil {
					lastError = fmt.Errorf("%s has no interval of at most %v: %w", node.name, maxWidth, err)
				} else if width := interval.GetWidth(); width > maxWidth {
					lastError = fmt.Errorf("%s has no interval of at most %v: the width is %v", node.name, maxWidth, width)
				}
			}
			testutil.ExpectFailure(t, "has no interval of at most", func() error { return lastError })
		})
	}
}

// The drift bound widens the suspected baseline until it could contain true time in spite of a freeze.
func TestKnownIssueLongClockOutageKeepsAFalseFreeze(t *testing.T) {
	c := newFullCluster(t, voterCount, nearSiteDelay)
	node, ahead := c.nodes[0], int64(c.getTrueTime().Add(10*time.Second))
	node.tracker.ObserveReplacement(c.nodes[2].name, &wire.Baseline{EarliestUnixNanos: ahead, LatestUnixNanos: ahead}, c.readClocks(node))
	if !node.tracker.DetectFreeze(true, c.readClocks(node)) {
		t.Fatal("the baseline that is ahead feigned no freeze")
	}
	c.elapsed += 10 * time.Minute
	c.runFor(settleDuration, nil)
	c.requireReason("", c.nodes...)
	testutil.ExpectFailure(t, "still reports a freeze", func() error {
		if node.tracker.DetectFreeze(false, c.readClocks(node)) {
			return fmt.Errorf("%s still reports a freeze", node.name)
		}
		return nil
	})
}

// Both voters of a distant site freeze for less than a round trip, so no baseline is wholly ahead of theirs.
func TestKnownIssueShortFreezeOfADistantSiteRaisesTheLimitOfTheWidth(t *testing.T) {
	c := newFullCluster(t, voterCount, farSiteDelay)
	node := c.nodes[0]
	c.freezeTogether(c.nodes[:2], farSiteDelay*3/2)
	c.runAndVerify(2 * settleDuration)
	testutil.ExpectFailure(t, "admits intervals of", func() error {
		if limit := node.estimate.GetMaxUncertainty(); limit > clock.DefaultMaxUncertainty {
			return fmt.Errorf("%s admits intervals of %v, expected at most %v", node.name, limit, clock.DefaultMaxUncertainty)
		}
		return nil
	})
}

// While a voter is down, each correction can have been a joint freeze of the others, so the steps add up.
func TestKnownIssueCorrectedStepsAddUpWhileAVoterIsDown(t *testing.T) {
	const step = -400 * time.Millisecond
	c := newFullCluster(t, voterCount, nearSiteDelay)
	setDown(c.nodes[4:], true)
	for range 4 {
		for _, offset := range []time.Duration{step, 0} {
			c.stepWitnesses(c.nodes, offset)
			c.runAndVerify(2 * time.Second)
		}
	}
	c.requireReason("", c.nodes[:4]...)
	interval, _ := c.getInterval(c.nodes[0])

	setDown(c.nodes[4:], false)
	c.runAndVerify(4 * time.Second)
	c.requireNarrowIntervals()
	testutil.ExpectFailure(t, "exceeds twice the step", func() error {
		if interval.GetWidth() > 2*step.Abs() {
			return fmt.Errorf("the width %v exceeds twice the step of %v", interval.GetWidth(), step)
		}
		return nil
	})
}

// Each voter converts the sizes that the others report to its own witness, and reports the result in turn.
func TestKnownIssueUnequalBackwardStepsGrow(t *testing.T) {
	const step = -600 * time.Millisecond
	for siteDelay, firstHostRate := range map[time.Duration]float64{nearSiteDelay: 2, farSiteDelay: 1} {
		t.Run(siteDelay.String(), func(t *testing.T) {
			c := newFullCluster(t, voterCount, siteDelay)
			c.setHostRate(c.nodes[0], firstHostRate)
			c.stepWitnesses(c.nodes[:1], step/3)
			c.stepWitnesses(c.nodes[1:], step)
			c.runAndVerify(12 * time.Second)
			_, refusal := c.getInterval(c.nodes[1])

			c.setHostRate(c.nodes[0], 1)
			c.stepWitnesses(c.nodes, 0)
			c.runAndVerify(4 * time.Second)
			c.acceptWitnessTime(c.nodes, 0, 0)
			c.runAndVerify(6 * time.Second)
			c.requireNarrowIntervals()
			testutil.ExpectFailure(t, "CLOCK_ROLLED_BACK", func() error {
				if refusal != nil {
					return fmt.Errorf("%s refused after a step of %v: %w", c.nodes[1].name, step, refusal)
				}
				return nil
			})
		})
	}
}

// expectMissedTrueTime runs the cluster for duration, and expects that an interval of node misses true time.
func (c *testCluster) expectMissedTrueTime(t *testing.T, node *testNode, duration time.Duration) {
	var lastError error
	c.runFor(duration, func() {
		if interval, err := node.estimate.GetInterval(c.readClocks(node), 0, c.floor); err == nil && !interval.Contains(c.getTrueTime()) {
			lastError = fmt.Errorf("%s: interval %v does not contain true time %v", node.name, interval, c.getTrueTime())
		}
	})
	testutil.ExpectFailure(t, "does not contain true time", func() error { return lastError })
}

// The drift bound has widened the baseline of the absent voter beyond the step, so it refutes no correction.
func TestKnownIssueLongAbsentVoterConfirmsAJointFreeze(t *testing.T) {
	const step = -1500 * time.Millisecond
	c := newFullCluster(t, voterCount, nearSiteDelay)
	setDown(c.nodes[4:], true)
	c.runFor(settleDuration, nil)
	c.elapsed += time.Hour
	c.runFor(2*settleDuration, nil)
	c.stepWitnesses(c.nodes, step)
	c.runFor(2*settleDuration, nil)
	c.freezeAndVerify(c.nodes[:4], step.Abs(), 2*settleDuration)
	setDown(c.nodes[4:], false)
	c.expectMissedTrueTime(t, c.nodes[0], 4*time.Second)
}

// Two witnesses are right, and the baselines have lost short freezes since the other three stepped back.
func TestKnownIssueFreezeDuringUnequalStepsLosesTrueTime(t *testing.T) {
	c := newLaggingCluster(t, -500*time.Millisecond, 1, 3, 4)
	c.stepWitnesses(c.nodes[1:2], -475*time.Millisecond)
	c.stepWitnesses(c.nodes[4:], -685*time.Millisecond)
	c.nodes[0].isDown = true
	c.runAndVerify(1500 * time.Millisecond)
	c.freezeAndVerify(c.nodes[1:2], 130*time.Millisecond, time.Second)
	c.nodes[0].isDown = false
	c.expectMissedTrueTime(t, c.nodes[1], 2*time.Second)
}

// No timebase has measured the freeze, so every voter observes the same as after a correction of the witnesses.
func TestKnownIssueFreezeOfAllVotersEndsTheCoverOfABackwardStep(t *testing.T) {
	const step = -1500 * time.Millisecond
	c := newFullCluster(t, voterCount, nearSiteDelay)
	c.stepWitnesses(c.nodes, step)
	c.runAndVerify(2 * settleDuration)
	c.freezeTogether(c.nodes, step.Abs())
	// Evidence from before the freeze may miss true time.
	c.runFor(2*settleDuration, nil)
	c.expectMissedTrueTime(t, c.nodes[0], 2*time.Second)
}

// The restart forgets how far the witness was ahead, so its return counts as a step back.
func TestKnownIssueRestartDuringAStepAheadRefusesAfterItsCorrection(t *testing.T) {
	c := newLaggingCluster(t, -1500*time.Millisecond, 0, 1, 2, 3, 4, 5)
	node := c.nodes[0]
	c.stepWitnesses(c.nodes, 0)
	c.runAndVerify(12 * time.Second)
	c.stepWitnesses(c.nodes[:1], 3*time.Second)
	c.runAndVerify(4 * time.Second)
	c.restartInTurn(c.nodes[:1], false)
	c.stepWitnesses(c.nodes, 0)
	c.runAndVerify(4 * time.Second)
	testutil.ExpectFailure(t, "CLOCK_ROLLED_BACK", func() error {
		if _, refusal := c.getInterval(node); refusal != nil {
			return fmt.Errorf("%s refused although all witnesses are right: %w", node.name, refusal)
		}
		return nil
	})
}
