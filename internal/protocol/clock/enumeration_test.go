//go:build integration

package clock_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/replica/witness"
)

// These tests enumerate steps and freezes of many voters, on trackers alone. getInterval requires true time in every interval.

const nearSiteDelay, farSiteDelay = 15 * time.Millisecond, 100 * time.Millisecond

func newFullCluster(t *testing.T, voterCount int, siteDelay time.Duration) *testCluster {
	c := newTestClusterWithVoters(t, 1, voterCount)
	c.isFullProtocol, c.siteDelay = true, siteDelay
	c.runFor(2*settleDuration, nil)
	c.requireReason("", c.nodes...)
	return c
}

// countServingVoters also requires that no interval is wider than maxWidth.
func (c *testCluster) countServingVoters(maxWidth time.Duration) (count int) {
	c.t.Helper()
	for index, node := range c.nodes {
		if node.isDown {
			continue
		}
		interval, err := c.getInterval(node)
		if interval.GetWidth() > maxWidth {
			c.t.Fatalf("%s after %v: the interval is %v wide, expected at most %v", node.name, c.elapsed, interval.GetWidth(), maxWidth)
		}
		if err == nil && c.nodeList[index].Voter {
			count++
		}
	}
	return count
}

// freezeTogether stops nodes and both of their timebases for duration.
func (c *testCluster) freezeTogether(nodes []*testNode, duration time.Duration) {
	for _, node := range nodes {
		node.isDown, node.queuesUntil = true, c.elapsed+duration
	}
	c.runFor(duration, nil)
	for _, node := range nodes {
		node.isDown, node.frozenDuration = false, node.frozenDuration+duration
	}
}

// The drift bound would reach the step after 2,000 times its size.
func TestEveryStepOfThreeOrMoreWitnessesStaysCovered(t *testing.T) {
	const driftFactor, sampleCount = 3000, 60
	steps := []time.Duration{-1500 * time.Millisecond, -250 * time.Millisecond, 250 * time.Millisecond, 4 * time.Second}
	for _, voterCount := range []int{5, 6} {
		for steppedCount := 3; steppedCount <= voterCount; steppedCount++ {
			for _, step := range steps {
				for _, stagger := range []time.Duration{0, 1500 * time.Millisecond} {
					t.Run(fmt.Sprint(steppedCount, " of ", voterCount, " by ", step, " every ", stagger), func(t *testing.T) {
						t.Parallel()
						c := newFullCluster(t, voterCount, nearSiteDelay)
						maxWidth := clock.DefaultMaxUncertainty + step.Abs()
						verifyIntervals := func() { c.countServingVoters(maxWidth) }
						// While it is down, the quorum interval of the first two spans both times.
						c.nodes[2].isDown = stagger > 0
						for _, node := range c.nodes[:steppedCount] {
							node.isDown = false
							c.setFault(node, witness.Fault{Offset: step})
							c.runFor(stagger, verifyIntervals)
						}
						c.runFor(settleDuration, verifyIntervals)
						// The witness that stepped last has the most precise offset.
						c.nodes[steppedCount-1].isDown = stagger > 0 && steppedCount > 3
						for range sampleCount {
							c.elapsed += (driftFactor / sampleCount * step.Abs()).Truncate(witness.PollInterval)
							c.runFor(300*time.Millisecond, verifyIntervals)
							if count := c.countServingVoters(maxWidth); count < model.MinAgreeingVoterCount {
								t.Fatalf("%d voters serve after %v, expected at least %d", count, c.elapsed, model.MinAgreeingVoterCount)
							}
						}
						for _, node := range c.nodes {
							node.isDown = false
							c.setFault(node, witness.Fault{})
							c.runFor(stagger, verifyIntervals)
						}
						c.runFor(settleDuration, verifyIntervals)
						if count := c.countServingVoters(clock.DefaultMaxUncertainty); count != voterCount {
							t.Fatalf("%d voters serve after the step was undone, expected %d", count, voterCount)
						}
					})
				}
			}
		}
	}
}

// On a busy machine, a late answer of the witness and a late reply resemble a short freeze.
func TestJitterEndsNoCoveredStep(t *testing.T) {
	for index, step := range []time.Duration{-200 * time.Millisecond, 200 * time.Millisecond, 200 * time.Millisecond} {
		hasFastSiteLinks := index == 2
		t.Run(fmt.Sprint(step, " with fast site links ", hasFastSiteLinks), func(t *testing.T) {
			t.Parallel()
			c := newFullCluster(t, voterCount, 0)
			c.maxPollLatency, c.hasFastSiteLinks = 10*time.Millisecond, hasFastSiteLinks
			for _, node := range c.nodes[:3] {
				c.setFault(node, witness.Fault{Offset: step})
			}
			c.runFor(2500*step.Abs(), func() { c.countServingVoters(clock.DefaultMaxUncertainty + step.Abs()) })
		})
	}
}

// freezeInTurn freezes all voters in groups of frozenCount, 40 times each, with gap between two freezes.
func (c *testCluster) freezeInTurn(frozenCount int, freeze, gap time.Duration) {
	const turnCount = 40
	for range turnCount {
		for nodes := range slices.Chunk(c.nodes[:len(c.nodes)-1], frozenCount) {
			c.freezeTogether(nodes, freeze)
			c.runFor(gap, nil)
		}
	}
	c.runFor(settleDuration, nil)
}

// Each freeze exceeds a round trip. known_issues_test.go has the cases that accumulate.
func TestFreezesInTurnDoNotAccumulate(t *testing.T) {
	for _, test := range []struct{ frozenCount, voterCount int }{{1, 5}, {2, 5}, {3, 5}, {1, 6}, {2, 6}, {3, 6}} {
		t.Run(fmt.Sprint(test.frozenCount, " of ", test.voterCount), func(t *testing.T) {
			t.Parallel()
			c := newFullCluster(t, test.voterCount, nearSiteDelay)
			c.freezeInTurn(test.frozenCount, 50*time.Millisecond, 200*time.Millisecond)
			if count := c.countServingVoters(2*nearSiteDelay + 60*time.Millisecond); count != test.voterCount {
				t.Fatalf("%d voters serve, expected %d", count, test.voterCount)
			}
		})
	}
}

// Each step looks like a short freeze to its own replica.
func TestSmallStepsInTurnAreNotTakenForFreezes(t *testing.T) {
	const step, turnCount = 10 * time.Millisecond, 50
	for _, stagger := range []time.Duration{0, 100 * time.Millisecond} {
		t.Run(stagger.String(), func(t *testing.T) {
			c := newFullCluster(t, voterCount, nearSiteDelay)
			// A step below the width of an interval can put the floor ahead of true time.
			c.isFloorFixed = true
			for turn := range time.Duration(turnCount) {
				for _, node := range c.nodes {
					c.setFault(node, witness.Fault{Offset: (turn + 1) * step})
					c.runFor(stagger, nil)
				}
				c.runFor(200*time.Millisecond, nil)
			}
			for _, node := range c.nodes {
				interval, err := node.estimate.GetInterval(c.readClocks(node), 0, 0)
				if lead := interval.Earliest.Sub(c.getTrueTime()); err != nil || lead > 4*nearSiteDelay {
					t.Errorf("%s: the lower bound is %v ahead of true time, with error %v", node.name, lead, err)
				}
			}
		})
	}
}

// The delay of each message varies by up to 35 ms, so a voter's timebases appear to gain between two replies.
func TestJitterLetsNoBaselineFollowSmallSteps(t *testing.T) {
	const stepCount, maxLead = 50, 100 * time.Millisecond
	for _, voterCount := range []int{5, 6} {
		for _, test := range []struct{ step, period time.Duration }{
			{8 * time.Millisecond, 400 * time.Millisecond},
			{15 * time.Millisecond, 1200 * time.Millisecond},
			{25 * time.Millisecond, 1200 * time.Millisecond},
		} {
			t.Run(fmt.Sprint(voterCount, " voters, ", test.step, " every ", test.period), func(t *testing.T) {
				t.Parallel()
				c := newFullCluster(t, voterCount, 0)
				// A step below the width of an interval can put the floor ahead of true time.
				c.isFloorFixed = true
				for index := range time.Duration(stepCount) {
					for _, node := range c.nodes {
						c.setFault(node, witness.Fault{Offset: (index + 1) * test.step})
					}
					c.runFor(test.period, nil)
					for _, node := range c.nodes {
						interval, err := node.estimate.GetInterval(c.readClocks(node), 0, 0)
						if lead := interval.Earliest.Sub(c.getTrueTime()); err != nil || lead > maxLead {
							t.Fatalf("%s after %d steps: the lower bound is %v ahead of true time, with error %v", node.name, index+1, lead, err)
						}
					}
				}
			})
		}
	}
}

// Until their next poll, the frozen voters forward observations from before the freeze, which agree with each other.
func TestRoundAfterAnyNumberOfFreezesProvesTrueTime(t *testing.T) {
	for _, voterCount := range []int{5, 6} {
		for frozenCount := 1; frozenCount <= voterCount; frozenCount++ {
			for _, freeze := range []time.Duration{20 * time.Millisecond, 300 * time.Millisecond, 3 * time.Second} {
				for _, pollDelay := range []time.Duration{0, 600 * time.Millisecond} {
					t.Run(fmt.Sprint(frozenCount, " of ", voterCount, " for ", freeze, " poll after ", pollDelay), func(t *testing.T) {
						c := newFullCluster(t, voterCount, stepDuration)
						c.isFloorFixed = true
						frozen, arrivalRounds := c.nodes[:frozenCount], map[*testNode]uint64{}
						for _, node := range frozen {
							c.setFault(node, witness.Fault{Mode: witness.ModeSilent})
							arrivalRounds[node] = node.round
						}
						c.freezeTogether(frozen, freeze)
						verifyProvenIntervals := func() {
							for _, node := range frozen {
								if node.estimate.GetRound() > arrivalRounds[node] {
									_, _ = c.getInterval(node)
								}
							}
						}
						c.runFor(pollDelay, verifyProvenIntervals)
						for _, node := range frozen {
							c.setFault(node, witness.Fault{})
						}
						c.runFor(settleDuration, verifyProvenIntervals)
						c.requireReason("", c.nodes...)
					})
				}
			}
		}
	}
}

// A time daemon slews the host clock, and with it the timer of the ticks.
func TestSlewedTicksKeepTrueTimeInTheBaseline(t *testing.T) {
	const slewRate = 1.0833
	c := newFullCluster(t, voterCount, 2*farSiteDelay)
	node := c.nodes[0]
	start, startTime := c.readClocks(node), c.getTrueTime()
	for tick := range time.Duration(400) {
		hostElapsed := (tick + 1) * clock.TickInterval
		elapsed := time.Duration(float64(hostElapsed) / slewRate)
		now := clock.Reading{Host: start.Host + hostElapsed, Counter: start.Counter + elapsed}
		node.tracker.Tick(now)
		if lead := model.Time(node.tracker.GetBaseline(now).GetEarliestUnixNanos()).Sub(startTime.Add(elapsed)); lead > 0 {
			t.Fatalf("the baseline is %v ahead of true time after %v", lead, elapsed)
		}
	}
}

// The baseline has widened during the drift, and reaches beyond the quorum interval of the three remaining witnesses.
func TestTwoFalsetickersWidenNoIntervalBeyondTheLimit(t *testing.T) {
	for _, direction := range []time.Duration{-1, 1} {
		c := newFullCluster(t, voterCount, nearSiteDelay)
		c.isFloorFixed, c.floor = true, 0
		setDown(c.nodes[3:], true)
		c.runFor(20*time.Second, nil)
		for offset := 400 * time.Millisecond; offset < 600*time.Millisecond; offset += time.Millisecond {
			c.stepWitnesses(c.nodes[1:3], direction*offset)
			c.runFor(100*time.Millisecond, func() {
				if interval, _ := c.getInterval(c.nodes[0]); interval.GetWidth() > clock.DefaultMaxUncertainty {
					t.Fatalf("the interval is %v wide, expected at most %v", interval.GetWidth(), clock.DefaultMaxUncertainty)
				}
			})
		}
	}
}
