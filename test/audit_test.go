//go:build integration

package test

import (
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/ops/deployment"
	"polaris.example/grantd/test/harness"
)

// sendRevocations sends batchCount times 200 KiB of writes that revoke the grants of subject.
func sendRevocations(t *testing.T, caller *client.Client, subject string, batchCount int) {
	for range batchCount {
		batch := &pb.BatchWriteRequest{}
		for range 200 {
			request := &pb.RevokeSubjectRequest{Subject: subject, Reason: strings.Repeat("x", 1024)}
			batch.Writes = append(batch.Writes, &pb.Write{Operation: &pb.Write_RevokeSubject{RevokeSubject: request}})
		}
		requireValue(caller.BatchWrite(harness.NewContext(t), batch))(t)
	}
}

func TestAuditRecordsSurviveFloodsAndALostDisk(t *testing.T) {
	cluster := harness.StartCluster(t, devcluster.Options{RoundTrips: harness.ShortRoundTrips})
	admin := newCommandLine(t, cluster, "")
	admin.requireOutput("audit", "set-retention", "--max-mib", "1")
	admin.requireOutput("grant", "service:root", "*", "**", "--ttl", "1h")

	sendRevocations(t, connectClient(t, cluster, issueCredentials(t, cluster, "user:unprivileged")), "user:alice", 8)
	admin.expectExit(0, "GRANT_CREATED", "audit", "list", "--subject", "service:root")
	admin.expectExit(0, "exceeded its quota", "audit", "list", "--subject", "user:unprivileged")
	sendRevocations(t, connectClient(t, cluster, cluster.Admin), "user:bulk", 30)
	admin.expectExit(0, "GRANT_CREATED", "audit", "list", "--subject", "service:root")
	admin.expectExit(0, "set_audit_retention", "audit", "list", "--security")

	// Without its segments, c1 has only what the state has kept.
	harness.WaitUntil(t, func() error {
		if output := admin.requireOutput("audit", "status", "--node", "c1"); strings.Contains(output, " 0 segments") {
			return fmt.Errorf("c1 has sealed nothing: %s", output)
		}
		return nil
	})
	sendRevocations(t, connectClient(t, cluster, cluster.Admin), "user:bulk", 2)
	harness.RequireNoError(t, cluster.WipeDisk(harness.NewContext(t), "c1"))
	harness.WaitUntil(t, func() error {
		result := harness.RunCommand(t, slices.Concat([]string{"audit", "list", "--subject", "service:root", "--node", "c1"}, admin.flags)...)
		if strings.Contains(result.Stdout, "GRANT_CREATED") {
			return nil
		} else if result.ExitCode == 0 && !strings.Contains(result.Stderr, "incomplete") {
			t.Fatalf("c1 omits the grant without a warning: %+v", result)
		}
		return fmt.Errorf("c1 answers %+v", result)
	})

	export, status := admin.requireOutput("audit", "export", "--node", "c1", "--start-sequence", "1"), &pb.ExportAuditResponse{}
	if admin.requireOutput("audit", "export", "--node", "a1") != export {
		t.Error("the export differs between a1 and c1")
	}
	admin.requireJSON(status, "audit", "status")
	configPath := deployment.Deployment(cluster.Directory).GetConfigPath("b1")
	offline := commandLine{t, []string{"--config", configPath, "--last-hash", hex.EncodeToString(status.GetLastHash())}}
	path := filepath.Join(t.TempDir(), "audit.jsonl")
	harness.RequireNoError(t, os.WriteFile(path, []byte(export), 0o600))
	offline.expectExit(0, "Intact records", "audit", "verify", path, "--complete")

	lines := slices.DeleteFunc(strings.SplitAfter(export, "\n"), func(line string) bool { return strings.Contains(line, "service:root") })
	harness.RequireNoError(t, os.WriteFile(path, []byte(strings.Join(lines, "")), 0o600))
	offline.expectExit(1, "not intact", "audit", "verify", path, "--complete")
	offline.expectExit(0, "Only security records", "audit", "verify", path)
}

func TestAuditListSaysThatItStopped(t *testing.T) {
	cluster := harness.GetSharedCluster(t)
	sendRevocations(t, connectClient(t, cluster, cluster.Admin), "audit:limit", 1)
	admin := newCommandLine(t, cluster, "")
	admin.expectExit(0, "incomplete: the search stopped after 100 events", "audit", "list", "--subject", "audit:limit")
	result := harness.RunCommand(t, slices.Concat([]string{"audit", "list", "--subject", "audit:limit", "--limit", "201"}, admin.flags)...)
	testutil.RequireEqual(t, "standard error of a complete list", result.Stderr, "")
}

func TestAuditHistoryShowsARevokedEntitlement(t *testing.T) {
	cluster := harness.GetSharedCluster(t)
	admin, alice := newCommandLine(t, cluster, ""), newCommandLine(t, cluster, "audit:alice")
	admin.requireOutput("entitlement", "create", "audit-cascade", "read", "audit/db", "--requester", "audit:alice", "--break-glass")
	alice.requireOutput("request", "audit-cascade", "--justification", "outage")
	admin.requireOutput("entitlement", "revoke", "audit-cascade")
	alice.expectExit(0, "GRANT_REVOKED (break-glass) (cascade)", "audit", "list")
}

// newExportCommand appends to path, as the shell's >> does.
func (c commandLine) newExportCommand(path string, arguments ...string) *exec.Cmd {
	file := requireValue(os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600))(c.t)
	c.t.Cleanup(func() { file.Close() })
	command := exec.CommandContext(
		harness.NewContext(c.t),
		harness.GetExecutable(c.t),
		slices.Concat([]string{"audit", "export"}, arguments, c.flags)...)
	command.Stdout = file
	return command
}

// waitForExport issues a grant to subject, and waits until path has it.
func (c commandLine) waitForExport(path, subject string) {
	c.requireOutput("grant", subject, "read", "audit/db", "--ttl", "1m")
	harness.WaitUntil(c.t, func() error {
		if !strings.Contains(testutil.ReadFile(c.t, path), subject) {
			return errors.New("the export lacks " + subject)
		}
		return nil
	})
}

func TestAuditExportResumes(t *testing.T) {
	admin, offline := newCommandLine(t, harness.GetSharedCluster(t), ""), commandLine{t, []string{"--chain-only", "--complete", "--any-end"}}
	path := filepath.Join(t.TempDir(), "audit.jsonl")
	for round, removedBytes := range []int64{0, 1, 40, 0} {
		exporter := admin.newExportCommand(path, "--follow")
		harness.RequireNoError(t, exporter.Start())
		admin.waitForExport(path, fmt.Sprint("audit:round-", round))
		if round == 0 {
			testutil.RequireEqual(t, "a second exporter fails", admin.newExportCommand(path).Run() != nil, true)
		}
		harness.RequireNoError(t, errors.Join(exporter.Process.Signal(os.Interrupt), exporter.Wait()))
		harness.RequireNoError(t, os.Truncate(path, requireValue(os.Stat(path))(t).Size()-removedBytes))
		offline.expectExit(0, "Intact records", "audit", "verify", path)
	}

	intact := testutil.ReadFile(t, path)
	for name, test := range map[string]struct {
		content   string
		arguments []string
	}{
		"repeated records": {intact + intact, nil},
		"another file":     {"notes", nil},
		"another start":    {intact, []string{"--start-sequence", "1"}},
	} {
		harness.RequireNoError(t, os.WriteFile(path, []byte(test.content), 0o600))
		if admin.newExportCommand(path, test.arguments...).Run() == nil || testutil.ReadFile(t, path) != test.content {
			t.Errorf("%s: the export succeeded, or changed the file", name)
		}
	}
}
