//go:build integration

package faults

import (
	"context"
	"path/filepath"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/agent"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/test/harness"
)

func TestKnownIssueAgentWithoutUpgradeFailsOnADenyRule(t *testing.T) {
	for _, previous := range listPreviousReleases(t) {
		t.Run(previous.getName(), func(t *testing.T) {
			harness.RunInParallel(t)
			cluster := harness.StartCluster(t, devcluster.Options{RoundTrips: harness.ShortRoundTrips})
			directory, check := t.TempDir(), harness.NewCheckRequest(t)
			// The harness would report the panic in the log as a failure of its own.
			harness.StartProgram(t, "sh", directory, "-c", `exec "$0" "$@" 2>agent.log`, previous.executable, "agent",
				"--directory", cluster.Directory, "--cert-file", cluster.Admin.CertFile, "--key-file", cluster.Admin.KeyFile,
				"--http-listen", "http", "--grpc-listen", "grpc")
			caller := harness.NewAgentJSONClient(t, agent.Address(filepath.Join(directory, "http")))
			response := &pb.CheckResponse{}
			sendCheck := func(ctx context.Context) error {
				return caller.CallMethod(ctx, pb.PermissionService_Check_FullMethodName, check, response)
			}
			harness.NewCaller(t, harness.GRPC, cluster, "c1", cluster.Admin).RequireGrant(check)
			harness.WaitUntil(t, func() error { return sendCheck(t.Context()) })
			harness.RequireCommand(t, "deny-rule", "put", "freeze", check.Action, check.Resource, "--ttl", "1h", "--directory", cluster.Directory)
			if previous.format == migration.Format4 {
				testutil.ExpectFailure(t, "UNREACHABLE", func() error { return sendCheck(harness.NewContext(t)) })
			}
			harness.WaitUntil(t, func() error { return sendCheck(t.Context()) })
			testutil.RequireEqual(t, "the reason", response.Reason, pb.Reason_DENIED_BY_RULE)
		})
	}
}
