//go:build integration || race

package operations

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/ops/deployment"
	"polaris.example/grantd/test/harness"
)

// issueCertificate returns the flags that authenticate subject, and the certificate's path.
func issueCertificate(t *testing.T, cluster *devcluster.Cluster, subject string) (flags []string, certFile string) {
	credentials, err := cluster.IssueCredentials(subject)
	harness.RequireNoError(t, err)
	return []string{"--cert-file", credentials.CertFile, "--key-file", credentials.KeyFile}, credentials.CertFile
}

func TestRestoreRevivesNothingThatWasRevokedAfterTheBackup(t *testing.T) {
	cluster := harness.StartCluster(t, devcluster.Options{})
	t.Setenv("GRANTD_DIRECTORY", cluster.Directory)
	ctx, directory := harness.NewContext(t), t.TempDir()
	backupPath, exportPath := filepath.Join(directory, "backup"), filepath.Join(directory, "audit.jsonl")
	asFormerAdmin, _ := issueCertificate(t, cluster, "user:former")
	withStolenKey, stolenCertFile := issueCertificate(t, cluster, "user:admin")
	asRecovery, recoveryCertFile := issueCertificate(t, cluster, "user:recovery")

	issueGrant(t, "user:kept", "--ttl", "1h")
	issueGrant(t, "user:leaver", "--ttl", "1h")
	revokedID := issueGrant(t, "user:revoked", "--ttl", "1h")
	harness.RequireCommand(t, "entitlement", "create", "db", "read", "db", "--requester", "user:former", "--break-glass")
	expectOutput(t, 2, "PERMISSION_DENIED", append([]string{"backup", "create", backupPath}, asFormerAdmin...)...)
	harness.RequireCommand(t, "role", "add", "user:former", "admin")
	for _, commandLine := range []string{
		"group create sre", "group add-member sre user:member --ttl 1h", "group add-member sre user:removed --ttl 1h",
		"grant --group sre read db --ttl 1h", "action-set put viewer read,list", "grant user:viewer --action-set viewer db --ttl 1h",
	} {
		harness.RequireCommand(t, strings.Fields(commandLine)...)
	}
	harness.RequireCommand(t, "backup", "create", backupPath)
	expectOutput(t, 2, "refusing to overwrite", "backup", "create", backupPath)
	expectOutput(t, 0, "Keys verified", "backup", "verify", backupPath)

	lostOperationID := client.NewOperationID()
	harness.RequireCommand(t, "revoke", issueGrant(t, "user:lost", "--ttl", "1h", "--operation-id", lostOperationID))
	harness.RequireCommand(t, "revoke", revokedID)
	harness.RequireCommand(t, "revoke-subject", "user:leaver")
	harness.RequireCommand(t, "role", "remove", "user:former", "admin")
	harness.RequireCommand(t, "certificate", "revoke", readSerialNumber(t, stolenCertFile))
	harness.RequireCommand(t, "entitlement", "revoke", "db")
	harness.RequireCommand(t, "suspend-subject", "user:suspended", "--allow-unknown")
	harness.RequireCommand(t, "group", "remove-member", "sre", "user:removed")
	harness.RequireCommand(t, "action-set", "put", "viewer", "list")
	export := harness.RequireCommand(t, "audit", "export")
	cursor := readCursor(t, cluster)

	// c1 survives with its current disk and its old configuration.
	restoreNode := func(name string) {
		node, err := cluster.FindNode(name)
		harness.RequireNoError(t, err)
		arguments := []string{
			"backup", "restore", backupPath, "--cluster-id", "restored", "--admin-cert-file", recoveryCertFile,
			"--config", deployment.Deployment(cluster.Directory).GetConfigPath(name),
		}
		harness.RequireNoError(t, cluster.Kill(ctx, name))
		expectOutput(t, 2, "is not empty", arguments...)
		harness.RequireNoError(t, os.Rename(node.DataDirectory, node.DataDirectory+".old"))
		harness.RequireCommand(t, arguments...)
		expectOutput(t, 2, "expected one that no cluster has had", arguments...)
		harness.RequireNoError(t, cluster.Reboot(ctx, name))
	}
	for _, name := range devcluster.Voters[:4] {
		restoreNode(name)
	}
	waitForOutput(t, "cluster_mismatch", append([]string{"doctor"}, asRecovery...)...)
	expectOutput(t, 2, "", append([]string{"recover", "accept-data-loss"}, asRecovery...)...)
	restoreNode("c1")
	waitForOutput(t, "Data loss accepted", append([]string{"recover", "accept-data-loss"}, asRecovery...)...)
	waitForOutput(t, "REVOKED", append([]string{"check", "user:kept", "read", "db"}, asRecovery...)...)
	for _, flags := range [][]string{asFormerAdmin, withStolenKey} {
		expectOutput(t, 2, "only the recovery certificate", append([]string{"recover", "accept-grants", "--timeout", "300ms"}, flags...)...)
	}

	replayExport := func(exitCode int, fragment string, lines ...string) {
		t.Helper()
		harness.RequireNoError(t, os.WriteFile(exportPath, []byte(strings.Join(lines, "")), 0o600))
		expectOutput(t, exitCode, fragment, append([]string{"recover", "replay-audit", exportPath, "--json"}, asRecovery...)...)
	}
	lines := strings.SplitAfter(export, "\n")
	replayExport(2, "older than the backup", lines[:2]...)
	replayExport(2, "does not continue", lines[len(lines)-3:]...)
	replayExport(2, "was modified", strings.ReplaceAll(export, "user:suspended", "user:other"))
	replayExport(0, `"lost_record_count":10,"repeated_count":8,"absent_count":1`, export)
	replayExport(0, `"lost_record_count":10`, export)
	harness.RequireCommand(t, append([]string{"recover", "accept-grants"}, asRecovery...)...)

	harness.RequireNoError(t, cluster.WaitUntilReady(ctx))
	for _, name := range devcluster.Voters {
		for subject, reason := range map[string]string{
			"user:kept": "ALLOWED", "user:revoked": "REVOKED", "user:leaver": "REVOKED", "user:lost": "NO_GRANT",
			"user:member": "ALLOWED", "user:removed": "REVOKED", "user:viewer": "NO_GRANT",
		} {
			if result := harness.RunCommand(t, "check", subject, "read", "db", "--node", name, "--json"); !strings.Contains(result.Stdout, reason) {
				t.Errorf("check of %s on %s: %+v; expected %s", subject, name, result, reason)
			}
		}
	}
	expectOutput(t, 2, "PERMISSION_DENIED", append([]string{"grant", "user:former", "read", "db", "--ttl", "1h"}, asFormerAdmin...)...)
	expectOutput(t, 2, `"db" does not exist`, append([]string{"request", "db", "incident"}, asFormerAdmin...)...)
	expectOutput(t, 2, "is revoked", append([]string{"list"}, withStolenKey...)...)
	expectOutput(t, 2, "suspended", "grant", "user:suspended", "read", "db", "--ttl", "1h")
	expectOutput(t, 2, "RETRY_WINDOW_CLOSED", "grant", "user:lost", "read", "db", "--ttl", "1h", "--operation-id", lostOperationID)
	expectOutput(t, 2, "HISTORY_CHANGED", "watch", "--cursor", cursor)

	// An old disk does not start under the new configuration either.
	node, err := cluster.FindNode("c1")
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, cluster.Kill(ctx, "c1"))
	harness.RequireNoError(t, os.RemoveAll(node.DataDirectory))
	harness.RequireNoError(t, os.Rename(node.DataDirectory+".old", node.DataDirectory))
	expectOutput(
		t,
		2,
		`but the configuration is for node "c1" of cluster "restored"`,
		"serve",
		"--config",
		deployment.Deployment(cluster.Directory).GetConfigPath("c1"),
	)
}

func readCursor(t *testing.T, cluster *devcluster.Cluster) string {
	admin, err := cluster.NewNodeClient("a1", cluster.Admin)
	harness.RequireNoError(t, err)
	defer admin.Close()
	for response, err := range admin.Watch(harness.NewContext(t), "") {
		harness.RequireNoError(t, err)
		return response.GetCursor()
	}
	return ""
}

func readSerialNumber(t *testing.T, certFile string) string {
	pair, err := tls.LoadX509KeyPair(certFile, strings.TrimSuffix(certFile, ".crt")+".key")
	harness.RequireNoError(t, err)
	return pair.Leaf.SerialNumber.Text(16)
}
