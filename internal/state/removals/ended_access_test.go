package removals_test

import (
	"slices"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/statetest"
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
