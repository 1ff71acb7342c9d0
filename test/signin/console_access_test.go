//go:build integration

package signin

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"polaris.example/grantd/test/harness"
)

func TestPagesDescribeAccessAccurately(t *testing.T) {
	harness.RunInParallel(t)
	s := startConsoleSession(t, harness.GetSharedCluster(t), false)
	s.runAtEachWidth("former groups", testTrailOfAFormerMember)
	s.runAtEachWidth("lost actions", testLostActions)
	s.runAtEachWidth("tenant", testTenant)
	s.runAtEachWidth("issued roles", testIssuedRolesBesideManyGrants)
	s.runAtEachWidth("effective access", testEffectiveAccessOfAResource)
	s.runAtEachWidth("entitlement mistakes", testEntitlementFormMistakes)
	s.runAtEachWidth("follow-ups", testFollowUpsOfAChangedEntitlement)
}

// runLines runs commands as the subject of s, and returns the output of the last. It expands NAME to name, and SUBJECT.
func (s *consoleSession) runLines(name string, lines ...string) (output string) {
	s.t.Helper()
	for _, line := range lines {
		output = s.runAsSubject(s.t, s.subject, strings.Fields(strings.NewReplacer("NAME", name, "SUBJECT", s.subject).Replace(line))...)
	}
	return output
}

// becomeAdmin gives the subject of s the admin role, and returns a unique name.
func (s *consoleSession) becomeAdmin() string {
	s.runAsAdmin(s.t, "role", "add", s.subject, "admin")
	return newUniqueName()
}

func testTrailOfAFormerMember(s *consoleSession) {
	name := s.becomeAdmin()
	output := s.runLines(name, "group create NAME-team", "group create NAME-parent", "action-set put NAME read",
		"group add-member NAME-parent --member-group NAME-team --ttl 1h", "grant --group NAME-parent --action-set NAME ledger --ttl 1h",
		"group add-member NAME-team user:NAME --ttl 1h", "action-set put NAME read,publish", "group remove-member NAME-team user:NAME",
		"grant --group NAME-parent read afterward --ttl 1h", "audit list --subject user:NAME --include-inherited")
	s.openPage("audit?subject=user:" + name)
	s.requirePage("former-groups", "ledger", "publish", "inherited through")
	requireText(s.t, output, "ledger", "ACTION_SET_CHANGED")
	requireNoText(s.t, output+s.getText("main"), "afterward")
	requireText(s.t, s.runLines(name, "audit list --group NAME-team --include-inherited"), "ledger", "afterward")
	s.openPage("")
	s.waitForCount("#memberships", 0)
}

func testLostActions(s *consoleSession) {
	name := s.becomeAdmin()
	rootID := findGrantID(s.t, s.runLines(name, "action-set put NAME read,write",
		"grant SUBJECT --action-set NAME NAME/** --ttl 1h --delegation-depth 1"))
	partialID := findGrantID(s.t, s.runLines(name, "delegate "+rootID+" SUBJECT --action-set NAME NAME/a"))
	emptyID := findGrantID(s.t, s.runLines(name, "delegate "+rootID+" SUBJECT write NAME/b"))
	s.runLines(name, "entitlement create NAME --action-set NAME NAME/c --requester SUBJECT --approvals 0", "request NAME incident")
	s.openPage("action-sets/edit?name=" + name)
	s.requirePage("set-effects", "1 root grant, 2 delegations, 1 running elevation and 1 entitlement", "permanently")
	s.submitValues("actions", "read")
	s.runLines(name, "action-set put NAME read,write")
	for _, path := range []string{"", "grants?subject=" + s.subject} {
		s.openPage(path)
		s.requirePage("lost-actions", "Permanently lost with an action set: write")
		s.waitForCount("td .failure", 3)
		s.waitForCount(`[id="`+partialID+`"] .chip`, 1)
		s.waitForCount(`[id="`+partialID+`"] .remaining`, 1)
		s.waitForText(`[id="`+emptyID+`"]`, "allows nothing")
	}
	requireText(s.t, s.runLines(name, "list --subject SUBJECT"), "write (lost)")
}

func testIssuedRolesBesideManyGrants(s *consoleSession) {
	name := s.becomeAdmin()
	s.runLines(name, "role add user:NAME checker", "group create NAME", "group add-member NAME user:NAME-member --ttl 1h")
	file := filepath.Join(s.t.TempDir(), "grants.jsonl")
	line := `{"grant": {"subject": "user:` + name + `", "resource": "a", "actions": ["read"], "ttl": "600s"}}` + "\n"
	harness.RequireNoError(s.t, os.WriteFile(file, []byte(strings.Repeat(line, 60)), 0o600))
	s.runAsSubject(s.t, s.subject, "batch", file)
	s.openPage("subject?subject=" + s.subject)
	s.requirePage("issued-roles", name+" has the role checker", name+"-member")
}

func testEffectiveAccessOfAResource(s *consoleSession) {
	name := s.becomeAdmin()
	rootID := findGrantID(s.t, s.runLines(name, "grant user:NAME write NAME --ttl 1h --delegation-depth 1"))
	s.runAsSubject(s.t, "user:"+name, "delegate", rootID, "job:"+name, "write", name)
	s.openPage("lookup")
	s.requirePage("own-access", "This is your own access")
	s.submitValues("action", "write", "resource", name)
	s.requirePage("resource-access", "user:"+name, "its own grant", "job:"+name, "a delegation")
}

func testEntitlementFormMistakes(s *consoleSession) {
	name := s.becomeAdmin()
	s.openPage("entitlements/create")
	s.submitValues("name", name, "resource", "read", "actions", "db/orders", "additional_resources", "ssh/web login",
		"requesters.subjects", s.subject, "approvers.subjects", s.subject)
	s.requirePage("entitlement-doubts", `"read" seem to be reversed`, `"login" seem to be reversed`, "could never be approved")
	s.submitValues("resource", "db/orders", "actions", "read", "additional_resources", "", "approvers.subjects", "user:bob ")
	s.waitForText("#failure", `Approvers, subjects: "user:bob "`)
	s.runSteps(chromedp.Click(chromedp.CSS("input[name=break_glass]")))
	s.submitValues("approvers.subjects", "")
	s.waitForText(".notice", "Entitlement created")
}

func testFollowUpsOfAChangedEntitlement(s *consoleSession) {
	name := s.becomeAdmin()
	s.runLines(name, "entitlement create NAME read db --requester SUBJECT --approver user:bob --max-ttl 1h",
		"request NAME first --ttl 1h", "request NAME second --ttl 1h")
	requests := s.listRequests(s.t, s.subject)
	s.runAsSubject(s.t, "user:bob", "deny", requests[0].RequestId, "--reason", "add a ticket")
	s.runAsSubject(s.t, "user:bob", "approve", requests[1].RequestId)
	s.runLines(name, "entitlement update NAME --max-ttl 5m")
	s.openPage("requests/" + requests[1].RequestId + "/extend")
	s.requireValue("ttl", "5m")
	s.openPage("")
	s.clickAndLoad(`#requests a[href$="/repeat"]`)
	s.requirePage("repeat-denied", "add a ticket")
	s.submitValues()
	s.waitForText(".notice", "Request sent")
	s.runLines(name, "entitlement revoke NAME")
	for _, path := range []string{"", "audit?subject=" + s.subject} {
		s.openPage(path)
		s.requirePage("revoked-entitlement", name)
		requireNoText(s.t, s.getText("main"), "Repeat")
	}
}
