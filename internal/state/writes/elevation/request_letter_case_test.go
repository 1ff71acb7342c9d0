package elevation_test

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

func requestWithCaseVariantApprovers(f *statetest.Fixture) *pb.AccessRequest {
	f.RunWrite("admin", `create_entitlement {entitlement {name: "db" requesters {subjects: "ann"} resource: "db" actions: "read"
		required_approvals: 2 approvers {subjects: ["Ann", "bob", "Bob"]}}}`)
	return f.ExpectWrite("ann", f.NewRequest("db"), statetest.Succeeded).Request
}

func TestCaseVariantIsNotAnotherApprover(t *testing.T) {
	f := statetest.NewFixture(t)
	request := requestWithCaseVariantApprovers(f)
	f.ExpectWrite("Ann", f.NewApproval(request), apierror.PermissionDenied, "its own request")
	f.ExpectWrite("bob", f.NewApproval(request), statetest.Succeeded)
	f.ExpectWrite("Bob", f.NewApproval(request), apierror.FailedPrecondition, "already approved")
	for _, subject := range []string{"Ann", "Bob"} {
		testutil.RequireEqual(t, "approvable count of "+subject, len(f.ListRequests(subject, pb.ListRequestsRequest_APPROVABLE)), 0)
	}
}

func TestProvisionedUsersThatDifferInCaseApproveEachOther(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `put_directory_entry {entry {kind: USER entry_id: "u1" name: "first" target: "ann" active: true}}`)
	f.RunWrite("admin", `put_directory_entry {entry {kind: USER entry_id: "u2" name: "second" target: "Ann" active: true}}`)
	f.ExpectWrite("Ann", f.NewApproval(requestWithCaseVariantApprovers(f)), statetest.Succeeded)
}

func TestFormat3ComparesApproversExactly(t *testing.T) {
	f := statetest.NewFixtureOfFormat(t, migration.Format3)
	f.ExpectWrite("Ann", f.NewApproval(requestWithCaseVariantApprovers(f)), statetest.Succeeded)
}
