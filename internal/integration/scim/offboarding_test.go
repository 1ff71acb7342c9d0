package scim

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/migration"
)

const externalIDFormat = `{"op": "replace", "path": "externalId", "value": %q}`

func (f *fixture) expectAuditorRole(userName string, expected bool) {
	f.Helper()
	testutil.RequireEqual(
		f.T,
		"role of "+userName,
		f.machine.GetSummary().Access.IsAuthorized(newCaller("user:"+userName), access.ReadAnyRecord, access.Cluster),
		expected,
	)
}

func TestAnotherPersonInheritsNothingFromAnInactiveEntry(t *testing.T) {
	newID, noID := fmt.Sprintf(externalIDFormat, "x-new"), fmt.Sprintf(externalIDFormat, "")
	for name, patches := range map[string][]string{
		"one request":      {deactivation, newID + "," + activation},
		"externalId first": {deactivation, newID, activation},
		"activation first": {deactivation, activation, newID},
		"cleared":          {deactivation, noID, newID, activation},
		"former name":      {fmt.Sprintf(renameFormat, "former"), deactivation, newID + "," + activation, fmt.Sprintf(renameFormat, "alice")},
	} {
		t.Run(name, func(t *testing.T) {
			runOnBothOrigins(t, func(f *fixture) {
				f.runWrite("admin", `add_role {subject: "user:alice" role: "auditor"}`)
				for _, patch := range patches {
					f.patchResource(f.alice, "%s", patch)
				}
				f.expectSuspension("alice", false)
				f.expectAuditorRole("alice", false)
				f.expectAccess("alice", false)
				f.confirmAlice("NEW_HIRE")
				f.expectAccess("alice", false)
				f.expectMemberCount(f.sre, 0)
				f.patchResource(f.sre, addFormat, f.aliceID)
				f.expectAccess("alice", true)
			})
		})
	}
}

func TestReturningUserKeepsRolesAndGroups(t *testing.T) {
	f := newFixture(t)
	f.runWrite("admin", `add_role {subject: "user:alice" role: "auditor"}`)
	f.patchResource(f.alice, deactivation)
	f.patchResource(f.alice, activation)
	f.confirmAlice("RETURNING")
	f.elapsed = time.Hour
	f.raiseFormat()
	f.patchResource(f.alice, externalIDFormat, "x-married")
	f.expectAuditorRole("alice", true)
	f.expectMemberCount(f.sre, 1)
}

func TestEarlierRequestDoesNotUndoAnOffboarding(t *testing.T) {
	replaceUser := func(f *fixture) {
		f.expectResponse(http.StatusOK, http.MethodPut, f.alice, `{"userName": "alice", "active": true}`)
	}
	replaceGroup := func(f *fixture) {
		f.expectResponse(http.StatusOK, http.MethodPut, f.sre, fmt.Sprintf(`{"displayName": "sre", "members": [{"value": %q}]}`, f.aliceID))
	}
	addMember := func(f *fixture) { f.patchResource(f.sre, addFormat, f.aliceID) }
	removeAsAdmin := func(f *fixture) { f.runWrite("admin", `remove_member {group: "sre" subject: "user:alice"}`) }
	for name, test := range map[string]struct{ earlier, offboarding func(*fixture) }{
		"user":     {replaceUser, offboardings["deactivation"]},
		"group":    {replaceGroup, offboardings["member removal"]},
		"addition": {addMember, offboardings["member removal"]},
		"admin":    {replaceGroup, removeAsAdmin},
	} {
		repeatEarlier := func(f *fixture) {
			if test.earlier(f); name == "user" {
				f.confirmAlice("RETURNING")
			}
		}
		t.Run(name+" during the first read", func(t *testing.T) {
			f := newFixture(t)
			f.interceptCall(0, func() error {
				test.offboarding(f)
				f.expectsConflict = true
				return nil
			})
			test.earlier(f)
			f.expectAccess("alice", false)
			f.expectsConflict = false
			repeatEarlier(f)
			f.expectAccess("alice", true)
		})
		t.Run(name, func(t *testing.T) {
			// The offboarding follows the earlier request's first read.
			for callIndex := 1; ; callIndex++ {
				f := newFixture(t)
				hasRun := f.interceptCall(callIndex, func() error {
					test.offboarding(f)
					return nil
				})
				if test.earlier(f); !hasRun() {
					return
				}
				f.expectAccess("alice", false)
				f.expectAuthentication("alice", name != "user")
				repeatEarlier(f)
				f.expectAccess("alice", true)
			}
		})
	}
}

func TestReadingAndReplacingAGroupChangesNoMembershipOfAnAdmin(t *testing.T) {
	f := newFixture(t)
	f.createResource("Users", `{"userName": "bob"}`)
	f.runWrite("admin", `add_member {group: "sre" subject: "user:deployer" ttl {seconds: 60}}`)
	f.runWrite("admin", `add_member {group: "sre" subject: "user:bob" not_before {seconds: 1800000100} expires_at {seconds: 1800000200}}`)
	group, err := json.Marshal(f.expectResponse(http.StatusOK, http.MethodGet, f.sre, ""))
	testutil.RequireNoError(t, err)
	f.expectResponse(http.StatusOK, http.MethodPut, f.sre, string(group))
	for userName, expected := range map[string]bool{"alice": true, "deployer": true, "bob": false} {
		t.Run(userName, func(t *testing.T) {
			f.T = t
			f.expectAccess(userName, expected)
		})
	}
}

func TestFirstProvisioningOfASuspendedSubjectIsNoReuse(t *testing.T) {
	f := newFixture(t)
	f.runWrite("admin", `add_role {subject: "user:bob" role: "auditor"}`)
	f.runWrite("admin", `suspend_subject {subject: "user:bob"}`)
	f.runWrite("admin", `suspend_subject {subject: "user:bob"}`)
	f.createResource("Users", `{"userName": "bob"}`)
	f.expectSuspension("bob", true)
	f.expectAuditorRole("bob", true)
}

func TestSuspensionAfterADeletionFollowsTheUser(t *testing.T) {
	f := newFixture(t)
	f.deleteResource(f.alice)
	f.runWrite("admin", `suspend_subject {subject: "user:alice"}`)
	f.createResource("Users", `{"userName": "alice2", "externalId": "x-alice"}`)
	f.expectSuspension("alice2", true)
}

func TestRenameDoesNotSuspendTheLastAdmin(t *testing.T) {
	f := newFixture(t)
	f.runWrite("admin", `add_role {subject: "user:alice2" role: "admin"}`)
	f.runWrite("user:alice2", `remove_role {subject: "admin" role: "admin"}`)
	f.runWrite("user:alice2", `suspend_subject {subject: "user:alice"}`)
	f.expectPatch(http.StatusConflict, f.alice, renameFormat, "alice2")
	f.expectSuspension("alice2", false)
}

func TestProviderDoesNotLiftAnotherProvisionersSuspension(t *testing.T) {
	for name, test := range map[string]struct{ before, after string }{
		"update":       {activation, activation},
		"reactivation": {deactivation, activation},
		"rename":       {activation, fmt.Sprintf(renameFormat, "alice2")},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.runWrite("admin", `add_role {subject: "responder" role: "provisioner"}`)
			f.patchResource(f.alice, "%s", test.before)
			f.runWrite("responder", `suspend_subject {subject: "user:alice"}`)
			f.patchResource(f.alice, "%s", test.after)
			f.expectAccess("alice", false)
			f.expectAccess("alice2", false)
		})
	}
}

func TestMalformedPathIsRefused(t *testing.T) {
	f := newFixture(t)
	for _, path := range []string{"/active", "$.active", "active.value", "active/"} {
		f.expectResponse(
			http.StatusBadRequest,
			http.MethodPatch,
			f.alice,
			formatPatch(`{"op": "replace", "path": %q, "value": false}`, path),
			invalidPath,
		)
		f.expectPatch(http.StatusBadRequest, f.alice, `{"op": "replace", "value": {%q: false}}`, path)
	}
	f.expectPatch(http.StatusBadRequest, f.sre, `{"op": "remove", "path": "/members/0"}`)
	f.patchResource(
		f.alice,
		`{"op": "replace", "path": "emails[type eq \"work\"].value", "value": "a"}, {"op": "add", "value": {"_links": 1}}`,
	)
}

func TestUsersCanShareAnExternalID(t *testing.T) {
	f := newFixture(t)
	expectMatches := func(count int) {
		f.Helper()
		f.expectResponse(
			http.StatusOK,
			http.MethodGet,
			"Users?filter="+url.QueryEscape(`externalId eq "x-alice"`),
			"",
			fmt.Sprint(`"totalResults":`, count),
		)
	}
	other := "Users/" + f.createResource("Users", `{"userName": "alice@west", "externalId": "x-alice"}`)
	f.patchResource(other, deactivation)
	f.expectSuspension("alice@west", true)
	f.expectAccess("alice", true)
	expectMatches(2)
	f.deleteResource(f.alice)
	f.patchResource(other, activation)
	expectMatches(1)
	f.deleteResource(other)
	expectMatches(0)
}

func TestReferenceQueryMatchesNothing(t *testing.T) {
	f := newFixture(t)
	filter := url.QueryEscape(fmt.Sprintf(`id eq %q and manager eq "m"`, f.aliceID))
	f.expectResponse(http.StatusOK, http.MethodGet, "Users?filter="+filter, "", `"totalResults":0`)
}

func TestInvalidReplacementKeepsAnEarlierRemovalOfItsRequest(t *testing.T) {
	f := newFixture(t)
	f.expectPatch(http.StatusBadRequest, f.sre, removalFormat+`, {"op": "replace", "path": "members", "value": [{}]}`, f.aliceID)
	f.expectAccess("alice", false)
}

func TestSuspensionFollowsAUserThatIsCreatedAgainBeforeItsDeletion(t *testing.T) {
	for _, suspendedName := range []string{"alice", "alice2"} {
		f := newFixture(t)
		f.createResource("Users", `{"userName": "alice2", "externalId": "x-alice"}`)
		f.runWrite("admin", `suspend_subject {subject: "user:%s"}`, suspendedName)
		f.createResource("Users", `{"userName": "alice3", "externalId": "x-alice"}`)
		f.expectSuspension("alice3", true)
	}
}

func TestReturningUserInheritsNoSuspensionOfItsNamesNextUser(t *testing.T) {
	f := newFixture(t)
	f.runWrite("admin", `suspend_subject {subject: "user:alice"}`)
	f.runWrite("admin", `reinstate_subject {subject: "user:alice"}`)
	f.deleteResource(f.alice)
	f.createResource("Users", `{"userName": "alice", "externalId": "x-other"}`)
	f.runWrite("admin", `suspend_subject {subject: "user:alice"}`)
	f.createResource("Users", `{"userName": "alice2", "externalId": "x-alice"}`)
	f.expectSuspension("alice2", false)
}

func TestProviderDoesNotLiftAnotherProvisionersSuspensionOfFormat3(t *testing.T) {
	for _, patch := range []string{activation, deactivation} {
		f := newEmptyFixture(t, migration.Format3)
		alice := "Users/" + f.createResource("Users", `{"userName": "alice"}`)
		f.runWrite("admin", `add_role {subject: "responder" role: "provisioner"}`)
		f.runWrite("responder", `suspend_subject {subject: "user:alice"}`)
		f.raiseFormat()
		f.patchResource(alice, "%s", patch)
		f.patchResource(alice, activation)
		f.expectSuspension("alice", true)
	}
}
