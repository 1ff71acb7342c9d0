package clock_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/replica/witness"
)

// settleDuration exceeds the evidence lifetime, a poll and a round trip.
const settleDuration = 1300 * time.Millisecond

func selectOne[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

func drawFault(random *rand.Rand) witness.Fault {
	scale := selectOne(random, 0, 10*time.Millisecond, 300*time.Millisecond, 700*time.Millisecond, 2*time.Hour, 99*365*24*time.Hour)
	return witness.Fault{
		Offset:      time.Duration((2*random.Float64() - 1) * float64(scale)),
		DriftPPM:    selectOne[float64](random, 0, 0, 0, 3000, -3000, 2e5, -9e5, 5e6),
		Uncertainty: selectOne(random, 0, 0, 0, 100*time.Millisecond, time.Hour),
		Mode:        selectOne(random, witness.ModeOK, witness.ModeOK, selectOne(random, witness.Modes...)),
	}
}

func TestTwoFalsetickersNeitherMisleadNorStopHonestNodes(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			c := newTestCluster(t, seed)
			order := c.random.Perm(voterCount)
			falsetickers := []*testNode{c.nodes[order[0]], c.nodes[order[1]]}
			honest := slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return slices.Contains(falsetickers, node) })
			checkNodes := func() {
				for _, falseticker := range falsetickers {
					if !falseticker.isDown {
						_, _ = c.getInterval(falseticker)
					}
				}
				if c.elapsed > 300*time.Millisecond {
					c.requireReason("", honest...)
				}
			}
			for range 6 {
				shared := drawFault(c.random)
				for _, falseticker := range falsetickers {
					if c.random.IntN(4) == 0 {
						c.restartWitness(falseticker)
					}
					falseticker.isDown = c.random.IntN(6) == 0
					c.setFault(falseticker, selectOne(c.random, shared, drawFault(c.random)))
				}
				c.runFor(time.Duration(1+c.random.IntN(15))*100*time.Millisecond, checkNodes)
			}
			for _, falseticker := range falsetickers {
				falseticker.isDown = false
				c.setFault(falseticker, witness.Fault{})
			}
			c.runFor(300*time.Millisecond, checkNodes)
			c.requireReason("", c.nodes...)
			if lag := c.getTrueTime().Sub(c.floor); lag > 200*time.Millisecond {
				t.Errorf("the floor trails true time by %v", lag)
			}
		})
	}
}

func TestOneCorrectTimebaseSuffices(t *testing.T) {
	for seed := range uint64(20) {
		c := newTestCluster(t, seed)
		for range 6 {
			for _, node := range c.nodes {
				node.host = node.host.ChangeRate(c.elapsed, selectOne(c.random, 0, 0.1, 1, 2, 50))
				node.host.BaseValue += selectOne(c.random, 0, 0, time.Hour, -time.Hour, -200*time.Millisecond)
			}
			c.runFor(500*time.Millisecond, func() {
				for _, node := range c.nodes {
					_, _ = c.getInterval(node)
				}
			})
		}
		for _, node := range c.nodes {
			node.host = node.host.ChangeRate(c.elapsed, 1)
		}
		c.runFor(400*time.Millisecond, nil)
		c.requireReason("", c.nodes...)
	}
}

func TestEachFaultHasItsReasonAndEnds(t *testing.T) {
	for _, test := range []struct {
		fault                   witness.Fault
		fromStart, whileServing string
	}{
		{witness.Fault{Mode: witness.ModeSilent}, apierror.ClockEvidenceMissing, apierror.ClockEvidenceStale},
		{witness.Fault{Mode: witness.ModeFrozen}, apierror.ClockEvidenceStale, apierror.ClockEvidenceStale},
		{witness.Fault{Mode: witness.ModeReplay}, apierror.ClockEvidenceInvalid, apierror.ClockEvidenceInvalid},
		{witness.Fault{Mode: witness.ModeBadSignature}, apierror.ClockEvidenceInvalid, apierror.ClockEvidenceInvalid},
		{witness.Fault{Mode: witness.ModeWrongBoot}, apierror.ClockWrongBoot, apierror.ClockWrongBoot},
		{witness.Fault{Offset: -2 * time.Hour}, apierror.ClockRolledBack, apierror.ClockRolledBack},
		{witness.Fault{Offset: -300 * time.Millisecond}, apierror.ClockRolledBack, apierror.ClockRolledBack},
		{witness.Fault{Offset: 300 * time.Millisecond}, apierror.ClockDisagreement, apierror.ClockDisagreement},
		{witness.Fault{Offset: time.Hour}, apierror.ClockDisagreement, apierror.ClockDisagreement},
		{witness.Fault{DriftPPM: 2e5}, apierror.ClockDisagreement, apierror.ClockDisagreement},
		{witness.Fault{Uncertainty: 2 * time.Second}, apierror.ClockUncertain, apierror.ClockUncertain},
	} {
		t.Run(fmt.Sprintf("%+v", test.fault), func(t *testing.T) {
			c := newTestCluster(t, 1)
			for _, expected := range []string{test.fromStart, test.whileServing} {
				c.setFault(c.nodes[0], test.fault)
				c.runFor(settleDuration, nil)
				c.requireReason(expected, c.nodes[0])
				c.requireReason("", c.nodes[1:]...)
				c.setFault(c.nodes[0], witness.Fault{})
				c.runFor(witness.PollInterval, nil)
				c.requireReason("", c.nodes...)
			}
		})
	}
}

func TestFalsetickersFromTheStartRecoverWithOnlyThreeVoters(t *testing.T) {
	c := newTestCluster(t, 1)
	c.nodes[3].isDown, c.nodes[4].isDown = true, true
	for _, fault := range []witness.Fault{{Offset: time.Hour}, {}} {
		c.setFault(c.nodes[0], fault)
		c.setFault(c.nodes[1], fault)
		c.runFor(settleDuration, nil)
	}
	c.requireReason("", c.nodes[:3]...)
}

func TestFewerThanThreeVotersRefuse(t *testing.T) {
	c := newTestCluster(t, 1)
	c.runFor(settleDuration, nil)
	for _, node := range c.nodes[2:voterCount] {
		c.setFault(node, witness.Fault{Mode: witness.ModeSilent})
	}
	c.runFor(time.Second, nil)
	// The check replica's witness is live, but counts neither for itself nor for others.
	for _, node := range []*testNode{c.nodes[0], c.nodes[1], c.nodes[voterCount]} {
		c.updateEstimate(node)
		c.requireReason(apierror.ClockEvidenceMissing, node)
	}
}

func TestStepOfAllWitnessesDoesNotMoveFloor(t *testing.T) {
	for _, fault := range []witness.Fault{{Offset: time.Hour}, {Offset: -time.Hour}, {Mode: witness.ModeFrozen}} {
		c := newTestCluster(t, 1)
		for _, next := range []witness.Fault{{}, fault, {}} {
			for _, node := range c.nodes {
				c.setFault(node, next)
			}
			c.runFor(settleDuration, nil)
			for _, node := range c.nodes {
				if _, err := c.getInterval(node); (err == nil) != (next == witness.Fault{}) {
					t.Fatalf("%s with fault %+v: GetInterval fails with %v", node.name, next, err)
				}
			}
		}
	}
}

func TestNewRoundExposesUnnoticedFreeze(t *testing.T) {
	for seed := range uint64(60) {
		c := newTestCluster(t, seed)
		frozen, falseticker := selectOne(c.random, c.nodes[0], c.nodes[voterCount]), c.nodes[1]
		c.runFor(500*time.Millisecond+time.Duration(c.random.IntN(20))*stepDuration, nil)
		duration := selectOne(c.random, 100*time.Millisecond, 300*time.Millisecond, 3*time.Second)
		c.freezeNode(frozen, duration)
		// The falseticker agrees with the frozen node, and the frozen node has applied nothing new.
		c.setFault(falseticker, witness.Fault{Offset: -duration})
		arrivalRound, provenCount := frozen.round, 0
		c.runFor(500*time.Millisecond, func() {
			interval, err := frozen.tracker.GetEstimate(c.readClocks(frozen), 0).GetInterval(c.readClocks(frozen), 0, 0)
			if err != nil || frozen.tracker.GetEstimate(c.readClocks(frozen), 0).GetRound() <= arrivalRound {
				return
			}
			provenCount++
			if !interval.Contains(c.getTrueTime()) {
				t.Fatalf("seed %d: interval %v of a new round does not contain %v", seed, interval, c.getTrueTime())
			}
		})
		if provenCount == 0 {
			t.Fatalf("seed %d: no estimate of a new round after a freeze of %v", seed, duration)
		}
	}
}

func TestEstimateFollowsNewestRound(t *testing.T) {
	c := newTestCluster(t, 1)
	c.isFullProtocol = true
	c.runFor(settleDuration, nil)
	c.nodes[4].isDown = true
	node := c.nodes[0]
	c.runFor(settleDuration, func() {
		if round := node.estimate.GetRound(); round > node.round || round+2 < node.round {
			t.Fatalf("GetRound = %d while round %d is the latest", round, node.round)
		}
	})
}
