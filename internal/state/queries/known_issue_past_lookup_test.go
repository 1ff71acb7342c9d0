package queries_test

import (
	"fmt"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/statetest"
)

// A past lookup lists a grant to everyone for another letter case of a suspended subject.
func TestKnownIssuePastLookupListsAGrantToEveryoneForACaseVariantOfASuspendedSubject(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", grantFormat, `group: "*"`)
	f.RunWrite("admin", statetest.PutUserFormat, "u", "ann", 0)
	f.RunWrite("admin", statetest.Deactivation)
	f.ExpectCheck("aNN", "docs/a", pb.Reason_REVOKED)
	resultCount, err := countPastResources(f, "ann", "docs/**")
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "past resource count of ann", resultCount, 0)
	resultCount, err = countPastResources(f, "aNN", "docs/**")
	testutil.RequireNoError(t, err)
	expectKnownMismatch(t, "past resource count of aNN", resultCount, 0, 1)
}

// A past lookup of resources exceeds its limit because of grants to everyone outside the requested pattern.
func TestKnownIssueUnrelatedGrantsToEveryoneFailAPastLookup(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", grantFormat, `subject: "alice"`)
	for batchIndex := range 132 {
		writes := make([]*pb.Write, 1000)
		for index := range writes {
			writes[index] = f.NewGrant("", time.Hour)
			request := writes[index].GetGrant()
			request.Group, request.Resource, request.DelegationDepth = "*", fmt.Sprintf("wiki/%d/%d", batchIndex, index), 0
		}
		applyAdminWrites(f, writes...)
	}
	testutil.ExpectFailure(t, "the answer depends on more than 131071 changes", func() error {
		resultCount, err := countPastResources(f, "alice", "docs/**")
		if err == nil && resultCount != 1 {
			return fmt.Errorf("past resource count = %d, expected 1", resultCount)
		}
		return err
	})
}
