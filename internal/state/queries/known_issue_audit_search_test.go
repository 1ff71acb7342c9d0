package queries_test

import (
	"slices"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/statetest"
)

// After a group's name is reused, the search for its parent group omits the membership that the deletion ended.
func TestKnownIssueSearchOmitsAMembershipEndAfterAGroupIsReused(t *testing.T) {
	f, _, _ := statetest.NewGroupFixture(t)
	f.RunWrite("admin", `delete_group {group: "sre"}`)
	f.RunWrite("admin", `remove_member {group: "sre" subject: "alice"}`)
	request := &pb.QueryAuditRequest{Group: "engineers"}
	testutil.RequireEqual(t, "deletion count before the reuse", countEvents(f, "delete_group", request), 1)
	f.RunWrite("admin", `create_group {group: "sre" reuse_name: true}`)
	expectKnownMismatch(t, "deletion count after the reuse", countEvents(f, "delete_group", request), 1, 0)
}

// A search by a scoped auditor, or by subject and resource, omits the end of a grant whose subject was suspended.
func TestKnownIssueScopedSearchOmitsASuspension(t *testing.T) {
	for caller, resource := range map[string]string{"tenant": "", "auditor": "docs/a"} {
		t.Run(caller, func(t *testing.T) {
			f := statetest.NewFixture(t)
			f.RunWrite("admin", `add_role {subject: "tenant" role: "auditor" scopes: "docs/**"}`)
			f.RunWrite("admin", grantFormat, `subject: "alice"`)
			f.RunWrite("admin", `suspend_subject {subject: "alice"}`)
			events := f.QueryAudit(caller, &pb.QueryAuditRequest{Subject: "alice", Resource: resource})
			expectKnownMismatch(t, "events", events, "suspend_subject:alice grant:alice", "grant:alice")
		})
	}
}

// A search by resource omits the revocation of an entitlement that was narrowed while it gave access to that resource.
func TestKnownIssueSearchOmitsTheRevocationOfANarrowedEntitlement(t *testing.T) {
	f := statetest.NewFixture(t)
	entitlement := f.ExpectWrite("admin", f.NewEntitlement("docs", 0), statetest.Succeeded).Entitlement
	f.ExpectWrite("alice", f.NewRequest("docs"), statetest.Succeeded)
	applyAdminWrites(f, f.NewUpdate(entitlement, func(updated *pb.Entitlement) { updated.Resource = "docs/other/**" }))
	f.ExpectCheck("alice", "docs/a", pb.Reason_ALLOWED)
	applyAdminWrites(f, f.NewRevokeEntitlement("docs"))
	f.ExpectCheck("alice", "docs/a", pb.Reason_REVOKED)
	isListed := countEvents(f, "revoke_entitlement", &pb.QueryAuditRequest{Resource: "docs/a"}) > 0
	expectKnownMismatch(t, "the search lists the revocation", isListed, true, false)
}

// The search for a delegate omits the end of a delegation from the second grant of a canceled bundle.
func TestKnownIssueSearchOmitsTheEndOfADelegationFromABundle(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `create_entitlement {entitlement {name: "bundle" resource: "db/**" actions: "read"
		additional_resources {resource: "docs/**" actions: "read"} requesters {subjects: "alice"} delegates: "bot"}}`)
	request := f.ExpectWrite("alice", f.NewRequest("bundle"), statetest.Succeeded).Request
	f.RunWrite("alice", `delegate {parent_grant_id: %q subject: "bot" resource: "docs/a" actions: "read"}`,
		request.AdditionalResources[0].GrantId)
	f.ExpectWrite("alice", f.NewCancellation(request), statetest.Succeeded)
	f.ExpectCheck("bot", "docs/a", pb.Reason_REVOKED)
	expectKnownMismatch(t, "cancellation count", countEvents(f, "cancel_request", &pb.QueryAuditRequest{Subject: "bot"}), 1, 0)
}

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
	expectKnownMismatch(t, "the search lists the removal", slices.Contains(events, "remove_actions:unrelated"), false, true)
}
