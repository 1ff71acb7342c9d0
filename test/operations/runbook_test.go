//go:build integration

package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/test/harness"
)

var runbookElementPattern = regexp.MustCompile("(?ms)^##+ ([^\n]+)$|^```sh\n(.*?)^```")

// runbook runs the blocks of docs/runbook.md on a deployment that init created.
// The admin's machine is directory, and each node's machine is its directory in prod/nodes.
type runbook struct {
	*testing.T
	root, directory string
	blocksByHeading map[string][]string
	// unusedHeadings have blocks that have not run yet.
	unusedHeadings map[string]bool
}

func newRunbook(t *testing.T) *runbook {
	harness.RequireAvailableDisk(t)
	root, err := filepath.Abs(repositoryRoot)
	harness.RequireNoError(t, err)
	r := &runbook{T: t, root: root, directory: t.TempDir(), blocksByHeading: readRunbookBlocks(t), unusedHeadings: map[string]bool{}}
	for heading := range r.blocksByHeading {
		r.unusedHeadings[heading] = true
	}
	runScript(t, root, `for version in old new; do
		go build -ldflags "-X polaris.example/grantd/internal/base/version.release=$version" -o "$OUTPUT/grantd-$version" ./cmd/grantd
	done; mkdir "$OUTPUT/bin"; ln "$OUTPUT/grantd-old" "$OUTPUT/bin/grantd"`, "OUTPUT="+r.directory)

	script := "grantd init --directory prod --host-clock continuous --witness-source simulated"
	for _, name := range devcluster.Voters {
		script += fmt.Sprintf(" --node %s,%s,%s", name, name[:1], r.reserveAddress())
	}
	r.runOnAdmin(script)
	t.Setenv("GRANTD_DIRECTORY", filepath.Join(r.directory, "prod"))
	r.runOnNodes("mkdir bin; ln ../../../grantd-old bin/grantd; ln ../../../grantd-new .", devcluster.Voters...)
	t.Cleanup(func() { r.runOnNodes("systemctl stop grantd grantd-witness", devcluster.Voters...) })
	return r
}

func (r *runbook) getNodeDirectory(name string) string {
	return filepath.Join(r.directory, "prod/nodes", name)
}

func (r *runbook) runOnMachine(directory, script, node string) string {
	r.Helper()
	return runScript(r.T, directory, `timeout 90 bash -euo pipefail -c "$SCRIPT"`, "SCRIPT="+script, "NODE="+node, "GRANTD_DIRECTORY=prod",
		"UNIT_DIRECTORY="+filepath.Join(r.root, "deploy/systemd"),
		fmt.Sprintf("PATH=%s/bin:%s/test/operations/testdata/bin:%s", directory, r.root, os.Getenv("PATH")))
}

func (r *runbook) runOnAdmin(script string) { r.runOnMachine(r.directory, script, "") }

func (r *runbook) runOnNodes(script string, nodes ...string) {
	for _, name := range nodes {
		r.runOnMachine(r.getNodeDirectory(name), script, name)
	}
}

func (r *runbook) runSection(heading string, affectedNodes ...string) {
	r.Helper()
	if len(r.blocksByHeading[heading]) == 0 {
		r.Fatalf("the runbook has no block under %q", heading)
	}
	delete(r.unusedHeadings, heading)
	startTime := time.Now()
	for _, block := range r.blocksByHeading[heading] {
		switch machine, _, _ := strings.Cut(block, "\n"); machine {
		case "# Admin":
			r.runOnMachine(r.directory, block, strings.Join(affectedNodes, " "))
		case "# Each voter":
			r.runOnNodes(block, devcluster.Voters...)
		case "# Each affected node":
			r.runOnNodes(block, affectedNodes...)
		default:
			r.Fatalf("a block under %q starts with %q", heading, machine)
		}
	}
	r.Logf("%s: %s", heading, time.Since(startTime).Round(100*time.Millisecond))
}

func (r *runbook) setWitnessOffsets(offset time.Duration) {
	for _, name := range devcluster.Voters {
		fault := witness.Fault{Offset: offset}
		harness.RequireNoError(r, config.WriteJSON(filepath.Join(r.getNodeDirectory(name), "fault.json"), fault))
		// A relative path stays under the limit on the length of a socket's path.
		r.Chdir(r.getNodeDirectory(name))
		harness.RequireNoError(r, witness.SetFault(r.Context(), "witness.sock", fault))
	}
}

func (r *runbook) expectChecks(reasonsBySubject map[string]string) {
	r.Helper()
	for subject, reason := range reasonsBySubject {
		for _, name := range devcluster.Voters {
			if result := harness.RunCommand(
				r,
				"check",
				subject,
				"read",
				"db",
				"--node",
				name,
				"--json",
			); !strings.Contains(
				result.Stdout,
				`"`+reason+`"`,
			) {
				r.Fatalf("check of %s on %s: %+v; expected %s", subject, name, result, reason)
			}
		}
	}
}

func TestRunbook(t *testing.T) {
	r := newRunbook(t)
	r.addSettings()
	// The cluster starts ten minutes behind, so that the first step of its witnesses is a correction.
	r.runOnNodes(`echo '{"offset": -600000000000}' > fault.json; systemctl start grantd-witness grantd`, devcluster.Voters...)
	waitForOutput(t, "this is the first boot", "doctor")
	r.runOnAdmin(`until grantd recover confirm-disks --time "$(date -u -d '10 minutes ago' +%FT%TZ)"; do sleep 1; done`)
	waitForOutput(t, "5 of 5 nodes", "doctor")
	r.setWitnessOffsets(0)
	waitForFindings(t, "witnesses_stepped a1,a2,b1,b2,c1")
	r.runSection("The witnesses step together")
	for _, subject := range []string{"user:kept", "user:first", "user:second", "user:third"} {
		issueGrant(t, subject, "--ttl", "30d")
	}

	r.runOnNodes("systemctl stop grantd-witness", "a1", "b1", "c1")
	waitForFindings(t, "witness_silent a1,b1,c1")
	r.runSection("One or more witnesses fail", "a1", "b1", "c1")

	r.runOnNodes("systemctl stop grantd grantd-witness", "a1", "a2", "c1")
	waitForFindings(t, "quorum_lost a1,a2,c1")
	r.runSection("Start the missing nodes", "a1", "a2", "c1")
	waitForFindings(t, "disks_unverified a1,a2,b1,b2,c1")
	r.runSection("Confirm the disks")

	// With this limit, every outage is too long.
	r.runOnNodes(`systemctl stop grantd grantd-witness; cp config.json original.json
		sed -i 's/"cluster_id"/"max_unconfirmed_outage": "1ms", &/' config.json`, devcluster.Voters...)
	r.runOnNodes("systemctl start grantd-witness grantd", devcluster.Voters...)
	waitForFindings(t, "disks_unverified a1,a2,b1,b2,c1")
	r.runOnNodes("mv original.json config.json", devcluster.Voters...)
	r.runSection("Confirm the disks")
	// The replicas still run with that limit, which doctor would report once only some have restarted.
	r.runOnNodes("systemctl restart grantd", devcluster.Voters...)
	waitForFindings(t, "")

	r.runSection("Replacement", "b1", "b2")
	r.expectChecks(map[string]string{"user:kept": "ALLOWED"})

	r.runOnAdmin("cp prod/nodes/a1/config.json first.json")
	r.replaceDestroyedSite()

	r.runSection("Check the cluster")
	for _, name := range devcluster.Voters {
		r.runSection("Upgrade one node", name)
		r.expectChecks(map[string]string{"user:kept": "ALLOWED"})
		if lastStart := r.runOnMachine(
			r.getNodeDirectory(name),
			"grep 'disk mark' grantd.log | tail -1",
			name,
		); !strings.Contains(
			lastStart,
			"resuming",
		) {
			t.Errorf("node %s needed a rejoin: %s", name, lastStart)
		}
	}
	expectOutput(t, 0, `"version":"new"`, "status", "--json")
	waitForFindings(t, "")

	// Two disks miss a revocation, and the three that have it are lost.
	r.runOnNodes("systemctl stop grantd", "a1", "a2")
	r.runOnAdmin("grantd revoke-subject user:first; grantd audit export > audit.jsonl")
	r.runOnNodes("systemctl stop grantd; rm -r data", "b1", "b2", "c1")
	r.runOnNodes("systemctl start grantd", devcluster.Voters...)
	waitForFindings(t, "data_loss a1,a2,b1,b2,c1")
	for _, heading := range []string{"Accept a data loss", "Repeat the lost revocations", "Resume service"} {
		r.runSection(heading)
	}
	r.expectChecks(map[string]string{"user:kept": "ALLOWED", "user:first": "REVOKED"})

	// The other nodes' files now have an older list of nodes than the backup.
	r.replaceMachineWithQuorum("b2")
	r.runOnAdmin("grantd backup create grantd.backup; grantd revoke-subject user:second; grantd audit export > audit.jsonl")
	r.runOnNodes("systemctl stop grantd; rm -r data", "a1", "b1", "c1")
	// Only the audit export has the revocation.
	r.runOnNodes("systemctl stop grantd; rm -rf data/log.archive", "a2", "b2")
	r.runSection("Prepare")
	r.runOnNodes("cp ../../../{cluster-id,recovery.crt,grantd.backup,prod/template.json} .", devcluster.Voters...)
	for _, heading := range []string{
		"Restore each voter", "Start the restored cluster", "Repeat the lost revocations", "Resume service", "Complete the restore",
	} {
		r.runSection(heading)
	}
	r.expectChecks(map[string]string{"user:kept": "ALLOWED", "user:first": "REVOKED", "user:second": "REVOKED", "user:third": "ALLOWED"})

	r.recoverWithTheArchivedLog()
	r.recoverFromFloorInFuture()
	if len(r.unusedHeadings) > 0 {
		t.Errorf("the blocks under %v did not run", r.unusedHeadings)
	}
}

func (r *runbook) recoverFromFloorInFuture() {
	issueGrant(r.T, "user:short", "--ttl", "47h30m")
	issueGrant(r.T, "user:reclaimed", "--ttl", "1h")
	r.runOnAdmin("date -u +%FT%T.%NZ > last-correct-time")

	r.setWitnessOffsets(48 * time.Hour)
	waitForFindings(r.T, "witnesses_stepped a1,a2,b1,b2,c1")
	if result := harness.RunCommand(r, "recover", "accept-time"); !strings.Contains(result.Stderr, "fewer than three witnesses agree") {
		r.Fatalf("accept-time with a time that no witness has: %+v; expected a failure", result)
	}
	const wrongTimeFlag = ` --time "$(date -u -d '48 hours' +%FT%TZ)"`
	// The tolerance covers the start of the process on a loaded machine.
	const acceptWrongTime = "grantd recover accept-time --tolerance 5s" + wrongTimeFlag
	r.runOnAdmin("(! " + acceptWrongTime + " 2>&1) | grep 'recover confirm-disks'")
	r.runOnAdmin("grantd recover confirm-disks" + wrongTimeFlag + "; " + acceptWrongTime)
	waitForFindings(r.T, "cluster_time_wrong a1,a2,b1,b2,c1")
	issueGrant(r.T, "user:future", "--ttl", "15m")
	r.runOnAdmin("grantd revoke-subject user:third")
	r.expectChecks(map[string]string{"user:short": "EXPIRED", "user:future": "ALLOWED"})
	r.setWitnessOffsets(0)
	waitForFindings(r.T, "floor_in_future a1,a2,b1,b2,c1")

	r.runSection("Prepare")
	r.runOnNodes("cp ../../../{cluster-id,recovery.crt,last-correct-time,prod/template.json} .", devcluster.Voters...)
	r.runSection("Lower the floor")
	r.runSection("Start the restored cluster")
	r.resumeWithoutReplay()
	r.runSection("Complete the restore")
	issueGrant(r.T, "user:new", "--ttl", "15m")
	r.expectChecks(map[string]string{
		"user:kept": "ALLOWED", "user:new": "ALLOWED", "user:second": "REVOKED", "user:third": "REVOKED",
		"user:short": "REVOKED", "user:future": "REVOKED", "user:reclaimed": "NO_GRANT",
	})
	r.runOnAdmin("grantd audit export | grantd audit verify - --any-end --config prod/nodes/a1/config.json --config first.json")
}
