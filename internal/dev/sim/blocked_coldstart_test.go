package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/recovery"
	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/wire"
)

const longOutage = recovery.DefaultMaxFloorAge + time.Minute

// cutPower stops every machine for duration.
func (s scenario) cutPower(duration time.Duration) {
	for _, m := range s.machines {
		m.killProcess()
		m.restartWitness()
	}
	s.runFor(duration)
}

// requireBlockedColdStart fails unless all nodes answer no check for 5 s, and then wait for an operator because of expectedCause.
func (s scenario) requireBlockedColdStart(expectedCause string) {
	s.t.Helper()
	s.streamChecks(s.machines, 5*time.Second, ignoreCheck)
	s.runFor(6 * time.Second)
	for _, m := range s.machines {
		if status := m.getStatus(); status.RecoverySubject == "" || !strings.Contains(status.WaitingFor, expectedCause) {
			s.t.Fatalf("%s is %s and waits for %q, expected a wait for an operator with %q",
				m.name, status.Phase, status.WaitingFor, expectedCause)
		}
	}
}

func (s scenario) confirmDisks(m *machine) *apierror.Error {
	return m.process.node.ConfirmDisks(newCaller(m.getStatus().RecoverySubject))
}

// revokeAfterSnapshots returns snapshots of holders that lack a revoke, which no other machine receives.
func (s scenario) revokeAfterSnapshots(holders []*machine, snapshotAge time.Duration) (snapshots []snapshot) {
	target := s.requireGrant(holders[0], time.Hour)
	s.runFor(time.Second)
	for _, m := range holders {
		snapshots = append(snapshots, m.takeSnapshot())
	}
	s.runFor(snapshotAge)
	s.network.partitionMachines(s.getOthers(holders...), holders)
	s.requireRevoke(holders[0], target)
	s.runFor(savedMarkInterval + 200*time.Millisecond)
	return snapshots
}

func TestRestoredDirectoriesAreDetectedAcrossAReboot(t *testing.T) {
	restoreDirectoriesAndReboot(t, func(*machine) {}, func(scenario) {})
}

// An earlier release's mark has no log position. Once a start with an old disk has replaced its token, it cannot
// tell the current disk from the copy of a replaced machine, as in TestSavedMarkWithoutAHistoryVerifiesNoDisk.
func TestReattachedDisksNeedConfirmationWithoutASavedCommit(t *testing.T) {
	restoreDirectoriesAndReboot(t, func(m *machine) { m.savedMark.Commit = model.LogPosition{} }, scenario.requireConfirmation)
}

func restoreDirectoriesAndReboot(t *testing.T, editMark func(*machine), runAfterReattachment func(scenario)) {
	for name, names := range map[string][]string{"three": {"a1", "a2", "b1"}, "five": nodeNames[:voterCount]} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1})
			restored := s.getMachines(names...)
			snapshots := s.revokeAfterSnapshots(restored, 0)
			s.cutPower(time.Second)
			s.network.healPartitions()
			var currentDisks []snapshot
			for _, m := range restored {
				currentDisks = append(currentDisks, m.takeSnapshot())
				editMark(m)
			}
			// The start with an old disk must not erase the evidence against it.
			for range 2 {
				for index, m := range restored {
					m.restoreSnapshot(snapshots[index], false)
				}
				s.bootAll()
				s.requireBlockedColdStart("are old or empty")
			}
			if failure := s.confirmDisks(s.machines[0]); failure == nil || failure.Reason != apierror.FailedPrecondition {
				t.Fatalf("ConfirmDisks returned %v, expected FAILED_PRECONDITION", failure)
			}
			for index, m := range restored[2:] {
				m.restoreSnapshot(currentDisks[2+index], false)
			}
			runAfterReattachment(s)
			s.requireReady(s.machines...)
			s.expectReasonAt(s.machines, pb.Reason_REVOKED)
		})
	}
}

func TestRestoredMachinesBlockTheColdStart(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	const maxFloorAge = 10 * time.Second
	for name, testCase := range map[string]struct {
		restored            []string
		snapshotAge, outage time.Duration
		witnessFault        witness.Fault
	}{
		"five":                      {restored: nodeNames[:voterCount], outage: 2 * maxFloorAge},
		"three beside recent disks": {restored: []string{"a1", "a2", "b1"}, snapshotAge: 2 * maxFloorAge},
		"two clocks restored too": {
			restored: nodeNames[:voterCount], outage: 2 * maxFloorAge, witnessFault: witness.Fault{Offset: -2 * maxFloorAge},
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, MaxFloorAge: maxFloorAge})
			restored := s.getMachines(testCase.restored...)
			snapshots := s.revokeAfterSnapshots(restored, testCase.snapshotAge)
			s.cutPower(testCase.outage)
			s.network.healPartitions()
			for index, m := range restored {
				m.restoreSnapshot(snapshots[index], true)
			}
			for _, m := range s.machines[:maxFaultyCount] {
				m.setWitnessFault(testCase.witnessFault)
			}
			s.bootAll()
			s.requireBlockedColdStart("last written")
			s.setAllWitnessFaults(witness.Fault{})
			s.requireQuarantine()
			s.expectWriteFailure(s.machines[0], newGrantWrite(s.newOperationID(), productionQuery, time.Hour), apierror.Recovering)
		})
	}
}

func TestLongPowerLossNeedsOneConfirmation(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	s.requireGrant(s.machines[0], time.Hour)
	s.cutPower(longOutage)
	s.bootAll()
	s.requireBlockedColdStart("last written")

	c1 := s.getMachine("c1")
	subject := c1.getStatus().RecoverySubject
	token := &wire.Caller{Subject: subject, NotAfterUnixNanos: newCaller(subject).NotAfterUnixNanos}
	for _, caller := range []*wire.Caller{newCaller(adminSubject), token, newCaller(s.machines[0].getStatus().RecoverySubject)} {
		if failure := c1.process.node.ConfirmDisks(caller); failure == nil || failure.Reason != apierror.PermissionDenied {
			t.Fatalf("ConfirmDisks by {%v} returned %v, expected PERMISSION_DENIED", caller, failure)
		}
	}
	// A confirmation does not cover the disk of a replica that starts after it.
	for _, isRebooted := range []bool{true, false} {
		if failure := s.confirmDisks(c1); failure != nil {
			t.Fatal(failure)
		}
		if isRebooted {
			s.getMachine("b1").bootMachine()
			s.requireBlockedColdStart("last written")
		}
	}
	s.requireReady(s.machines...)
	s.expectReasonAt(s.machines, pb.Reason_ALLOWED)
}

func TestColdStartWaitsForTheTimeOfThreeWitnesses(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	for _, m := range s.machines[:3] {
		m.setWitnessFault(witness.Fault{Mode: witness.ModeSilent})
	}
	s.bootAll()
	s.requireBlockedColdStart("the time of three witnesses")
	s.machines[0].setWitnessFault(witness.Fault{})
	s.requireReady(s.machines[0])
}

// The old machine of c1 is one of the three that acknowledge a revoke, after its replacement has fetched the state.
func TestUnfinishedReplacementCountsAsALostDisk(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	a1, stale, staleNodes := s.getMachine("a1"), s.getMachine("c1"), s.getMachines("b1", "b2")
	target := s.requireGrant(a1, time.Hour)
	stopStaleMachine := replaceMachine(stale)
	fresh := s.getMachine("c1")
	s.requireCondition("the transfer", func() bool { return fresh.getStatus().RaftId != "" })
	fresh.killProcess()
	s.network.partitionMachines(staleNodes, s.getOthers(staleNodes...))
	s.requireRevoke(a1, target)

	stopStaleMachine()
	for _, m := range s.getMachines("a1", "a2") {
		m.replaceDisk(memorykv.NewVolume())
	}
	s.network.healPartitions()
	s.bootAll()
	s.requireBlockedColdStart("c1 (an unfinished replacement)")
	s.requireQuarantine()
}

func TestFinishedReplacementCountsAsACurrentDisk(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	s.requireRevoke(s.machines[0], s.requireGrant(s.machines[0], time.Hour))
	for _, names := range [][]string{{"b1"}, {"a1", "a2"}} {
		for _, m := range s.getMachines(names...) {
			m.replaceDisk(memorykv.NewVolume())
		}
		s.bootAll()
		s.requireReady(s.machines...)
		s.runFor(time.Second)
	}
	s.expectReasonAt(s.machines, pb.Reason_REVOKED)
}

func TestThreeNodesSufficeWithAMarkBeyondRestore(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MarkBeyondRestore: true})
	s.requireRevoke(s.machines[0], s.requireGrant(s.machines[0], time.Hour))
	s.cutPower(longOutage)
	survivors := s.getMachines("b1", "b2", "c1")
	for _, rebooted := range [][]*machine{survivors, survivors[:1]} {
		for _, m := range rebooted {
			m.bootMachine()
		}
		s.requireReady(survivors...)
		s.runFor(failoverTimeout)
		s.expectReasonAt(survivors, pb.Reason_REVOKED)
		s.verifyService(survivors)
	}
}

// The backup is as recent as a saved mark that lags, but lacks the revoke.
func TestSavedMarkProvesNoRestoredDiskCurrent(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	runWithAndWithoutVMClock(t, restoreDiskWithItsSavedMark)
}

func restoreDiskWithItsSavedMark(t *testing.T, hasVMClock bool) {
	for name, isBeyondRestore := range map[string]bool{"restorable": false, "beyond restore": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, MarkBeyondRestore: isBeyondRestore, HasVMClock: hasVMClock})
			a1, b1, staleNodes := s.getMachine("a1"), s.getMachine("b1"), s.getMachines("b2", "c1")
			target := s.requireGrant(a1, time.Hour)
			previousSave := b1.savedMark.savedAt
			s.requireCondition("a saved mark", func() bool { return b1.savedMark.savedAt != previousSave })
			backup := b1.takeSnapshot()
			s.network.partitionMachines(staleNodes, s.getOthers(staleNodes...))
			s.requireRevoke(a1, target)

			isolated := slices.Concat(staleNodes, []*machine{b1})
			s.network.healPartitions()
			s.network.partitionMachines(isolated, s.getOthers(isolated...))
			b1.restoreSnapshot(backup, !isBeyondRestore)
			s.streamChecks(isolated, 4*time.Second, s.expectUndecided)
			s.runFor(5 * time.Second)
		})
	}
}
