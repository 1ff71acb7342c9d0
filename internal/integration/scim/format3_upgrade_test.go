package scim

import (
	"net/http"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

func TestRenameOfAUserFromFormat3MovesItsMemberships(t *testing.T) {
	f := newFormat3Fixture(t)
	f.patchResource(f.alice, renameFormat, "alicia")
	f.raiseFormat()
	for _, names := range [][2]string{{"alicia", "alison"}, {"alison", "alice"}} {
		f.patchResource(f.alice, renameFormat, names[1])
		f.expectSuspension(names[0], true)
		f.expectAccess(names[0], false)
		f.expectSuspension(names[1], false)
		f.expectAccess(names[1], true)
		f.expectMemberCount(f.sre, 1)
	}
	testutil.RequireEqual(t, "index of a reuse", f.machine.GetSummary().Access.GetReuse("user:alice").Index, 0)
}

func TestRenameKeepsAnAdminsSuspensionFromFormat3(t *testing.T) {
	f := newFormat3Fixture(t)
	f.runWrite("admin", `suspend_subject {subject: "user:alice"}`)
	f.raiseFormat()
	f.patchResource(f.alice, renameFormat, "alicia")
	f.expectSuspension("alicia", true)
	f.expectAccess("alicia", false)
	f.runWrite("admin", `reinstate_subject {subject: "user:alicia"}`)
	f.expectAccess("alicia", true)
}

// countRolesAfterFirstProvisioning suspends an auditor, raises the format, and provisions that person.
func countRolesAfterFirstProvisioning(f *fixture) int {
	f.runWrite("admin", `add_role {subject: "user:bob" role: "auditor"}`)
	f.runWrite("admin", `suspend_subject {subject: "user:bob"}`)
	f.raiseFormat()
	f.createResource("Users", `{"userName": "carol"}`)
	f.createResource("Users", `{"userName": "bob"}`)
	f.expectSuspension("bob", true)
	return len(f.machine.GetSummary().Access.ListBindings("user:bob"))
}

func TestFirstSynchronizationTakesNoEarlierSuspensionForAFormerUser(t *testing.T) {
	testutil.RequireEqual(t, "role count", countRolesAfterFirstProvisioning(newEmptyFixture(t, migration.Format3)), 1)
}

func TestSuspensionFromFormat3FollowsItsPersonOutOfAReusedEntry(t *testing.T) {
	f := newFormat3Fixture(t)
	f.runWrite("admin", `suspend_subject {subject: "user:alice"}`)
	f.raiseFormat()
	f.patchResource(f.alice, deactivation)
	f.patchResource(f.alice, `{"op": "replace", "path": "externalId", "value": "new-hire"}`)
	f.createResource("Users", `{"userName": "alicia", "externalId": "x-alice"}`)
	f.expectSuspension("alicia", true)
}

func TestAmbiguousSuspensionFromFormat3NeedsAnAdminsDecision(t *testing.T) {
	for decision, keepsRole := range map[string]bool{
		`reinstate_subject {subject: "user:bob"}`: true, `remove_role {subject: "user:bob" role: "auditor"}`: false,
	} {
		f := newFormat3Fixture(t)
		f.runWrite("admin", `add_role {subject: "user:bob" role: "auditor"}`)
		f.runWrite("admin", `suspend_subject {subject: "user:bob"}`)
		f.applyEntry(&wire.LogEntry{ClusterFormat: uint32(migration.Format4)})
		f.expectResponse(http.StatusConflict, http.MethodPost, "Users", `{"userName": "bob"}`, "reinstate it first")
		f.expectAuditorRole("bob", true)
		f.runWrite("admin", "%s", decision)
		f.createResource("Users", `{"userName": "bob"}`)
		f.expectAuditorRole("bob", keepsRole)
		testutil.RequireEqual(t, "the subject is reused", f.machine.GetSummary().Access.GetReuse("user:bob").Index != 0, !keepsRole)
	}
}

func TestOffboardingEndsAMixedCaseMembershipFromFormat3(t *testing.T) {
	f := newFormat3Fixture(t)
	f.addManualMember("Alice")
	f.raiseFormat()
	f.patchResource(f.alice, deactivation)
	f.expectAuthentication("Alice", false)
	groups := f.machine.GetIndex().ListGroupsByExpiry("user:Alice", testTime.Add(time.Minute), f.machine.GetSummary().GetHorizon())
	testutil.RequireEqual(t, "membership count of user:Alice", len(groups), 0)
}

func TestAmbiguousSuspensionOfAGroupsAdministratorOrQuotaHolderNeedsADecision(t *testing.T) {
	for addition, removal := range map[string]string{
		`create_group {group: "team" admins {subjects: "user:bob"}}`: `remove_group_admin {group: "team" subject: "user:bob"}`,
		`create_group {group: "old" admins {subjects: "user:bob"}}`:  `delete_group {group: "old"}`,
		`set_quota {subject: "user:bob" limit {grant_count: 1}}`:     `set_quota {subject: "user:bob" clear_limit: true}`,
	} {
		for _, decision := range []string{`reinstate_subject {subject: "user:bob"}`, removal} {
			f := newFormat3Fixture(t)
			f.runWrite("admin", "%s", addition)
			f.runWrite("admin", `suspend_subject {subject: "user:bob"}`)
			f.applyEntry(&wire.LogEntry{ClusterFormat: uint32(migration.Format4)})
			f.expectResponse(http.StatusConflict, http.MethodPost, "Users", `{"userName": "bob"}`, "reinstate it first")
			f.runWrite("admin", "%s", decision)
			f.createResource("Users", `{"userName": "bob"}`)
			testutil.RequireEqual(t, "the subject is reused", f.machine.GetSummary().Access.GetReuse("user:bob").Index != 0, decision == removal)
		}
	}
}

func TestAmbiguousSuspensionNeedsADecisionIfAnotherSpellingHasARole(t *testing.T) {
	for _, addition := range []string{
		`add_role {subject: "user:bob" role: "auditor"}`, `create_group {group: "team" admins {subjects: "user:bob"}}`,
	} {
		f := newFormat3Fixture(t)
		f.runWrite("admin", "%s", addition)
		f.runWrite("admin", `suspend_subject {subject: "user:bob"}`)
		f.runWrite("admin", `suspend_subject {subject: "user:Bob"}`)
		f.applyEntry(&wire.LogEntry{ClusterFormat: uint32(migration.Format4)})
		f.expectResponse(http.StatusConflict, http.MethodPost, "Users", `{"userName": "Bob"}`, "reinstate it first")
		f.runWrite("admin", `reinstate_subject {subject: "user:Bob"}`)
		f.createResource("Users", `{"userName": "Bob"}`)
		testutil.RequireEqual(t, "index of the reuse", f.machine.GetSummary().Access.GetReuse("user:bob").Index, 0)
	}
}
