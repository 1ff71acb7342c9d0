package scim

import (
	"net/http"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

func (f *fixture) expectAuthentication(userName string, expected bool) {
	f.Helper()
	failure := f.machine.GetSummary().Access.AuthenticateByFloor(newCaller("user:"+userName), testTime)
	testutil.RequireEqual(f, userName+" is authenticated", failure == nil, expected)
}

func (f *fixture) addManualMember(userName string) {
	f.runWrite("admin", `add_member {group: "sre" subject: "user:%s" ttl {seconds: 60}}`, userName)
}

func TestOffboardingEndsEveryLetterCaseOfAUserName(t *testing.T) {
	for name, offboardUser := range map[string]func(f *fixture, path string){
		"deactivation": func(f *fixture, path string) { f.patchResource(path, deactivation) },
		"rename":       func(f *fixture, path string) { f.patchResource(path, renameFormat, "Robert") },
		"deletion":     (*fixture).deleteResource,
	} {
		for _, userName := range []string{"Bob", "bob"} {
			t.Run(name+" of "+userName, func(t *testing.T) {
				f := newFixture(t)
				f.addManualMember("bob")
				f.addManualMember("BOB")
				offboardUser(f, "Users/"+f.createResource("Users", `{"userName": %q}`, userName))
				for _, spelling := range []string{"bob", "BOB", "boB"} {
					f.expectAccess(spelling, false)
					f.expectAuthentication(spelling, false)
				}
				f.expectAccess("alice", true)
			})
		}
	}
}

func TestActiveUserIsAuthenticatedInEveryLetterCase(t *testing.T) {
	f := newFixture(t)
	path := "Users/" + f.createResource("Users", `{"userName": "Bob"}`)
	f.patchResource(path, deactivation)
	f.patchResource(path, activation)
	f.expectAuthentication("bob", true)

	f.addManualMember("bob")
	f.patchResource(path, renameFormat, "bob")
	f.expectAuthentication("bob", true)
	f.expectAccess("bob", true)

	f.deleteResource(path)
	f.createResource("Users", `{"userName": "BOB"}`)
	f.expectAuthentication("BOB", true)
}

func TestDeletionRemovesTheRolesOfEveryLetterCaseExceptTheLastAdmin(t *testing.T) {
	f := newFixture(t)
	path := "Users/" + f.createResource("Users", `{"userName": "Bob"}`)
	f.runWrite("admin", `add_role {subject: "user:BOB" role: "admin"}`)
	f.runWrite("admin", `remove_role {subject: "admin" role: "admin"}`)
	testutil.RequireEqual(t, "the deletion is refused", f.sendRequest(http.MethodDelete, path, "").Code >= http.StatusBadRequest, true)
	f.runWrite("user:BOB", `add_role {subject: "admin" role: "admin"}`)

	f.patchResource(path, deactivation)
	testutil.RequireEqual(t, "error", f.tryWrite("admin", `remove_role {subject: "admin" role: "admin"}`), "FAILED_PRECONDITION")
	f.deleteResource(path)
	testutil.RequireEqual(t, "role count", len(f.machine.GetSummary().Access.ListBindings("user:BOB")), 0)
}

func TestNameInAnotherLetterCaseIsAReuseOnlyForANewUser(t *testing.T) {
	f := newFixture(t)
	countRoles := func() int { return len(f.machine.GetSummary().Access.ListBindings("user:bob")) }
	const addRole = `add_role {subject: "user:bob" role: "auditor"}`
	f.runWrite("admin", addRole)
	f.patchResource("Users/"+f.createResource("Users", `{"userName": "Bob"}`), renameFormat, "Robert")
	path := "Users/" + f.createResource("Users", `{"userName": "BOB"}`)
	testutil.RequireEqual(t, "role count of the new user", countRoles(), 0)

	f.runWrite("admin", addRole)
	f.patchResource(path, renameFormat, "Bob")
	testutil.RequireEqual(t, "role count after a change of its letter case", countRoles(), 1)
}
