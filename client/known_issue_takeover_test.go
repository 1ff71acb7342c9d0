package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
)

func TestKnownIssueTimeoutOfTheFirstExplainEndsASessionAsExpired(t *testing.T) {
	// getInitialCause starts a session whose first check named a grant that expires now, while a longer grant allows.
	getInitialCause := func(checkTimeout time.Duration) error {
		cluster := newFakeCluster(t)
		cluster.config.CheckTimeout, cluster.config.SessionGracePeriod = checkTimeout, testTimeout
		cluster.addDelayedReplica("a1", 20*time.Millisecond)
		sdk, now := cluster.newReadyClient(), time.Now()
		decision := client.Decision{Allowed: true, Reason: client.Allowed, ExpiresAt: now, Earliest: now, Latest: now}
		query := client.Query{Subject: "user:renewed", Action: "read", Resource: "logs"}
		session, cancel := sdk.ContinueSession(t.Context(), query, decision, now)
		defer cancel()
		return context.Cause(session)
	}
	testutil.RequireNoError(t, getInitialCause(testTimeout))
	cause := getInitialCause(time.Nanosecond)
	testutil.ExpectFailure(t, "EXPIRED", func() error {
		if errors.Is(cause, client.ErrDenied) {
			return cause
		}
		return nil
	})
}
