//go:build integration

package faults

import (
	"context"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/agent"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/migration"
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
			subject, action, resource, fields := check.Subject, check.Action, check.Resource, check.Context
			for method, call := range map[string][2]proto.Message{
				"Explain":       {check, &pb.ExplainResponse{}},
				"ListSubjects":  {&pb.ListSubjectsRequest{Action: action, Resource: resource, Context: fields}, &pb.ListSubjectsResponse{}},
				"ListResources": {&pb.ListResourcesRequest{Subject: subject, Action: action, Context: fields}, &pb.ListResourcesResponse{}},
				"ListActions":   {&pb.ListActionsRequest{Subject: subject, Resource: resource, Context: fields}, &pb.ListActionsResponse{}},
			} {
				harness.WaitUntil(t, func() error { return caller.CallMethod(t.Context(), method, call[0], call[1]) })
			}
		})
	}
}

func TestAgentWithoutUpgradeGetsADenialOrARefusalUnderADenyRule(t *testing.T) {
	for _, previous := range listPreviousReleases(t) {
		t.Run(previous.getName(), func(t *testing.T) {
			harness.RunInParallel(t)
			cluster := harness.StartCluster(t, devcluster.Options{RoundTrips: harness.ShortRoundTrips})
			directory, check := startPreviousAgent(t, cluster, previous), harness.NewCheckRequest(t)
			caller := harness.NewAgentJSONClient(t, agent.Address(filepath.Join(directory, "http")))
			response := &pb.CheckResponse{}
			sendCheck := func(ctx context.Context) error {
				return caller.CallMethod(ctx, pb.PermissionService_Check_FullMethodName, check, response)
			}
			harness.NewCaller(t, harness.GRPC, cluster, "c1", cluster.Admin).RequireGrant(check)
			harness.WaitUntil(t, func() error { return sendCheck(t.Context()) })
			harness.RequireCommand(t, "deny-rule", "put", "freeze", check.Action, check.Resource, "--ttl", "1h", "--directory", cluster.Directory)
			harness.WaitUntil(t, func() error { return sendCheck(t.Context()) })
			testutil.RequireEqual(t, "the reason", response.Reason, pb.Reason_NO_GRANT)
			if previous.format != migration.Format4 {
				check.Context = &structpb.Struct{Fields: map[string]*structpb.Value{"mfa": structpb.NewBoolValue(true)}}
				harness.WaitUntil(t, func() error { return sendCheck(t.Context()) })
				testutil.RequireEqual(t, "the reason with a context", response.Reason, pb.Reason_DENIED_BY_RULE)
			}

			harness.RequireCommand(t, "grant", check.Subject, check.Action, "**", "--ttl", "1h", "--directory", cluster.Directory)
			lookup := &pb.ListResourcesRequest{Subject: check.Subject, Action: check.Action}
			err := caller.CallMethod(harness.NewContext(t), "ListResources", lookup, &pb.ListResourcesResponse{})
			testutil.RequireEqual(
				t,
				"the lookup is refused",
				apierror.From(err) != nil && apierror.From(err).Reason == apierror.FailedPrecondition,
				true,
			)
			if previous.format != migration.Format4 {
				lookup.Context = check.Context
				page := &pb.ListResourcesResponse{}
				testutil.RequireNoError(t, caller.CallMethod(harness.NewContext(t), "ListResources", lookup, page))
				testutil.RequireEqual(t, "the exclusions of a lookup with a context", len(page.Resources[0].Exclusions), 1)
			}
			output := harness.RequireCommand(t, "list-resources", check.Subject, check.Action, "--directory", cluster.Directory)
			testutil.RequireEqual(t, "the present command lists the exclusion", strings.Contains(output, "except"), true)
		})
	}
}

// startPreviousAgent returns the directory that has the agent's sockets, http and grpc, and its agent.log.
func startPreviousAgent(t *testing.T, cluster *devcluster.Cluster, previous release) (directory string) {
	directory = t.TempDir()
	// The harness would report a panic in the log as a failure of its own.
	harness.StartProgram(t, "sh", directory, "-c", `exec "$0" "$@" 2>agent.log`, previous.executable, "agent",
		"--directory", cluster.Directory, "--cert-file", cluster.Admin.CertFile, "--key-file", cluster.Admin.KeyFile,
		"--http-listen", "http", "--grpc-listen", "grpc")
	return directory
}
