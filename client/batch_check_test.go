package client_test

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
)

// Explain lists the grant that Check names and, for user:renewed, a second one that lasts a day.
func (r *fakeReplica) Explain(ctx context.Context, check *pb.CheckRequest) (*pb.ExplainResponse, error) {
	if r.failsExplain.Load() {
		return nil, client.AsError(errors.New("the fake replica fails Explain"))
	}
	if r.onExplain != nil {
		if err := r.onExplain(); err != nil {
			return nil, err
		}
	}
	decision, err := r.Check(ctx, check)
	response := &pb.ExplainResponse{Decision: decision, Candidates: []*pb.ExplainedGrant{
		{Reason: decision.GetReason(), ExpiresAt: decision.GetExpiresAt(), Chain: []*pb.Grant{{GrantId: decision.GetGrantId()}}},
	}}
	if access := r.access; access != nil {
		_, oldest, last := access.evaluateGrants()
		if last > oldest && !access.hasNoOverlap.Load() {
			response.ContinuesUntil = timestamppb.New(time.Unix(0, last))
		}
		if (decision.GetAllowed() || access.isAtExemptionBoundary.Load()) && r.sessions.access.Load() != nil {
			response.SessionExpiresAt = timestamppb.New(time.Unix(0, last))
		}
	}
	if check.GetSubject() == "user:renewed" {
		response.Candidates = append(response.Candidates, &pb.ExplainedGrant{
			Reason: pb.Reason_ALLOWED, ExpiresAt: timestamppb.New(time.Now().Add(24 * time.Hour)), Chain: []*pb.Grant{{GrantId: "renewal"}},
		})
	}
	return response, err
}

// A grant expires every 6 ms, so every round trip of 20 ms outlasts some allows. Every second query also has a renewal.
func TestBatchCheckEndsWhileItsGrantsExpire(t *testing.T) {
	cluster := newFakeCluster(t)
	a1, _ := cluster.addDelayedReplica("a1", 20*time.Millisecond)
	start := time.Now()
	getExpiry := func(index int) time.Time { return start.Add(time.Duration(index) * 6 * time.Millisecond) }
	a1.editResult = func(result *pb.CheckStreamResult) {
		index, _ := strconv.Atoi(strings.TrimPrefix(result.GetGrantId(), "a1 "))
		if time.Now().Before(getExpiry(index)) {
			result.ExpiresAtUnixNanos = getExpiry(index).UnixNano()
		} else if index%2 == 0 {
			result.Reason = pb.Reason_EXPIRED
		}
	}
	queries := make([]client.Query, 10_000)
	for index := range queries {
		queries[index] = client.Query{Subject: []string{"user:alice", "user:renewed"}[index%2], Action: "read", Resource: strconv.Itoa(index)}
	}
	sdk := cluster.newReadyClient()

	sentAt := time.Now()
	decisions, err := sdk.BatchCheck(t.Context(), queries)
	returnedAt := time.Now()
	testutil.RequireNoError(t, err)
	var lastDecisionAt time.Time
	for _, decision := range decisions {
		if decision.Latest.After(lastDecisionAt) {
			lastDecisionAt = decision.Latest
		}
	}
	for index, decision := range decisions {
		if decision.Allowed && decision.ExpiresAt.Before(lastDecisionAt) {
			t.Errorf("query %d is allowed by a grant that expired during the call: %+v", index, decision)
		}
		// The client's bound on the time exceeds the true time by less than the call's duration.
		if !decision.Allowed && (index%2 == 1 || getExpiry(index).After(returnedAt.Add(returnedAt.Sub(sentAt)))) {
			t.Errorf("query %d has a valid grant and got %+v", index, decision)
		}
	}
}

// checkBatchWithStalls checks a valid query whose Explain calls all stall, and with isBatchStalled its first call too.
func checkBatchWithStalls(t *testing.T, cluster *fakeCluster, isBatchStalled bool, remaining time.Duration) ([]client.Decision, error) {
	const stallDuration = 2 * time.Second
	a1 := cluster.addReplica("a1")
	var isExplained atomic.Bool
	a1.onExplain = func() error {
		isExplained.Store(true)
		time.Sleep(stallDuration)
		return nil
	}
	// The batch names a grant that expires at once, and each Explain one that expires after remaining.
	a1.editResult = func(result *pb.CheckStreamResult) {
		if result.ExpiresAtUnixNanos = time.Now().UnixNano(); isExplained.Load() {
			result.ExpiresAtUnixNanos += int64(remaining)
		}
	}
	sdk := cluster.newReadyClient()
	a1.isPaused.Store(isBatchStalled)
	time.AfterFunc(stallDuration, func() { a1.isPaused.Store(false) })
	return sdk.BatchCheck(t.Context(), []client.Query{aliceQuery})
}

func TestBatchCheckAllowsIfOnlyItsFirstCallIsFast(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
		decisions, err := checkBatchWithStalls(t, cluster, false, time.Second)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "reason", decisions[0].Reason, client.Allowed)
	})
}

// The client cannot tell whether a stall preceded or followed the decision, so it may neither allow nor deny.
func TestBatchCheckFailsRetryablyIfEveryCallStalls(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
		if decisions, err := checkBatchWithStalls(t, cluster, true, 100*time.Millisecond); err == nil || !client.AsError(err).IsRetryable() {
			t.Errorf("BatchCheck returned %+v and the error %v, expected a retryable error", decisions, err)
		}
	})
}

func TestBatchCheckAllowsAfterSlowExplains(t *testing.T) {
	const stallCount, stallDuration = 2, 400 * time.Millisecond
	for name, batchDelay := range map[string]time.Duration{"fast batch": 0, "slow batch": stallDuration} {
		t.Run(name, func(t *testing.T) {
			runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
				a1 := cluster.addReplica("a1")
				var explainCount atomic.Int64
				a1.onExplain = func() error {
					if explainCount.Add(1) <= stallCount {
						time.Sleep(stallDuration)
					}
					return nil
				}
				// The batch names a grant that expires at once, and each slow Explain one that expires sooner than its stall.
				a1.editResult = func(result *pb.CheckStreamResult) {
					if count := explainCount.Load(); count == 0 {
						result.ExpiresAtUnixNanos = time.Now().UnixNano()
						time.Sleep(batchDelay)
					} else if count <= stallCount {
						result.ExpiresAtUnixNanos = time.Now().Add(stallDuration / 2).UnixNano()
					}
				}
				decisions, err := cluster.newReadyClient().BatchCheck(t.Context(), []client.Query{aliceQuery})
				testutil.RequireNoError(t, err)
				testutil.RequireEqual(t, "reason", decisions[0].Reason, client.Allowed)
			})
		})
	}
}

func TestBatchCheckFindsARenewalDuringAStalledResponse(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
		var resultCount atomic.Int64
		cluster.addReplica("a1").editResult = func(result *pb.CheckStreamResult) {
			if count := resultCount.Add(1); count <= 2 {
				result.ExpiresAtUnixNanos = time.Now().UnixNano()
				time.Sleep(time.Duration(count-1) * 400 * time.Millisecond)
			}
		}
		decisions, err := cluster.newReadyClient().BatchCheck(t.Context(), []client.Query{aliceQuery})
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "reason", decisions[0].Reason, client.Allowed)
	})
}

func TestBatchCheckEndsIfAnAllowExpiresDuringEachSlowCall(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.addReplica("a1").editResult = func(result *pb.CheckStreamResult) {
			result.ExpiresAtUnixNanos = time.Now().UnixNano()
			time.Sleep(310 * time.Millisecond)
		}
		_, err := cluster.newReadyClient().BatchCheck(t.Context(), []client.Query{aliceQuery})
		testutil.RequireNoError(t, err)
	})
}

// The grant may have expired when the first Explain returns, so a replica must decide again. It finds a renewal, or the expiry.
func TestBatchCheckLetsAReplicaDecideAnAllowThatMayHaveExpired(t *testing.T) {
	for _, expected := range []client.Reason{client.Allowed, client.Expired} {
		runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
			const responseDelay = 200 * time.Millisecond
			var resultCount atomic.Int64
			cluster.addReplica("a1").editResult = func(result *pb.CheckStreamResult) {
				if resultCount.Add(1) <= 2 {
					result.ExpiresAtUnixNanos = time.Now().Add(responseDelay / 2).UnixNano()
				} else {
					result.Reason = expected
				}
				time.Sleep(responseDelay)
			}
			decisions, err := cluster.newReadyClient().BatchCheck(t.Context(), []client.Query{aliceQuery})
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, "reason", decisions[0].Reason, expected)
		})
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
