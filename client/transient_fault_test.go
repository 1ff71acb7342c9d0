package client_test

import (
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
)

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
