package test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"polaris.example/grantd/client"
	"polaris.example/grantd/test/harness"
)

// newCommandRunner returns a function that runs a command line on the shared cluster, with a unique
// name in place of each @. It requires exitCode and fragment, and returns the output.
func newCommandRunner(t *testing.T) func(commandLine string, exitCode int, fragment string) string {
	directory, name := harness.GetSharedCluster(t).Directory, "n"+client.NewOperationID()
	return func(commandLine string, exitCode int, fragment string) string {
		t.Helper()
		arguments := strings.Fields(strings.ReplaceAll(commandLine, "@", name))
		result := harness.RunCommand(t, append(arguments, "--directory", directory)...)
		output := result.Stdout + result.Stderr
		if result.ExitCode != exitCode || !strings.Contains(output, strings.ReplaceAll(fragment, "@", name)) {
			t.Errorf("%s: %+v; expected exit code %d and %q", commandLine, result, exitCode, fragment)
		}
		return output
	}
}

func TestRemovalsReportTheirEffect(t *testing.T) {
	t.Parallel()
	run := newCommandRunner(t)
	run("role add user:dana@ auditor", 0, "")
	run("role remove user:Dana@ auditor", 1, `matched nothing: "user:Dana@" did not have the role "auditor"`)
	run("role remove --group user:dana@ auditor --json", 1, `"matched":false`)
	roleOperationID := client.NewOperationID()
	for range 2 {
		run("role remove user:dana@ auditor --operation-id "+roleOperationID, 0, `removed the role "auditor" from "user:dana@"`)
	}

	grantID := regexp.MustCompile(`g_\w+`).FindString(run("grant user:dana@ read a --ttl 1h", 0, ""))
	run("grant user:dana@ read b --ttl 1h", 0, "")
	run("grant user:dana@ read c --ttl 90d", 0, "")
	run("revoke "+grantID, 0, `revoked the grant of "read" on "a" to "user:dana@"`)
	run("revoke "+grantID, 0, "was already revoked")
	run("revoke-subject user:Dana@", 1, "warning: matched nothing")
	subjectOperationID := client.NewOperationID()
	for range 2 {
		run("revoke-subject user:dana@ --json --operation-id "+subjectOperationID, 0, `"matched":true,"grant_count":2,"truncated":false`)
		run("grant user:dana@ read d --ttl 1h", 0, "")
	}
	run("suspend-subject user:Dana@", 1, "is suspended, but had no active grant")
	run("suspend-subject user:dana@", 0, "ended 2 grants and 0 pending requests")
	run("revoke-subject user:dana@", 0, "warning: matched nothing")

	serialNumber := strings.ReplaceAll(client.NewOperationID(), "-", "")
	run("certificate revoke "+serialNumber, 0, "revoked the hexadecimal serial number")
	run("certificate revoke "+serialNumber, 0, "was already revoked")

	run("entitlement create @ read @ --requester user:admin --approver user:other", 0, "")
	requestID := regexp.MustCompile(`Request ID +(\S+)`).FindStringSubmatch(run("request @ incident", 0, "PENDING"))[1]
	run("cancel "+requestID, 0, "canceled the pending request")
	run("cancel "+requestID, 0, "was already CANCELED")
	run("entitlement revoke @", 0, `ended entitlement "@"`)
}

func TestLiteralAsteriskIsRefusedInNewAuthority(t *testing.T) {
	t.Parallel()
	run := newCommandRunner(t)
	run("grant user:@ s3:Get* a --ttl 1m", 2, `use "*" alone`)
	run("grant user:@ read eu/reports-* --ttl 1m", 2, `"eu/**" covers`)
	run("grant user:* read @ --ttl 1m", 2, "not a wildcard")
	run("role add --group @* checker", 2, "not a wildcard")
	run("entitlement create @ read a/x*/b --requester user:admin --approvals 0", 2, "not a wildcard")
	run("entitlement create @ read a --requester * --approvals 0", 2, "not a wildcard")
	run("entitlement create @ * @/** --requester user:admin --approvals 0", 0, "")
	run("request @ incident --action get*", 2, "not a wildcard")
	parentID := regexp.MustCompile(`g_\w+`).FindString(run("grant user:admin * @/** --ttl 1m --delegation-depth 1", 0, ""))
	run("delegate "+parentID+" user:@ read @/**.csv", 2, "not a wildcard")

	path := filepath.Join(t.TempDir(), "grants.csv")
	const rows = "subject,resource,actions,expires_at\nuser:a,reports-*,read,2099-01-01T00:00:00Z\n"
	harness.RequireNoError(t, os.WriteFile(path, []byte(rows), 0o600))
	run("import --dry-run "+path, 1, "not a wildcard")
}
