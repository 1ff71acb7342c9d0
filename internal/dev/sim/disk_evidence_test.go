package sim

import (
	"fmt"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/protocol/recovery"
	"polaris.example/grantd/internal/storage/memorykv"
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
		"without the saved mark": func(mark *savedMark) { *mark = savedMark{} },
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
			// The machine now has a saved mark of its own.
			holders[2].restoreSnapshot(copied, false)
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

// restoreCopiesAfterAReplacement loses a revoke on three stopped replicas, and returns the current disk of c1.
// The new machine of c1 counts its syncs from 0, so the copy from its predecessor has the higher count.
func (s scenario) restoreCopiesAfterAReplacement(target *pb.Grant) *memorykv.Volume {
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
	currentDisk := s.getMachine("c1").volume.Clone()
	for index, m := range s.machines[2:] {
		m.replaceDisk(copies[index])
	}
	s.network.healPartitions()
	return currentDisk
}

func TestDiskOfAReplacedMachineHidesNoThirdRestore(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	for name, options := range map[string]Options{
		"default":                   {Seed: 1, MayRestoreSnapshots: true},
		"max_unconfirmed_outage":    {Seed: 1},
		"saved_mark_beyond_restore": {Seed: 1, MarkBeyondRestore: true},
	} {
		for _, hasReboot := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, reboot=%t", name, hasReboot), func(t *testing.T) {
				s := newScenario(t, options)
				currentDisk := s.restoreCopiesAfterAReplacement(s.requireGrant(s.machines[0], time.Hour))
				c1 := s.getMachine("c1")
				if hasReboot {
					c1.restartWitness()
				}
				for _, m := range s.machines[2:] {
					m.startProcess()
				}
				s.requireBlockedColdStart("the disks of b1, b2, c1 are old or empty")
				c1.replaceDisk(currentDisk)
				c1.startProcess()
				if options.MayRestoreSnapshots {
					s.requireConfirmation()
				}
				s.requireReady(s.machines...)
				s.expectReasonAt(s.machines, pb.Reason_REVOKED)
			})
		}
	}
}

// The power loss leaves the new machine with the saved mark of its first start.
func TestSavedMarkWithoutAHistoryVerifiesNoDisk(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	s.restoreCopiesAfterAReplacement(s.requireGrant(s.machines[0], time.Hour))
	s.getMachine("c1").savedMark = savedMark{SavedMark: recovery.SavedMark{Mark: recovery.EncodeMark(0, recovery.Token{})}}
	for _, m := range s.machines[2:] {
		m.bootMachine()
	}
	s.requireBlockedColdStart("c1 (an unfinished replacement)")
}

func (s scenario) requireConfirmation() {
	s.t.Helper()
	s.requireBlockedColdStart("nothing shows that these disks are current")
	if failure := s.confirmDisks(s.machines[0]); failure != nil {
		s.t.Fatal(failure)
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
	s.requireReady(s.machines...)
	s.expectReasonAt(s.machines, pb.Reason_REVOKED)
}
