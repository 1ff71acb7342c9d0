package client_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
)

func TestEmptyBatchReturnsTheErrorOfItsCall(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.addReplica("a1").stopServer()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := cluster.newClient().BatchWrite(ctx, &pb.BatchWriteRequest{})
	requireReason(t, err, client.ReasonUnreachable)
}

func TestBatchResendsNoWritePastOneThatDependsOnTheOrder(t *testing.T) {
	for name, test := range map[string]struct {
		first, second    string
		expectedIsResent bool
	}{
		"grant, revocation":     {`grant {subject: "a"}`, `revoke_subject {subject: "a"}`, false},
		"revocation, grant":     {`revoke_subject {subject: "a"}`, `grant {subject: "a"}`, false},
		"membership, removal":   {`add_member {group: "g", subject: "a"}`, `remove_member {group: "g", subject: "a"}`, false},
		"membership, deletion":  {`add_member {group: "g", member_group: "h"}`, `delete_group {group: "h"}`, false},
		"approval, revocation":  {`approve_request {request_id: "r"}`, `revoke_subject {subject: "a"}`, false},
		"two versions of a set": {`put_action_set {name: "s"}`, `put_action_set {name: "s"}`, false},
		"another subject":       {`grant {subject: "a"}`, `revoke_subject {subject: "b"}`, true},
		"another member":        {`add_member {group: "g", subject: "a"}`, `remove_member {group: "g", subject: "b"}`, true},
		"another grant":         {`grant {subject: "a"}`, `revoke {grant_id: "g"}`, true},
		"two grants":            {`grant {subject: "a"}`, `grant {subject: "a"}`, true},
		"two revocations":       {`revoke_subject {subject: "a"}`, `suspend_subject {subject: "a"}`, true},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newFakeCluster(t)
			cluster.addReplica("a1").onBatch = func(request *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
				results := []*pb.WriteResult{{Error: errNoQuorum.ToProto()}, {Index: 7}}
				return &pb.BatchWriteResponse{Results: results[2-len(request.GetWrites()):]}, nil
			}
			request := &pb.BatchWriteRequest{}
			testutil.RequireNoError(t, prototext.Unmarshal([]byte("writes {"+test.first+"} writes {"+test.second+"}"), request))
			response, err := cluster.newClient().BatchWrite(t.Context(), request)
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, "the first write is resent", response.GetResults()[0].GetError() == nil, test.expectedIsResent)
		})
	}
}

func TestBatchResendsNoWritePastARefusedRemoval(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.addReplica("a1").onBatch = func(request *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
		if len(request.GetWrites()) == 1 {
			return &pb.BatchWriteResponse{Results: []*pb.WriteResult{{Index: 7}}}, nil
		}
		missing := &pb.Error{Code: "NOT_FOUND", Reason: client.ReasonNotFound}
		return &pb.BatchWriteResponse{Results: []*pb.WriteResult{{Error: errNoQuorum.ToProto()}, {Error: missing}}}, nil
	}
	request := &pb.BatchWriteRequest{}
	const writes = `writes {add_member {group: "g" subject: "a"}} writes {remove_member {group: "g" subject: "a"}}`
	testutil.RequireNoError(t, prototext.Unmarshal([]byte(writes), request))
	response, err := cluster.newClient().BatchWrite(t.Context(), request)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "reason of the addition", response.Results[0].GetError().GetReason(), client.ReasonNoQuorum)
}

func TestEmptyElementFailsAloneInItsBatch(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.addReplica("a1").onBatch = func(*pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
		return &pb.BatchWriteResponse{Results: []*pb.WriteResult{{Index: 7}}}, nil
	}
	writes := []*pb.Write{{}, {Operation: &pb.Write_Revoke{Revoke: &pb.RevokeRequest{}}}}
	response, err := cluster.newClient().BatchWrite(t.Context(), &pb.BatchWriteRequest{Writes: writes})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "reason of the empty element", response.Results[0].GetError().GetReason(), client.ReasonInvalidArgument)
	testutil.RequireEqual(t, "index of the revoke", response.Results[1].GetIndex(), 7)
}

func TestBatchWriteRetriesOnlyRetryableItems(t *testing.T) {
	cluster := newFakeCluster(t)
	errSkewed := newTimestampError(apierror.OperationIDSkewed, "cluster_time", time.Now())
	// The grant ID of each write selects the errors of its successive attempts.
	errorsByGrant := map[string][]*apierror.Error{
		"succeeds":  {nil},
		"retried":   {errOutcomeUnknown, errNoQuorum, nil},
		"refused":   {apierror.New(apierror.GrantNotFound, "no such grant")},
		"corrected": {errSkewed, nil},
		"unknown":   {errOutcomeUnknown, errSkewed},
	}
	idsByGrant := make(map[string][]string)
	cluster.addReplica("a1").onBatch = func(request *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
		response := &pb.BatchWriteResponse{}
		for _, write := range request.GetWrites() {
			name := write.GetRevoke().GetGrantId()
			result := &pb.WriteResult{Index: 7}
			if err := errorsByGrant[name][len(idsByGrant[name])]; err != nil {
				result = &pb.WriteResult{Error: err.ToProto()}
			}
			idsByGrant[name] = append(idsByGrant[name], client.GetOperationID(write))
			response.Results = append(response.Results, result)
		}
		return response, nil
	}
	expected := []struct {
		name, reason string
		idCount      int
	}{
		{"succeeds", "", 1}, {"retried", "", 1}, {"refused", client.ReasonGrantNotFound, 1}, {"corrected", "", 2},
		{"unknown", client.ReasonOutcomeUnknown, 1},
	}
	request := &pb.BatchWriteRequest{}
	for _, item := range expected {
		request.Writes = append(request.Writes, &pb.Write{Operation: &pb.Write_Revoke{Revoke: &pb.RevokeRequest{GrantId: item.name}}})
	}
	response, err := cluster.newClient().BatchWrite(t.Context(), request)
	testutil.RequireNoError(t, err)
	for i, item := range expected {
		ids := idsByGrant[item.name]
		if result := response.GetResults()[i]; result.GetError().GetReason() != item.reason ||
			len(ids) != len(errorsByGrant[item.name]) || len(slices.Compact(slices.Clone(ids))) != item.idCount {
			t.Errorf("%s: got %v after attempts with IDs %v, expected %+v", item.name, result, ids, item)
		}
	}
}

func TestBatchIsNotHedgedWhileItQueuesBehindTheClientsOwn(t *testing.T) {
	grant := &pb.Write{Operation: &pb.Write_Grant{Grant: &pb.GrantRequest{}}}
	revoke := &pb.Write{Operation: &pb.Write_Revoke{Revoke: &pb.RevokeRequest{}}}
	for name, test := range map[string]struct {
		earlier, later   *pb.Write
		expectedIsHedged bool
	}{
		"grants behind grants":   {grant, grant, false},
		"revokes behind revokes": {revoke, revoke, false},
		"revokes beside grants":  {grant, revoke, true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
				batchSizes := make(chan int, 8)
				blockBatch := func(request *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
					batchSizes <- len(request.GetWrites())
					<-t.Context().Done()
					return nil, errOutcomeUnknown
				}
				cluster.addReplica("a1").onBatch = blockBatch
				cluster.addReplica("a2").onBatch = blockBatch
				sdk := cluster.newReadyClient()
				startBatch := func(write *pb.Write, writeCount int) {
					request := proto.CloneOf(&pb.BatchWriteRequest{Writes: slices.Repeat([]*pb.Write{write}, writeCount)})
					go func() { _, _ = sdk.BatchWrite(t.Context(), request) }() // It fails when the test ends.
					testutil.RequireEqual(t, "the size of the received batch", <-batchSizes, writeCount)
				}
				startBatch(test.earlier, 2000)
				startBatch(test.later, 2)
				time.Sleep(time.Second)
				testutil.RequireEqual(t, "the later batch is hedged", len(batchSizes) > 0, test.expectedIsHedged)
			})
		})
	}
}

func TestQueuedBatchOutlastsTheCallTimeout(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
		const writeCount = 5000
		cluster.config.CallTimeout = 50 * time.Millisecond
		cluster.addReplica("a1").onBatch = func(*pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
			time.Sleep(4 * cluster.config.CallTimeout)
			return &pb.BatchWriteResponse{Results: slices.Repeat([]*pb.WriteResult{{}}, writeCount)}, nil
		}
		grant := &pb.Write{Operation: &pb.Write_Grant{Grant: &pb.GrantRequest{}}}
		request := proto.CloneOf(&pb.BatchWriteRequest{Writes: slices.Repeat([]*pb.Write{grant}, writeCount)})
		_, err := cluster.newReadyClient().BatchWrite(t.Context(), request)
		testutil.RequireNoError(t, err)
	})
}
