package elevation_test

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/wire"
)

func TestRepeatedDeniedExtensionExtendsTheRunningGrant(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `create_entitlement {entitlement {name: "db" requesters {subjects: "carol"} resource: "db" actions: "read"
		required_approvals: 1 approvers {subjects: "bob"}}}`)
	approveRequest := func(format string, arguments ...any) *pb.AccessRequest {
		return f.RunWrite("bob", `approve_request {request_id: %q}`, f.RunWrite("carol", format, arguments...).Request.RequestId).Request
	}
	first := approveRequest(`request_access {entitlement: "db" justification: "incident" ttl {seconds: 300}}`)
	deniedID := f.RunWrite(
		"carol",
		`request_access {earlier_request_id: %q extend: true ttl {seconds: 600}}`,
		first.RequestId,
	).Request.RequestId
	f.RunWrite("bob", `deny_request {request_id: %q}`, deniedID)

	repeated := approveRequest(`request_access {earlier_request_id: %q}`, deniedID)
	testutil.RequireEqual(t, "grant of the repetition", repeated.GrantId, first.GrantId)
	f.RunWrite("carol", `cancel_request {request_id: %q}`, repeated.RequestId)
	f.ExpectCheck("carol", "db", pb.Reason_REVOKED)

	afterRelease := approveRequest(`request_access {earlier_request_id: %q}`, deniedID)
	testutil.RequireEqual(t, "extended request after the release", afterRelease.ExtendedRequestId, "")
	f.ExpectCheck("carol", "db", pb.Reason_ALLOWED)
}

// A replica of version 0.2.0 applies the same log until the format rises.
func TestFormat2KeepsItsRulesForSetsRepetitionsAndDeletedGroups(t *testing.T) {
	f := statetest.NewFormat1Fixture(t)
	f.ApplyEntry(&wire.LogEntry{ClusterFormat: uint32(migration.Format2)})
	creation := f.ParseWrite(`put_action_set {name: "viewer" actions: "read" create_only: true}`)
	statetest.RequireReason(t, state.CheckFormat(f.Machine.GetSummary(), creation), apierror.FailedPrecondition,
		"create_only needs cluster format 3")

	f.RunWrite("admin", `create_group {group: "leads"}`)
	f.RunWrite("admin", `add_member {group: "leads" subject: "bob" ttl {seconds: 900}}`)
	created := f.RunWrite("admin", `create_entitlement {entitlement {name: "db" requesters {subjects: "carol"} resource: "db" actions: "read"
		required_approvals: 1 approvers {stored_groups: "leads"}}}`).Entitlement
	firstID := f.RunWrite("carol", `request_access {entitlement: "db" justification: "incident" ttl {seconds: 300}}`).Request.RequestId
	f.RunWrite("bob", `approve_request {request_id: %q}`, firstID)
	deniedID := f.RunWrite("carol", `request_access {earlier_request_id: %q extend: true ttl {seconds: 600}}`, firstID).Request.RequestId
	f.RunWrite("bob", `deny_request {request_id: %q}`, deniedID)
	f.RunWrite("admin", `delete_group {group: "leads"}`)
	repeated := f.RunWrite("carol", `request_access {earlier_request_id: %q}`, deniedID).Request
	testutil.RequireEqual(t, "extended request", repeated.ExtendedRequestId, "")
	f.ExpectWrite("admin", f.NewUpdate(created, func(e *pb.Entitlement) { e.Description = "edited" }), apierror.NotFound)
}

func TestFormat2ReportsASupersededExtensionAsRevoked(t *testing.T) {
	f := statetest.NewFormat1Fixture(t)
	f.ApplyEntry(&wire.LogEntry{ClusterFormat: uint32(migration.Format2)})
	f.RunWrite("admin", `create_entitlement {entitlement {name: "db" requesters {subjects: "carol"} resource: "db" actions: "read"
		required_approvals: 1 approvers {subjects: "bob"}}}`)
	firstID := f.RunWrite("carol", `request_access {entitlement: "db" justification: "incident" ttl {seconds: 300}}`).Request.RequestId
	f.RunWrite("bob", `approve_request {request_id: %q}`, firstID)
	const extension = `request_access {earlier_request_id: %q extend: true ttl {seconds: 600}}`
	pending := f.RunWrite("carol", extension, firstID).Request
	f.RunWrite("bob", `approve_request {request_id: %q}`, f.RunWrite("carol", extension, firstID).Request.RequestId)
	f.ExpectWrite("bob", f.ParseWrite(`approve_request {request_id: %q}`, pending.RequestId), apierror.FailedPrecondition, "REVOKED")
}
