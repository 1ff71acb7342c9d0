//go:build integration

package sim

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/internal/wire"
)

// The first machine to reboot hears only the two frozen voters.
func TestFrozenBaselinesBindNoMachinesThatRebootInTurn(t *testing.T) {
	for _, duration := range []time.Duration{4 * time.Second, 20 * time.Second} {
		t.Run(duration.String(), func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, MayFreeze: true, MarkBeyondRestore: true})
			frozen, rebooted := s.machines[:2], s.machines[2:]
			for _, m := range rebooted {
				m.killProcess()
			}
			setWitnessFaults(frozen, witness.Fault{Mode: witness.ModeSilent})
			s.freezeMachines(frozen, duration)
			for _, m := range rebooted {
				m.bootMachine()
				s.runFor(2 * time.Second)
			}
			setWitnessFaults(frozen, witness.Fault{})
			s.runFor(failoverTimeout)
			s.requireNarrowIntervals()
		})
	}
}

// Both machines are down during the step, so only the other voters' baselines show it.
func TestTwoRebootsForgetNoStepWhileVotersAreMissing(t *testing.T) {
	const step = 4 * time.Second
	for name, test := range map[string]struct {
		missing []string
		delay   time.Duration
	}{
		"in turn":                {[]string{"c1"}, failoverTimeout},
		"at once":                {[]string{"c1"}, 0},
		"two voters are missing": {[]string{"a2", "c1"}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, MarkBeyondRestore: true})
			s.allowCoveredStep(step)
			s.stopVoters("b1", "b2")
			s.setAllWitnessFaults(witness.Fault{Offset: step})
			s.runFor(time.Second)
			for _, m := range s.getMachines(test.missing...) {
				// Its first replies afterwards are too late for their baselines to count.
				s.scheduleEvent(test.delay+2*time.Second, pauseProcess(m))
			}
			for _, m := range s.getMachines("b1", "b2") {
				m.bootMachine()
				s.runFor(test.delay)
			}
			s.runFor(failoverTimeout)
			s.verifyService(s.machines)
		})
	}
}

// The drift bound widens a baseline by this step in 200 s.
func TestSmallStepStaysCoveredBeyondTheDriftBound(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, RetainLog: true})
	s.setAllWitnessFaults(witness.Fault{Offset: 100 * time.Millisecond})
	s.runFor(5 * time.Minute)
	s.verifyService(s.machines)
}

func TestDetectedFreezeOutlastsARestartAndAReboot(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, CallersMayFreeze: true})
	c1 := s.getMachine("c1")
	s.freezeMachines([]*machine{c1}, 2*time.Second)
	for _, restart := range []func(){func() { restartReplicas([]*machine{c1}) }, c1.bootMachine} {
		restart()
		s.requireReady(c1)
		s.runFor(failoverTimeout)
	}
	if count := s.countAllowsAfterAFreeze(c1); count > 0 {
		t.Errorf("%d checks allowed the revoked grant", count)
	}
}

// The stepped witnesses surround that of a1, which drifts together with its counter, so it alone sets the quorum interval.
func TestSteppedWitnessesConfirmNoDriftingWitness(t *testing.T) {
	for _, offset := range []time.Duration{0, -300 * time.Millisecond} {
		t.Run(offset.String(), func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1})
			s.allowCoveredStep(2 * time.Second)
			setWitnessFaults(s.getMachines("a2", "b1"), witness.Fault{Offset: 1500 * time.Millisecond})
			setWitnessFaults(s.getMachines("b2", "c1"), witness.Fault{Offset: offset})
			s.runFor(evidenceLifetime)
			s.getMachine("a1").setWitnessFault(witness.Fault{DriftPPM: 20_000})
			s.streamChecks(s.machines, 3*time.Second, ignoreCheck)
			s.runFor(3 * time.Second)
		})
	}
}

// The witnesses that have stepped back would confirm the upper bound of a1, and so cut true time out of its baseline.
func TestSteppedWitnessesLetNoSlowWitnessMoveABaseline(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	a1 := s.getMachine("a1")
	setWitnessFaults(s.getMachines("a2", "b1"), witness.Fault{Offset: -80 * time.Millisecond})
	s.runFor(evidenceLifetime)
	a1.setWitnessFault(witness.Fault{DriftPPM: -20_000})
	var maxLag time.Duration
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		if baseline := envelope.GetLeaseReply().GetBaseline(); baseline != nil && path.from == a1.name {
			maxLag = max(maxLag, s.getTrueTime().Sub(model.Time(baseline.LatestUnixNanos)))
		}
		return false
	}
	s.runFor(3 * time.Second)
	if maxLag > 0 {
		t.Errorf("the baseline of a1 is %v behind true time, expected that it contains it", maxLag)
	}
}

// b1 has no decision interval after its reboot, but it sees the step itself.
func TestStepAfterARebootOutlastsTwoMoreReboots(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MarkBeyondRestore: true})
	s.stopVoters("b1", "b2", "c1")
	s.getMachine("a1").setWitnessFault(witness.Fault{Mode: witness.ModeSilent})
	s.runFor(evidenceLifetime)
	s.getMachine("b1").bootMachine()
	s.runFor(failoverTimeout)
	s.setAllWitnessFaults(witness.Fault{Offset: time.Minute})
	s.runFor(time.Second)
	for _, m := range s.getMachines("b2", "c1") {
		m.bootMachine()
	}
	s.expectClockRefusals(failoverTimeout)
}

// Each fault widens a baseline until it reaches the witnesses, and two other voters are too few to narrow it.
func TestStepsOfHostClocksEndNoCoveredStepWhileASiteIsDown(t *testing.T) {
	const step = 2 * time.Second
	for _, delay := range []time.Duration{0, failoverTimeout} {
		t.Run(delay.String(), func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1})
			s.allowCoveredStep(2 * step)
			s.stopVoters("a1", "a2")
			s.setAllWitnessFaults(witness.Fault{Offset: step})
			s.runFor(evidenceLifetime)
			for _, m := range s.getMachines("b1", "b2") {
				m.hostClock.BaseValue += step + maxUncertainty
				s.runFor(delay)
			}
			s.runFor(failoverTimeout)
			s.verifyService(s.getMachines("b1", "b2", "c1"))
		})
	}
}

// After the freeze, the correct witness of c1 contradicts its baseline, which leaves the drifting one among three without a step.
func TestDriftingWitnessWidensNoIntervalAfterAShortFreeze(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true})
	s.freezeMachines(s.getMachines("c1"), 55*time.Millisecond)
	s.runFor(5 * time.Second)
	s.getMachine("a1").killWitness()
	s.getMachine("b1").setWitnessFault(witness.Fault{DriftPPM: 99e6})
	s.runFor(2 * time.Second)
	for range 200 {
		s.runFor(25 * time.Millisecond)
		for _, m := range s.getMachines("a2", "b2", "c1") {
			if !m.isReady() {
				t.Fatalf("%s refuses with %s, expected that it serves", m.name, m.getStatus().GetError().GetReason())
			}
		}
	}
}

// The witnesses that have stepped back would confirm the upper bound of c1 in the retained evidence of a check under a lease.
func TestSteppedWitnessesConfirmNoRetainedUpperBound(t *testing.T) {
	const step = -300 * time.Millisecond
	s := newScenario(t, Options{Seed: 1})
	s.allowCoveredStep(step)
	setWitnessFaults(s.getMachines("a1", "a2"), witness.Fault{Offset: step})
	s.runFor(evidenceLifetime)
	s.getMachine("c1").setWitnessFault(witness.Fault{DriftPPM: -20_000})
	s.streamChecks(s.machines, 3*time.Second, ignoreCheck)
	s.runFor(3 * time.Second)
}

// The freeze is just beyond the step limit, so the baselines in heartbeats admit the witnesses by their unknown transit time.
func TestDiscardedBaselineIsNotReplacedByAFrozenOne(t *testing.T) {
	for seed := range uint64(4) {
		s := newScenario(t, Options{Seed: seed + 1, MayFreeze: true, MarkBeyondRestore: true})
		frozen, rebooted := s.machines[:2], s.machines[2:]
		for _, m := range rebooted {
			m.killProcess()
		}
		setWitnessFaults(frozen, witness.Fault{Mode: witness.ModeSilent})
		s.freezeMachines(frozen, 5400*time.Millisecond)
		for _, m := range rebooted {
			m.bootMachine()
			s.runFor(2 * time.Second)
		}
		setWitnessFaults(frozen, witness.Fault{})
		s.runFor(failoverTimeout)
		s.requireNarrowIntervals()
	}
}
