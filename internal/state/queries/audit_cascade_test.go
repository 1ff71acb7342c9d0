package queries_test

import (
	"fmt"
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/statetest"
)

func TestSearchKeepsAMembershipEndAfterAGroupIsReused(t *testing.T) {
	f, _, _ := statetest.NewGroupFixture(t)
	f.RunWrite("admin", `delete_group {group: "sre"}`)
	f.RunWrite("admin", `remove_member {group: "sre" subject: "alice"}`)
	request := &pb.QueryAuditRequest{Group: "engineers"}
	testutil.RequireEqual(t, "deletion count before the reuse", countEvents(f, "delete_group", request), 1)
	f.RunWrite("admin", `create_group {group: "sre" reuse_name: true}`)
	testutil.RequireEqual(t, "deletion count after the reuse", countEvents(f, "delete_group", request), 1)
}

func TestScopedSearchListsTheEndsOfASuspension(t *testing.T) {
	for caller, resource := range map[string]string{"tenant": "", "auditor": "docs/a"} {
		t.Run(caller, func(t *testing.T) {
			f := statetest.NewFixture(t)
			f.RunWrite("admin", `add_role {subject: "tenant" role: "auditor" scopes: "docs/**"}`)
			f.RunWrite("admin", grantFormat, `subject: "alice"`)
			f.RunWrite("admin", `suspend_subject {subject: "alice"}`)
			events := f.QueryAudit(caller, &pb.QueryAuditRequest{Subject: "alice", Resource: resource})
			testutil.RequireEqual(t, "events", events, "suspend_subject:alice grant:alice")
		})
	}
}

func TestSearchListsTheEndOfADelegationFromABundle(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `create_entitlement {entitlement {name: "bundle" resource: "db/**" actions: "read"
		additional_resources {resource: "docs/**" actions: "read"} requesters {subjects: "alice"} delegates: "bot"}}`)
	request := f.ExpectWrite("alice", f.NewRequest("bundle"), statetest.Succeeded).Request
	f.RunWrite("alice", `delegate {parent_grant_id: %q subject: "bot" resource: "docs/a" actions: "read"}`,
		request.AdditionalResources[0].GrantId)
	f.ExpectWrite("alice", f.NewCancellation(request), statetest.Succeeded)
	f.ExpectCheck("bot", "docs/a", pb.Reason_REVOKED)
	testutil.RequireEqual(t, "cancellation count", countEvents(f, "cancel_request", &pb.QueryAuditRequest{Subject: "bot"}), 1)
}

func TestSearchByResourceListsTheEndsOfANarrowedEntitlement(t *testing.T) {
	f := statetest.NewFixture(t)
	entitlement := f.ExpectWrite("admin", f.NewEntitlement("docs", 0), statetest.Succeeded).Entitlement
	f.ExpectWrite("alice", f.NewRequest("docs"), statetest.Succeeded)
	applyAdminWrites(f, f.NewUpdate(entitlement, func(updated *pb.Entitlement) { updated.Resource = "docs/other/**" }))
	f.ExpectCheck("alice", "docs/a", pb.Reason_ALLOWED)
	applyAdminWrites(f, f.NewRevokeEntitlement("docs"))
	f.ExpectCheck("alice", "docs/a", pb.Reason_REVOKED)
	isListed := countEvents(f, "revoke_entitlement", &pb.QueryAuditRequest{Resource: "docs/a"}) > 0
	testutil.RequireEqual(t, "the search lists the revocation", isListed, true)
}

func TestSearchListsEachEndOnceWhetherOrNotItsCauseMatches(t *testing.T) {
	removals := []string{`revoke_subject {subject: "alice"}`, `suspend_subject {subject: "alice"}`, `delete_group {group: "sre"}`}
	for _, removal := range removals {
		f := statetest.NewFixture(t)
		f.RunWrite("admin", `add_role {subject: "tenant" role: "auditor" scopes: "docs/**"}`)
		f.RunWrite("admin", `create_group {group: "sre"}`)
		f.RunWrite("admin", grantFormat, `subject: "alice"`)
		f.RunWrite("admin", grantFormat, `group: "sre"`)
		f.RunWrite("admin", "%s", removal)
		operation, _, _ := strings.Cut(removal, " ")
		byHolder := &pb.QueryAuditRequest{Subject: "alice"}
		if operation == "delete_group" {
			byHolder = &pb.QueryAuditRequest{Group: "sre"}
		}
		byBoth := &pb.QueryAuditRequest{Subject: byHolder.Subject, Group: byHolder.Group, Resource: "docs/a"}
		for _, caller := range []string{"auditor", "tenant"} {
			for _, request := range []*pb.QueryAuditRequest{{}, {Resource: "docs/a"}, byHolder, byBoth} {
				name := fmt.Sprintf("count of %s for %s in {%v}", operation, caller, request)
				testutil.RequireEqual(t, name, strings.Count(f.QueryAudit(caller, request), operation), 1)
			}
		}
	}
}
