package test

import (
	"encoding/hex"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/deployment"
	"polaris.example/grantd/internal/devcluster"
	"polaris.example/grantd/test/harness"
)

func TestSecurityRecordsSurviveAFloodOfRefusedWrites(t *testing.T) {
	cluster := harness.StartCluster(t, devcluster.Options{RoundTrips: harness.ShortRoundTrips})
	admin, alice := newCommandLine(t, cluster, ""), newCommandLine(t, cluster, "user:alice")
	admin.requireOutput("audit", "set-retention", "--max-mib", "1")
	admin.requireOutput("entitlement", "create", "db", "read", "db", "--requester", "user:alice", "--break-glass")
	admin.requireOutput("grant", "service:routine", "read", "db", "--ttl", "1h")
	alice.requireOutput("request", "db", "--justification", "outage")

	unprivileged := connectClient(t, cluster, issueCredentials(t, cluster, "user:unprivileged"))
	for range 8 {
		batch := &pb.BatchWriteRequest{}
		for range 200 {
			request := &pb.RevokeSubjectRequest{Subject: "user:alice", Reason: strings.Repeat("x", 1024)}
			batch.Writes = append(batch.Writes, &pb.Write{Operation: &pb.Write_RevokeSubject{RevokeSubject: request}})
		}
		requireValue(unprivileged.BatchWrite(harness.NewContext(t), batch))(t)
	}
	admin.expectExit(0, "GRANT_CREATED (break-glass)", "audit", "list", "--break-glass")
	admin.expectExit(0, "set_audit_retention", "audit", "list", "--security")
	admin.expectExit(2, "CURSOR_EXPIRED", "audit", "export", "--start-sequence", "1")

	export, status := admin.requireOutput("audit", "export", "--node", "a1"), &pb.ExportAuditResponse{}
	if strings.Contains(export, "service:routine") || admin.requireOutput("audit", "export", "--node", "c1") != export {
		t.Error("the export has the routine grant, or differs between a1 and c1")
	}
	admin.requireJSON(status, "audit", "status")
	offline := commandLine{t, []string{"--config", deployment.Deployment(cluster.Directory).GetConfigPath("b1"), "--last-hash", hex.EncodeToString(status.GetLastHash())}}
	path := filepath.Join(t.TempDir(), "audit.jsonl")
	harness.RequireNoError(t, os.WriteFile(path, []byte(export), 0o600))
	offline.expectExit(0, "Only security records", "audit", "verify", path)
	offline.expectExit(1, "missing", "audit", "verify", path, "--complete")

	lines := slices.DeleteFunc(strings.SplitAfter(export, "\n"), func(line string) bool { return strings.Contains(line, "outage") })
	harness.RequireNoError(t, os.WriteFile(path, []byte(strings.Join(lines, "")), 0o600))
	offline.expectExit(1, "a security record before it is missing", "audit", "verify", path)
}
