package provisioning_test

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/statetest"
)

// deactivateNewUser provisions and deactivates a user with the subject "Alice".
func deactivateNewUser(f *statetest.Fixture, userName string) {
	f.RunWrite("admin", `put_directory_entry {entry {kind: USER entry_id: "u" name: %q target: "Alice" active: true}}`, userName)
	f.RunWrite("admin", `deprovision {kind: USER entry_id: "u" keep_entry: true}`)
}

func TestOffboardingOfCaseVariantsSurvivesARestart(t *testing.T) {
	f := statetest.NewFixture(t)
	pending := f.RequestAccess(1)
	f.IssueGrant("ALICE", time.Hour)
	deactivateNewUser(f, "Alice")
	f.ExpectStoredCheck("ALICE", "docs/a", pb.Reason_REVOKED)
	f.ExpectState(pending, pb.AccessRequest_REVOKED)
	f.ExpectWrite("alice", f.NewRequest("docs"), apierror.Unauthenticated, `"Alice" is suspended`)
	f.RunWrite("admin", `reinstate_subject {subject: "Alice" overrides_offboarding: true}`)
	f.ExpectWrite("alice", f.NewRequest("docs"), statetest.Succeeded)
	f.SkipDays(1)
	testutil.RequireEqual(t, "key count of spellings", f.CountKeys(keyspace.PrefixSpellings), 0)
}

func TestLetterCaseMattersInASubjectFromTheExternalID(t *testing.T) {
	f := statetest.NewFixture(t)
	granted := f.IssueGrant("alice", time.Hour)
	deactivateNewUser(f, "a@example.com")
	f.DelegateGrant(granted, "bob")
	f.ExpectCheck("bob", "docs/a", pb.Reason_ALLOWED)
}
