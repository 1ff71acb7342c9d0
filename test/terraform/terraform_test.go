//go:build integration

// Package terraform runs the provider in OpenTofu, against a real cluster. It needs tofu in PATH.
package terraform

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// The exit codes of "tofu plan -detailed-exitcode".
const exitUnchanged, exitError, exitChanged = 0, 1, 2

type workspace struct {
	*testing.T
	directory, example string
	cluster            *devcluster.Cluster
	// environment has further variables for tofu.
	environment []string
}

func newWorkspace(t *testing.T) *workspace {
	return newClusterWorkspace(t, harness.StartCluster(t, devcluster.Options{RoundTrips: harness.ShortRoundTrips}))
}

func newClusterWorkspace(t *testing.T, cluster *devcluster.Cluster) *workspace {
	pluginDirectory := t.TempDir()
	executable := filepath.Join(
		pluginDirectory,
		"polaris.example/polaris/grantd/0.6.0",
		runtime.GOOS+"_"+runtime.GOARCH,
		"terraform-provider-grantd",
	)
	if output, err := exec.CommandContext(
		t.Context(),
		"go",
		"build",
		"-C",
		"../../terraform-provider-grantd",
		"-o",
		executable,
	).CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	example, err := os.ReadFile("../../docs/examples/payments.tf")
	testutil.RequireNoError(t, err)
	w := &workspace{t, t.TempDir(), string(example), cluster, nil}
	w.writeConfiguration()
	w.runTofu(0, "init -plugin-dir "+pluginDirectory)
	return w
}

// writeConfiguration writes the example with pairs of replacements.
func (w *workspace) writeConfiguration(replacements ...string) {
	content := strings.NewReplacer(replacements...).Replace(w.example)
	testutil.RequireNoError(w, os.WriteFile(filepath.Join(w.directory, "main.tf"), []byte(content), 0o600))
}

func (w *workspace) newTofuCommand(commandLine string) *exec.Cmd {
	command := exec.CommandContext(w.Context(), "tofu", strings.Fields(commandLine)...)
	command.Dir = w.directory
	command.Env = append(
		append(os.Environ(), w.environment...),
		"GRANTD_DIRECTORY="+w.cluster.Directory,
		"TF_CLI_ARGS=-no-color",
		"TF_INPUT=0",
		"TF_CLI_CONFIG_FILE="+os.DevNull,
	)
	return command
}

func (w *workspace) runTofu(exitCode int, commandLine string, fragments ...string) {
	w.Helper()
	command := w.newTofuCommand(commandLine)
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() != exitCode {
		w.Fatalf("tofu %s: %v, expected the exit code %d:\n%s", commandLine, err, exitCode, output)
	}
	for _, fragment := range fragments {
		if !strings.Contains(strings.Join(strings.Fields(string(output)), " "), fragment) {
			w.Fatalf("tofu %s: the output lacks %q:\n%s", commandLine, fragment, output)
		}
	}
}

// applyConfiguration also requires that a second plan is empty.
func (w *workspace) applyConfiguration(fragments ...string) {
	w.Helper()
	w.runTofu(0, "apply -auto-approve", fragments...)
	w.runTofu(exitUnchanged, "plan -detailed-exitcode")
}

func (w *workspace) runGrantd(commandLine string) string {
	w.Helper()
	return harness.RequireCommand(w, append(strings.Fields(commandLine), "--directory", w.cluster.Directory)...)
}

func (w *workspace) expectCheck(query, reason string) {
	w.Helper()
	arguments := append(strings.Fields("check "+query), "--context", `{"mfa": true}`, "--directory", w.cluster.Directory)
	if result := harness.RunCommand(w, arguments...); !strings.Contains(strings.Join(strings.Fields(result.Stdout), " "), reason) {
		w.Fatalf("check %s: got %+v, expected %s", query, result, reason)
	}
}

// listImportBlocks returns one block for each resource in the state.
func (w *workspace) listImportBlocks() (blocks string) {
	var state struct {
		Resources []struct {
			Type, Name string
			Instances  []struct{ Attributes struct{ ID string } }
		}
	}
	content, err := os.ReadFile(filepath.Join(w.directory, "terraform.tfstate"))
	testutil.RequireNoError(w, err)
	testutil.RequireNoError(w, json.Unmarshal(content, &state))
	for _, resource := range state.Resources {
		blocks += "import {\n to = " + resource.Type + "." + resource.Name + "\n id = \"" + resource.Instances[0].Attributes.ID + "\"\n}\n"
	}
	return blocks
}

func TestOpenTofuAppliesChangesImportsAndDestroys(t *testing.T) {
	w := newWorkspace(t)
	w.writeConfiguration("720h", "soon")
	w.runTofu(exitError, "validate", "ttl: expected a positive duration")
	w.writeConfiguration()
	w.applyConfiguration("8 added")
	w.expectCheck("user:alice deploy services/payments/test", "ALLOWED")
	w.expectCheck("user:alice deploy services/payments/prod", "DENIED_BY_RULE")

	t.Log("change every resource")
	w.writeConfiguration("The payments team", "Payments", `ttl     = "720h"`, `expires_at = "2099-01-01T00:00:00Z"`, `"deploy"`, `"release"`,
		"== true", "!= false", "2100", "2099", "*/prod", "*/live", "approvals = 1", "approvals = 2", "12h", "1h")
	w.applyConfiguration("0 added, 8 changed, 0 destroyed", "The update replaces")
	w.expectCheck("user:alice deploy services/payments/test", "NO_GRANT")
	w.expectCheck("user:alice release services/payments/prod", "ALLOWED")

	t.Log("an invalid update ends nothing")
	validExample, err := os.ReadFile(filepath.Join(w.directory, "main.tf"))
	testutil.RequireNoError(t, err)
	w.example = string(validExample)
	w.writeConfiguration(`"db/payments/**"`, `"db/pay*"`)
	w.runTofu(exitError, "apply -auto-approve", "Cannot use grantd_role")
	w.writeConfiguration(`"services/payments/**"`, `"services/pay*"`)
	w.runTofu(exitError, "apply -auto-approve", "Cannot use grantd_grant")
	w.writeConfiguration(`"services/payments/**"`, `"services/pay*"`, `"2099-01-01T00:00:00Z"`, `timeadd(timestamp(), "1h")`)
	w.runTofu(exitError, "apply -auto-approve", "Cannot use grantd_grant")
	w.writeConfiguration(`actions            = ["admin"]`, `action_sets = ["missing"]`)
	w.runTofu(exitError, "apply -auto-approve", "Cannot update grantd_entitlement")
	w.writeConfiguration()
	w.runTofu(exitUnchanged, "plan -detailed-exitcode")

	t.Log("a caller with partial lists takes nothing for deleted")
	certificate := filepath.Join(w.directory, "tenant")
	w.runGrantd("certificate issue --subject svc:tenant --output " + certificate)
	w.runGrantd("role add svc:tenant auditor --scope other/**")
	w.environment = []string{"GRANTD_CERT_FILE=" + certificate + ".crt", "GRANTD_KEY_FILE=" + certificate + ".key"}
	w.runTofu(exitError, "destroy -auto-approve -target grantd_grant.services", `or "auditor" without scopes`)
	w.environment = nil
	w.runTofu(exitUnchanged, "plan -detailed-exitcode")

	t.Log("detect and correct drift")
	for _, commandLine := range []string{
		"action-set put deployer read,release,delete", "group remove-member payments user:alice", "deny-rule delete freeze",
		"condition put mfa --expression true", "entitlement update payments-db --max-ttl 2h", "group add-admin payments user:mallory",
		"role add svc:controller issuer --scope ** --max-ttl 1h",
	} {
		w.runGrantd(commandLine)
	}
	w.applyConfiguration("2 added, 5 changed, 0 destroyed", `- "user:mallory"`, `- "delete"`)
	w.expectCheck("user:alice delete services/payments/test", "NO_GRANT")

	t.Log("import into an empty state")
	importPath, blocks := filepath.Join(w.directory, "imports.tf"), w.listImportBlocks()
	testutil.RequireNoError(t, os.Remove(filepath.Join(w.directory, "terraform.tfstate")))
	w.runTofu(exitError, "apply -auto-approve -target grantd_group.payments", `already exists; import it with the ID "payments"`)
	testutil.RequireNoError(t, os.WriteFile(importPath, []byte(blocks), 0o600))
	w.applyConfiguration("8 imported, 0 added, 0 changed, 0 destroyed")
	testutil.RequireNoError(t, os.Remove(importPath))

	t.Log("replace a group that an entitlement names")
	w.runTofu(0, "apply -auto-approve -replace=grantd_group.payments -replace=grantd_entitlement.database")
	w.applyConfiguration()
	w.expectCheck("user:alice release services/payments/test", "ALLOWED")

	t.Log("destroy, and create again")
	w.runGrantd("group add-member payments user:mallory --ttl 1h")
	w.runTofu(0, "destroy -auto-approve", "8 destroyed")
	w.expectCheck("user:alice release services/payments/test", "Allowed no")
	for _, kind := range []string{"group", "condition", "deny-rule", "entitlement", "role"} {
		if output := w.runGrantd(
			kind + " list",
		); strings.Contains(output, "payments") || strings.Contains(output, "mfa") ||
			strings.Contains(output, "freeze") {
			t.Errorf("%s list after the destroy:\n%s", kind, output)
		}
	}
	w.runTofu(exitChanged, "plan -detailed-exitcode", "8 to add")
	w.applyConfiguration("8 added")
	w.expectCheck("user:alice release services/payments/test", "ALLOWED")
	w.expectCheck("user:mallory release services/payments/test", "Allowed no")
}
