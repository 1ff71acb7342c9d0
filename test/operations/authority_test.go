//go:build integration || race

package operations

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/ops/deployment"
	"polaris.example/grantd/internal/pki"
	"polaris.example/grantd/test/harness"
)

func TestRestoreRevivesNoAuthorityThatWasRetiredAfterTheBackup(t *testing.T) {
	cluster := harness.StartCluster(t, devcluster.Options{})
	t.Setenv("GRANTD_DIRECTORY", cluster.Directory)
	ctx, directory, files := harness.NewContext(t), t.TempDir(), deployment.Deployment(cluster.Directory)
	backupPath, partnerPath := filepath.Join(directory, "backup"), filepath.Join(directory, "partner-ca.crt")
	asPartner := []string{"whoami", "--cert-file", filepath.Join(directory, "a.crt"), "--key-file", filepath.Join(directory, "a.key")}
	asRecovery, recoveryCertFile := issueCertificate(t, cluster, "user:recovery")

	partner, err := pki.NewAuthority("partner")
	harness.RequireNoError(t, err)
	pair, err := partner.IssueClient("partner:a", time.Hour)
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, pair.Write(asPartner[2], asPartner[4]))
	harness.RequireNoError(t, pki.WriteCertificate(partnerPath, partner.Certificate))
	installCAFile := func(partnerLines string) {
		content := testutil.ReadFile(t, cluster.CAFile) + partnerLines + testutil.ReadFile(t, partnerPath)
		for _, name := range devcluster.Voters {
			harness.RequireNoError(t, os.WriteFile(filepath.Join(files.GetNodeDirectory(name), "ca.crt"), []byte(content), 0o600))
		}
	}
	installCAFile("")
	waitForOutput(t, "authority_without_subjects", "doctor")
	installCAFile("grantd-subject: partner:*\n")
	waitForOutput(t, "Certificate serial", asPartner...)

	harness.RequireCommand(t, "backup", "create", backupPath)
	expectOutput(t, 2, "--min-idle", "authority", "retire", "--certificate", partnerPath)
	harness.RequireCommand(t, "authority", "retire", "--certificate", partnerPath, "--min-idle", "0s")
	for _, name := range devcluster.Voters {
		node, err := cluster.FindNode(name)
		harness.RequireNoError(t, err)
		harness.RequireNoError(t, cluster.Kill(ctx, name))
		harness.RequireNoError(t, os.Rename(node.DataDirectory, node.DataDirectory+".old"))
		harness.RequireCommand(t, "backup", "restore", backupPath, "--cluster-id", "restored",
			"--admin-cert-file", recoveryCertFile, "--config", files.GetConfigPath(name))
		harness.RequireNoError(t, cluster.Reboot(ctx, name))
	}
	waitForOutput(t, "Data loss accepted", append([]string{"recover", "accept-data-loss"}, asRecovery...)...)
	waitForOutput(t, "Applied at index", append([]string{"recover", "accept-grants", "--without-replay"}, asRecovery...)...)
	harness.RequireNoError(t, cluster.WaitUntilReady(ctx))
	expectOutput(t, 2, "is retired", asPartner...)
}
