package state

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
)

func TestEntitlementWithDeletedApproversRefusesRequestsAndCanBeUpdated(t *testing.T) {
	f := newFixture(t)
	f.runWrite("admin", `create_group {group: "leads"}`)
	created := f.runWrite("admin", `create_entitlement {entitlement {name: "db" requesters {subjects: "carol"} resource: "db" actions: "read"
		required_approvals: 2 approvers {subjects: "bob" stored_groups: "leads"}}}`).Entitlement
	const request = `request_access {entitlement: "db" justification: "incident"}`
	f.runWrite("carol", request)
	f.runWrite("admin", `delete_group {group: "leads"}`)
	f.expectWrite("carol", f.parseWrite(request), apierror.FailedPrecondition, "too few approvers", "leads")

	f.expectWrite("admin", f.newUpdate(created, func(e *pb.Entitlement) { e.Requesters.StoredGroups = []string{"leads"} }), apierror.NotFound)
	f.expectWrite("admin", f.newUpdate(created, func(e *pb.Entitlement) { e.Approvers.Subjects = []string{"bob", "dave"} }), succeeded)
	f.runWrite("carol", request)
}
