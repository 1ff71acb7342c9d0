package queries_test

import (
	"errors"
	"slices"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/statetest"
)

// Once a delegation is purged, a search with include_inherited lists the removal of its action from an unrelated action set.
func TestKnownIssueInheritedSearchListsARemovalFromAnUnrelatedActionSet(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `put_action_set {name: "unrelated" actions: ["read", "list"]}`)
	parent := f.RunWrite("admin", grantFormat, `subject: "alice" delegation_depth: 1`).Grant
	f.RunWrite("alice", `delegate {parent_grant_id: %q subject: "bot" resource: "docs/a" actions: "read"}`, parent.GrantId)
	f.RunWrite("admin", `remove_actions {name: "unrelated" actions: "read"}`)
	requireInherited(f, "auditor", &pb.QueryAuditRequest{Subject: "bot"}, "")
	f.SkipDays(3)
	f.RunWrite("admin", grantFormat, `subject: "bob"`) // A new audit record invalidates the cached history of the first search.
	events, _ := searchInherited(f, "auditor", &pb.QueryAuditRequest{Subject: "bot"})
	testutil.ExpectFailure(t, "lists the removal", func() error {
		if slices.Contains(events, "remove_actions:unrelated") {
			return errors.New("the search lists the removal")
		}
		return nil
	})
}
