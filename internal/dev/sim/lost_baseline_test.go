//go:build integration

package sim

import (
	"fmt"
	"testing"
	"time"

	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/internal/wire"
)

// rebootThreeDuringAStep leaves the only baselines on a2 and b2, which are cut off.
func rebootThreeDuringAStep(t *testing.T, step time.Duration) (scenario, []*machine) {
	s := newScenario(t, Options{Seed: 1, MarkBeyondRestore: true})
	s.allowCoveredStep(step)
	s.setAllWitnessFaults(witness.Fault{Offset: step})
	s.runFor(3 * time.Second)
	rebooted := s.getMachines("a1", "b1", "c1")
	s.network.partitionMachines(s.getMachines("a2", "b2"), rebooted)
	for _, m := range rebooted {
		m.bootMachine()
	}
	s.streamChecks(rebooted, 8*time.Second, s.expectUndecided)
	s.runFor(9 * time.Second)
	return s, rebooted
}

func TestThreeRebootsForgetNoStepWhileTheOtherVotersAreLate(t *testing.T) {
	for _, step := range []time.Duration{3 * time.Second, 20 * time.Second} {
		t.Run(step.String(), func(t *testing.T) {
			s, _ := rebootThreeDuringAStep(t, step)
			s.network.healPartitions()
			s.runFor(failoverTimeout)
			s.setAllWitnessFaults(witness.Fault{})
			s.requireReady(s.machines...)
		})
	}
}

func TestAcceptedTimeEndsTheWaitForALostBaseline(t *testing.T) {
	s, rebooted := rebootThreeDuringAStep(t, 20*time.Second)
	s.setAllWitnessFaults(witness.Fault{})
	s.runFor(evidenceLifetime)
	s.acceptTrueTime(rebooted[0])
	s.requireReady(rebooted...)
}

// The step agrees with the baseline of the frozen voter, whose reply reaches the rebooted voters before that of c1.
func TestRebootedVotersAdoptNoFrozenBaselineThatArrivesFirst(t *testing.T) {
	const freezeDuration = 4 * time.Second
	s := newScenario(t, Options{Seed: 1, MayFreeze: true, MarkBeyondRestore: true})
	frozen := s.getMachines("a2")
	setWitnessFaults(frozen, witness.Fault{Mode: witness.ModeSilent})
	s.freezeMachines(frozen, freezeDuration)
	s.runFor(failoverTimeout)
	s.setAllWitnessFaults(witness.Fault{Offset: -freezeDuration})
	s.runFor(failoverTimeout)
	for _, m := range s.getMachines("a1", "b1", "b2") {
		m.bootMachine()
	}
	s.expectClockRefusals(2 * failoverTimeout)
}

// Each replica marks the page of the new witness, and ends before it can save its baseline for that page.
func TestRestartsDirectlyAfterThoseOfTheWitnessesForgetNoStep(t *testing.T) {
	for _, step := range []time.Duration{-4 * time.Second, 20 * time.Second} {
		t.Run(step.String(), func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1})
			s.setAllWitnessFaults(witness.Fault{Offset: step})
			s.runFor(failoverTimeout)
			for _, m := range s.machines {
				m.restartWitness()
			}
			s.runFor(time.Millisecond)
			restartReplicas(s.machines)
			s.expectClockRefusals(failoverTimeout)
			s.setAllWitnessFaults(witness.Fault{})
			s.requireNarrowIntervals()
		})
	}
}

func TestStepOfOneWitnessBlocksNoVoterAfterAPowerLoss(t *testing.T) {
	for _, shutdownInterval := range []time.Duration{0, 2 * time.Second} {
		t.Run(shutdownInterval.String(), func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, MarkBeyondRestore: true})
			c1, returning := s.getMachine("c1"), s.getMachines("a1", "a2", "c1")
			c1.setWitnessFault(witness.Fault{Offset: -time.Hour})
			s.runFor(failoverTimeout)
			for _, m := range s.machines {
				m.killProcess()
				s.runFor(shutdownInterval)
			}
			c1.repairClocks()
			for _, m := range returning {
				m.bootMachine()
			}
			s.requireReady(returning...)
		})
	}
}

func TestStepOfOneWitnessHidesNoLaterStepOfAll(t *testing.T) {
	for index, step := range []time.Duration{20 * time.Second, -3 * time.Second, 20 * time.Second} {
		// Without lease replies, only the heartbeats show the later step.
		losesReplies := index == 2
		t.Run(fmt.Sprint(step, " replies lost ", losesReplies), func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, MarkBeyondRestore: true})
			rebooted := s.getMachines("a1", "b1", "c1")
			s.getMachine("c1").setWitnessFault(witness.Fault{Offset: step})
			s.runFor(failoverTimeout)
			// Of the rebooted voters, only c1 sees the other witnesses step.
			s.stopVoters("a1", "b1")
			s.network.intercept = func(_ link, envelope *wire.Envelope) bool { return losesReplies && envelope.GetLeaseReply() != nil }
			s.setAllWitnessFaults(witness.Fault{Offset: step})
			s.runFor(failoverTimeout)
			s.network.intercept = nil
			s.network.partitionMachines(s.getMachines("a2", "b2"), rebooted)
			for _, m := range rebooted {
				m.bootMachine()
			}
			s.expectClockRefusals(failoverTimeout)
		})
	}
}
