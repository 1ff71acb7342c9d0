package client_test

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
)

func TestCheckReturnsDecisions(t *testing.T) {
	runForEachTransport(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.addReplica("a1")
		sdk := cluster.newClient()

		allow, err := sdk.Check(t.Context(), aliceQuery)
		testutil.RequireNoError(t, err)
		if !allow.Allowed || allow.Reason != client.Allowed || allow.GrantID != "a1 reports/q1" || allow.Index != 7 ||
			allow.Latest.Sub(allow.Earliest) != 1 || allow.ExpiresAt.Sub(allow.Latest) != time.Hour {
			t.Errorf("unexpected allow %+v", allow)
		}
		denial, err := sdk.Check(t.Context(), client.Query{Subject: "user:mallory", Action: "read", Resource: "a"})
		testutil.RequireNoError(t, err)
		if denial.Allowed || denial.Reason != client.NoGrant || !denial.ExpiresAt.IsZero() {
			t.Errorf("unexpected denial %+v", denial)
		}
		_, err = sdk.Check(t.Context(), client.Query{Subject: "user:alice", Action: "read"})
		requireReason(t, err, client.ReasonInvalidArgument)
	})
}

func TestBatchCheckKeepsOrder(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.addReplica("a1")
	decisions, err := cluster.newClient().BatchCheck(t.Context(), []client.Query{{Subject: "user:mallory", Resource: "a"}, aliceQuery})
	testutil.RequireNoError(t, err)
	if len(decisions) != 2 || decisions[0].Allowed || !decisions[1].Allowed {
		t.Errorf("got %+v, expected a denial and an allow", decisions)
	}
}

func TestQueryThatWouldBreakTheStreamIsNotSent(t *testing.T) {
	cluster := newFakeCluster(t)
	a1 := cluster.addReplica("a1")
	sdk := cluster.newReadyClient()
	_, err := sdk.Check(t.Context(), client.Query{Subject: "\xff", Action: "read", Resource: "a"})
	requireReason(t, err, client.ReasonInvalidArgument)
	_, err = sdk.Check(t.Context(), client.Query{Subject: "user:alice", Action: "read", Resource: strings.Repeat("a", 5<<20)})
	requireReason(t, err, client.ReasonLimitExceeded)
	getAnsweringReplica(t, sdk)
	if a1.streamCount.Load() != 1 || a1.checkCount.Load() != 1 {
		t.Errorf("got %d streams and %d checks, expected one of each", a1.streamCount.Load(), a1.checkCount.Load())
	}
}

// submitChecks starts checkCount checks and returns a function that waits for them.
// Each must be answered exactly once, with its own result.
func submitChecks(t *testing.T, sdk *client.Client, checkCount int) (wait func()) {
	var answered sync.WaitGroup
	answered.Add(checkCount)
	for i := range checkCount {
		resource := strconv.Itoa(i)
		var isAnswered atomic.Bool
		sdk.CheckAsync(client.Query{Subject: "user:alice", Action: "read", Resource: resource}, func(decision client.Decision, err error) {
			if isAnswered.Swap(true) || err != nil || !strings.HasSuffix(decision.GrantID, " "+resource) {
				t.Errorf("check %s: got %+v and error %v, expected its own allow once", resource, decision, err)
			}
			answered.Done()
		})
	}
	return answered.Wait
}

func TestCheckAllAsyncSharesOneMessage(t *testing.T) {
	runForEachTransport(t, func(t *testing.T, cluster *fakeCluster) {
		a1 := cluster.addReplica("a1")
		queries := []client.Query{aliceQuery, {Subject: "\xff"}, {Subject: "user:mallory", Resource: "a"}, aliceQuery}
		reasons := make([]string, len(queries))
		var answered sync.WaitGroup
		answered.Add(len(queries))
		cluster.newReadyClient().CheckAllAsync(queries, func(index int, decision client.Decision, err error) {
			defer answered.Done()
			reasons[index] = decision.Reason.String()
			if err != nil {
				reasons[index] = client.AsError(err).Reason
			}
		})
		answered.Wait()
		testutil.RequireEqual(t, "reasons", strings.Join(reasons, " "), "ALLOWED INVALID_ARGUMENT NO_GRANT ALLOWED")
		if count := a1.messageCount.Load(); count > 1 {
			t.Errorf("the checks took %d messages, expected one", count)
		}
	})
}

func TestStreamProtocol(t *testing.T) {
	runForEachStream(t, func(t *testing.T, cluster *fakeCluster) {
		a1 := cluster.addReplica("a1")
		nextID, lastStamp := uint64(1), int64(0)
		a1.onMessage = func(request *pb.CheckStreamRequest) {
			if lastStamp == 0 && len(request.GetChecks()) > 0 {
				t.Error("the first message is not a heartbeat")
			}
			if request.GetCallerNanos() < max(lastStamp, 1) {
				t.Errorf("caller_nanos %d follows %d", request.GetCallerNanos(), lastStamp)
			}
			if len(request.GetChecks()) > 0 && request.GetFirstId() != nextID {
				t.Errorf("got first_id %d, expected %d", request.GetFirstId(), nextID)
			}
			nextID, lastStamp = nextID+uint64(len(request.GetChecks())), request.GetCallerNanos()
		}
		// The checks are more than flow control admits, so CheckAsync must queue them without blocking.
		const checkCount = 20_000
		a1.isPaused.Store(true)
		wait := submitChecks(t, cluster.newClient(), checkCount)
		a1.isPaused.Store(false)
		wait()
		if messageCount := a1.messageCount.Load(); messageCount > checkCount/2 {
			t.Errorf("%d waiting checks took %d messages", checkCount, messageCount)
		}
		const initialHeartbeatCount = 3
		heartbeatCount := max(a1.heartbeatCount.Load(), initialHeartbeatCount)
		testutil.WaitUntil(t, testTimeout, "the idle stream sends a heartbeat", func() bool { return a1.heartbeatCount.Load() > heartbeatCount })
	})
}

// The checks exceed the buffers of a socket. A call that blocked on it would return only after their timeout.
func TestCheckAsyncDoesNotBlockOnAPausedReplica(t *testing.T) {
	runForEachStream(t, func(t *testing.T, cluster *fakeCluster) {
		a1 := cluster.addReplica("a1")
		sdk := cluster.newReadyClient()
		a1.isPaused.Store(true)
		query := client.Query{Subject: strings.Repeat("s", 4<<10), Action: "read", Resource: "a"}
		var failureCount atomic.Int64
		for range 5000 {
			sdk.CheckAsync(query, func(client.Decision, error) { failureCount.Add(1) })
		}
		if count := failureCount.Load(); count != 0 {
			t.Errorf("%d checks ended before the last was queued, expected 0", count)
		}
	})
}

func TestLateAllowIsAskedAgain(t *testing.T) {
	runForEachTransport(t, useFakeTime(func(t *testing.T, cluster *fakeCluster) {
		a1 := cluster.addReplica("a1")
		a1.editResult = func(result *pb.CheckStreamResult) {
			if a1.checkCount.Load() > 1 {
				result.Reason = pb.Reason_EXPIRED
				return
			}
			result.ExpiresAtUnixNanos = time.Now().Add(10 * time.Millisecond).UnixNano()
			time.Sleep(20 * time.Millisecond)
		}
		decision, err := cluster.newClient().Check(t.Context(), aliceQuery)
		testutil.RequireNoError(t, err)
		if decision.Allowed || decision.Reason != client.Expired {
			t.Errorf("got %+v, expected EXPIRED", decision)
		}
	}))
}

func TestCheckEndsWithoutAnAnswer(t *testing.T) {
	runForEachTransport(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.addReplica("a1").isPaused.Store(true)
		sdk := cluster.newClient()
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		defer cancel()
		_, err := sdk.Check(ctx, aliceQuery)
		requireReason(t, err, client.ReasonUnreachable)
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("%v does not match context.DeadlineExceeded", err)
		}

		failures := make(chan error)
		sdk.CheckAsync(aliceQuery, func(_ client.Decision, err error) { go func() { failures <- err }() })
		sdk.Close()
		requireReason(t, <-failures, client.ReasonClosed)
		_, err = sdk.Check(t.Context(), aliceQuery)
		requireReason(t, err, client.ReasonClosed)

		cluster.config.CheckTimeout = 20 * time.Millisecond
		_, err = cluster.newClient().Check(t.Context(), aliceQuery)
		requireReason(t, err, client.ReasonUnreachable)
	})
}

// From the third check on, two messages are unanswered, so only the flush timer sends the next.
func TestHeldMessageIsSentWithoutAnAnswer(t *testing.T) {
	cluster := newFakeCluster(t)
	a1 := cluster.addReplica("a1")
	sdk := cluster.newReadyClient()
	a1.dropsChecks.Store(true)
	for sentCount := int64(1); sentCount <= 5; sentCount++ {
		sdk.CheckAsync(aliceQuery, func(client.Decision, error) {})
		testutil.WaitUntil(t, testTimeout, "the replica has received the check", func() bool { return a1.checkCount.Load() >= sentCount })
	}
}
