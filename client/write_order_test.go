package client_test

import (
	"context"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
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
