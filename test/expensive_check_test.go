//go:build integration

package test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/index"
	"polaris.example/grantd/internal/wire/directstream"
	"polaris.example/grantd/test/harness"
)

// wideSubject is in expensiveGroupCount groups, and as many others hold a grant for expensiveResource. No side of a search is small.
const (
	expensiveGroupCount            = 3 * index.StepsPerSlice
	wideSubject, expensiveResource = "user:wide", "wiki/page"
)

type expensiveFixture struct {
	*testing.T
	cluster *devcluster.Cluster
	admin   *harness.Caller
}

func newExpensiveRequest() *pb.CheckRequest {
	return &pb.CheckRequest{Subject: wideSubject, Action: "read", Resource: expensiveResource}
}

func newGroupGrantRequest(group string, ttl time.Duration) *pb.GrantRequest {
	return &pb.GrantRequest{Group: group, Actions: []string{"read"}, Resource: expensiveResource, Ttl: durationpb.New(ttl)}
}

func (f expensiveFixture) writeForEachGroup(prefix string, newWrite func(group string) *pb.Write) {
	request := &pb.BatchWriteRequest{}
	for number := range expensiveGroupCount {
		group := fmt.Sprint(prefix, number)
		creation := &pb.Write{Operation: &pb.Write_CreateGroup{CreateGroup: &pb.CreateGroupRequest{Group: group}}}
		request.Writes = append(request.Writes, creation, newWrite(group))
	}
	response, err := f.newSDK().BatchWrite(harness.NewContext(f), request)
	harness.RequireNoError(f, err)
	for _, result := range response.GetResults() {
		testutil.RequireEqual(f, "error of a write", result.GetError().GetMessage(), "")
	}
}

func (f expensiveFixture) newSDK() *client.Client {
	settings := f.cluster.GetClientConfig("c", f.cluster.Admin)
	settings.Endpoints = slices.DeleteFunc(settings.Endpoints, func(endpoint client.Endpoint) bool { return endpoint.Site != "c" })
	settings.CheckTimeout, settings.DisableDiscovery = harness.Timeout, true
	sdk, err := client.New(settings)
	harness.RequireNoError(f, err)
	f.Cleanup(func() { _ = sdk.Close() })
	return sdk
}

func TestExpensiveChecks(t *testing.T) {
	for _, mayFreeze := range []bool{false, true} {
		t.Run(fmt.Sprint("may-freeze=", mayFreeze), func(t *testing.T) {
			options := devcluster.Options{IndependentCallers: true}
			if mayFreeze {
				options = harness.NewCallerClockOptions(t)
			}
			options.RoundTrips = harness.ShortRoundTrips
			cluster := harness.StartCluster(t, options)
			f := expensiveFixture{t, cluster, harness.NewCaller(t, harness.GRPC, cluster, "c1", cluster.Admin)}
			f.writeForEachGroup("team", func(group string) *pb.Write {
				membership := &pb.AddMemberRequest{Group: group, Subject: wideSubject, Ttl: durationpb.New(time.Hour)}
				return &pb.Write{Operation: &pb.Write_AddMember{AddMember: membership}}
			})
			f.writeForEachGroup("grantee", func(group string) *pb.Write {
				return &pb.Write{Operation: &pb.Write_Grant{Grant: newGroupGrantRequest(group, time.Hour)}}
			})
			agents := []*harness.Agent{
				harness.StartAgent(t, cluster, "forwarding", "c"),
				harness.StartAgent(t, cluster, "local", "c", "--scope", "wiki/**", "--host-clock", "continuous"),
			}

			f.requireReasonEverywhere(agents, pb.Reason_NO_GRANT)
			f.requireOnlyExpensiveChecksAreDeferred(pb.Consistency_CONSISTENCY_UNSPECIFIED)
			f.requireOnlyExpensiveChecksAreDeferred(pb.Consistency_CONSISTENCY_QUORUM)
			grant := f.admin.RequireWrite(newGroupGrantRequest(lastSearchedTeam, time.Hour)).GetGrant()
			f.requireReasonEverywhere(agents, pb.Reason_ALLOWED)
			f.requireOnlyExpensiveChecksAreDeferred(pb.Consistency_CONSISTENCY_UNSPECIFIED)
			f.admin.RequireWrite(&pb.RevokeRequest{GrantId: grant.GetGrantId()})
			f.requireReasonEverywhere(agents, pb.Reason_REVOKED)
			f.requireExpiryDuringQueuedChecks()
		})
	}
}

func (f expensiveFixture) requireReasonEverywhere(agents []*harness.Agent, expected pb.Reason) {
	for _, consistency := range []pb.Consistency{pb.Consistency_CONSISTENCY_UNSPECIFIED, pb.Consistency_CONSISTENCY_QUORUM} {
		request := newExpensiveRequest()
		request.Consistency = consistency
		for _, kind := range harness.Interfaces {
			caller := harness.NewCaller(f, kind, f.cluster, "c1", f.cluster.Admin)
			// An HTTP connection reaches an event loop with its second check.
			caller.RequireCheck(request, expected)
			caller.RequireCheck(request, expected)
		}
		batch := &pb.BatchCheckResponse{}
		if failure := f.admin.Call(&pb.BatchCheckRequest{Checks: slices.Repeat([]*pb.CheckRequest{request}, 70)}, batch); failure != nil {
			f.Fatalf("BatchCheck: %v", failure)
		}
		responses := batch.GetResults()
		for _, agent := range agents {
			harness.WaitUntil(f, func() error {
				response, err := pb.NewPermissionServiceClient(agent.GRPC).Check(f.Context(), request)
				if err == nil {
					responses = append(responses, response)
				}
				return err
			})
		}
		for _, response := range responses {
			testutil.RequireEqual(f, "reason", response.GetReason(), expected)
		}
	}
}

// requireOnlyExpensiveChecksAreDeferred reads expensive_ids, for which the SDK sends no hedge, from a direct stream.
func (f expensiveFixture) requireOnlyExpensiveChecksAreDeferred(consistency pb.Consistency) {
	const checkCount, expensiveID = 40, 3
	node, err := f.cluster.FindNode("c1")
	harness.RequireNoError(f, err)
	tlsConfig, err := client.NewTLSConfig(f.cluster.CAFile, f.cluster.Admin.CertFile, f.cluster.Admin.KeyFile)
	harness.RequireNoError(f, err)
	tlsConfig.NextProtos = []string{directstream.Protocol}
	connection, err := tls.Dial("tcp", node.GRPCAddress, tlsConfig)
	harness.RequireNoError(f, err)
	defer connection.Close()
	stream, start := directstream.New(connection), time.Now()
	harness.RequireNoError(f, stream.SendMessage(nil))
	checks := slices.Repeat([]*pb.CheckRequest{harness.NewCheckRequest(f)}, checkCount)
	checks[expensiveID-1] = newExpensiveRequest()
	for _, check := range checks {
		check.Consistency = consistency
	}

	message, err := (&pb.CheckStreamRequest{FirstId: 1, CallerNanos: int64(time.Since(start)), Checks: checks}).MarshalVT()
	harness.RequireNoError(f, errors.Join(err, stream.SendMessage(message)))
	var answeredIDs, expensiveIDs []uint64
	for len(answeredIDs) < checkCount {
		var response pb.CheckStreamResponse
		message, err := stream.ReceiveMessage(1 << 20)
		harness.RequireNoError(f, errors.Join(err, response.UnmarshalVT(message)))
		expensiveIDs = append(expensiveIDs, response.GetExpensiveIds()...)
		for _, result := range response.GetResults() {
			answeredIDs = append(answeredIDs, result.GetId())
			testutil.RequireEqual(f, "a cheap check is allowed", result.GetId() != expensiveID && result.GetReason() == pb.Reason_ALLOWED, false)
		}
	}
	for position, id := range slices.Sorted(slices.Values(answeredIDs)) {
		testutil.RequireEqual(f, "answered ID", id, uint64(position+1))
	}
	if !slices.Equal(expensiveIDs, []uint64{expensiveID}) {
		f.Errorf("expensive_ids is %v, expected only %d", expensiveIDs, expensiveID)
	}
}

// requireExpiryDuringQueuedChecks keeps many checks in progress while their grant expires.
func (f expensiveFixture) requireExpiryDuringQueuedChecks() {
	const workerCount = 200
	sdk, ctx := f.newSDK(), harness.NewContext(f)
	expiresAt := f.admin.RequireWrite(newGroupGrantRequest(lastSearchedTeam, time.Second)).GetGrant().GetExpiresAt().AsTime()
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for ctx.Err() == nil {
				start := time.Now()
				decision, err := sdk.Check(ctx, client.Query{Subject: wideSubject, Action: "read", Resource: expensiveResource})
				switch {
				case err != nil, decision.Reason == pb.Reason_VALIDITY_UNCERTAIN:
				case decision.Allowed && start.Before(expiresAt) && decision.Latest.Before(expiresAt):
				case decision.Reason == pb.Reason_EXPIRED && time.Now().After(expiresAt):
					return
				default:
					f.Errorf("a check from %s returned %+v for a grant that expires at %s", start, decision, expiresAt)
					return
				}
			}
		})
	}
	workers.Wait()
	harness.RequireNoError(f, ctx.Err())
}

// lastSearchedTeam has the highest hash, by which a search orders a subject's groups.
var lastSearchedTeam = findLastSearchedTeam()

func findLastSearchedTeam() string {
	last := "team0"
	for number := range expensiveGroupCount {
		if team := fmt.Sprint("team", number); xxhash.Sum64String(model.GetGroupKey(team))<<32 > xxhash.Sum64String(model.GetGroupKey(last))<<32 {
			last = team
		}
	}
	return last
}
