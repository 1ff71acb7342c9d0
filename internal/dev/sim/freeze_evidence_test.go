//go:build integration

package sim

import (
	"fmt"
	"testing"
	"time"

	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/internal/wire"
)

// The run times of all peers leap as they do if the first messages of each link were delayed. Their baselines show no freeze.
func TestLeadOfRunTimesAloneIsNoFreeze(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		if path.to == "c1" {
			envelope.RunTimeNanos += int64(2 * time.Second)
		}
		return false
	}
	s.runFor(time.Second)
	if s.getMachine("c1").getStatus().GetFreezeDetected() {
		t.Error("freeze_detected of c1 is true, expected false")
	}
}

func TestOneConfirmationCoversAStepWhileASiteIsDown(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MayRestoreSnapshots: true})
	running := s.getMachines("b1", "b2", "c1")
	s.stopVoters("a1", "a2")
	s.freezeMachines(running, 20*time.Second)
	s.requireCondition("unverified disks", func() bool { return running[0].getStatus().GetDisksUnverified() })
	s.runFor(time.Second)
	if failure := s.confirmDisks(running[0]); failure != nil {
		t.Fatal(failure)
	}
	s.runFor(failoverTimeout)
	s.acceptTrueTime(running[0])
	s.requireReady(running...)
}

func TestWitnessesRefuteAFreezeThatTwoFastVotersFeign(t *testing.T) {
	verifyFeignedFreezeEnds(t, func(scenario, *machine) {})
}

func TestWitnessesRefuteAFeignedFreezeAfterARestart(t *testing.T) {
	for _, outageDuration := range []time.Duration{0, 5 * time.Second} {
		verifyFeignedFreezeEnds(t, func(s scenario, c1 *machine) {
			s.setAllWitnessFaults(witness.Fault{Mode: witness.ModeSilent})
			s.runFor(100*time.Millisecond + outageDuration)
			restartReplicas([]*machine{c1})
			if s.runFor(100 * time.Millisecond); !c1.getStatus().GetFreezeDetected() {
				t.Fatal("the restart lost the finding")
			}
			s.setAllWitnessFaults(witness.Fault{})
		})
	}
}

// verifyFeignedFreezeEnds calls afterFinding once two fast voters have feigned a freeze of c1.
func verifyFeignedFreezeEnds(t *testing.T, afterFinding func(s scenario, c1 *machine)) {
	s := newScenario(t, Options{Seed: 1})
	c1, fast := s.getMachine("c1"), s.getMachines("a1", "a2")
	for _, m := range fast {
		m.setHostRate(2)
		m.setWitnessFault(witness.Fault{Mode: witness.ModeSilent, DriftPPM: 1e6})
	}
	s.scheduleEvent(3*time.Second, pauseProcess(c1))
	s.network.partitionMachines([]*machine{c1}, s.machines)
	s.scheduleEvent(3*time.Second, s.network.healPartitions)
	if !s.runUntil(failoverTimeout, func() bool { return c1.getStatus().GetFreezeDetected() }) {
		t.Fatal("the fast voters feigned no freeze of c1")
	}
	afterFinding(s, c1)
	s.runFor(failoverTimeout)
	for range 20 {
		if s.runFor(100 * time.Millisecond); c1.getStatus().GetFreezeDetected() {
			t.Fatal("freeze_detected of c1 is true, expected false")
		}
	}
}

func TestFaultyCountersEndNoCoveredStepWhileASiteIsDown(t *testing.T) {
	for _, step := range []time.Duration{2 * time.Second, -time.Second} {
		for _, isRestarted := range []bool{false, true} {
			t.Run(fmt.Sprint(step, " restarted=", isRestarted), func(t *testing.T) {
				s := newScenario(t, Options{Seed: 1})
				faulty, driftPPM := s.getMachines("b1", "b2"), 1e6
				if step < 0 {
					driftPPM = -5e5
				}
				// An interval covers both the step and the error that the counter gains within faultDuration.
				const faultDuration = 2*time.Second + maxUncertainty
				s.allowCoveredStep(step.Abs() + faultDuration)
				s.stopVoters("a1", "a2")
				s.setAllWitnessFaults(witness.Fault{Offset: step})
				s.runFor(evidenceLifetime)
				setWitnessFaults(faulty, witness.Fault{Mode: witness.ModeSilent, DriftPPM: driftPPM})
				s.runFor(faultDuration)
				if isRestarted {
					restartReplicas(faulty)
				}
				s.setAllWitnessFaults(witness.Fault{Offset: step})
				s.runFor(failoverTimeout)
				running := s.getMachines("b1", "b2", "c1")
				s.requireReady(running...)
				s.streamChecks(running, time.Second, ignoreCheck)
				s.runFor(time.Second)
			})
		}
	}
}
