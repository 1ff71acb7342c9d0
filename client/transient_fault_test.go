package client_test

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
)

func TestErrorOfAProxyIsRetriedWithTheSameID(t *testing.T) {
	cluster, script := newFakeCluster(t), &revokeScript{errors: []error{status.Error(codes.Unknown, "HTTP status code 500"), nil}}
	cluster.addReplica("a1").onRevoke = script.handleRevoke
	_, err := cluster.newReadyClient().Revoke(t.Context(), &pb.RevokeRequest{GrantId: "g"})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "ID count", len(script.listDistinctIDs()), 1)
}

func TestLoweredClusterTimeReplacesTheMinimumOperationTime(t *testing.T) {
	now := time.Now()
	cluster, script := newFakeCluster(t), &revokeScript{errors: []error{
		newTimestampError(apierror.RetryWindowClosed, "min_operation_time", now.Add(24*time.Hour)),
		newTimestampError(apierror.OperationIDSkewed, "cluster_time", now), nil,
	}}
	cluster.addReplica("a1").onRevoke = script.handleRevoke
	request := &pb.RevokeRequest{GrantId: "g"}
	_, err := cluster.newReadyClient().Revoke(t.Context(), request)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "offset of the last ID", getOperationTime(t, request.OperationId).Sub(now).Round(time.Hour), 0)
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

func TestTokenFileKeepsItsTokenWhileItIsEmpty(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "token")
	getToken := client.UseTokenFile(path)
	for _, content := range []string{"first", ""} {
		testutil.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
		time.Sleep(1100 * time.Millisecond)
		token, _ := getToken(t.Context())
		testutil.RequireEqual(t, "token", token, "first")
	}
}

// 300 allows expire during each round of BatchCheck.
func TestBatchCheckEndsInAnExpiryStorm(t *testing.T) {
	const queryCount, expiryCountPerRound = 3000, 300
	cluster := newFakeCluster(t)
	var repetitionCount atomic.Int64
	cluster.addReplica("a1").editResult = func(result *pb.CheckStreamResult) {
		if index, _ := strconv.Atoi(strings.TrimPrefix(result.GetGrantId(), "a1 ")); index < expiryCountPerRound {
			result.ExpiresAtUnixNanos = time.Now().UnixNano()
			if repetitionCount.Add(1) > 10*expiryCountPerRound {
				result.Error = apierror.NewInvalid("checks", "were repeated too often").ToProto()
			}
		}
	}
	queries := make([]client.Query, queryCount)
	for index := range queries {
		queries[index] = client.Query{Subject: "user:renewed", Action: "read", Resource: strconv.Itoa(index)}
	}
	decisions, err := cluster.newReadyClient().BatchCheck(t.Context(), queries)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "the renewed query is allowed", decisions[0].Allowed, true)
}
