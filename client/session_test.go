package client_test

import (
	"cmp"
	"context"
	"errors"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
)

// continueExpiringSession starts a session whose first check has named a grant with the given remaining time.
func continueExpiringSession(t *testing.T, subject string, remaining time.Duration) context.Context {
	var expiresAt time.Time
	cluster := newFakeCluster(t)
	cluster.config.SessionGracePeriod = testTimeout
	a1, _ := cluster.addDelayedReplica("a1", 20*time.Millisecond)
	isExpirySet := make(chan struct{})
	a1.editResult = func(result *pb.CheckStreamResult) {
		<-isExpirySet
		if time.Now().Before(expiresAt) {
			result.ExpiresAtUnixNanos = expiresAt.UnixNano()
		} else if subject != "user:renewed" {
			result.Reason = pb.Reason_EXPIRED
		}
	}
	sdk := cluster.newReadyClient()
	now := time.Now()
	expiresAt = now.Add(remaining)
	close(isExpirySet)
	decision := client.Decision{Allowed: true, Reason: client.Allowed, ExpiresAt: expiresAt, Earliest: now, Latest: now}
	session, cancel := sdk.ContinueSession(t.Context(), client.Query{Subject: subject, Action: "read", Resource: "logs"}, decision, now)
	t.Cleanup(cancel)
	return session
}

func TestSessionThatStartsJustBeforeATakeoverContinues(t *testing.T) {
	for _, remaining := range []time.Duration{0, time.Millisecond, 30 * time.Millisecond, 90 * time.Millisecond, 200 * time.Millisecond} {
		t.Run(remaining.String(), func(t *testing.T) {
			t.Parallel()
			session := continueExpiringSession(t, "user:renewed", remaining)
			time.Sleep(remaining + 100*time.Millisecond)
			testutil.RequireNoError(t, context.Cause(session))
		})
	}
}

func TestSessionThatStartsJustBeforeTheLastExpiryEnds(t *testing.T) {
	for _, remaining := range []time.Duration{0, time.Millisecond, 200 * time.Millisecond} {
		session := continueExpiringSession(t, "user:alice", remaining)
		// The two shorter grants expire during the Explain call, so their sessions must have ended already.
		if remaining > time.Millisecond {
			<-session.Done()
		}
		if cause := context.Cause(session); !errors.Is(cause, client.ErrDenied) || client.AsError(cause).Reason != "EXPIRED" {
			t.Errorf("with %v remaining the session has the cause %v, expected EXPIRED", remaining, cause)
		}
	}
}

// continueExpiredSession starts a session whose first check has named a grant that expires now.
func continueExpiredSession(t *testing.T, sdk *client.Client, subject string) (cause error) {
	now := time.Now()
	decision := client.Decision{Allowed: true, Reason: client.Allowed, ExpiresAt: now, Earliest: now, Latest: now}
	session, cancel := sdk.ContinueSession(t.Context(), client.Query{Subject: subject, Action: "read", Resource: "logs"}, decision, now)
	defer cancel()
	return context.Cause(session)
}

func TestTimeoutOfTheFirstExplainIsNoDenial(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.config.CheckTimeout = time.Nanosecond
	cluster.addReplica("a1").isPaused.Store(true)
	if cause := continueExpiredSession(t, cluster.newClient(), "user:renewed"); cause == nil || !client.AsError(cause).IsRetryable() {
		t.Errorf("the session has the cause %v, expected a retryable error", cause)
	}
}

func TestCheckDecidesAnExpiredSessionWhoseFirstExplainFails(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.config.CheckTimeout, cluster.config.CallTimeout = testTimeout, 50*time.Millisecond
	cluster.addReplica("a1").onExplain = func() error { return apierror.New(apierror.Overloaded, "Explain is shed") }
	sdk := cluster.newReadyClient()
	testutil.RequireNoError(t, continueExpiredSession(t, sdk, "user:renewed"))
	testutil.RequireEqual(t, "denial of user:mallory", errors.Is(continueExpiredSession(t, sdk, "user:mallory"), client.ErrDenied), true)
}

func TestMonitoredSessionConnectsAStandby(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.config.DisableRemoteStandby, cluster.config.HedgeDelay, cluster.config.SessionGracePeriod = true, testTimeout, testTimeout
	cluster.addReplica("a1")
	b1 := cluster.addReplica("b1")
	_, cancel, err := cluster.newReadyClient().StartSession(t.Context(), aliceQuery)
	testutil.RequireNoError(t, err)
	defer cancel()
	testutil.WaitUntil(t, testTimeout, "b1 has a stream", func() bool { return b1.streamCount.Load() > 0 })
}

func TestStartSessionExplainsAGrantThatExpiresWithinTheGracePeriod(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.config.SessionGracePeriod = testTimeout
	a1 := cluster.addReplica("a1")
	var isExplained atomic.Bool
	a1.editResult = func(result *pb.CheckStreamResult) {
		result.ExpiresAtUnixNanos = time.Now().Add(8 * time.Second).UnixNano()
	}
	a1.onExplain = func() error {
		isExplained.Store(true)
		return nil
	}
	_, cancel, err := cluster.newReadyClient().StartSession(t.Context(), aliceQuery)
	testutil.RequireNoError(t, err)
	// A session that is canceled before it is monitored makes no request of its own.
	cancel()
	testutil.WaitUntil(t, testTimeout, "Explain is called", isExplained.Load)
}

// continueRenewedSession starts a session whose first check has named a grant that expires after remaining, although a longer one allows.
func continueRenewedSession(t *testing.T, sdk *client.Client, resource string, remaining time.Duration,
) (context.Context, context.CancelFunc) {
	now := time.Now()
	decision := client.Decision{Allowed: true, Reason: client.Allowed, ExpiresAt: now.Add(remaining), Earliest: now, Latest: now}
	return sdk.ContinueSession(t.Context(), client.Query{Subject: "user:renewed", Action: "read", Resource: resource}, decision, now)
}

func TestShortSessionsBeforeAnExpiryHaveALimitedRateOfExplains(t *testing.T) {
	const sessionCount, maxExplainsPerSecond = 500, 32
	cluster := newFakeCluster(t)
	var explainCount atomic.Int64
	cluster.addReplica("a1").onExplain = func() error {
		explainCount.Add(1)
		return nil
	}
	sdk, start := cluster.newReadyClient(), time.Now()
	var slowSessionCount int64
	for index := range sessionCount {
		startedAt := time.Now()
		_, cancel := continueRenewedSession(t, sdk, strconv.Itoa(index), 5*time.Second)
		cancel()
		if time.Since(startedAt) > 100*time.Millisecond {
			slowSessionCount++ // A session that joins the monitor is exempt from the limit.
		}
		time.Sleep(time.Millisecond)
	}
	testutil.WaitUntil(t, testTimeout, "Explain is called", func() bool { return explainCount.Load() > 0 })
	count := explainCount.Load() - slowSessionCount
	// The run can overlap a partial window at each end.
	if limit := int64(maxExplainsPerSecond * (2 + time.Since(start).Seconds())); count > limit {
		t.Errorf("%d sessions made %d Explain calls, expected at most %d", sessionCount, count, limit)
	}
}

func TestStalledRecheckDoesNotHideALongerGrantFromANewSession(t *testing.T) {
	const remaining = 3 * time.Second
	cluster := newFakeCluster(t)
	cluster.config.SessionGracePeriod = testTimeout
	cluster.addReplica("a1").dropsChecks.Store(true)
	session, cancel := continueRenewedSession(t, cluster.newReadyClient(), "logs", remaining)
	defer cancel()
	time.Sleep(remaining)
	testutil.RequireNoError(t, context.Cause(session))
}

// Each Explain call is answered only after a change has caused another check.
func TestSessionFindsALongerGrantWhileChangesOvertakeEachExplain(t *testing.T) {
	const remaining = 5 * time.Second
	cluster := newFakeCluster(t)
	cluster.config.SessionGracePeriod = testTimeout
	a1 := cluster.addReplica("a1")
	var expiresAt, explainCount atomic.Int64
	a1.editResult = func(result *pb.CheckStreamResult) {
		if time.Now().UnixNano() < expiresAt.Load() {
			result.ExpiresAtUnixNanos = expiresAt.Load()
		}
	}
	a1.onExplain = func() error {
		if explainCount.Add(1) == 1 {
			return apierror.New(apierror.PermissionDenied, "the call at the session's start is refused")
		}
		time.Sleep(600 * time.Millisecond)
		return nil
	}
	a1.onWatch = func(_ *pb.WatchRequest, stream pb.AuditService_WatchServer) error {
		change := &pb.Change{Kind: pb.Change_SUBJECT_REVOKED, Subject: "user:other"}
		for stream.Send(&pb.WatchResponse{Cursor: "c", Events: []*pb.WatchEvent{{Change: change}}}) == nil {
			time.Sleep(20 * time.Millisecond)
		}
		return nil
	}
	sdk := cluster.newReadyClient()
	expiresAt.Store(time.Now().Add(remaining).UnixNano())
	session, cancel := continueRenewedSession(t, sdk, "logs", remaining)
	defer cancel()
	time.Sleep(remaining)
	testutil.RequireNoError(t, context.Cause(session))
}

func TestSlowFirstExplainDoesNotAdvanceTheExpiry(t *testing.T) {
	const stallDuration = 3 * time.Second
	cluster := newFakeCluster(t)
	cluster.config.SessionGracePeriod = testTimeout
	a1 := cluster.addReplica("a1")
	a1.onExplain = func() error {
		time.Sleep(stallDuration)
		return nil
	}
	a1.editResult = func(result *pb.CheckStreamResult) {
		result.ExpiresAtUnixNanos = time.Now().Add(stallDuration).UnixNano()
	}
	testutil.RequireNoError(t, continueExpiredSession(t, cluster.newReadyClient(), "user:alice"))
}

// runTakeover returns the cause of one of 1,000 sessions that has ended at a takeover, or nil. Each Explain call takes a second.
func runTakeover(t *testing.T, queryCount int) (cause error) {
	const sessionCount, remaining = 1000, 6 * time.Second
	cluster := newFakeCluster(t)
	cluster.config.SessionGracePeriod = testTimeout
	a1 := cluster.addReplica("a1")
	var expiresAt atomic.Int64
	a1.editResult = func(result *pb.CheckStreamResult) {
		if time.Now().UnixNano() < expiresAt.Load() {
			result.ExpiresAtUnixNanos = expiresAt.Load()
		}
	}
	a1.onExplain = func() error {
		time.Sleep(time.Second)
		return nil
	}
	sdk := cluster.newReadyClient()
	expiresAt.Store(time.Now().Add(remaining).UnixNano())
	sessions := make([]context.Context, sessionCount)
	for index := range sessions {
		session, cancel := continueRenewedSession(t, sdk, strconv.Itoa(index%queryCount), time.Until(time.Unix(0, expiresAt.Load())))
		t.Cleanup(cancel)
		sessions[index] = session
	}
	time.Sleep(remaining)
	for _, session := range sessions {
		cause = cmp.Or(cause, context.Cause(session))
	}
	return cause
}

func TestSessionsOfOneQueryShareTheExplainsOfATakeover(t *testing.T) {
	testutil.RequireNoError(t, runTakeover(t, 1))
}

func TestStartSessionUsesAnExplainThatOutlastsItsWait(t *testing.T) {
	const remaining = 5 * time.Second
	cluster := newFakeCluster(t)
	cluster.config.SessionGracePeriod = testTimeout
	a1 := cluster.addReplica("a1")
	a1.editResult = func(result *pb.CheckStreamResult) { result.ExpiresAtUnixNanos = time.Now().Add(remaining).UnixNano() }
	a1.onExplain = func() error {
		a1.dropsChecks.Store(true)
		time.Sleep(remaining / 4)
		return nil
	}
	session, cancel, err := cluster.newReadyClient().StartSession(t.Context(), client.Query{Subject: "user:renewed", Resource: "logs"})
	testutil.RequireNoError(t, err)
	defer cancel()
	time.Sleep(remaining)
	testutil.RequireNoError(t, context.Cause(session))
}
