package sim

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/wire"
)

func TestRecentSnapshotsBlockTheColdStart(t *testing.T) {
	for name, test := range map[string]struct {
		holders    []string
		emptyCount int
	}{
		"five snapshots":                   {nodeNames[:voterCount], 0},
		"one snapshot and two empty disks": {[]string{"b1", "b2", "c1"}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, MayRestoreSnapshots: true})
			holders := s.getMachines(test.holders...)
			snapshots := s.revokeAfterSnapshots(holders, 0)
			s.network.healPartitions()
			for index, m := range holders {
				if index < test.emptyCount {
					snapshots[index].volume = memorykv.NewVolume()
				}
				m.restoreSnapshot(snapshots[index], true)
			}
			s.requireBlockedColdStart("last written")
			s.requireQuarantine()
		})
	}
}

func TestShortPowerLossNeedsOneConfirmationByDefault(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MayRestoreSnapshots: true})
	load := startWorkload(s.cluster)
	s.requireRevoke(s.machines[0], s.requireGrant(s.machines[0], time.Hour))
	s.bootAll()
	s.requireBlockedColdStart("last written")
	if failure := s.confirmDisks(s.machines[0]); failure != nil {
		t.Fatal(failure)
	}
	s.requireReady(s.machines...)
	s.expectReasonAt(s.machines, pb.Reason_REVOKED)
	load.finishLoad(s.machines[0])
}

func TestCopiedDirectoryHidesNoThirdLostDisk(t *testing.T) {
	for name, editMark := range map[string]func(*savedMark){
		"without the saved mark": func(mark *savedMark) { mark.Mark = nil },
		"with the saved mark":    func(mark *savedMark) { mark.HasOtherKey = true },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1})
			holders := s.getMachines("b1", "b2", "c1")
			copied := s.revokeAfterSnapshots(holders, 0)[2]
			s.network.healPartitions()
			for _, m := range holders[:2] {
				m.restoreSnapshot(snapshot{volume: memorykv.NewVolume()}, false)
			}
			editMark(&copied.savedMark)
			holders[2].restoreSnapshot(copied, true)
			s.requireBlockedColdStart("c1 (an unfinished replacement)")
			s.requireQuarantine()
		})
	}
}

func TestOutdatedMarkMakesNoDiskOld(t *testing.T) {
	t.Run("the current disks are attached after a start without them", func(t *testing.T) {
		s := newScenario(t, Options{Seed: 1})
		s.requireRevoke(s.machines[0], s.requireGrant(s.machines[0], time.Hour))
		var currentDisks []*memorykv.Volume
		for _, m := range s.machines[2:] {
			currentDisks = append(currentDisks, m.volume.Clone())
			m.replaceDisk(memorykv.NewVolume())
			m.startProcess()
		}
		s.requireBlockedColdStart("are old or empty")
		for index, m := range s.machines[2:] {
			m.replaceDisk(currentDisks[index])
			m.startProcess()
		}
		s.requireReady(s.machines...)
		s.expectReasonAt(s.machines, pb.Reason_REVOKED)
	})
	t.Run("the witnesses have missed the latest marks", func(t *testing.T) {
		s := newScenario(t, Options{Seed: 1})
		var pages []witnessState
		for _, m := range s.machines[2:] {
			pages = append(pages, m.witness)
		}
		s.requireRevoke(s.machines[0], s.requireGrant(s.machines[0], time.Hour))
		s.runFor(time.Second)
		for index, m := range s.machines[2:] {
			m.witness.mark, m.witness.links = pages[index].mark, pages[index].links
			restartProcesses(m)
		}
		s.requireBlockedColdStart("nothing shows that these disks are current")
		if failure := s.confirmDisks(s.machines[0]); failure != nil {
			t.Fatal(failure)
		}
		s.requireReady(s.machines...)
		s.expectReasonAt(s.machines, pb.Reason_REVOKED)
	})
}

// crashInColdStart keeps all replicas down until they are fenced, and calls restart on three that have retired their Raft IDs.
func crashInColdStart(t *testing.T, restart func(*machine)) scenario {
	s := newScenario(t, Options{Seed: 1, MayRestoreSnapshots: true, MaxFloorAge: testLinkTimeout})
	s.requireRevoke(s.machines[0], s.requireGrant(s.machines[0], time.Hour))
	for _, m := range s.machines {
		m.killProcess()
	}
	s.runFor(longSilence)
	restartProcesses(s.machines...)
	for _, m := range s.machines[2:] {
		s.requireCondition("the retirement of "+m.name, func() bool { return m.markedRaftID == 0 })
		restart(m)
	}
	return s
}

func TestCrashesInAColdStartNeedNoOperator(t *testing.T) {
	s := crashInColdStart(t, func(m *machine) { restartProcesses(m) })
	s.requireReady(s.machines...)
	s.expectReasonAt(s.machines, pb.Reason_REVOKED)
}

func TestCrashAfterARebootProvesNoDisk(t *testing.T) {
	s := crashInColdStart(t, (*machine).bootMachine)
	s.runFor(time.Second)
	restartProcesses(s.machines...)
	s.requireBlockedColdStart("last written")
}

// Each replica is still the first process that has the declaration.
func TestMarkBeyondRestoreAppliesFromTheFirstStart(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MarkBeyondRestore: true})
	for _, m := range s.machines[:2] {
		m.killProcess()
	}
	s.getMachine("c1").bootMachine()
	s.requireReady(s.machines[2:]...)
	s.runFor(failoverTimeout)
	s.verifyService(s.machines[2:])
}

func TestFailedMarkWritesCostNoRaftID(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MarkBeyondRestore: true})
	for _, m := range s.machines[:2] {
		m.killProcess()
	}
	c1 := s.getMachine("c1")
	for _, c1.failsMarkWrites = range []bool{true, true, true, false} {
		restartProcesses(c1)
		s.runFor(time.Second)
	}
	s.requireReady(s.machines[2:]...)
}

// Site a ignores the rebooted c1, but trusting it would not give them a majority.
func TestConfirmationIsOfferedOnlyIfItRestoresService(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MayRestoreSnapshots: true})
	s.killReplicas("b1", "b2")
	s.getMachine("c1").bootMachine()
	s.runFor(failoverTimeout)
	if status := s.machines[0].getStatus(); status.DisksUnverified {
		t.Fatalf("a1 asks for a confirmation while it waits for %q", status.WaitingFor)
	}
}

// restoreCopiesAfterAReplacement loses a revoke on three stopped replicas.
// The new machine of c1 counts its syncs from 0, so the copy from its predecessor has the higher count.
func (s scenario) restoreCopiesAfterAReplacement(target *pb.Grant) {
	s.runFor(5 * time.Second)
	var copies []*memorykv.Volume
	for _, m := range s.machines[2:] {
		copies = append(copies, m.volume.Clone())
	}
	replaceMachine(s.getMachine("c1"))()
	s.requireReady(s.machines...)
	s.runFor(time.Second)
	s.isolateNodes("a1", "a2")
	s.requireRevoke(s.getMachine("b1"), target)
	for index, m := range s.machines[2:] {
		m.replaceDisk(copies[index])
	}
	s.network.healPartitions()
}

func TestDiskOfAReplacedMachineHidesNoThirdRestore(t *testing.T) {
	for _, isBeyondRestore := range []bool{false, true} {
		s := newScenario(t, Options{Seed: 1, MarkBeyondRestore: isBeyondRestore})
		s.restoreCopiesAfterAReplacement(s.requireGrant(s.machines[0], time.Hour))
		for _, m := range s.machines[2:] {
			m.startProcess()
		}
		s.requireBlockedColdStart("c1 (an unfinished replacement)")
	}
}

func TestCurrentDisksEndTheDataLossAfterARebootWithoutThem(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	s.requireRevoke(s.machines[0], s.requireGrant(s.machines[0], time.Hour))
	var currentDisks []*memorykv.Volume
	for _, m := range s.machines[2:] {
		currentDisks = append(currentDisks, m.volume.Clone())
		m.restoreSnapshot(snapshot{volume: memorykv.NewVolume()}, false)
	}
	s.requireBlockedColdStart("are old or empty")
	for index, m := range s.machines[2:] {
		m.replaceDisk(currentDisks[index])
		m.startProcess()
	}
	// Each disk is ahead of its mark, as the copy from a replaced machine would be.
	s.requireBlockedColdStart("nothing shows that these disks are current")
	if failure := s.confirmDisks(s.machines[0]); failure != nil {
		t.Fatal(failure)
	}
	s.requireReady(s.machines...)
	s.expectReasonAt(s.machines, pb.Reason_REVOKED)
}

func TestCoordinatorOfAnEarlierReleaseWaitsForRecentSnapshots(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MayRestoreSnapshots: true})
	snapshots := s.revokeAfterSnapshots(s.machines[2:], 0)
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		if path.from == "a1" {
			envelope.SupportedFormat = uint32(tables.Format3)
		} else if status := envelope.GetRecoveryStatus(); status != nil && path.to == "a1" {
			status.Evidence.MayBeSnapshot = false
		}
		return false
	}
	s.network.healPartitions()
	for index, m := range s.machines[2:] {
		m.restoreSnapshot(snapshots[index], true)
	}
	s.requireBlockedColdStart("nothing shows that these disks are current")
}
