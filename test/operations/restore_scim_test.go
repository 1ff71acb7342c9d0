//go:build integration

package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/ops/deployment"
	"polaris.example/grantd/test/harness"
)

func TestRestoreRevivesNothingThatTheProviderEndedAfterTheBackup(t *testing.T) {
	const (
		entryFormat = `{"put_directory_entry": {"entry": ` +
			`{"kind": %q, "entry_id": %q, "name": %q, "target": %[3]q, "active": true, "revision": %d}}}`
		memberFormat = `{"%s_directory_member": {"group_id": "sre", "member_kind": "USER", "member_id": %q}}`
	)
	cluster := harness.StartCluster(t, devcluster.Options{RoundTrips: harness.ShortRoundTrips})
	t.Setenv("GRANTD_DIRECTORY", cluster.Directory)
	ctx, directory := harness.NewContext(t), t.TempDir()
	backupPath, inputPath := filepath.Join(directory, "backup"), filepath.Join(directory, "input.jsonl")
	asProvisioner, _ := issueCertificate(t, cluster, "service:scim")
	asRecovery, recoveryCertFile := issueCertificate(t, cluster, "user:recovery")
	writeDirectory := func(format string, arguments ...any) {
		harness.RequireNoError(t, os.WriteFile(inputPath, fmt.Appendf(nil, format, arguments...), 0o600))
		harness.RequireCommand(t, append([]string{"batch", inputPath}, asProvisioner...)...)
	}
	harness.RequireCommand(t, "role", "add", "service:scim", "provisioner")
	writeDirectory(entryFormat, "GROUP", "sre", "sre", 0)
	endedUsers := []string{"deactivated", "deleted", "removed", "reused"}
	for _, user := range append([]string{"kept"}, endedUsers...) {
		writeDirectory(entryFormat, "USER", user, user, 0)
		writeDirectory(memberFormat, "add", user)
	}
	harness.RequireCommand(t, strings.Fields("grant --group sre read db --ttl 1h")...)
	harness.RequireCommand(t, "backup", "create", backupPath)

	writeDirectory(`{"deprovision": {"kind": "USER", "entry_id": "deactivated", "keep_entry": true}}`)
	writeDirectory(`{"deprovision": {"kind": "USER", "entry_id": "deleted"}}`)
	writeDirectory(memberFormat, "remove", "removed")
	writeDirectory(entryFormat, "USER", "reused", "renamed", 1)
	writeDirectory(entryFormat, "USER", "other", "reused", 0)
	harness.RequireNoError(t, os.WriteFile(inputPath, []byte(harness.RequireCommand(t, "audit", "export")), 0o600))

	for _, node := range cluster.Nodes {
		harness.RequireNoError(t, cluster.Kill(ctx, node.Name))
		harness.RequireNoError(t, os.RemoveAll(node.DataDirectory))
		harness.RequireCommand(t, "backup", "restore", backupPath, "--cluster-id", "restored", "--admin-cert-file", recoveryCertFile,
			"--config", deployment.Deployment(cluster.Directory).GetConfigPath(node.Name))
		harness.RequireNoError(t, cluster.Reboot(ctx, node.Name))
	}
	waitForOutput(t, "Data loss accepted", append([]string{"recover", "accept-data-loss"}, asRecovery...)...)
	waitForOutput(t, "REVOKED", append([]string{"check", "kept", "read", "db"}, asRecovery...)...)
	harness.RequireCommand(t, append([]string{"recover", "replay-audit", inputPath}, asRecovery...)...)
	harness.RequireCommand(t, append([]string{"recover", "accept-grants"}, asRecovery...)...)
	harness.RequireNoError(t, cluster.WaitUntilReady(ctx))

	// The restored SCIM directory still has the former user under this subject.
	harness.RequireCommand(t, "reinstate-subject", "reused", "--override-offboarding")
	harness.RequireCommand(t, "check", "kept", "read", "db")
	for _, user := range endedUsers {
		expectOutput(t, 1, "REVOKED", "check", user, "read", "db")
	}
}
