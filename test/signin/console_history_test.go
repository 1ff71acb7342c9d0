//go:build integration

package signin

import (
	"fmt"
	"testing"

	"polaris.example/grantd/test/harness"
)

func TestConsoleOutcomes(t *testing.T) {
	harness.RunInParallel(t)
	s := startConsoleSession(t, harness.GetSharedCluster(t), false)
	s.runAtEachWidth("back after a typo", testBackAfterTypo)
	s.runAtEachWidth("back to an edit", testBackToEdit)
	s.runAtEachWidth("consequences", testConsequences)
}

func (s *consoleSession) navigateBack(pageCount int, expectedTitle string) {
	s.t.Helper()
	evaluateScript[bool](s.browser, fmt.Sprintf("history.go(%d), true", -pageCount))
	s.waitForText("h1", expectedTitle)
	s.waitUntilTrue(`document.readyState === "complete"`)
}

func testBackAfterTypo(s *consoleSession) {
	name := newUniqueName()
	s.runAsAdmin(s.t, "entitlement", "create", name, "read", "db/**", "--requester", s.subject, "--break-glass")
	s.openPage("request?entitlement=" + name)
	s.submitValues("ttl", "15", "justification", "incident")
	s.submitValues("ttl", "5m")
	s.navigateBack(2, "Request "+name)
	s.submitValues("ttl", "5m", "justification", "incident")
	s.waitForText(".notice", "Access granted")
	s.requireRequestStates([]string{s.subject}, "ACTIVE")
	s.clickAndLoad(`a[href$="/extend"]`)
	s.requirePage("break-glass-extension", "flagged in the audit trail", "Extend with break-glass")
}

// testBackToEdit fails if the browser restores typed values into a form that has a newer version.
func testBackToEdit(s *consoleSession) {
	name := newUniqueName()
	s.runAsAdmin(s.t, "role", "add", s.subject, "admin")
	s.runAsAdmin(s.t, "action-set", "put", name, "get,delete")
	s.runAsAdmin(s.t, "grant", s.subject, "--action-set", name, "pods/**", "--ttl", "1h")
	s.openPage("action-sets/edit?name=" + name)
	s.setValues("actions", "get\ndelete\nlist")
	s.openPage("cluster")
	s.runAsAdmin(s.t, "action-set", "remove-actions", name, "delete")
	s.navigateBack(1, "Edit an action set")
	s.requirePage("action-set-edit", "1 root grant")
	s.requireValue("actions", "get")

	s.runAsAdmin(s.t, "entitlement", "create", name, "get,delete", "pods", "--requester", s.subject, "--break-glass")
	s.openPage("entitlements/edit?entitlement=" + name)
	s.typeText("actions", "get, delete, list")
	s.openPage("cluster")
	s.runAsAdmin(s.t, "entitlement", "update", name, "--action", "get")
	s.navigateBack(1, "Edit "+name)
	s.requirePage("entitlement-edit")
	s.requireValue("actions", "get")
}

func testConsequences(s *consoleSession) {
	name := newUniqueName()
	s.runAsAdmin(s.t, "role", "add", s.subject, "admin")
	s.runAsAdmin(s.t, "group", "create", name, "--admin", s.subject)
	s.runAsAdmin(s.t, "entitlement", "create", name, "read", "db", "--requester", s.subject, "--approver-stored-group", name)
	s.openPage("subject/suspend?subject=" + s.subject)
	s.requirePage("suspension", "It administers 1 group")
	s.openPage("group/delete?group=" + name)
	s.requirePage("group-deletion", "No request can be approved")
	s.clickAndLoad(".notes a")
	s.submitValues("approvers.subjects", "user:bob")
	s.waitForText(".notes", "Its other requesters and approvers remain")
	s.submitValues()
	s.openPage("entitlements?search=" + name)
	s.requirePage("deleted-group", "was deleted")
}
