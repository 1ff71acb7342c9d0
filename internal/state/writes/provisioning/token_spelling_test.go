package provisioning_test

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

// In these tests, a person's credentials have another letter case than the provider's userName.

func putActiveUser(f *statetest.Fixture, entryID, externalID, name string, revision int) {
	f.Helper()
	f.RunWrite("admin",
		`put_directory_entry {entry {kind: USER entry_id: %q external_id: %q name: %q target: %[3]q active: true revision: %d}}`,
		entryID, externalID, name, revision)
}

func expectAuthentication(f *statetest.Fixture, subject string, credentialAge time.Duration, expected bool) {
	f.Helper()
	caller := statetest.NewCaller(subject)
	caller.IssuedUnixNanos = int64(f.Now.Add(-credentialAge))
	f.ReopenMachine(state.Options{})
	testutil.RequireEqual(f, subject+" is authenticated", f.Machine.GetSummary().Access.AuthenticateByFloor(caller, f.Now) == nil, expected)
}

func TestReuseResetsASpellingWithoutGrants(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `create_entitlement {entitlement {name: "docs" resource: "docs" actions: "read"
		requesters {subjects: ["Ann", "bob"]}}}`)
	putActiveUser(f, "u1", "leaver", "ann", 0)
	f.RunWrite("admin", `deprovision {kind: USER entry_id: "u1"}`)
	putActiveUser(f, "u2", "new-hire", "ann", 0)
	expectAuthentication(f, "Ann", time.Minute, false)
	expectAuthentication(f, "Ann", 0, true)
	source, _ := f.Machine.GetSummary().FindEntitlement("docs")
	testutil.RequireEqual(t, "requester count", len(source.Requesters.Subjects), 1)
}

func TestOffboardedSpellingHasNoAuthorityAndGetsNothing(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `create_group {group: "sre"}`)
	f.RunWrite("admin", `add_role {subject: "bob" role: "issuer" scopes: "logs" max_ttl {seconds: 3600}}`)
	f.RunWrite("bob", `create_entitlement {entitlement {name: "logs" resource: "logs" actions: "read" requesters {subjects: "alice"}}}`)
	request := f.RequestAccess(2)
	f.ExpectWrite("bob", f.NewApproval(request), statetest.Succeeded)
	putActiveUser(f, "u", "x", "Bob", 0)
	f.RunWrite("admin", `deprovision {kind: USER entry_id: "u" keep_entry: true}`)
	f.ExpectWrite("admin", f.NewGrant("bob", time.Hour), apierror.FailedPrecondition)
	f.ExpectRefusal("admin", apierror.FailedPrecondition, `add_member {group: "sre" subject: "bob" ttl {seconds: 60}}`)
	f.ExpectWrite("alice", f.NewRequest("logs"), apierror.FailedPrecondition)
	putActiveUser(f, "u", "x", "Bob", 2)
	f.ExpectWrite("carol", f.NewApproval(request), statetest.Succeeded)
	f.ExpectState(request, pb.AccessRequest_PENDING)
}

func TestAdminsSuspensionOfASpellingFollowsItsPerson(t *testing.T) {
	for _, isRecreated := range []bool{false, true} {
		f := statetest.NewFixture(t)
		putActiveUser(f, "u", "x", "Dan", 0)
		f.RunWrite("admin", `suspend_subject {subject: "DAN"}`)
		if isRecreated {
			f.RunWrite("admin", `deprovision {kind: USER entry_id: "u"}`)
			putActiveUser(f, "u2", "x", "Daniel", 0)
		} else {
			putActiveUser(f, "u", "x", "Daniel", 1)
		}
		expectAuthentication(f, "DANIEL", 0, false)
		f.RunWrite("admin", `reinstate_subject {subject: "Daniel"}`)
		expectAuthentication(f, "DANIEL", 0, true)
	}
}

func TestFormerSpellingSuspendsNoActiveUser(t *testing.T) {
	f := statetest.NewFixture(t)
	putActiveUser(f, "u1", "renamed", "eve", 0)
	putActiveUser(f, "u1", "renamed", "Eve", 1)
	expectAuthentication(f, "eve", time.Minute, true)
	putActiveUser(f, "u2", "leaver", "fay", 0)
	f.RunWrite("admin", `deprovision {kind: USER entry_id: "u2"}`)
	putActiveUser(f, "u3", "new-hire", "Fay", 0)
	expectAuthentication(f, "fay", 0, true)
	expectAuthentication(f, "fay", time.Minute, false)
}

func TestSpellingOfAUserThatFormat3DeletedIsAReuse(t *testing.T) {
	f := statetest.NewFixtureOfFormat(t, migration.Format3)
	f.RunWrite("admin", `add_role {subject: "fay" role: "admin"}`)
	putActiveUser(f, "u1", "leaver", "Fay", 0)
	f.RunWrite("admin", `deprovision {kind: USER entry_id: "u1"}`)
	f.RaiseFormat(migration.Format4)
	putActiveUser(f, "u2", "new-hire", "fay", 0)
	testutil.RequireEqual(t, "role count", len(f.Machine.GetSummary().Access.ListBindings("fay")), 0)
}

func TestSuspensionOfADeletedUsersSpellingFollowsItsPerson(t *testing.T) {
	f := statetest.NewFixture(t)
	putActiveUser(f, "u1", "x", "Dan", 0)
	f.RunWrite("admin", `deprovision {kind: USER entry_id: "u1"}`)
	f.RunWrite("admin", `suspend_subject {subject: "dan"}`)
	putActiveUser(f, "u2", "x", "Daniel", 0)
	expectAuthentication(f, "daniel", 0, false)
}

func TestUserThatRegainsItsNameInAnotherCaseIsAuthenticated(t *testing.T) {
	f := statetest.NewFixture(t)
	for revision, name := range []string{"bo", "bo.lee", "Bo"} {
		putActiveUser(f, "u", "x", name, revision)
	}
	expectAuthentication(f, "bo", time.Minute, true)
}

func TestAdminsSuspensionOfAUserCoversEverySpelling(t *testing.T) {
	f := statetest.NewFixture(t)
	putActiveUser(f, "u", "x", "Alice", 0)
	pending := f.RequestAccess(1)
	f.IssueGrant("ALICE", time.Hour)
	f.RunWrite("admin", `suspend_subject {subject: "Alice"}`)
	putActiveUser(f, "u", "x", "Alice", 1)
	f.ExpectStoredCheck("ALICE", "docs/a", pb.Reason_REVOKED)
	f.ExpectState(pending, pb.AccessRequest_REVOKED)
	expectAuthentication(f, "alice", 0, false)
	f.RunWrite("admin", `reinstate_subject {subject: "Alice"}`)
	expectAuthentication(f, "alice", 0, true)

	putActiveUser(f, "u2", "y", "Admin", 0)
	f.ExpectWrite("admin", f.NewSuspension("Admin"), apierror.FailedPrecondition, "last admin")
}
