package client_test

import (
	"context"
	"errors"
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
