package auditarchive

import (
	"fmt"
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state"
)

// lowerFloor restores each voter's state in place, with a last correct time beyond the retention.
func (f *fixture) lowerFloor() {
	for _, v := range []*voter{f.a, f.b} {
		_, err := v.machine.Restore(state.Restore{
			Nodes: v.machine.GetSummary().Nodes, Admin: newCaller("admin"), LastCorrectTime: f.now.Add(-91 * day), PresentTime: f.now,
		}, [32]byte{1})
		testutil.RequireNoError(f, err)
		v.machine, err = state.Open(v.store, state.Options{AuditArchive: v.Archive})
		testutil.RequireNoError(f, err)
	}
	f.log = append(f.log, state.Entry{})
}

func TestLoweredFloorExpiresNoEarlierRecord(t *testing.T) {
	f := newSealedFixture(t)
	f.advanceTime(maxUnsealedAge)
	f.lowerFloor()
	f.advanceTime(day)
	f.sendGrants("admin")
	f.advanceTime(day)
	f.a.expectHistory("root", 1, "")

	// A voter that lacks the records before the restore fetches them.
	for _, s := range f.a.maintainer.segments {
		s.isDamaged.Store(s.HistoryId != f.a.machine.GetSummary().GetHistoryID())
	}
	f.a.runUntilIdle()
	f.a.expectHistory("root", 1, "")
	f.a.expectCompleteExport()

	// The backup may lack a longer retention, so nothing is deleted until the operator has repeated the lost writes.
	f.advanceTime(90 * day)
	f.a.expectHistory("root", 1, "")
	acceptance := &pb.AcceptGrantsRequest{OperationId: f.newID(), RevocationsRepeated: true}
	f.applyWrites("admin", &pb.Write{Operation: &pb.Write_AcceptGrants{AcceptGrants: acceptance}})
	f.advanceTime(day)
	f.a.expectHistory("root", 0, "EXPIRED")
}

func TestRestartedVoterFetchesNoExpiredSegment(t *testing.T) {
	f := newSealedFixture(t)
	f.b.maintainer.readClock = f.now.ToTime // Its clock stops, so it keeps every segment.
	f.advanceTime(91 * day)
	segmentCount := f.a.GetStatus().SegmentCount
	f.a = f.newVoter("a1", f.a.options.Directory)
	testutil.RequireEqual(t, "a step fetched a segment", f.a.maintainer.runStep(), false)
	testutil.RequireEqual(t, "segment count", f.a.GetStatus().SegmentCount, segmentCount)
	testutil.RequireEqual(t, "fetchable gap count", len(f.a.maintainer.publishCatalog(nil)), 0)
}

func TestRefusedWritesDoNotChangeTheChargedSize(t *testing.T) {
	measureSize := func(newReason func(*fixture) string) float64 {
		f := newFixture(t)
		f.b.isDown = true
		newGrants := func(newReason func(*fixture) string) (writes []*pb.Write) {
			for range 20 {
				write := f.newGrant("bulk", "bulk/data")
				write.GetGrant().Reason = newReason(f)
				writes = append(writes, write)
			}
			return writes
		}
		for round := range 30 {
			f.applyWrites("admin", newGrants(newRandomReason)...)
			if newReason != nil {
				f.applyWrites(fmt.Sprint("unprivileged-", round), newGrants(newReason)...)
			}
		}
		f.advanceTime(maxUnsealedAge)
		return float64(f.a.GetStatus().SizeBytes)
	}
	expected := measureSize(nil)
	for name, newReason := range map[string]func(*fixture) string{
		"repetitive": func(*fixture) string { return strings.Repeat("x", 1000) },
		"random":     newRandomReason,
	} {
		if actual := measureSize(newReason); actual < 0.9*expected || actual > 1.03*expected {
			t.Errorf("size_bytes is %.0f beside %s refused writes, expected about %.0f", actual, name, expected)
		}
	}
}

func newRandomReason(f *fixture) string { return fmt.Sprintf("%x", f.readRandomBytes(500)) }
