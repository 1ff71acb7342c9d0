//go:build integration

package faults

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/agent"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/test/harness"
)

// A scheduled deny rule ends an allow while the batch waits for its quorum check, so the agent repeats it with BatchCheck.
func TestKnownIssueAgentWithoutUpgradeFailsWhenADenyRuleStartsDuringABatch(t *testing.T) {
	const maxRuleCount, callerCount = 20, 8
	for _, previous := range listPreviousReleases(t) {
		if previous.format != migration.Format4 {
			continue
		}
		t.Run(previous.getName(), func(t *testing.T) {
			harness.RunInParallel(t)
			cluster := harness.StartCluster(t, devcluster.Options{})
			directory := startPreviousAgent(t, cluster, previous)
			caller := harness.NewAgentJSONClient(t, agent.Address(filepath.Join(directory, "http")))
			harness.RequireCommand(t, "grant", "user:alice", "read", "reports/**", "--ttl", "1h", "--directory", cluster.Directory)
			sendBatch := func(resource string) error {
				request := &pb.BatchCheckRequest{Checks: []*pb.CheckRequest{
					{Subject: "user:alice", Action: "read", Resource: resource},
					{Subject: "user:alice", Action: "read", Resource: "reports/open", Consistency: pb.Consistency_CONSISTENCY_QUORUM},
				}}
				return caller.CallMethod(t.Context(), pb.PermissionService_BatchCheck_FullMethodName, request, &pb.BatchCheckResponse{})
			}
			harness.WaitUntil(t, func() error { return sendBatch("reports/open") })
			testutil.ExpectFailure(t, "the agent has panicked", func() error {
				for index := range maxRuleCount {
					resource, startsAt := fmt.Sprint("reports/", index), time.Now().Add(2*time.Second)
					harness.RequireCommand(t, "deny-rule", "put", fmt.Sprint("freeze", index), "read", resource,
						"--not-before", startsAt.Format(time.RFC3339Nano), "--ttl", "1h", "--directory", cluster.Directory)
					var callers errgroup.Group
					for range callerCount {
						callers.Go(func() (err error) {
							for err == nil && time.Now().Before(startsAt) {
								err = sendBatch(resource)
							}
							return err
						})
					}
					callError := callers.Wait()
					log, err := os.ReadFile(filepath.Join(directory, "agent.log"))
					testutil.RequireNoError(t, err)
					if strings.Contains(string(log), "index out of range") {
						return errors.Join(errors.New("the agent has panicked"), callError)
					}
				}
				return nil
			})
		})
	}
}

func TestKnownIssueAgentOfFormat5GetsNoGrantUnderADenyRule(t *testing.T) {
	for _, previous := range listPreviousReleases(t) {
		if previous.format != migration.Format5 {
			continue
		}
		t.Run(previous.getName(), func(t *testing.T) {
			harness.RunInParallel(t)
			cluster := harness.StartCluster(t, devcluster.Options{RoundTrips: harness.ShortRoundTrips})
			caller := harness.NewAgentJSONClient(t, agent.Address(filepath.Join(startPreviousAgent(t, cluster, previous), "http")))
			check, response := harness.NewCheckRequest(t), &pb.CheckResponse{}
			harness.NewCaller(t, harness.GRPC, cluster, "c1", cluster.Admin).RequireGrant(check)
			harness.RequireCommand(t, "deny-rule", "put", "freeze", check.Action, check.Resource, "--ttl", "1h", "--directory", cluster.Directory)
			harness.WaitUntil(t, func() error {
				return caller.CallMethod(t.Context(), pb.PermissionService_Check_FullMethodName, check, response)
			})
			testutil.ExpectFailure(t, "the reason is NO_GRANT", func() error {
				if response.Reason != pb.Reason_DENIED_BY_RULE {
					return fmt.Errorf("the reason is %s, expected DENIED_BY_RULE", response.Reason)
				}
				return nil
			})
		})
	}
}
