//go:build integration

package sim

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/replica/witness"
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

func TestTimePassesAcrossRebootsOfAllMachinesInAClockOutage(t *testing.T) {
	rebootAllInAClockOutage(t, false)
}

// A partitioned voter receives no lease reply, so it depends on its own saved lower bound.
func TestTimePassesAcrossRebootsOfPartitionedMachinesInAClockOutage(t *testing.T) {
	rebootAllInAClockOutage(t, true)
}

func rebootAllInAClockOutage(t *testing.T, isPartitioned bool) {
	// The lower bound is saved once a second.
	const maxLoss = 1500 * time.Millisecond
	s := newScenario(t, Options{Seed: 1, MarkBeyondRestore: true})
	s.runFor(2 * time.Second)
	s.setAllWitnessFaults(witness.Fault{Mode: witness.ModeSilent})
	for rebootCount := 1; rebootCount <= 3; rebootCount++ {
		s.runFor(10 * time.Second)
		if isPartitioned {
			for _, m := range s.machines {
				s.network.partitionMachines([]*machine{m}, s.getOthers(m))
			}
		}
		s.bootAll()
		s.runFor(failoverTimeout)
		maxLag := time.Duration(rebootCount) * maxLoss
		for _, m := range s.machines {
			if lag := s.getTrueTime().Sub(m.process.node.GetTimeLowerBound()); lag < 0 || lag > maxLag {
				t.Fatalf("the lower bound of %s is %v behind true time after %d reboots, expected 0 to %v", m.name, lag, rebootCount, maxLag)
			}
		}
	}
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

// No voter has a baseline after the reboots, so only the others' lower bounds can correct that of c1.
func TestVotersShareTheLowerBoundAfterRebootsInAClockOutage(t *testing.T) {
	const faultDuration, maxLag = 10 * time.Second, 2 * time.Second
	for name, injectFault := range map[string]func(scenario, *machine){
		"restored disk":     func(s scenario, m *machine) { s.runFor(faultDuration); m.restoreDisk(); m.startProcess() },
		"stopped replica":   func(s scenario, m *machine) { m.killProcess(); s.runFor(faultDuration); m.startProcess() },
		"frozen host clock": func(s scenario, m *machine) { m.setHostRate(0); s.runFor(faultDuration) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, MarkBeyondRestore: true})
			c1 := s.getMachine("c1")
			s.runFor(2 * time.Second)
			c1.backUpDisk()
			s.setAllWitnessFaults(witness.Fault{Mode: witness.ModeSilent})
			s.bootAll()
			s.runFor(failoverTimeout)
			injectFault(s, c1)
			if !s.runUntil(recoveryTimeout, func() bool { return c1.process.node.GetView().GetRefusal() == nil }) {
				t.Fatal("c1 accepts no write")
			}
			if lag := s.getTrueTime().Sub(c1.process.node.GetTimeLowerBound()); lag < 0 || lag > maxLag {
				t.Errorf("the lower bound is %v behind true time, expected 0 to %v", lag, maxLag)
			}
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
	for _, step := range []time.Duration{20 * time.Second, -3 * time.Second} {
		t.Run(step.String(), func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, MarkBeyondRestore: true})
			rebooted := s.getMachines("a1", "b1", "c1")
			s.getMachine("c1").setWitnessFault(witness.Fault{Offset: step})
			s.runFor(failoverTimeout)
			// Of the rebooted voters, only c1 sees the other witnesses step.
			s.stopVoters("a1", "b1")
			s.setAllWitnessFaults(witness.Fault{Offset: step})
			s.runFor(failoverTimeout)
			s.network.partitionMachines(s.getMachines("a2", "b2"), rebooted)
			for _, m := range rebooted {
				m.bootMachine()
			}
			s.expectClockRefusals(failoverTimeout)
		})
	}
}
