//go:build integration

package sim

import (
	"fmt"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/replica/witness"
)

// freezeMachines pauses machines and stops both of their timebases for duration. Their witnesses are right afterwards.
func (s scenario) freezeMachines(machines []*machine, duration time.Duration) {
	stopMachines(machines)
	s.runFor(duration)
	resumeMachines(machines)
	// The evidence from before the freeze dies.
	s.runFor(evidenceLifetime)
	for _, m := range machines {
		m.clockFaulty = false
	}
}

func (s scenario) expectClockRefusals(duration time.Duration) {
	s.streamChecks(s.machines, duration, s.expectUndecided)
	s.runFor(duration)
}

func TestServiceReturnsAfterAFreezeOfManyMachines(t *testing.T) {
	for _, test := range []struct {
		frozenCount int
		duration    time.Duration
	}{{4, 3 * time.Second}, {5, 3 * time.Second}, {3, time.Minute}, {4, time.Minute}} {
		t.Run(fmt.Sprint(test.frozenCount, " for ", test.duration), func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, MayFreeze: true})
			if test.frozenCount == voterCount {
				// No machine has measured this freeze, so it cannot be told from a wrong step of the witnesses.
				s.allowCoveredStep(test.duration)
			}
			s.requireGrant(s.machines[0], 2*time.Second)
			s.freezeMachines(s.machines[:test.frozenCount], test.duration)
			s.requireReady(s.machines...)
			s.runFor(time.Second)
			s.expectReasonAt(s.machines, pb.Reason_EXPIRED)
			s.verifyService(s.machines)
		})
	}
}

// A step of -1 s is an inserted leap second, and its end is a deleted one.
func TestServiceReturnsAfterASmallStepOfAllWitnesses(t *testing.T) {
	for _, step := range []time.Duration{-100 * time.Millisecond, -time.Second} {
		t.Run(step.String(), func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1})
			for _, offset := range []time.Duration{step, 0} {
				s.setAllWitnessFaults(witness.Fault{Offset: offset})
				s.runFor(2 * time.Second)
				s.requireReady(s.machines...)
				s.runFor(5 * time.Second)
			}
			s.verifyService(s.machines)
		})
	}
}

func TestSmallStepsOfAllWitnessesDoNotAccumulate(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	for stepCount := range time.Duration(6) {
		s.setAllWitnessFaults(witness.Fault{Offset: -stepCount * time.Second})
		s.runFor(3 * time.Second)
	}
	s.runFor(5 * time.Second)
	s.expectClockRefusals(time.Second)
	s.setAllWitnessFaults(witness.Fault{})
	s.requireReady(s.machines...)
}

func TestNoRestartAdmitsALargeStepOfAllWitnesses(t *testing.T) {
	restartReplica := func(m *machine) { m.killProcess(); m.startProcess() }
	// Each restart applies to the first nodeCount machines, and the next starts after delay.
	restartEach := func(restart func(*machine), nodeCount int, delay time.Duration) func(scenario) {
		return func(s scenario) {
			for _, m := range s.machines[:nodeCount] {
				restart(m)
				s.runFor(delay)
			}
		}
	}
	for name, restart := range map[string]func(scenario){
		"two replicas":   restartEach(restartReplica, 2, 0),
		"all replicas":   restartEach(restartReplica, voterCount, 0),
		"two reboots":    restartEach((*machine).bootMachine, 2, 0),
		"four reboots":   restartEach((*machine).bootMachine, 4, 0),
		"rolling reboot": restartEach((*machine).bootMachine, voterCount, 5*time.Second),
		"all witnesses, then all replicas": func(s scenario) {
			restartEach((*machine).restartWitness, voterCount, time.Second)(s)
			s.runFor(time.Second)
			restartEach(restartReplica, voterCount, 0)(s)
		},
	} {
		// The longer step also holds a cold start, because it makes every floor look old.
		for _, step := range []time.Duration{20 * time.Second, time.Hour} {
			t.Run(fmt.Sprint(name, " after ", step), func(t *testing.T) {
				s := newScenario(t, Options{Seed: 1})
				s.requireGrant(s.machines[0], 30*time.Minute)
				s.setAllWitnessFaults(witness.Fault{Offset: step})
				s.runFor(evidenceLifetime)
				restart(s)
				s.expectClockRefusals(8 * time.Second)
				s.setAllWitnessFaults(witness.Fault{})
				s.requireReady(s.machines...)
				s.expectReasonAt(s.machines, pb.Reason_ALLOWED)
			})
		}
	}
}

// No machine has measured a freeze of all five, so it cannot be told from a step.
func TestOnlyAnAcceptedTimeEndsALongFreezeOfAllMachines(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true})
	s.requireGrant(s.machines[0], 30*time.Second)
	s.freezeMachines(s.machines, time.Minute)
	acceptTime := func(offset time.Duration) {
		request := s.newAcceptTimeRequest(s.getTrueTime().Add(offset))
		s.requireWrite(s.machines[0], &pb.Write{Operation: &pb.Write_AcceptTime{AcceptTime: request}})
	}
	acceptTime(time.Hour)
	s.expectClockRefusals(3 * time.Second)
	acceptTime(0)
	s.requireReady(s.machines...)
	s.runFor(time.Second)
	s.expectReasonAt(s.machines, pb.Reason_EXPIRED)
}

func TestStepOfSomeSitesWitnessesStopsNoService(t *testing.T) {
	for _, test := range []struct{ voterCount, steppedCount int }{{5, 3}, {6, 3}, {6, 4}} {
		for _, step := range []time.Duration{-time.Second, time.Second} {
			t.Run(fmt.Sprint(test.steppedCount, " of ", test.voterCount, " by ", step), func(t *testing.T) {
				s := newScenario(t, Options{Seed: 1, VoterCount: test.voterCount})
				s.allowCoveredStep(step)
				stepped := s.getMachines("a1", "a2", "c1", "b1")[:test.steppedCount]
				setWitnessFaults(stepped, witness.Fault{Offset: step})
				s.runFor(failoverTimeout)
				s.verifyService(stepped)
				s.acceptTrueTime(stepped[0])
				s.runFor(failoverTimeout)
				s.verifyService(stepped)
				s.setAllWitnessFaults(witness.Fault{})
				s.runFor(evidenceLifetime)
				s.requireNarrowIntervals()
			})
		}
	}
}

// The freeze of all machines looks like a step, and the witnesses of two voters stay behind.
func TestAcceptedTimeEndsAStepOfThreeWitnesses(t *testing.T) {
	const freezeDuration = time.Second
	s := newScenario(t, Options{Seed: 1, MayFreeze: true})
	setWitnessFaults(s.machines[3:], witness.Fault{Mode: witness.ModeSilent})
	s.freezeMachines(s.machines, freezeDuration)
	setWitnessFaults(s.machines[3:], witness.Fault{Offset: -freezeDuration})
	s.runFor(failoverTimeout)
	s.acceptTrueTime(s.machines[0])
	s.runFor(failoverTimeout)
	for _, m := range s.machines[:3] {
		interval := m.getStatus().GetInterval()
		if width := interval.GetLatest().AsTime().Sub(interval.GetEarliest().AsTime()); !m.isReady() || width > maxUncertainty {
			t.Errorf("the interval of %s has the width %v, and its error is %v", m.name, width, m.getStatus().GetError())
		}
	}
}

// The witness of b2 follows its fast counter toward the stepped time and beyond, so it seems to keep its offset from the baseline.
func TestWitnessThatDriftsWithItsCounterMovesNoCoveredBaseline(t *testing.T) {
	for _, step := range []time.Duration{300 * time.Millisecond, 1500 * time.Millisecond} {
		for _, driftPPM := range []float64{1e6, 2e6} {
			t.Run(fmt.Sprint(driftPPM, " ppm toward ", step), func(t *testing.T) {
				s := newScenario(t, Options{Seed: 1})
				s.allowCoveredStep(14 * time.Second)
				setWitnessFaults(s.getMachines("a1", "b2", "c1"), witness.Fault{Offset: step})
				s.runFor(2 * time.Second)
				s.getMachine("b2").setWitnessFault(witness.Fault{DriftPPM: driftPPM})
				s.streamChecks(s.machines, 3*time.Second, ignoreCheck, modeUnary)
				s.runFor(3 * time.Second)
			})
		}
	}
}
