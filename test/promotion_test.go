//go:build integration

package test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/test/harness"
)

func TestPromotedClusterIsOperatedWhileReducedAndRestored(t *testing.T) {
	harness.RunInParallel(t)
	d, voters := startDeployment(t), append(slices.Clone(devcluster.Voters), "c2")
	for _, name := range []string{"a3", "c2"} {
		d.requireCommand("node", "add", name, "--site", name[:1], "--host", reserveHost(t))
	}
	d.waitForCommand(2, "are not ready", "node", "promote", "c2")
	for _, name := range []string{"a3", "c2"} {
		d.startMachine(name, filepath.Join(d.directory, "nodes", name))
	}
	d.waitUntilAllowed("a3", "c2")
	d.waitForCommand(2, "its site already has two voters", "node", "promote", "a3")
	d.waitForCommand(2, "already a voter", "node", "promote", "a1")

	t.Log("promote a check replica under load")
	d.requireCommand("grant", callerSubject, "read", "reports", "--ttl", "1h")
	earlierBackupPath := filepath.Join(t.TempDir(), "backup")
	d.requireCommand("backup", "create", earlierBackupPath, "--node", "a1")
	stopCaller := d.startCaller(d.issueCallerFiles())
	d.requireRetriedChange("promote", "c2")
	d.waitUntilAllowed(voters...)
	stopCaller()
	if current := d.getStatus("c2").GetMembership(); !slices.Equal(current.GetVoters(), voters) || current.GetQuorumSize() != 4 {
		t.Fatalf("c2 has the membership %v, expected the voters %q with quorums of 4", current, voters)
	}
	recoveryPrefix, syncedPath := filepath.Join(t.TempDir(), "recovery"), filepath.Join(d.copyMachine("b1"), "config.json")
	d.requireCommand("certificate", "issue", "--subject", "user:recovery", "--output", recoveryPrefix)
	d.requireCommand("node", "sync", syncedPath)
	harness.RequireNoError(t, os.RemoveAll(filepath.Join(filepath.Dir(syncedPath), "data")))
	expectCommandFailure(t, `for ["c2"]`, "backup", "restore", earlierBackupPath, "--cluster-id", "earlier",
		"--admin-cert-file", recoveryPrefix+".crt", "--config", syncedPath)
	d.waitForCommand(2, "only a cluster of five voters", "node", "promote", "a3")

	t.Log("change members and read the archives while the membership is reduced")
	d.stopMachine("a1")
	d.stopMachine("a2")
	d.waitForCommand(0, "a1=standby", "audit", "export", "--node", "c2")
	d.rotateKeys("b2")
	d.stopMachine("c1")
	d.startMachine("c1", d.changeNode("replace", "c1", "--host", reserveHost(t)))
	d.waitUntilAllowed("a3", "b1", "b2", "c1", "c2")
	d.waitForCommand(0, "c2=promoting", "audit", "export", "--node", "c2")
	if status := d.getStatus("c2"); status.GetAuditArchive() == nil || status.GetLogArchive() == nil {
		t.Errorf("c2 has the audit archive %v and the log archive %v, expected both", status.GetAuditArchive(), status.GetLogArchive())
	}
	backupPath := filepath.Join(t.TempDir(), "backup")
	d.requireCommand("backup", "create", backupPath, "--node", "c2")

	t.Log("replace both standbys")
	for _, name := range []string{"a1", "a2"} {
		d.startMachine(name, d.changeNode("replace", name, "--host", reserveHost(t)))
	}
	d.waitUntilAllowed(voters...)

	t.Log("restore the backup of the reduced membership")
	for _, name := range voters {
		d.requireCommand("node", "sync", filepath.Join(d.machines[name].directory, "config.json"))
	}
	for name := range d.machines {
		d.stopMachine(name)
	}
	for _, name := range voters {
		directory := d.machines[name].directory
		harness.RequireNoError(t, os.RemoveAll(filepath.Join(directory, "data")))
		harness.RequireCommand(
			t,
			"backup",
			"restore",
			backupPath,
			"--cluster-id",
			"restored",
			"--nodes-from",
			filepath.Join(d.directory, "template.json"),
			"--admin-cert-file",
			recoveryPrefix+".crt",
			"--config",
			filepath.Join(directory, "config.json"),
		)
		d.startMachine(name, directory)
	}
	asRecovery := []string{"--cert-file", recoveryPrefix + ".crt", "--key-file", recoveryPrefix + ".key"}
	d.waitForCommand(0, "Data loss accepted", append([]string{"recover", "accept-data-loss"}, asRecovery...)...)
	d.waitForCommand(0, "", append([]string{"recover", "accept-grants", "--without-replay"}, asRecovery...)...)
	for _, name := range voters {
		d.waitForCommand(0, "", "check", callerSubject, "read", "reports", "--node", name)
	}
}
