//go:build integration

package faults

import (
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/types/known/structpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/agent"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/test/harness"
)

func TestUpgradedAgentForwardsAContextToPreviousReplicas(t *testing.T) {
	for _, previous := range listPreviousReleases(t) {
		t.Run(previous.getName(), func(t *testing.T) {
			harness.RunInParallel(t)
			cluster := harness.StartCluster(t, devcluster.Options{Executable: previous.executable, RoundTrips: harness.ShortRoundTrips})
			directory, check := t.TempDir(), harness.NewCheckRequest(t)
			harness.StartProcess(t, directory, "agent", "--directory", cluster.Directory,
				"--cert-file", cluster.Admin.CertFile, "--key-file", cluster.Admin.KeyFile, "--http-listen", "http", "--grpc-listen", "grpc")
			caller := harness.NewAgentJSONClient(t, agent.Address(filepath.Join(directory, "http")))
			harness.NewCaller(t, harness.GRPC, cluster, "c1", cluster.Admin).RequireGrant(check)
			check.Context = &structpb.Struct{Fields: map[string]*structpb.Value{"mfa": structpb.NewBoolValue(true)}}
			response := &pb.CheckResponse{}
			harness.WaitUntil(t, func() error {
				return caller.CallMethod(t.Context(), pb.PermissionService_Check_FullMethodName, check, response)
			})
			testutil.RequireEqual(t, "the reason", response.Reason, pb.Reason_ALLOWED)
		})
	}
}
