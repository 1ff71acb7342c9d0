//go:build integration

package operations

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/test/harness"
)

// scriptTimeout covers a build without a cache that shares the cores with CI's other builds.
const scriptTimeout = 20 * time.Minute

// runScript runs script with bash in directory, requires its success, and returns its output.
func runScript(t *testing.T, directory, script string, environment ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), scriptTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "bash", "-euo", "pipefail", "-c", script)
	command.Dir, command.Env, command.WaitDelay = directory, append(os.Environ(), environment...), time.Second
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("in %s:\n%s\n%v\n%s", directory, script, err, output)
	}
	return string(output)
}

func TestAlertRules(t *testing.T) {
	directory := filepath.Join(repositoryRoot, "deploy/prometheus")
	runScript(t, directory, "promtool check config --syntax-only prometheus.yml")
	for name, docsPath := range map[string]string{"alerts": "docs/operations.md", "agent_alerts": "docs/agent.md"} {
		runScript(t, directory, "promtool check rules --lint-fatal $RULES.yml; promtool test rules ${RULES}_test.yml", "RULES="+name)
		rules := testutil.ReadFile(t, filepath.Join(directory, name+".yml"))
		tests := testutil.ReadFile(t, filepath.Join(directory, name+"_test.yml"))
		docs := testutil.ReadFile(t, filepath.Join(repositoryRoot, docsPath))
		for _, match := range regexp.MustCompile(`- alert: (\w+)`).FindAllStringSubmatch(rules, -1) {
			if !strings.Contains(tests, "alertname: "+match[1]+"\n") || !strings.Contains(docs, "`"+match[1]+"`") {
				t.Errorf("alert %s needs a test and a row in %s", match[1], docsPath)
			}
		}
	}
}

func TestSystemdUnits(t *testing.T) {
	directory := t.TempDir()
	for _, name := range []string{
		"grantd.service", "grantd-witness.service", "grantd-agent.service", "grantd-agent-witness.service", "grantd-backup.service",
		"grantd-agent.socket",
	} {
		unit := testutil.ReadFile(t, filepath.Join(repositoryRoot, "deploy/systemd", name))
		// These are the settings through which a stop or a restart of one unit reaches another.
		if setting := regexp.MustCompile(
			`(?m)^(Requires|Requisite|BindsTo|PartOf|Conflicts|PropagatesStopTo|StopPropagatedFrom|StopWhenUnneeded)=`,
		).FindString(
			unit,
		); setting != "" {
			t.Errorf("%s has %s, which couples the replica and the witness", name, setting)
		}
		// verify requires the program to exist.
		unit = strings.ReplaceAll(unit, "/usr/local/bin/grantd", harness.GetExecutable(t))
		harness.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(unit), 0o644))
	}
	if warnings := runScript(t, directory, "systemd-analyze verify ./*.service ./*.socket"); strings.Contains(warnings, "grantd") {
		t.Errorf("systemd-analyze verify: %s", warnings)
	}
	// The threshold is an exposure of 2.0 on systemd's scale from 0 to 10.
	runScript(t, directory, "systemd-analyze security --offline=true --threshold=20 ./*.service")
}
