package elevation_test

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/statetest"
)

func TestEntitlementWithDeletedApproversRefusesRequestsAndCanBeUpdated(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `create_group {group: "leads"}`)
	created := f.RunWrite("admin", `create_entitlement {entitlement {name: "db" requesters {subjects: "carol"} resource: "db" actions: "read"
		required_approvals: 2 approvers {subjects: "bob" stored_groups: "leads"}}}`).Entitlement
	const request = `request_access {entitlement: "db" justification: "incident"}`
	f.RunWrite("carol", request)
	f.RunWrite("admin", `delete_group {group: "leads"}`)
	f.ExpectWrite("carol", f.ParseWrite(request), apierror.FailedPrecondition, "too few approvers", "leads")

	f.ExpectWrite("admin", f.NewUpdate(created, func(e *pb.Entitlement) { e.Requesters.StoredGroups = []string{"leads"} }), apierror.NotFound)
	f.ExpectWrite("admin", f.NewUpdate(created, func(e *pb.Entitlement) { e.Approvers.Subjects = []string{"bob", "dave"} }),
		statetest.Succeeded)
	f.RunWrite("carol", request)
}
