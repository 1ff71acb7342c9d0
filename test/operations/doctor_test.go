//go:build integration

package operations

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/doctor"
	"polaris.example/grantd/test/harness"
)

// waitForFindings waits until doctor reports exactly expected, as "code node,node; ...".
func waitForFindings(t *testing.T, expected string) {
	t.Helper()
	harness.WaitUntil(t, func() error {
		result := harness.RunCommand(t, "doctor", "--json")
		var diagnosis doctor.Diagnosis
		harness.RequireNoError(t, json.Unmarshal([]byte(result.Stdout), &diagnosis))
		var findings []string
		for _, finding := range diagnosis.Findings {
			// The disk is that of the test's machine.
			if finding.Code != "disk_low" {
				findings = append(findings, finding.Code+" "+strings.Join(finding.Nodes, ","))
			}
		}
		if strings.Join(findings, "; ") != expected || result.ExitCode != min(len(diagnosis.Findings), 1) {
			return fmt.Errorf("doctor: %+v; expected %q", result, expected)
		}
		return nil
	})
}

// runSteps runs commands that are separated by ";". Those without "grantd" are dev faults.
func runSteps(t *testing.T, directory, steps string) {
	t.Helper()
	for step := range strings.SplitSeq(steps, ";") {
		if arguments := strings.Fields(step); len(arguments) > 0 && arguments[0] == "grantd" {
			harness.RequireCommand(t, arguments[1:]...)
		} else if len(arguments) > 0 {
			harness.RequireCommand(t, append([]string{"dev", "fault", "--directory", directory}, arguments...)...)
		}
	}
}

func TestDoctorNamesTheRootCauseOfEachFault(t *testing.T) {
	cluster := harness.StartCluster(t, devcluster.Options{RoundTrips: harness.ShortRoundTrips})
	t.Setenv("GRANTD_DIRECTORY", cluster.Directory)
	t.Chdir(t.TempDir())
	forEachVoter := func(format string) (steps string) {
		for _, name := range devcluster.Voters {
			steps += fmt.Sprintf(format+";", name)
		}
		return steps
	}
	const allVoters = " a1,a2,b1,b2,c1"
	// A case without a repair is continued by the next.
	for _, c := range []struct{ fault, expected, repair string }{
		{"kill b1", "node_down b1", "start b1"},
		{"stop a1; stop a2", "node_down a1,a2", "start a1; start a2"},
		{"pause c1", "node_down c1", "resume c1"},
		{"kill a1; kill b1; kill c1", "quorum_lost a1,b1,c1", "start a1; start b1; start c1"},
		{forEachVoter("kill %s"), "cluster_unreachable" + allVoters, forEachVoter("start %s")},
		{"kill a1; kill a2; reboot c1", "quorum_lost a1,a2", "start a1; start a2"},
		{"partition a1,a2 b1,b2,c1", "partition a1,a2", "heal"},
		{"partition --one-way c1 a1,a2,b1,b2", "partition c1", "heal"},
		{"partition a1 b1", "partition a1; partition b1", "heal"},
		{"kill-witness b2", "witness_silent b2", "start b2"},
		{"witness b2 --mode silent", "witness_silent b2", "witness b2"},
		{"witness b2 --mode frozen", "witness_silent b2", "witness b2"},
		{"witness b2 --mode replay", "witness_invalid b2", "witness b2"},
		{"witness b2 --mode wrong-boot", "witness_invalid b2", "witness b2"},
		{"witness b2 --mode bad-signature", "witness_invalid b2", "witness b2"},
		{"witness b2 --offset=2h", "clock_wrong b2", "witness b2"},
		{"witness b2 --offset=-2h", "clock_wrong b2", "witness b2"},
		{"witness b2 --drift-ppm=-200000", "clock_wrong b2", "witness b2"},
		{"witness b2 --uncertainty 1s", "clock_uncertain b2", "witness b2"},
		{"kill-witness a1; kill-witness b1; kill-witness c1", "witness_silent a1,b1,c1", "start a1; start b1; start c1"},
		{"host-clock a2 --rate 0", "host_clock_stopped a2", "host-clock a2"},
		{"host-clock a2 --rate 8", "clock_uncertain a2", "host-clock a2"},
		{"backup-disk a1; restore-disk a1; wipe-disk b1", "", "heal"},
		{forEachVoter("pause %s") + "wipe-disk a1; wipe-disk a2; wipe-disk b1; resume b2; resume c1", "data_loss" + allVoters, ""},
		{
			"grantd recover accept-data-loss --output recovery", "quarantined" + allVoters,
			"grantd recover accept-grants --without-replay --cert-file recovery.crt --key-file recovery.key",
		},
		{forEachVoter("witness %s --offset 1h"), "witnesses_stepped" + allVoters, ""},
		{forEachVoter("stop %s") + forEachVoter("start %s"), "witnesses_stepped" + allVoters, ""},
		{"grantd recover confirm-disks; grantd recover accept-time --tolerance 5s --time IN_ONE_HOUR", "cluster_time_wrong" + allVoters, ""},
		{"grantd revoke-subject user:nobody --allow-unknown;" + forEachVoter("witness %s"), "floor_in_future" + allVoters, ""},
	} {
		if !t.Run(c.fault, func(t *testing.T) {
			runSteps(t, cluster.Directory, strings.Replace(c.fault, "IN_ONE_HOUR", time.Now().Add(time.Hour).Format(time.RFC3339), 1))
			waitForFindings(t, c.expected)
			if c.repair != "" {
				runSteps(t, cluster.Directory, c.repair)
				waitForFindings(t, "")
			}
		}) {
			return
		}
	}
}
