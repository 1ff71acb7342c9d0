package queries_test

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/tables"
)

// newTenantsFixture has the tenants acme and globex. Each has an issuer, an auditor, a checker, a group with a member, a set and a grant.
func newTenantsFixture(t *testing.T) *statetest.Fixture {
	f := statetest.NewFixtureOfFormat(t, migration.LatestFormat)
	f.RunWrite("admin", `create_group {group: "staff"}`)
	f.RunWrite("admin", `put_action_set {name: "viewer" actions: "read"}`)
	for _, tenant := range []string{"acme", "globex"} {
		for _, write := range [][2]string{
			{"admin", `add_role {subject: "@-issuer" role: "issuer" scopes: "@/**" name_prefix: "@." max_ttl {seconds: 3600}}`},
			{"admin", `add_role {subject: "@-auditor" role: "auditor" scopes: "@/**" name_prefix: "@."}`},
			{"admin", `add_role {subject: "@-checker" role: "checker" scopes: "@/**"}`},
			{"admin", `put_deny_rule {name: "@-freeze" resource: "@/prod" actions: "deploy" ttl {seconds: 600}}`},
			{"@-issuer", `create_group {group: "@.dev"}`},
			{"@-issuer", `add_member {group: "@.dev" subject: "@-user" ttl {seconds: 600}}`},
			{"@-issuer", `put_action_set {name: "@.editor" actions: ["read", "write"]}`},
			{"@-issuer", `grant {group: "@.dev" resource: "@/docs" action_sets: "@.editor" ttl {seconds: 600} delegation_depth: 1}`},
			{"@-issuer", `create_entitlement {entitlement {name: "@-db" requesters {subjects: "@-user"} resource: "@/db" actions: "read"}}`},
			{"@-user", `request_access {entitlement: "@-db" justification: "test"}`},
		} {
			f.RunWrite(strings.ReplaceAll(write[0], "@", tenant), "%s", strings.ReplaceAll(write[1], "@", tenant))
		}
	}
	return f
}

// describeReads returns the text of every response that subject gets about the tenant, and the number of refusals.
func describeReads(f *statetest.Fixture, subject, tenant string) (text string, refusalCount int) {
	r, caller, interval := f.NewReader(), statetest.NewCaller(subject), f.GetInterval()
	addResponse := func(response proto.Message, err error) {
		if err == nil {
			text += prototext.Format(response)
		} else {
			testutil.RequireEqual(f, "reason of "+err.Error(), apierror.From(err).Reason, apierror.PermissionDenied)
			refusalCount++
		}
	}
	user, path := tenant+"-user", tenant+"/docs"
	addResponse(r.ListGrants(caller, &pb.ListGrantsRequest{}))
	addResponse(r.ListGrants(caller, &pb.ListGrantsRequest{Subject: user}))
	addResponse(r.ListGrants(caller, &pb.ListGrantsRequest{CoveredPath: path}))
	addResponse(r.ListGroups(caller, &pb.ListGroupsRequest{}))
	addResponse(r.ListGroups(caller, &pb.ListGroupsRequest{Group: tenant + ".dev"}))
	addResponse(r.ListMemberships(caller, &pb.ListMembershipsRequest{Group: tenant + ".dev"}))
	addResponse(r.ListActionSets(caller, &pb.ListActionSetsRequest{}))
	addResponse(r.ListDenyRules(caller, &pb.ListDenyRulesRequest{}))
	addResponse(r.ListEntitlements(caller, &pb.ListEntitlementsRequest{}))
	addResponse(r.ListRequests(caller, &pb.ListRequestsRequest{Scope: pb.ListRequestsRequest_ALL}))
	addResponse(r.ListSubjects(caller, &pb.ListSubjectsRequest{Resource: path, Action: "read"}, interval))
	addResponse(r.ListResources(caller, &pb.ListResourcesRequest{Subject: user, Action: "read"}, interval))
	addResponse(r.ListResources(caller, &pb.ListResourcesRequest{Subject: user, Action: "read", Within: tenant + "/**"}, interval))
	addResponse(r.ListActions(caller, &pb.ListActionsRequest{Subject: user, Resource: path}, interval))
	addResponse(r.ExplainCheck(caller, &pb.CheckRequest{Subject: user, Action: "read", Resource: path}, interval))
	addResponse(r.QueryAudit(caller, &pb.QueryAuditRequest{}))
	addResponse(r.QueryAudit(caller, &pb.QueryAuditRequest{Subject: user}))
	addResponse(r.QueryAudit(caller, &pb.QueryAuditRequest{Group: tenant + ".dev"}))
	return text, refusalCount
}

func TestNoReadOfATenantNamesAnother(t *testing.T) {
	f := newTenantsFixture(t)
	for range 2 {
		for _, subject := range []string{"acme-issuer", "acme-auditor", "acme-checker", "acme-user"} {
			for _, tenant := range []string{"acme", "globex"} {
				if text, _ := describeReads(f, subject, tenant); strings.Contains(text, "globex") {
					t.Errorf("%s read this about %s: %s", subject, tenant, text)
				}
			}
		}
		// The names stay hidden while their tenant has no role.
		for _, role := range []string{"issuer", "auditor"} {
			f.RunWrite("admin", `remove_role {subject: "globex-%s" role: %[1]q}`, role)
		}
		f.ReopenMachine(state.Options{})
	}
}

func TestScopedAuditorReadsAllOfItsTenant(t *testing.T) {
	f := newTenantsFixture(t)
	text, refusalCount := describeReads(f, "acme-auditor", "acme")
	testutil.RequireEqual(t, "refusal count", refusalCount, 0)
	for _, expected := range []string{"acme.dev", "acme.editor", "acme-freeze", "acme-db", "staff", "viewer"} {
		testutil.RequireEqual(t, "presence of "+expected, strings.Contains(text, expected), true)
	}
	testutil.RequireEqual(t, "events", f.QueryAudit("acme-auditor", &pb.QueryAuditRequest{}),
		"request_access:acme-user create_entitlement: grant: put_action_set: add_member:acme-user create_group: put_deny_rule:")
	testutil.RequireEqual(t, "request count", len(f.ListRequests("acme-auditor", pb.ListRequestsRequest_ALL)), 1)
	grants, _ := f.ListAllGrants("acme-auditor", &pb.ListGrantsRequest{})
	testutil.RequireEqual(t, "grant count", len(grants), 2)
}

func TestScopeOfAllResourcesGivesNoRightsOnTheCluster(t *testing.T) {
	f := newTenantsFixture(t)
	f.RunWrite("admin", `add_role {subject: "wide" role: "auditor" scopes: "**"}`)
	r, caller := f.NewReader(), statetest.NewCaller("wide")
	_, exportError := r.ExportAudit(caller, &pb.ExportAuditRequest{})
	_, rolesError := r.ListRoles(caller, &pb.ListRolesRequest{})
	_, membersError := r.ListMemberships(caller, &pb.ListMembershipsRequest{Group: "staff"})
	_, inheritedError := r.QueryAudit(caller, &pb.QueryAuditRequest{Subject: "acme-user", IncludeInherited: true})
	for _, err := range []error{exportError, rolesError, membersError, inheritedError} {
		testutil.RequireEqual(t, "reason", apierror.From(err).Reason, apierror.PermissionDenied)
	}
}

func TestIssuerChangesOnlyTheNamesWithItsPrefix(t *testing.T) {
	f := newTenantsFixture(t)
	f.RunWrite("admin", `put_condition {name: "globex-only" required_groups: "globex.dev"}`)
	f.RunWrite("globex-issuer", `grant {group: "*" resource: "globex/x" actions: "read" ttl {seconds: 60} condition: "globex-only"}`)
	for _, write := range []string{
		`grant {group: "*" resource: "acme/x" actions: "read" ttl {seconds: 60} condition: "globex-only"}`,
		`create_entitlement {entitlement {name: "x" requesters {stored_groups: "globex.dev"} resource: "acme/x" actions: "read"}}`,
		`create_entitlement {entitlement {name: "x" requesters {stored_groups: "globex.absent"} resource: "acme/x" actions: "read"}}`,
		`create_group {group: "acme2.dev"}`, `create_group {group: "globex.ops"}`, `create_group {group: "acme.ops" admins {subjects: "bob"}}`,
		`delete_group {group: "globex.dev"}`, `delete_group {group: "staff"}`, `add_group_admin {group: "acme.dev" subject: "bob"}`,
		`add_member {group: "globex.dev" subject: "bob" ttl {seconds: 60}}`, `remove_member {group: "globex.dev" subject: "globex-user"}`,
		`add_member {group: "acme.dev" member_group: "globex.dev" ttl {seconds: 60}}`,
		`put_action_set {name: "viewer" actions: "write"}`, `remove_actions {name: "globex.editor" actions: "read"}`,
		`delete_action_set {name: "globex.editor"}`,
		`grant {group: "globex.dev" resource: "acme/x" actions: "read" ttl {seconds: 60}}`,
		`grant {group: "globex.absent" resource: "acme/x" actions: "read" ttl {seconds: 60}}`,
	} {
		f.ExpectRefusal("acme-issuer", apierror.PermissionDenied, "%s", write)
	}
	f.ExpectRefusal("acme-auditor", apierror.PermissionDenied, `create_group {group: "acme.ops"}`)
	f.RunWrite("acme-issuer", `grant {group: "staff" resource: "acme/x" action_sets: "viewer" ttl {seconds: 60}}`)
	f.RunWrite("acme-issuer", `remove_actions {name: "acme.editor" actions: "write"}`)
	f.ExpectStoredCheck("acme-user", "acme/docs", pb.Reason_ALLOWED)
	f.RunWrite("acme-issuer", `delete_group {group: "acme.dev"}`)
	f.ExpectStoredCheck("acme-user", "acme/docs", pb.Reason_REVOKED)

	f.RunWrite("acme-issuer", `create_group {group: "acme.own" admins {subjects: "acme-issuer"}}`)
	f.RunWrite("admin", `remove_role {subject: "acme-issuer" role: "issuer" scopes: "acme/**"}`)
	f.ExpectRefusal("acme-issuer", apierror.PermissionDenied, `add_member {group: "acme.own" subject: "bob" ttl {seconds: 60}}`)
}

func TestTenantCreatesALimitedNumberOfActionSets(t *testing.T) {
	f := newTenantsFixture(t)
	for index := 1; index < tables.MaxTenantActionSetCount; index++ {
		f.RunWrite("acme-issuer", `put_action_set {name: "acme.%d" actions: "read"}`, index)
	}
	f.ExpectRefusal("acme-issuer", apierror.LimitExceeded, `put_action_set {name: "acme.more" actions: "read"}`)
	f.RunWrite("acme-issuer", `put_action_set {name: "acme.1" actions: "write"}`)
	f.RunWrite("admin", `put_action_set {name: "acme.more" actions: "read"}`)
}

func TestChangeOfScopesNeverWidensARoleByAccident(t *testing.T) {
	f := newTenantsFixture(t)
	f.ExpectRefusal("admin", apierror.FailedPrecondition, `add_role {subject: "auditor" role: "auditor" scopes: "acme/**"}`)
	f.ExpectRefusal("admin", apierror.FailedPrecondition, `remove_role {subject: "auditor" role: "auditor" scopes: "acme/**"}`)
	f.ExpectRefusal("admin", apierror.FailedPrecondition, `add_role {subject: "acme-auditor" role: "auditor" scopes: "acme/**"}`)
	f.RunWrite("admin", `remove_role {subject: "acme-checker" role: "checker" scopes: "acme/**"}`)
	identity, _ := f.NewReader().WhoAmI(statetest.NewCaller("acme-checker"), nil)
	testutil.RequireEqual(t, "role count without a scope", len(identity.Roles), 0)

	older := statetest.NewFixtureOfFormat(t, migration.Format4)
	older.ExpectRefusal("admin", apierror.FailedPrecondition, `add_role {subject: "bob" role: "checker" scopes: "acme/**"}`)
}
