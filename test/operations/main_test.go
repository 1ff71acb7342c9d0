// Package operations tests what an operator relies on, on real processes: backups,
// doctor, metrics, the files in deploy/, the runbook and the release.
package operations

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"polaris.example/grantd/test/harness"
)

const repositoryRoot = "../.."

func TestMain(m *testing.M) { harness.Main(m) }

// expectOutput requires the exit code, and fragment in the output.
func expectOutput(t *testing.T, exitCode int, fragment string, arguments ...string) {
	t.Helper()
	if result := harness.RunCommand(t, arguments...); result.ExitCode != exitCode || !strings.Contains(result.Stdout+result.Stderr, fragment) {
		t.Fatalf("grantd %q: %+v; expected exit code %d and %q", arguments, result, exitCode, fragment)
	}
}

// waitForOutput repeats a command until its output contains fragment.
func waitForOutput(t *testing.T, fragment string, arguments ...string) {
	t.Helper()
	harness.WaitUntil(t, func() error {
		result := harness.RunCommand(t, arguments...)
		if output := result.Stdout + result.Stderr; !strings.Contains(output, fragment) {
			return errors.New("expected " + fragment + " in " + output)
		}
		return nil
	})
}

func issueGrant(t *testing.T, arguments ...string) string {
	var result struct {
		Grant struct {
			ID string `json:"grant_id"`
		} `json:"grant"`
	}
	output := harness.RequireCommand(t, append([]string{"grant", "--json", "--action", "read", "--resource", "db"}, arguments...)...)
	harness.RequireNoError(t, json.Unmarshal([]byte(output), &result))
	return result.Grant.ID
}
