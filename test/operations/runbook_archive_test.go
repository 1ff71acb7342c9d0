//go:build integration

package operations

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/ops/backup"
	"polaris.example/grantd/test/harness"
)

// recoverWithTheArchivedLog loses three disks, and then all five twice, while one "backup follow" runs. It uses no audit export.
func (r *runbook) recoverWithTheArchivedLog() {
	follower := exec.CommandContext(r.Context(), filepath.Join(r.directory, "bin/grantd"), "backup", "follow", "followed")
	follower.Dir, follower.Stderr = r.directory, r.Output()
	harness.RequireNoError(r, follower.Start())
	reasonsBySubject := map[string]string{"user:kept": "ALLOWED"}
	for round := 1; round <= 3; round++ {
		// The first backup, and one after each recovery, precede the writes.
		r.runOnAdmin(fmt.Sprintf("until [ -d followed/generation-%08d ]; do sleep 0.1; done", round))
		if round == 1 {
			r.confirmDisksAgainstTheArchive()
			r.runOnNodes("systemctl stop grantd", "a1", "a2")
		}
		granted, revoked := fmt.Sprint("user:granted", round), fmt.Sprint("user:revoked", round)
		issueGrant(r.T, granted, "--ttl", "30d")
		harness.RequireCommand(r, "revoke", issueGrant(r.T, revoked, "--ttl", "30d"))
		reasonsBySubject[granted], reasonsBySubject[revoked] = "ALLOWED", "REVOKED"
		r.runOnAdmin(`grantd audit export > before-loss.jsonl; index=$(tail -1 before-loss.jsonl | jq -r .index)
			until [ "$(grantd backup verify followed --json | jq .log.index)" -ge "$index" ]; do sleep 0.1; done`)
		r.runOnNodes("systemctl stop grantd", devcluster.Voters...)
		r.runOnNodes("rm -rf grantd.backup; cp -r ../../../followed grantd.backup", devcluster.Voters...)
		if round == 1 {
			r.recoverFromTwoOldDisks()
		} else {
			r.requireEqualStateAfterTheLog()
			r.restoreWithoutAnyDisk()
		}
		r.expectChecks(reasonsBySubject)
		r.runOnAdmin(`grantd audit export > after-loss.jsonl; cmp -n "$(stat -c %s before-loss.jsonl)" before-loss.jsonl after-loss.jsonl`)
	}
	harness.RequireNoError(r, follower.Process.Signal(syscall.SIGTERM))
	harness.RequireNoError(r, follower.Wait())
}

// confirmDisksAgainstTheArchive reboots every machine. The archive must not keep their current disks from being confirmed.
func (r *runbook) confirmDisksAgainstTheArchive() {
	issueGrant(r.T, "user:rebooted", "--ttl", "30d")
	r.runOnAdmin("until ls followed/generation-00000001/*.entries; do sleep 0.1; done")
	r.runOnNodes("systemctl stop grantd grantd-witness", devcluster.Voters...)
	r.runOnNodes("systemctl start grantd-witness grantd", devcluster.Voters...)
	waitForFindings(r.T, "disks_unverified a1,a2,b1,b2,c1")
	r.runOnAdmin(strings.Replace(r.blocksByHeading["Confirm the disks"][0], "confirm-disks", "confirm-disks --archive followed", 1))
}

func (r *runbook) resumeWithoutReplay() {
	r.runOnAdmin(strings.Replace(r.blocksByHeading["Resume service"][0], "accept-grants", "accept-grants --without-replay", 1))
}

func (r *runbook) recoverFromTwoOldDisks() {
	r.runOnNodes("rm -r data", "b1", "b2", "c1")
	r.runOnNodes("systemctl start grantd", devcluster.Voters...)
	waitForFindings(r.T, "data_loss a1,a2,b1,b2,c1")
	r.runSection("Apply the archived log", "a1", "a2")
	r.runSection("Accept a data loss")
	r.resumeWithoutReplay()
}

func (r *runbook) restoreWithoutAnyDisk() {
	r.runOnNodes("rm -r data", devcluster.Voters...)
	r.runSection("Prepare")
	r.runOnNodes("cp ../../../{cluster-id,recovery.crt,prod/template.json} .", devcluster.Voters...)
	r.runSection("Restore each voter")
	r.runSection("Start the restored cluster")
	r.resumeWithoutReplay()
	r.runSection("Complete the restore")
}

// requireEqualStateAfterTheLog compares the stopped disk of a1 with the first backup and the log since, across every recovery so far.
func (r *runbook) requireEqualStateAfterTheLog() {
	runVerify := func(arguments string) (report backup.VerifyReport) {
		output := r.runOnMachine(r.directory, "grantd backup verify --json --nodes-from prod/template.json "+arguments, "")
		harness.RequireNoError(r, json.Unmarshal([]byte(output), &report))
		return report
	}
	r.runOnAdmin("rm -f lost.backup; grantd backup create-offline lost.backup --config prod/nodes/a1/config.json")
	lost := runVerify("lost.backup").StateDescription
	// The archives of the voters have any last tick that the copy lacks.
	restored := runVerify(fmt.Sprint(
		"followed/generation-00000001/grantd.backup --archive followed --archive prod/nodes --log-end ", lost.Index)).Log
	if lost.StateDigest == 0 || restored.AppliedEntryCount == 0 {
		r.Fatalf("state digest %d and %d applied entries, expected both to be positive", lost.StateDigest, restored.AppliedEntryCount)
	}
	testutil.RequireEqual(r, "state after the log", fmt.Sprintf("%+v", restored.StateDescription), fmt.Sprintf("%+v", lost))
}
