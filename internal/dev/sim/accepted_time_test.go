//go:build integration

package sim

import (
	"slices"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/replica/witness"
)

// The history checker requires true time in every interval.
func TestCorrectAcceptedTimeEndsNoCoverOfAWrongStep(t *testing.T) {
	for _, step := range []time.Duration{-1500 * time.Millisecond, -400 * time.Millisecond, time.Second, 8 * time.Second} {
		t.Run(step.String(), func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1})
			s.allowCoveredStep(step)
			s.setAllWitnessFaults(witness.Fault{Offset: step})
			s.runFor(failoverTimeout)
			s.acceptTrueTime(s.machines[0])
			s.streamChecks(s.machines, time.Second, ignoreCheck)
			s.runFor(time.Second)
		})
	}
}

// Five memory images lack a revoke, and see only a step of the witnesses.
func TestAcceptedTimeResumesNoMemoryImages(t *testing.T) {
	s, target := newUnverifiedScenario(t, Options{Seed: 1, MayFreeze: true, MayRestoreSnapshots: true})
	var resumeFunctions []func()
	for _, m := range slices.Clone(s.machines) {
		resumeFunctions = append(resumeFunctions, takeMemoryImage(m, false))
	}
	s.requireRevoke(s.machines[0], target)
	s.runFor(minImageAge)
	s.network.partitionMachines(s.machines, s.machines)
	s.runFor(time.Second)
	for _, resume := range resumeFunctions {
		resume()
	}
	s.setAllWitnessFaults(witness.Fault{})
	s.network.healPartitions()
	s.runFor(failoverTimeout)
	s.acceptTrueTime(s.machines[0])
	s.runFor(failoverTimeout)
	for _, m := range s.machines {
		if check := s.checkAndWait(m, productionQuery, modeQuorum); check.Err == nil {
			t.Errorf("%s answered %v, expected that it cannot decide", m.name, check.Decision.Reason)
		}
	}
}

func TestLongFreezeOfAllMachinesNeedsConfirmedDisksAndAnAcceptedTime(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true, MayRestoreSnapshots: true, CheckReplicaCount: 1})
	s.requireGrant(s.machines[0], 8*time.Second)
	previousSubjects := map[string]bool{"": true}
	// The confirmation of the first freeze does not cover the second.
	for range 2 {
		s.freezeMachines(s.machines, 10*time.Second)
		s.acceptTrueTime(s.machines[0])
		s.expectClockRefusals(failoverTimeout)
		for _, m := range s.machines[:voterCount] {
			subject := m.getStatus().StepRecoverySubject
			if previousSubjects[subject] || m.process.node.ConfirmDisks(newCaller(adminSubject)) == nil {
				t.Fatalf("%s has the step_recovery_subject %q, expected a new one, and that no admin can confirm the disks", m.name, subject)
			}
			previousSubjects[subject] = true
			if failure := m.process.node.ConfirmDisks(newCaller(subject)); failure != nil {
				t.Fatal(failure)
			}
		}
		s.expectClockRefusals(time.Second)
		s.acceptTrueTime(s.machines[0])
		s.runFor(time.Second)
		s.requireNarrowIntervals()
		s.expectReasonAt(s.machines, pb.Reason_EXPIRED)
		// This widens a retained confirmation as much as a day of drift does.
		s.machines[0].setHostRate(50)
		s.runFor(time.Second)
		s.machines[0].repairClocks()
		s.runFor(failoverTimeout)
	}
}
