package state

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/wire"
)

func TestRepeatedDeniedExtensionExtendsTheRunningGrant(t *testing.T) {
	f := newFixture(t)
	f.runWrite("admin", `create_entitlement {entitlement {name: "db" requesters {subjects: "carol"} resource: "db" actions: "read"
		required_approvals: 1 approvers {subjects: "bob"}}}`)
	approveRequest := func(format string, arguments ...any) *pb.AccessRequest {
		return f.runWrite("bob", `approve_request {request_id: %q}`, f.runWrite("carol", format, arguments...).Request.RequestId).Request
	}
	first := approveRequest(`request_access {entitlement: "db" justification: "incident" ttl {seconds: 300}}`)
	deniedID := f.runWrite(
		"carol",
		`request_access {earlier_request_id: %q extend: true ttl {seconds: 600}}`,
		first.RequestId,
	).Request.RequestId
	f.runWrite("bob", `deny_request {request_id: %q}`, deniedID)

	repeated := approveRequest(`request_access {earlier_request_id: %q}`, deniedID)
	requireEqual(t, "grant of the repetition", repeated.GrantId, first.GrantId)
	f.runWrite("carol", `cancel_request {request_id: %q}`, repeated.RequestId)
	f.expectCheck("carol", "db", pb.Reason_REVOKED)

	afterRelease := approveRequest(`request_access {earlier_request_id: %q}`, deniedID)
	requireEqual(t, "extended request after the release", afterRelease.ExtendedRequestId, "")
	f.expectCheck("carol", "db", pb.Reason_ALLOWED)
}

// A replica of the second release applies the same log until the format rises.
func TestFormat2KeepsItsRulesForSetsRepetitionsAndDeletedGroups(t *testing.T) {
	f := newFormat1Fixture(t)
	f.apply(&wire.LogEntry{ClusterFormat: uint32(Format2)})
	creation := f.parseWrite(`put_action_set {name: "viewer" actions: "read" create_only: true}`)
	requireReason(t, f.machine.GetSummary().CheckFormat(creation), apierror.FailedPrecondition, "create_only needs cluster format 3")

	f.runWrite("admin", `create_group {group: "leads"}`)
	f.runWrite("admin", `add_member {group: "leads" subject: "bob" ttl {seconds: 900}}`)
	created := f.runWrite("admin", `create_entitlement {entitlement {name: "db" requesters {subjects: "carol"} resource: "db" actions: "read"
		required_approvals: 1 approvers {stored_groups: "leads"}}}`).Entitlement
	firstID := f.runWrite("carol", `request_access {entitlement: "db" justification: "incident" ttl {seconds: 300}}`).Request.RequestId
	f.runWrite("bob", `approve_request {request_id: %q}`, firstID)
	deniedID := f.runWrite("carol", `request_access {earlier_request_id: %q extend: true ttl {seconds: 600}}`, firstID).Request.RequestId
	f.runWrite("bob", `deny_request {request_id: %q}`, deniedID)
	f.runWrite("admin", `delete_group {group: "leads"}`)
	repeated := f.runWrite("carol", `request_access {earlier_request_id: %q}`, deniedID).Request
	requireEqual(t, "extended request", repeated.ExtendedRequestId, "")
	f.expectWrite("admin", f.newUpdate(created, func(e *pb.Entitlement) { e.Description = "edited" }), apierror.NotFound)
}

func TestFormat2ReportsASupersededExtensionAsRevoked(t *testing.T) {
	f := newFormat1Fixture(t)
	f.apply(&wire.LogEntry{ClusterFormat: uint32(Format2)})
	f.runWrite("admin", `create_entitlement {entitlement {name: "db" requesters {subjects: "carol"} resource: "db" actions: "read"
		required_approvals: 1 approvers {subjects: "bob"}}}`)
	firstID := f.runWrite("carol", `request_access {entitlement: "db" justification: "incident" ttl {seconds: 300}}`).Request.RequestId
	f.runWrite("bob", `approve_request {request_id: %q}`, firstID)
	const extension = `request_access {earlier_request_id: %q extend: true ttl {seconds: 600}}`
	pending := f.runWrite("carol", extension, firstID).Request
	f.runWrite("bob", `approve_request {request_id: %q}`, f.runWrite("carol", extension, firstID).Request.RequestId)
	f.expectWrite("bob", f.parseWrite(`approve_request {request_id: %q}`, pending.RequestId), apierror.FailedPrecondition, "REVOKED")
}
