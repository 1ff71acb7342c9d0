//go:build integration

package terraform

import (
	"regexp"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

func TestDestroyRemovesWhatACreationWithAnUnknownOutcomeLeft(t *testing.T) {
	for name, testCase := range map[string]struct{ resource, listCommand string }{
		"role": {`resource "grantd_role" "r" {; role = "checker"; subject = "alice";};`, "role list"},
		"membership": {
			`resource "grantd_membership" "m" {; group = "g"; subject = "alice"; ttl = "1d"; reason = "checker";};`, "group members g",
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newServerWorkspace(t)
			w.runCommand("group create g")
			w.writeResources("%s", testCase.resource)
			trigger := "checker" // Only the write contains it.
			w.listener.trigger.Store(&trigger)
			w.runTofu(exitError, "apply -auto-approve", "OUTCOME_UNKNOWN")
			w.listener.trigger.Store(nil)
			w.listener.dropsResponses.Store(false)
			testutil.RequireEqual(t, "existence after the failure", w.listsAlice(testCase.listCommand), true)
			w.runTofu(0, "destroy -auto-approve")
			testutil.RequireEqual(t, "existence after the destroy", w.listsAlice(testCase.listCommand), false)
		})
	}
}

func TestGrantsThatDifferOnlyInTheirTTLCanCoexist(t *testing.T) {
	w := newServerWorkspace(t)
	const format = `resource "grantd_grant" "g" {; for_each = toset([%s]); ` +
		`subject = "u0"; resource = "a"; actions = ["read"]; ttl = each.key;};`
	for _, durations := range []string{`"1h"`, `"1h", "90m"`, `"1h", "90m", "30d"`} {
		w.writeResources(format, durations)
		w.applyConfiguration("1 added")
	}
}

func TestCorrectionOfDriftGivesNothingToTheNextUserOfASubject(t *testing.T) {
	w := newServerWorkspace(t)
	w.writeResources(`resource "grantd_group" "g" {; name = "g"; admins = { subjects = ["alice", "lead"] };};`)
	w.applyAndReuseAlice()
	w.runCommand("group add-admin g deputy")
	w.runTofu(0, "apply -refresh-only -auto-approve")
	w.applyConfiguration("1 changed")
	testutil.RequireEqual(t, "alice is an administrator", w.listsAlice("group list"), false)
	w.runTofu(0, "apply -auto-approve -replace=grantd_group.g")
	testutil.RequireEqual(t, "alice is an administrator after -replace", w.listsAlice("group list"), false)
	w.writeResources(`resource "grantd_group" "g" {; name = "g"; admins = { subjects = ["alice", "lead"] }; %s;};`, w.findReuseAdvice("plan"))
	w.applyConfiguration("1 changed")
	testutil.RequireEqual(t, "alice is an administrator with accepted_reuses", w.listsAlice("group list"), true)
}

// findReuseAdvice returns the attribute that the output of commandLine tells the user to set.
func (w *serverWorkspace) findReuseAdvice(commandLine string) string {
	w.Helper()
	output, _ := w.newTofuCommand(commandLine).CombinedOutput() // A withheld creation fails.
	advice := regexp.MustCompile(`accepted_reuses = \{.*?\}`).FindString(strings.Join(strings.Fields(string(output)), " "))
	if advice == "" {
		w.Fatalf("tofu %s: the output lacks accepted_reuses:\n%s", commandLine, output)
	}
	return advice
}

func TestUnknownKeyGivesNothingToTheNextUserOfASubject(t *testing.T) {
	w := newServerWorkspace(t)
	const format = `resource "terraform_data" "d" {; input = %q;};` +
		`resource "grantd_grant" "g" {; subject = "alice"; resource = terraform_data.d.output; actions = ["read"]; ttl = "1d"; %s;};`
	w.writeResources(format, "a", "")
	w.applyAndReuseAlice()
	w.writeResources(format, "b", "")
	advice := w.findReuseAdvice("apply -auto-approve")
	testutil.RequireEqual(t, "alice has the grant", w.listsAlice("list --resource b"), false)
	w.writeResources(format, "b", advice)
	w.applyConfiguration()
	testutil.RequireEqual(t, "alice has the grant with accepted_reuses", w.listsAlice("list --resource b"), true)

	// The attribute does not cover the next reuse.
	request := &pb.DeprovisionRequest{Kind: pb.DirectoryEntry_USER, EntryId: "second"}
	w.provision(&pb.Write{Operation: &pb.Write_Deprovision{Deprovision: request}})
	w.provisionAlice("third")
	w.runTofu(exitError, "apply -auto-approve -replace=grantd_grant.g", "accepted_reuses")
	testutil.RequireEqual(t, "the third user has the grant", w.listsAlice("list --resource b"), false)
}

func TestTaintedDenyRuleCanBeReplacedAndDestroyed(t *testing.T) {
	w := newServerWorkspace(t)
	w.writeResources(`resource "grantd_deny_rule" "r" {; name = "first"; resource = "a"; actions = ["read"]; ttl = "1d";};`)
	w.applyConfiguration()
	w.runTofu(0, "taint grantd_deny_rule.r")
	w.applyConfiguration("Run untaint to keep it", "1 added, 0 changed, 1 destroyed")
	testutil.RequireEqual(t, "existence after the replacement", strings.Contains(w.runCommand("deny-rule list"), "first"), true)
	w.runTofu(0, "taint grantd_deny_rule.r")
	w.runTofu(0, "destroy -auto-approve", "1 destroyed")
	testutil.RequireEqual(t, "existence after the destroy", strings.Contains(w.runCommand("deny-rule list"), "first"), false)
}

func TestPlanFailsBeforeTheNameOfATaintedDenyRulePassesToAnotherResource(t *testing.T) {
	w := newServerWorkspace(t)
	const format = `resource "grantd_deny_rule" "r" {; name = %q; resource = "a"; actions = ["read"]; ttl = "1d";};`
	w.writeResources(format, "first")
	w.applyConfiguration()
	w.runTofu(0, "taint grantd_deny_rule.r")
	// depends_on puts the refresh of the tainted resource before the plan of the new one.
	w.writeResources(format+`resource "grantd_deny_rule" "next" {; name = "first"; resource = "a"; actions = ["read"]; ttl = "1d";`+
		`depends_on = [grantd_deny_rule.r];};`, "second")
	w.runTofu(exitError, "plan", "already exists")
}

func TestChangedKeyGivesNothingToTheNextUserOfASubject(t *testing.T) {
	w := newServerWorkspace(t)
	const format = `resource "grantd_grant" "g" {; subject = %q; resource = %q; actions = ["read"]; ttl = "1d";};`
	w.writeResources(format, "alice", "a")
	w.applyAndReuseAlice()
	w.writeResources(format, "alice", "b")
	w.runTofu(exitError, "apply -auto-approve", "would give the new user")
	testutil.RequireEqual(t, "alice has the grant", w.listsAlice("list --resource b"), false)
	w.writeResources(format, "bob", "b")
	w.applyConfiguration("1 added")
}

func TestRecreatedGroupGivesNothingToTheNextUserOfASubject(t *testing.T) {
	w := newServerWorkspace(t)
	w.writeResources(`resource "grantd_group" "g" {; name = "g"; admins = { subjects = ["alice", "lead"] };};`)
	w.applyAndReuseAlice()
	w.runCommand("group delete g")
	w.runTofu(0, "apply -refresh-only -auto-approve")
	w.applyConfiguration()
	testutil.RequireEqual(t, "alice is an administrator", w.listsAlice("group list"), false)
	testutil.RequireEqual(t, "lead is an administrator", strings.Contains(w.runCommand("group list --json"), "lead"), true)
}

func TestTaintedGroupGivesNothingToTheNextUserOfASubject(t *testing.T) {
	w := newServerWorkspace(t)
	w.writeResources(`resource "grantd_group" "g" {; name = "g"; admins = { subjects = ["alice", "lead"] };};`)
	w.applyAndReuseAlice()
	w.runTofu(0, "taint grantd_group.g")
	w.runTofu(0, "apply -auto-approve")
	testutil.RequireEqual(t, "alice is an administrator", w.listsAlice("group list"), false)
}

func TestOmittedUpdateEndsTheFormerEntitlement(t *testing.T) {
	w := newServerWorkspace(t)
	const format = `resource "grantd_entitlement" "e" {; name = "e"; resource = %q; actions = ["read"]; requesters = { subjects = [%s] };` +
		`required_approvals = 0;};`
	w.writeResources(format, "a", `"alice", "former"`)
	w.applyAndReuseAlice()
	w.writeResources(format, "b", `"alice"`)
	w.applyConfiguration("is not in force")
	testutil.RequireEqual(t, "the removed requester is listed", strings.Contains(w.runCommand("entitlement list --json"), "former"), false)

	// An entitlement with that name and other terms is a difference too.
	w.runCommand("entitlement create e read c --requester former --approvals 0")
	w.applyConfiguration("1 changed")
	testutil.RequireEqual(t, "the other requester is listed", strings.Contains(w.runCommand("entitlement list --json"), "former"), false)
}

func TestShortMembershipOfANewHireIsNotRenewedAsTheLeavers(t *testing.T) {
	w := newServerWorkspace(t)
	w.runCommand("group create g")
	w.writeResources(`resource "grantd_membership" "m" {; group = "g"; subject = "alice"; ttl = "30d";};`)
	w.applyAndReuseAlice()
	w.runCommand("group add-member g alice --ttl 1h")
	w.applyConfiguration("is not in force")
	testutil.RequireNoError(t, w.server.AdvanceTime(2*time.Hour))
	testutil.RequireEqual(t, "alice is a member after her hour", w.listsAlice("group members g"), false)

	// An import is a decision for the present user.
	w.runCommand("group add-member g alice --ttl 1h")
	w.runTofu(0, "state rm grantd_membership.m")
	w.runTofu(0, "import grantd_membership.m group=g&subject=alice")
	w.applyConfiguration("1 changed")
	testutil.RequireNoError(t, w.server.AdvanceTime(2*time.Hour))
	testutil.RequireEqual(t, "alice is a member after the import", w.listsAlice("group members g"), true)
}

func TestPlanFailsBeforeItLiftsADenyRuleThatMovesToAnotherResource(t *testing.T) {
	w := newServerWorkspace(t)
	const format = `locals {; names = [%s];};resource "grantd_deny_rule" %q {; count = length(local.names); ` +
		`name = local.names[count.index]; resource = local.names[count.index]; actions = ["read"]; %s;};`
	const allNames, ttl = `"first", "second", "third"`, `ttl = "1d"`
	w.writeResources(format, allNames, "r", ttl)
	w.applyConfiguration()
	for address, names := range map[string]string{"r": `"second", "third"`, "renamed": allNames} {
		for _, end := range []string{ttl, `expires_at = timeadd(timestamp(), "24h")`} {
			w.writeResources(format, names, address, end)
			w.runTofu(exitError, "apply -auto-approve", "already exists")
			testutil.RequireEqual(t, "the last rule exists", strings.Contains(w.runCommand("deny-rule list"), "third"), true)
		}
	}
	w.writeResources(format, allNames, "r", ttl)
	w.applyConfiguration()
	w.runTofu(0, "apply -auto-approve -replace=grantd_deny_rule.r[0]", "1 added")
}
