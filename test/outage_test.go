//go:build integration || race

package test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/test/harness"
)

// expiryWait exceeds the lifetimes of a lease (400 ms) and of an observation (1 s).
// The tests sleep for it instead of polling, because an answer after it is wrong, not slow.
const expiryWait = 1200 * time.Millisecond

// expectUndecided sends a new request through every interface of each node at
// once. Each must fail as retryable, with a reason that starts with reasonPrefix.
func expectUndecided(
	t *testing.T,
	cluster *devcluster.Cluster,
	nodes []string,
	reasonPrefix string,
	newCall func() (request, response proto.Message),
) {
	t.Helper()
	var calls sync.WaitGroup
	for _, node := range nodes {
		for _, kind := range harness.Interfaces {
			caller := harness.NewCaller(t, kind, cluster, node, cluster.Admin)
			request, response := newCall()
			calls.Go(func() {
				failure := caller.Try(request, response)
				// The SDK, and so the CLI, can time out in the middle of an attempt.
				canTimeOut := kind == harness.SDK || kind == harness.CLI
				if failure == nil || !failure.IsRetryable() || (!canTimeOut && !strings.HasPrefix(failure.Reason, reasonPrefix)) {
					t.Errorf("%s at %s: {%v} returned {%v}, %v; expected UNAVAILABLE with %s*", kind, node, request, response, failure, reasonPrefix)
				}
			})
		}
	}
	calls.Wait()
}

func TestNothingIsDecidedWithThreeReplicasDown(t *testing.T) {
	cluster := harness.StartCluster(t, devcluster.Options{RoundTrips: harness.ShortRoundTrips})
	ctx := harness.NewContext(t)
	callers := harness.NewCallers(t, harness.JSON, cluster)
	check := harness.NewCheckRequest(t)
	created := callers[0].RequireGrant(check)

	// The leader survives, because it is the node that could decide alone.
	leader, err := cluster.GetLeader(ctx)
	harness.RequireNoError(t, err)
	others := listOtherVoters(leader)
	survivors, killed := []string{leader, others[0]}, others[1:]
	for _, node := range killed {
		harness.RequireNoError(t, cluster.Kill(ctx, node))
	}
	atLeader := harness.NewCaller(t, harness.JSON, cluster, leader, cluster.Admin)
	revoke := &pb.RevokeRequest{GrantId: created.GetGrantId()}
	if failure := atLeader.Try(revoke, &pb.WriteResult{}); failure == nil || !failure.IsRetryable() {
		t.Fatalf("a revoke without a quorum returned %v, expected UNAVAILABLE", failure)
	}
	time.Sleep(expiryWait)
	expectUndecided(t, cluster, survivors, "", func() (_, _ proto.Message) { return check, &pb.CheckResponse{} })
	expectUndecided(t, cluster, survivors, "", func() (_, _ proto.Message) {
		return harness.NewGrantRequest(harness.NewCheckRequest(t)), &pb.WriteResult{}
	})
	probe := harness.NewJSONClient(t, cluster, leader, cluster.Admin)
	if statusCode, body, err := probe.Send(ctx, http.MethodGet, "/readyz", ""); statusCode != http.StatusServiceUnavailable {
		t.Errorf("/readyz returned %d %s, %v; expected 503", statusCode, body, err)
	}

	// One process restart restores the quorum, and the retry settles the unknown outcome.
	harness.RequireNoError(t, cluster.Start(ctx, killed[0]))
	atLeader.RequireWrite(revoke)
	for _, node := range killed[1:] {
		harness.RequireNoError(t, cluster.Start(ctx, node))
	}
	requireCheckEverywhere(callers, 0, check, pb.Reason_REVOKED)
}

func TestOnlyRevokesSucceedWithEveryWitnessSilent(t *testing.T) {
	cluster := harness.StartCluster(t, devcluster.Options{RoundTrips: harness.ShortRoundTrips})
	callers := harness.NewCallers(t, harness.GRPC, cluster)
	keptCheck := harness.NewCheckRequest(t)
	callers[0].RequireGrant(keptCheck)
	grantsByInterface := map[harness.Interface]*pb.Grant{}
	for _, kind := range harness.Interfaces {
		grantsByInterface[kind] = callers[0].RequireGrant(harness.NewCheckRequest(t))
	}
	setWitnessFaults := func(fault witness.Fault) {
		for _, node := range devcluster.Voters {
			harness.RequireNoError(t, cluster.SetWitnessFault(harness.NewContext(t), node, fault))
		}
	}

	setWitnessFaults(witness.Fault{Mode: witness.ModeSilent})
	time.Sleep(expiryWait)
	expectUndecided(t, cluster, devcluster.Voters, "CLOCK_", func() (_, _ proto.Message) { return keptCheck, &pb.CheckResponse{} })
	refusedCheck := harness.NewCheckRequest(t)
	expectUndecided(t, cluster, []string{"a1", "c1"}, "", func() (_, _ proto.Message) {
		return harness.NewGrantRequest(refusedCheck), &pb.WriteResult{}
	})
	for index, kind := range harness.Interfaces {
		admin := harness.NewCaller(t, kind, cluster, devcluster.Voters[index], cluster.Admin)
		admin.RequireWrite(&pb.RevokeRequest{GrantId: grantsByInterface[kind].GetGrantId()})
	}

	setWitnessFaults(witness.Fault{})
	requireCheckEverywhere(callers, 0, keptCheck, pb.Reason_ALLOWED)
	requireCheckEverywhere(callers, 0, refusedCheck, pb.Reason_NO_GRANT)
	for _, revoked := range grantsByInterface {
		requireCheckEverywhere(
			callers,
			0,
			&pb.CheckRequest{Subject: revoked.GetSubject(), Action: "read", Resource: revoked.GetResource()},
			pb.Reason_REVOKED,
		)
	}
}

func TestSDKFailsOverWhenItsSiteIsLost(t *testing.T) {
	cluster := harness.StartCluster(t, devcluster.Options{RoundTrips: harness.ShortRoundTrips})
	ctx := harness.NewContext(t)
	sdk := newSiteClient(t, cluster, "a")
	check := harness.NewCheckRequest(t)
	created, err := sdk.Grant(ctx, harness.NewGrantRequest(check))
	harness.RequireNoError(t, err)
	requireReason := func(expected pb.Reason) {
		t.Helper()
		decision := callUntilDecided(t, func(ctx context.Context) (client.Decision, error) {
			return sdk.Check(ctx, client.Query{Subject: check.GetSubject(), Action: check.GetAction(), Resource: check.GetResource()})
		})
		if decision.Reason != expected {
			t.Fatalf("the reason is %s, expected %s", decision.Reason, expected)
		}
	}
	requireReason(pb.Reason_ALLOWED)

	harness.RequireNoError(t, cluster.Kill(ctx, "a1"))
	harness.RequireNoError(t, cluster.Pause(ctx, "a2"))
	requireReason(pb.Reason_ALLOWED)
	_, err = sdk.Revoke(ctx, &pb.RevokeRequest{GrantId: created.GetGrant().GetGrantId()})
	harness.RequireNoError(t, err)
	requireReason(pb.Reason_REVOKED)

	// The paused replica last saw the grant as valid.
	harness.RequireNoError(t, cluster.Resume(ctx, "a2"))
	harness.NewCaller(t, harness.GRPC, cluster, "a2", cluster.Admin).RequireCheck(check, pb.Reason_REVOKED)
}

func listOtherVoters(excluded string) (others []string) {
	for _, node := range devcluster.Voters {
		if node != excluded {
			others = append(others, node)
		}
	}
	return others
}

// waitUntilRefusing waits until node reports that it cannot decide, for a reason that starts with reasonPrefix.
func waitUntilRefusing(t *testing.T, cluster *devcluster.Cluster, node, reasonPrefix string) {
	t.Helper()
	harness.WaitUntil(t, func() error {
		status, err := cluster.GetStatus(t.Context(), node)
		if err == nil && (status.GetReady() || !strings.HasPrefix(status.GetError().GetReason(), reasonPrefix)) {
			err = fmt.Errorf("the error of %s is {%v}, expected %s*", node, status.GetError(), reasonPrefix)
		}
		return err
	})
}
