package removals_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/wire"
)

func TestSubjectRevocationCountsNoGrantThatItsEntryEndedByCascade(t *testing.T) {
	for _, isByID := range []bool{false, true} {
		for position, expectedCount := range []uint32{1, 0} {
			f := statetest.NewFixture(t)
			root, _, _ := f.IssueChain()
			writes := []*pb.Write{f.NewRevokeSubject("alice")}
			if isByID {
				writes[0] = f.NewRevoke(root)
			}
			writes = slices.Insert(writes, position, f.NewRevokeSubject("carol"))
			results := f.ApplyWrites("admin", writes...)
			f.Machine.ReportRemovals(writes, results)
			testutil.RequireEqual(t, "grant count", results[position].Removal.GrantCount, expectedCount)
		}
	}
}

func TestRemovalFromADeletedGroupMatchesNothing(t *testing.T) {
	f, _, _ := statetest.NewGroupFixture(t)
	f.RunWrite("admin", `delete_group {group: "sre"}`)
	testutil.RequireEqual(t, "matched", f.RunWrite("admin", `remove_member {group: "sre" subject: "alice"}`).Removal.Matched, false)
}

// Earlier releases count every grant that ended in the write's log entry, and a retry must return what one of them returned.
func TestReportOfARemovalFromBeforeFormat4EqualsThatOfEarlierReleases(t *testing.T) {
	f := statetest.NewFormat1Fixture(t)
	f.ApplyEntry(&wire.LogEntry{ClusterFormat: uint32(migration.Format2)})
	writes := []*pb.Write{f.NewRevoke(f.IssueGrant("alice", time.Hour)), f.NewRevokeSubject("alice")}
	for _, format := range []migration.Format{migration.Format2, migration.Format3, migration.Format4} {
		f.ApplyEntry(&wire.LogEntry{ClusterFormat: uint32(format)})
		results := f.ApplyWrites("admin", writes...)
		f.Machine.ReportRemovals(writes, results)
		testutil.RequireEqual(t, fmt.Sprint("grant count in format ", format), results[1].Removal.GrantCount, 1)
	}
}
