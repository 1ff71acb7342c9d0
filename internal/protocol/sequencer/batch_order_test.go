package sequencer

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

// applyBatch sequences and applies one copy of a batch. Its first untimedEntryCount entries have no clock.
func applyBatch(f *statetest.Fixture, writes []*pb.Write, untimedEntryCount int) (results []*pb.WriteResult) {
	s := New(estimateNoSteps)
	s.AdmitProposal(f.NewEntry(statetest.NewCaller("admin"), writes...).Proposals[0])
	for index := uint64(1); len(results) < len(writes); index++ {
		entry := f.NewEntry(nil)
		if int(index) <= untimedEntryCount {
			entry.Clock, entry.ClockFailure = nil, apierror.ClockEvidenceMissing
		}
		s.FillEntry(0, entry, false)
		testutil.RequireEqual(f, "the entry has writes", len(entry.Proposals) > 0, true)
		s.ObserveAppended(0, index)
		s.ObserveProgress(0, index, nil)
		for _, result := range f.ApplyEntry(entry).Results {
			results = append(results, result.Writes...)
		}
	}
	return results
}

func appendGrants(f *statetest.Fixture, writes []*pb.Write, grantCount int) []*pb.Write {
	for range grantCount {
		writes = append(writes, f.NewGrant("bob", time.Hour))
	}
	return writes
}

func TestRepeatedBatchRunsNoGrantAfterItsRevocation(t *testing.T) {
	for _, distance := range []int{1, maxEntryWeight + maxTurnWeight} {
		t.Run(fmt.Sprint(distance), func(t *testing.T) {
			f := statetest.NewFixture(t)
			writes := append(appendGrants(f, nil, distance), f.NewGrant("alice", time.Hour))
			writes = append(appendGrants(f, writes, distance), f.NewRevokeSubject("carol"), f.NewGrant("carol", time.Hour))
			writes = append(writes, f.NewRevokeSubject("alice"))
			first, second := applyBatch(f, writes, len(writes)), applyBatch(f, writes, 0)
			f.ExpectCheck("alice", "docs/a", pb.Reason_NO_GRANT)
			for index, result := range second {
				if index != distance {
					testutil.RequireEqual(t, "error of another write", result.GetError().GetReason(), "")
				}
			}
			testutil.RequireEqual(t, "the revocation keeps its outcome", proto.Equal(first[len(writes)-1], second[len(writes)-1]), true)
			f.ExpectWrite("admin", writes[distance], apierror.FailedPrecondition, writes[len(writes)-1].GetRevokeSubject().OperationId)
		})
	}
}

func TestRepeatedBatchKeepsTheOutcomesOfWritesThatRanInOrder(t *testing.T) {
	f := statetest.NewFixture(t)
	writes := []*pb.Write{f.NewGrant("alice", time.Hour), f.NewRevokeSubject("alice")}
	first, second := applyBatch(f, writes, 0), applyBatch(f, writes, 0)
	testutil.RequireEqual(t, "the grant succeeds twice", first[0].Error == nil && proto.Equal(first[0], second[0]), true)
}

func TestRepeatedBatchUndoesNoLaterReplacement(t *testing.T) {
	f := statetest.NewFixture(t)
	writes := appendGrants(f, []*pb.Write{f.ParseWrite(`put_action_set {name: "viewer" actions: ["read", "write"]}`)}, 2*maxEntryWeight)
	writes = append(writes, f.ParseWrite(`put_action_set {name: "viewer" actions: "read"}`))
	testutil.RequireEqual(t, "error of the last write", applyBatch(f, writes, 1)[len(writes)-1].GetError().GetReason(), "")
	testutil.RequireEqual(t, "error of the first write", applyBatch(f, writes, 0)[0].GetError().GetReason(), apierror.FailedPrecondition)
}

func TestFormat3IgnoresOrderConstraints(t *testing.T) {
	f := statetest.NewFixtureOfFormat(t, migration.Format3)
	writes := []*pb.Write{f.NewGrant("alice", time.Hour), f.NewRevokeSubject("alice")}
	applyBatch(f, writes, 1)
	testutil.RequireEqual(t, "error of the grant", applyBatch(f, writes, 0)[0].GetError().GetReason(), "")
}

func TestRepeatedBatchReinstatesUnlessALaterWriteSuspends(t *testing.T) {
	for removal, expected := range map[string]string{
		`deprovision {kind: USER entry_id: "u"}`: apierror.FailedPrecondition,
		`suspend_subject {subject: "alice"}`:     apierror.FailedPrecondition,
		`suspend_subject {subject: "Alice"}`:     apierror.FailedPrecondition,
		`revoke_subject {subject: "alice"}`:      "",
	} {
		f := statetest.NewFixture(t)
		f.RunWrite("admin", statetest.PutUserFormat, "u", "alice", 0)
		f.ExpectWrite("admin", f.NewSuspension("alice"), statetest.Succeeded)
		writes := []*pb.Write{f.NewReinstatement("alice"), f.ParseWrite("%s", removal)}
		applyBatch(f, writes, 1)
		testutil.RequireEqual(t, "error before "+removal, applyBatch(f, writes, 0)[0].GetError().GetReason(), expected)
	}
}

func TestConstraintsWithOldIDsAreOmittedWhileEarlierVersionsCanApplyThem(t *testing.T) {
	for _, c := range []struct {
		format        migration.Format
		age           time.Duration
		expectedCount int
	}{
		{migration.Format4, 56 * time.Minute, 0},
		{migration.Format5, 54 * time.Minute, 1},
		{migration.Format5, 56 * time.Minute, 0},
		{migration.Format5, 2 * time.Hour, 0},
		{migration.Format6, 2 * time.Hour, 1},
	} {
		for _, timeSource := range []string{"entry", "previous entry", "floor"} {
			f, s := statetest.NewFixture(t), New(estimateNoSteps)
			revocation, floor := f.NewRevokeSubject("alice"), f.Now
			f.Now = f.Now.Add(c.age)
			s.AdmitProposal(f.NewEntry(statetest.NewCaller("admin"), f.NewGrant("alice", time.Hour), revocation).Proposals[0])
			entry := f.NewEntry(nil)
			switch timeSource {
			case "previous entry":
				s.OmitOldConstraints(f.NewEntry(nil), c.format, floor)
				entry.Clock = nil
			case "floor":
				entry.Clock, floor = nil, f.Now
			}
			s.FillEntry(0, entry, false)
			s.OmitOldConstraints(entry, c.format, floor)
			actualCount := len(entry.Proposals[0].OrderConstraints)
			testutil.RequireEqual(t, fmt.Sprint("constraint count of ", c, " by ", timeSource), actualCount, c.expectedCount)
		}
	}
}
