package groups_test

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

const (
	reuseFormat         = `create_group {group: %q reuse_name: true}`
	sreEntitlementWrite = `create_entitlement {entitlement {name: "db" resource: "db" actions: "read" requesters {stored_groups: "sre"}}}`
)

func expectAllowed(f *statetest.Fixture, subject, resource string, expected bool) {
	f.Helper()
	testutil.RequireEqual(f, subject+" is allowed "+resource, f.DecideCheck(subject, resource).Reason == pb.Reason_ALLOWED, expected)
}

func TestReusedGroupNameRevivesNoAccessAndSurvivesThePurge(t *testing.T) {
	f, granted, _ := statetest.NewGroupFixture(t)
	f.ExpectWrite("alice", f.NewDelegation(granted, "carol"), statetest.Succeeded)
	f.RunWrite("admin", `grant {group: "sre" resource: "old" actions: "read" ttl {seconds: 86400}}`)
	f.RunWrite("admin", sreEntitlementWrite)
	f.RunWrite("alice", `request_access {entitlement: "db" justification: "x"}`)
	f.RunWrite("lead", `add_member {group: "sre" subject: "bob" ttl {seconds: 86400}}`)
	f.RunWrite("admin", `delete_group {group: "sre"}`)

	f.ExpectWrite("admin", f.ParseWrite(reuseFormat, "sre"), apierror.FailedPrecondition, `entitlement "db" still names it`)
	f.RunWrite("admin", `revoke_entitlement {entitlement: "db"}`)
	f.RunWrite("admin", `remove_member {group: "sre" subject: "alice"}`)
	f.ExpectWrite("admin", f.ParseWrite(reuseFormat, "sre"), apierror.FailedPrecondition, "still has memberships")
	f.RunWrite("admin", `remove_member {group: "sre" subject: "bob"}`)
	f.RunWrite("admin", reuseFormat, "sre")

	f.ExpectRefusal("lead", apierror.PermissionDenied, `add_member {group: "sre" subject: "lead" ttl {seconds: 60}}`)
	f.RunWrite("admin", `add_member {group: "sre" subject: "alice" ttl {seconds: 86400}}`)
	f.RunWrite("admin", `grant {group: "sre" resource: "new" actions: "read" ttl {seconds: 86400}}`)
	expectAllowed(f, "alice", "db", false)
	f.RunWrite("admin", sreEntitlementWrite)
	f.RunWrite("alice", `request_access {entitlement: "db" justification: "x"}`)
	expectAllowed(f, "alice", "db", true)
	for range 2 {
		f.ExpectStoredCheck("alice", "new", pb.Reason_ALLOWED)
		expectAllowed(f, "bob", "new", false)
		expectAllowed(f, "alice", "old", false)
		expectAllowed(f, "alice", "docs/a", false)
		expectAllowed(f, "carol", "docs/a", false)
		f.FinishPurge()
	}
}

func TestGroupNameIsNotReusedWhileASubgroupOrTheDirectoryRefersToIt(t *testing.T) {
	f, _, _ := statetest.NewGroupFixture(t)
	f.RunWrite("admin", `delete_group {group: "engineers"}`)
	f.ExpectWrite("admin", f.ParseWrite(reuseFormat, "engineers"), apierror.FailedPrecondition, "still has memberships")

	f.ProvisionUser(1)
	f.RunWrite("scim", statetest.Deactivation)
	f.RunWrite("scim", `deprovision {kind: GROUP entry_id: "g0"}`)
	f.ExpectRefusal("scim", apierror.PermissionDenied, reuseFormat, "g0")
	f.ExpectWrite("admin", f.ParseWrite(reuseFormat, "g0"), apierror.FailedPrecondition, "SCIM")
	f.FinishPurge()
	f.RunWrite("admin", reuseFormat, "g0")
}

func TestFormat4NeverReusesAGroupName(t *testing.T) {
	f := statetest.NewFixtureOfFormat(t, migration.Format4)
	f.RunWrite("admin", `create_group {group: "old"}`)
	f.RunWrite("admin", `delete_group {group: "old"}`)
	f.ExpectWrite("admin", f.ParseWrite(`create_group {group: "old"}`), apierror.FailedPrecondition, "never used again")
}

func TestRemovalWithAnOwnerKeepsTheOtherMemberships(t *testing.T) {
	f, _, _ := statetest.NewGroupFixture(t)
	f.RunWrite("admin", `add_member {group: "sre" subject: "alice" ttl {seconds: 86400} owner: "file"}`)
	removal := f.RunWrite("admin", `remove_member {group: "sre" subject: "alice" owner: "file"}`).Removal
	testutil.RequireEqual(t, "ended membership count", removal.MembershipCount, 1)
	f.ExpectStoredCheck("alice", "docs/a", pb.Reason_ALLOWED)
	f.AdvanceTime(2 * time.Hour)
	expectAllowed(f, "alice", "docs/a", false)
}
