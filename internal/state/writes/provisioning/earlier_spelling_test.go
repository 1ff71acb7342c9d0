package provisioning_test

import (
	"fmt"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

const namedUserFormat = `put_directory_entry {entry {kind: USER entry_id: %q name: %[1]q target: %[1]q active: true}}`

func TestOffboardingFindsEverySpellingFromFormat3WithOrWithoutARestart(t *testing.T) {
	const userCount = 200
	f := statetest.NewFixtureOfFormat(t, migration.Format3)
	for index := range userCount {
		f.RunWrite("admin", namedUserFormat, fmt.Sprint("dana", index))
		f.IssueGrant(fmt.Sprint("Dana", index), time.Hour)
		f.IssueGrant(fmt.Sprint("DANA", index), time.Hour)
	}
	f.RaiseFormat(migration.Format4)
	for index := range userCount {
		if index == userCount/2 {
			f.ReopenMachine(state.Options{})
		}
		f.ExpectCheck(fmt.Sprint("Dana", index), "docs/a", pb.Reason_ALLOWED)
		f.RunWrite("admin", `deprovision {kind: USER entry_id: "dana%d"}`, index)
		f.ExpectCheck(fmt.Sprint("Dana", index), "docs/a", pb.Reason_REVOKED)
		f.ExpectCheck(fmt.Sprint("DANA", index), "docs/a", pb.Reason_REVOKED)
	}
}

func TestOffboardingEndsTheRequestOfAnotherSpellingFromFormat3(t *testing.T) {
	f := statetest.NewFixtureOfFormat(t, migration.Format3)
	f.RunWrite("admin", namedUserFormat, "dana")
	f.RunWrite("admin", `create_entitlement {entitlement {name: "docs" resource: "docs/**" actions: "read"
		requesters {subjects: ["Dana", "DANA", "Erin"]} approvers {subjects: "bob"} required_approvals: 1}}`)
	requestAccess := func(subject string) *pb.AccessRequest {
		return f.ExpectWrite(subject, f.NewRequest("docs"), statetest.Succeeded).Request
	}
	earlier, unrelated, ofKnownSpelling := requestAccess("Dana"), requestAccess("Erin"), requestAccess("DANA")
	f.RaiseFormat(migration.Format4)
	f.IssueGrant("DANA", time.Hour)
	f.ExpectState(earlier, pb.AccessRequest_PENDING)

	f.RunWrite("admin", `deprovision {kind: USER entry_id: "dana" keep_entry: true}`)
	f.ExpectWrite("bob", f.NewApproval(earlier), apierror.FailedPrecondition)
	f.RunWrite("admin", `put_directory_entry {entry {kind: USER entry_id: "dana" name: "dana" target: "dana" active: true revision: 2}}`)
	f.ReopenMachine(state.Options{})
	for _, request := range []*pb.AccessRequest{earlier, ofKnownSpelling} {
		f.ExpectWrite("bob", f.NewApproval(request), apierror.FailedPrecondition, "is REVOKED")
	}
	f.ExpectCheck("Dana", "docs/a", pb.Reason_NO_GRANT)
	f.ExpectWrite("bob", f.NewApproval(unrelated), statetest.Succeeded)
	f.ExpectWrite("bob", f.NewApproval(requestAccess("Dana")), statetest.Succeeded)
	f.ExpectCheck("Dana", "docs/a", pb.Reason_ALLOWED)
}
