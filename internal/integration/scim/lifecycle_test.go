package scim

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
)

func TestActivationRestoresTheAssignedGroups(t *testing.T) {
	runOnBothOrigins(t, func(f *fixture) {
		bobID := f.createResource("Users", `{"userName": "bob", "active": false}`)
		carolID := f.createResource("Users", `{"userName": "carol", "active": false}`)
		f.patchResource(f.sre, addFormat+","+addFormat, bobID, carolID)
		f.patchResource(f.alice, deactivation)
		f.expectMemberCount(f.sre, 3)
		f.patchResource(f.sre, removalFormat, carolID)
		for name, id := range map[string]string{"alice": f.aliceID, "bob": bobID, "carol": carolID} {
			f.expectAccess(name, false)
			f.patchResource("Users/"+id, activation)
			if id == f.aliceID {
				f.expectAccess(name, false)
				f.confirmAlice("RETURNING")
			}
			f.expectAccess(name, id != carolID)
		}
	})
}

func TestActivationDoesNotUndoAnAdminsDecision(t *testing.T) {
	for _, write := range []string{
		`remove_member {group: "sre" subject: "user:alice"}`,
		`remove_group_admin {group: "sre" subject: "service:scim"}`,
		`suspend_subject {subject: "user:alice"}`,
	} {
		f := newFixture(t)
		f.patchResource(f.alice, deactivation)
		f.runWrite("admin", "%s", write)
		f.patchResource(f.alice, activation)
		f.confirmAlice("RETURNING")
		f.expectAccess("alice", false)
	}
}

func TestAdminsSuspensionFollowsTheUser(t *testing.T) {
	runOnBothOrigins(t, func(f *fixture) {
		f.runWrite("admin", `suspend_subject {subject: "user:alice"}`)
		f.patchResource(f.alice, renameFormat+","+deactivation, "alice2")
		f.patchResource(f.alice, renameFormat+","+activation, "alice3")
		f.patchResource(f.sre, addFormat, f.aliceID)
		f.expectSuspension("alice3", true)
		f.expectAccess("alice3", false)
		f.runWrite("admin", `reinstate_subject {subject: "user:alice3"}`)
		f.expectAccess("alice3", true)

		f.runWrite("admin", `suspend_subject {subject: "user:alice3"}`)
		f.deleteResource(f.alice)
		f.createResource("Users", `{"userName": "alice4", "externalId": "x-alice"}`)
		f.expectSuspension("alice4", true)
	})
}

func TestReinstatementIgnoresAProvisionerThatIsShutOut(t *testing.T) {
	f := newFixture(t)
	f.runWrite("admin", `suspend_subject {subject: "user:alice"}`)
	f.runWrite("admin", `suspend_subject {subject: %q}`, Subject)
	f.runWrite("admin", `reinstate_subject {subject: "user:alice"}`)
	f.expectAccess("alice", false)
}

func TestRefusedRenameChangesNothing(t *testing.T) {
	f := newFixture(t)
	f.createResource("Users", `{"userName": "bob"}`)
	f.expectPatch(http.StatusConflict, f.alice, renameFormat, "BOB")
	for _, name := range []string{"alice*", "", "a\nb", "alice ", strings.Repeat("a", 300)} {
		f.expectPatch(http.StatusBadRequest, f.alice, renameFormat, name)
	}
	f.runWrite("admin", `set_quota {subject: %q limit {grant_count: 1}}`, Subject)
	f.expectResponse(http.StatusBadRequest, http.MethodPatch, f.alice, formatPatch(renameFormat, "alice2"), invalidValue, "grantd quota set")
	f.runWrite("admin", `add_role {subject: "user:alice" role: "admin"}`)
	f.runWrite("admin", `remove_role {subject: "admin" role: "admin"}`)
	f.expectResponse(http.StatusConflict, http.MethodPatch, f.alice, formatPatch(renameFormat, "alice2"), "last admin")
	f.expectResponse(http.StatusConflict, http.MethodDelete, f.alice, "", "last admin")
	f.expectAccess("alice", true)
}

// privilegedWrites each need one kind of the authority that grantAuthority gives to alice.
var privilegedWrites = []string{
	`grant {subject: "x" resource: "db/a" actions: "read" ttl {seconds: 9}}`,
	`add_member {group: "dba" subject: "x" ttl {seconds: 9}}`,
	`request_access {entitlement: "named" justification: "test"}`,
}

func (f *fixture) grantAuthority() {
	const entitlementFormat = `create_entitlement {entitlement {name: %q resource: "db/a" actions: "read" break_glass: true
		max_ttl {seconds: 60} requesters {subjects: ["user:alice", "x"]}}}`
	f.runWrite("admin", `add_role {subject: "user:alice" role: "issuer" scopes: "db/**" max_ttl {seconds: 60}}`)
	f.runWrite("admin", `create_group {group: "dba" admins {subjects: "user:alice"}}`)
	f.runWrite("admin", entitlementFormat, "named")
}

func TestReusedNameInheritsNothing(t *testing.T) {
	releases := map[string]func(*fixture){
		"rename": func(f *fixture) {
			f.raiseFormat()
			f.patchResource(f.alice, renameFormat, "alice2")
		},
		"rename and reinstatement": func(f *fixture) {
			f.raiseFormat()
			f.patchResource(f.alice, renameFormat, "alice2")
			f.runWrite("admin", `reinstate_subject {subject: "user:alice" overrides_offboarding: true}`)
			f.runWrite("admin", `add_member {group: "sre" subject: "user:alice" ttl {seconds: 9}}`)
		},
		"deletion": func(f *fixture) {
			f.raiseFormat()
			f.deleteResource(f.alice)
		},
		"deletion in format 2": func(f *fixture) {
			f.runWrite(Subject, `suspend_subject {subject: "user:alice"}`)
			f.runWrite(Subject, `delete_directory_entry {kind: USER entry_id: %q}`, f.aliceID)
			f.raiseFormat()
		},
	}
	for name, releaseName := range releases {
		for _, initialName := range []string{"alice", "bob"} {
			t.Run(name+", then "+initialName, func(t *testing.T) {
				f := newFormat2Fixture(t)
				f.grantAuthority()
				releaseName(f)
				f.patchResource("Users/"+f.createResource("Users", `{"userName": %q}`, initialName), renameFormat, "alice")
				f.expectAccess("alice", false)
				f.runWrite("admin", `add_group_admin {group: "dba" subject: "other"}`)
				for _, write := range privilegedWrites {
					testutil.RequireEqual(t, write, f.tryWrite("user:alice", "%s", write), apierror.PermissionDenied)
				}
				f.runWrite("x", "%s", privilegedWrites[2])
				f.runWrite("admin", `add_group_admin {group: "dba" subject: "user:alice"}`)
				f.runWrite("user:alice", "%s", privilegedWrites[1])
			})
		}
	}
}

func TestUserKeepsItsAuthorityWhenItsNameReturns(t *testing.T) {
	f := newFixture(t)
	f.grantAuthority()
	f.patchResource(f.alice, deactivation+","+renameFormat, "deleted-alice")
	f.patchResource(f.alice, activation+","+renameFormat, "alice")
	f.confirmAlice("RETURNING")
	f.expectAccess("alice", true)
	for _, write := range privilegedWrites {
		f.runWrite("user:alice", "%s", write)
	}
}

func TestGroupNameIsProvisionedAgainWithoutItsGrants(t *testing.T) {
	for _, releaseName := range []func(*fixture){
		offboardings["group deletion"],
		func(f *fixture) { f.patchResource(f.sre, `{"op": "replace", "value": {"displayName": "ops"}}`) },
		func(f *fixture) {
			f.runWrite("admin", `delete_group {group: "sre"}`)
			f.deleteResource(f.sre)
		},
	} {
		f := newFixture(t)
		releaseName(f)
		bobID := f.createResource("Users", `{"userName": "bob"}`)
		id := f.createResource("Groups", `{"displayName": "sre", "members": [{"value": %q}]}`, bobID)
		f.expectMemberCount("Groups/"+id, 1)
		f.expectAccess("bob", false)
		group, err := newAPIClient(f, Options{}).findEntry(t.Context(), pb.DirectoryEntry_GROUP, id)
		testutil.RequireNoError(t, err)
		f.runWrite("admin", `grant {group: %q resource: "prod" actions: "read" ttl {seconds: 9}}`, group.Target)
		f.expectAccess("bob", true)
	}
}

func TestReplacementSpansPagesAndKeepsMembersOfOtherIssuers(t *testing.T) {
	f := newFixture(t)
	f.runWrite("admin", `add_member {group: "sre" subject: "user:guest" ttl {seconds: 9}}`)
	var members []string
	for index := range batchSize + 1 {
		members = append(members, fmt.Sprintf(`{"value": %q}`, f.createResource("Users", `{"userName": "u%d", "active": %t}`, index, index < 9)))
	}
	f.patchResource(f.sre, `{"op": "replace", "path": "members", "value": [%s]}`, strings.Join(members, ","))
	f.expectMemberCount(f.sre, batchSize+1)
	f.expectAccess("guest", true)
	f.expectAccess("u0", true)
	f.expectResponse(http.StatusOK, http.MethodPut, f.sre, `{"displayName": "sre"}`, `"members":[]`)
}
