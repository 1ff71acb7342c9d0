package sim

import (
	"errors"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/storage/memorykv"
)

// fillLog appends about 18 entries a second, none of which adds a grant.
func (s scenario) fillLog(target *pb.Grant, writeCount int) {
	for range writeCount {
		s.requireRevoke(s.getLeader(), target)
		s.runFor(50 * time.Millisecond)
	}
}

func (m *machine) countLogEntries() uint64 {
	firstIndex, _ := m.process.disk.FirstIndex()
	lastIndex, _ := m.process.disk.LastIndex()
	return lastIndex + 1 - firstIndex
}

func TestRejoinNeedsOneImageAlthoughWritesExceedTheTailDuringItsInstallation(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MaxPinnedTailCount: 8})
	rejoined, target := s.getMachine("c1"), s.requireGrant(s.getLeader(), time.Hour)
	s.fillLog(target, 50)
	rejoined.replaceDisk(memorykv.NewVolume())
	rejoined.startProcess()
	rejoined.process.grantApplyDuration = 4 * time.Second
	s.fillLog(target, 80)
	s.requireReady(rejoined)
	testutil.RequireEqual(t, "image count of the rejoin", s.counts["replica: received a transfer cause=rejoin content=image"], 1)
	testutil.RequireEqual(t, "image count after it", s.counts["replica: received a transfer cause=catch-up content=image"], 0)
	s.expectReasonAt(s.machines, pb.Reason_REVOKED)
}

func TestStuckReceiverPinsABoundedLogAndNoneOnATightDisk(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	s := newScenario(t, Options{Seed: 1, MaxPinnedTailCount: 8, CheckReplicaCount: 2})
	stuck, voter, target := s.getMachine("c1"), s.getMachine("a1"), s.requireGrant(s.getLeader(), time.Hour)
	s.fillLog(target, 200)
	// A flush, and with it a truncation, follows as much log as the tail has.
	maxUnpinnedCount := 3 * voter.countLogEntries()
	if maxUnpinnedCount > 200 {
		t.Fatalf("the log has %d of 200 entries although no replica lags", voter.countLogEntries())
	}
	stuck.replaceDisk(memorykv.NewVolume())
	stuck.volume.FailImports(errors.New("injected failure"))
	stuck.startProcess()
	s.fillLog(target, 400)
	if entryCount := voter.countLogEntries(); entryCount <= maxUnpinnedCount || entryCount > 200 {
		t.Errorf("the pinned log has %d entries, expected %d to 200", entryCount, maxUnpinnedCount+1)
	}
	voter.process.postEvent(func() { voter.process.node.SetDiskTight(true) })
	s.runFor(2 * time.Second)
	if entryCount := voter.countLogEntries(); entryCount > maxUnpinnedCount {
		t.Errorf("the log on a tight disk has %d entries, expected at most %d", entryCount, maxUnpinnedCount)
	}
}

func TestOnlyVoterOfASiteFetchesItsImageFromTheNearestSite(t *testing.T) {
	for nearestSite, roundTrips := range map[string]RoundTrips{
		"a": {85 * time.Millisecond, 230 * time.Millisecond, 170 * time.Millisecond},
		"b": {85 * time.Millisecond, 170 * time.Millisecond, 230 * time.Millisecond},
	} {
		t.Run(nearestSite, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, RoundTrips: roundTrips})
			rejoined := s.getMachine("c1")
			s.fillLog(s.requireGrant(s.getLeader(), time.Hour), 40)
			rejoined.replaceDisk(memorykv.NewVolume())
			rejoined.startProcess()
			s.requireReady(rejoined)
			testutil.RequireEqual(t, "site of the source", s.getMachine(rejoined.process.transferSource).name[:1], nearestSite)
		})
	}
}
