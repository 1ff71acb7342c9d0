//go:build integration

package terraform

import (
	"bufio"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

// writeResources writes a configuration with the example's provider, and only these resources.
func (w *workspace) writeResources(format string, arguments ...any) {
	header, _, _ := strings.Cut(w.example, "resource ")
	content := header + strings.ReplaceAll(fmt.Sprintf(format, arguments...), ";", "\n")
	testutil.RequireNoError(w, os.WriteFile(filepath.Join(w.directory, "main.tf"), []byte(content), 0o600))
}

func TestResourcesKeepTrackOfTheirOwnObjects(t *testing.T) {
	shared := newWorkspace(t)
	for name, runCase := range map[string]func(*workspace){
		"interruption": checkInterruption, "lost state": checkLostState, "restored grant": checkRestoredGrant,
		"shifts": checkShifts, "deny rules": checkDenyRules, "authority": checkAuthority, "removed requester": checkRemovedRequester,
	} {
		t.Run(name, func(t *testing.T) {
			w := *shared
			w.T = t
			runCase(&w)
			w.environment = nil
			w.runTofu(0, "destroy -auto-approve")
			testutil.RequireEqual(t, "grants after the destroy", strings.Count(w.runGrantd("list --resource a --json"), "g_"), 0)
		})
	}
}

const grantFormat = `resource "grantd_grant" "g" {; count = %d; subject = "u${count.index}"; resource = "a"; actions = %s; ttl = "1d";};`

func checkInterruption(w *workspace) {
	w.writeResources(grantFormat, 40, `["read"]`)
	command := w.newTofuCommand("apply -auto-approve")
	output, err := command.StdoutPipe()
	testutil.RequireNoError(w, err)
	testutil.RequireNoError(w, command.Start())
	for lines, createdCount := bufio.NewScanner(output), 0; lines.Scan(); {
		if strings.Contains(lines.Text(), "Creation complete") {
			if createdCount++; createdCount == 5 {
				_ = command.Process.Signal(os.Interrupt) // It may have exited.
			}
		}
	}
	_ = command.Wait() // The exit code depends on when the signal arrives.
	w.applyConfiguration()
}

func checkLostState(w *workspace) {
	w.writeResources(grantFormat, 1, `["read"]`)
	w.applyConfiguration()
	statePath := filepath.Join(w.directory, "terraform.tfstate")
	testutil.RequireNoError(w, os.Rename(statePath, statePath+".lost"))
	w.runTofu(exitError, "apply -auto-approve", `already exists; import it with the ID "g_`)
	testutil.RequireNoError(w, os.Rename(statePath+".lost", statePath))
}

// checkRestoredGrant leaves what a restore does: the resource's earlier grant, under another ID than the state has.
func checkRestoredGrant(w *workspace) {
	w.writeResources(grantFormat, 1, `["read"]`)
	w.applyConfiguration()
	label := regexp.MustCompile(`terraform\.resource\.\w+`).FindString(w.runGrantd("list --resource a --json"))
	w.runGrantd("revoke-subject u0")
	path := filepath.Join(w.TempDir(), "writes.jsonl")
	write := fmt.Sprintf(`{"grant": {"subject": "u0", "resource": "a", "actions": ["read", "drop"], "ttl": "86400s", "owner": %q}}`, label)
	testutil.RequireNoError(w, os.WriteFile(path, []byte(write), 0o600))
	w.runGrantd("batch " + path)
	w.applyConfiguration("1 changed")
	w.expectCheck("u0 drop a", "Allowed no")
	w.expectCheck("u0 read a", "ALLOWED")
}

func checkShifts(w *workspace) {
	w.runGrantd("group create shifts")
	w.runGrantd("grant --group shifts read shift --ttl 1h")
	const format = `resource "grantd_membership" %q {; group = "shifts"; subject = "u0"; expires_at = %q;};`
	next := time.Now().Add(time.Hour).Format(time.RFC3339)
	w.writeResources(format, "first", next)
	w.applyConfiguration()
	const past = "2020-01-01T00:00:00Z"
	w.writeResources(format, "first", past)
	w.applyConfiguration()
	w.expectCheck("u0 read shift", "Allowed no")
	w.writeResources(format+format, "first", past, "second", next)
	w.applyConfiguration("1 added")
	w.writeResources(format, "second", next)
	w.applyConfiguration("1 destroyed")
	w.expectCheck("u0 read shift", "ALLOWED")
}

func checkDenyRules(w *workspace) {
	const format = `resource "grantd_deny_rule" "r" {; count = %d; name = %q; resource = "r${count.index}"; actions = ["a"]; ttl = "1d";};`
	w.writeResources(format, 2, "first")
	w.runTofu(exitError, "apply -auto-approve", "already exists")
	w.writeResources(format, 0, "first")
	w.runTofu(0, "destroy -auto-approve")
	w.writeResources(format, 1, "first")
	w.applyConfiguration()
	w.writeResources(format, 1, "second")
	w.applyConfiguration("0 added, 1 changed, 0 destroyed")
	if rules := w.runGrantd("deny-rule list"); strings.Contains(rules, "first") || !strings.Contains(rules, "second") {
		w.Errorf("the rules after the renaming are:\n%s", rules)
	}
}

func checkAuthority(w *workspace) {
	certificate := filepath.Join(w.TempDir(), "issuer")
	w.runGrantd("certificate issue --subject svc:issuer --output " + certificate)
	w.runGrantd("role add svc:issuer auditor")
	w.runGrantd("role add svc:issuer issuer --scope a --max-ttl 2h")
	w.runGrantd("action-set put reader read")
	w.environment = []string{"GRANTD_CERT_FILE=" + certificate + ".crt", "GRANTD_KEY_FILE=" + certificate + ".key"}
	const format = `resource "grantd_entitlement" "e" {; name = "e"; resource = %q; %s; requesters = { subjects = ["u0"] };` +
		`required_approvals = 0;};`
	w.writeResources(format, "a", `actions = ["read"]`)
	w.applyConfiguration()
	w.writeResources(format, "b", `action_sets = ["reader"]`)
	w.runTofu(exitError, "apply -auto-approve", "PERMISSION_DENIED")
	w.writeResources(format, "a", `actions = ["read"]`)
	w.runTofu(exitUnchanged, "plan -detailed-exitcode")
	w.writeResources(format, "a", `action_sets = ["reader"]`)
	w.applyConfiguration("1 changed")
}

func checkRemovedRequester(w *workspace) {
	const format = `resource "grantd_entitlement" "r" {; name = "r"; resource = "a"; actions = ["read"]; requesters = { subjects = %s };` +
		`required_approvals = 0;};` +
		`resource "grantd_role" "r" {; role = "checker"; subject = "svc:gateway";};`
	w.writeResources(strings.Replace(format, "required_approvals = 0;", "", 1), `["u0", "u1"]`)
	w.runTofu(exitError, "plan", "required_approvals is missing")
	w.writeResources(format, `["u0", "u1"]`)
	w.applyConfiguration()
	w.writeResources(format, `["u0"]`)
	w.applyConfiguration("the running access of the requesters whom it removes")
	// An entitlement that already grants at once may omit its approvals.
	w.writeResources(strings.Replace(format, "required_approvals = 0;", "", 1), `["u0"]`)
	w.applyConfiguration()
	w.runTofu(exitUnchanged, "plan -detailed-exitcode")
}

const groupEntitlementFormat = `resource "grantd_group" "g" {; name = "g";};` +
	`resource "grantd_entitlement" "e" {; name = "e"; resource = "a"; actions = ["read"]; required_approvals = 0;` +
	`requesters = { stored_groups = [grantd_group.g.name], subjects = %s };};`

func TestGroupCanBeReplacedWhileItIsTheOnlyRequesterOfAnEntitlement(t *testing.T) {
	w := newServerWorkspace(t)
	w.writeResources(groupEntitlementFormat, "null")
	w.applyConfiguration()
	w.runTofu(0, "apply -auto-approve -replace=grantd_group.g", "has revoked entitlement e")
	w.applyConfiguration("1 added")
}

func TestKnownIssueGroupCannotBeReplacedWhileAnEntitlementNamesItAndOthers(t *testing.T) {
	w := newServerWorkspace(t)
	w.writeResources(groupEntitlementFormat, `["u0"]`)
	w.runTofu(0, "apply -auto-approve")
	testutil.ExpectFailure(t, "Cannot create grantd_group", func() error {
		if output, err := w.newTofuCommand("apply -auto-approve -replace=grantd_group.g").CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, regexp.MustCompile(`Error: .*`).Find(output))
		}
		return nil
	})
}
