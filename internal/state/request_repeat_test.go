package state

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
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
