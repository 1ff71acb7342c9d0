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
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/test/harness"
)

var agentPaths = []checkPath{unaryPath, unaryQuorumPath, pendingBatchPath}

// startAgent starts an agent that the recorder reaches like a node on agentPaths, and that the load probes.
func (s *scenario) startAgent(name, site string, flags ...string) *harness.Agent {
	s.t.Helper()
	started := harness.StartAgent(s.t, s.cluster, name, site, flags...)
	s.stubsByNode.Store(name, pb.NewPermissionServiceClient(started.GRPC))
	for _, path := range agentPaths {
		s.load.startProbe(name, path)
	}
	return started
}

func TestFaultyAgentNeverAllowsARevokedGrant(t *testing.T) {
	runUnderMayFreeze(t, func(t *testing.T, options devcluster.Options) {
		runScenario(t, scenarioOptions{cluster: options}, func(s *scenario) {
			s.startAgent("web", "c")
			revokeDuringFault := func(fault string) *pb.Grant {
				target := s.requireGrant("b1")
				s.requireReason(target, pb.Reason_ALLOWED, "web")
				s.inject("%s", fault)
				s.requireWrite("b1", newRevoke(target))
				return target
			}

			target := revokeDuringFault("kill web")
			s.inject("start web")
			s.requireReason(target, pb.Reason_REVOKED, "web")

			// The history checker verifies the answers.
			s.sendChecksAcrossResume("web", revokeDuringFault("pause web"), agentPaths)

			s.requireReason(revokeDuringFault("partition web c1"), pb.Reason_REVOKED, "web")
			target = revokeDuringFault("partition web a1,a2,b1,b2")
			ctx, cancel := context.WithTimeout(t.Context(), refusalTimeout)
			defer cancel()
			if check := s.sendCheck(ctx, "web", unaryPath, target.GetSubject()); check.Failure == "" {
				t.Errorf("an agent that reaches no replica decided %+v", check)
			}
			s.inject("heal")
			s.requireReason(target, pb.Reason_REVOKED, "web")

			s.requireReason(revokeDuringFault("kill c1"), pb.Reason_REVOKED, "web")
			s.inject("start c1")
		})
	})
}

// The paused replica holds the first attempt, and runs it after the agent has repeated it elsewhere.
func TestAgentRunsAWriteOnceAcrossAPausedReplica(t *testing.T) {
	cluster := harness.StartCluster(t, devcluster.Options{RoundTrips: harness.ShortRoundTrips})
	ctx, check := harness.NewContext(t), harness.NewCheckRequest(t)
	permissions := pb.NewPermissionServiceClient(harness.StartAgent(t, cluster, "web", "c").GRPC)
	harness.RequireCommand(t, "role", "add", "agent:web", "admin", "--directory", cluster.Directory)
	for _, changeReplica := range []func(context.Context, string) error{cluster.Resume, cluster.Pause, cluster.Resume} {
		harness.RequireNoError(t, changeReplica(ctx, "c1"))
		_, err := permissions.Grant(ctx, harness.NewGrantRequest(check))
		harness.RequireNoError(t, err)
	}
	harness.NewCaller(t, harness.GRPC, cluster, "c1", cluster.Admin).RequireGrant(check)
	listed, err := permissions.ListGrants(ctx, &pb.ListGrantsRequest{Subject: check.GetSubject()})
	if err != nil || len(listed.GetGrants()) != 4 {
		t.Errorf("got {%v} and error %v, expected 4 grants", listed, err)
	}

	harness.RequireNoError(t, cluster.Down(ctx))
	if processIDs := harness.ListClusterProcesses(t, cluster.Directory); len(processIDs) > 0 {
		t.Errorf("the processes %v outlived the cluster", processIDs)
	}
}

// The agent mints the operation IDs, so its caller can repeat an interrupted batch only with those in the results.
func TestAgentReportsTheOperationIDsOfAnUnknownBatch(t *testing.T) {
	cluster := harness.StartCluster(t, devcluster.Options{RoundTrips: harness.ShortRoundTrips})
	ctx, directory, check := harness.NewContext(t), t.TempDir(), harness.NewCheckRequest(t)
	harness.StartProcess(t, directory, "agent", "--directory", cluster.Directory, "--node", "c1", "--timeout", "1s",
		"--cert-file", cluster.Admin.CertFile, "--key-file", cluster.Admin.KeyFile, "--http-listen", "http", "--grpc-listen", "grpc")
	caller := harness.NewAgentJSONClient(t, agent.Address(filepath.Join(directory, "http")))
	countGrants := func() int {
		listed := &pb.ListGrantsResponse{}
		harness.WaitUntil(t, func() error {
			return caller.CallMethod(ctx, pb.PermissionService_ListGrants_FullMethodName, &pb.ListGrantsRequest{Subject: check.GetSubject()}, listed)
		})
		return len(listed.GetGrants())
	}
	grant := harness.NewGrantRequest(check)
	sendBatch := func() *apierror.Error {
		request, response := &pb.BatchWriteRequest{Writes: []*pb.Write{{Operation: &pb.Write_Grant{Grant: grant}}}}, &pb.BatchWriteResponse{}
		if err := caller.CallMethod(ctx, pb.PermissionService_BatchWrite_FullMethodName, request, response); err != nil {
			return apierror.From(err)
		}
		return apierror.FromProto(response.GetResults()[0].GetError())
	}
	testutil.RequireEqual(t, "the grants before the batch", countGrants(), 0)

	harness.RequireNoError(t, cluster.Pause(ctx, "c1"))
	failure := sendBatch()
	if failure == nil || failure.Reason != apierror.OutcomeUnknown || failure.Metadata["operation_id"] == "" {
		t.Fatalf("got error %+v, expected OUTCOME_UNKNOWN with an operation ID", failure)
	}
	harness.RequireNoError(t, cluster.Resume(ctx, "c1"))
	grant.OperationId = failure.Metadata["operation_id"]
	testutil.WaitUntil(t, harness.Timeout, "the retry succeeds", func() bool { return sendBatch() == nil })
	testutil.RequireEqual(t, "the grants after the retry", countGrants(), 1)
}
