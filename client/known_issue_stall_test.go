package client_test

import (
	"context"
	"testing"
	"time"

	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
)

func TestKnownIssueStallBeforeTheFirstExplainEndsAValidSession(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.config.SessionGracePeriod = 2 * testTimeout
	a1 := cluster.addReplica("a1")
	sdk := cluster.newReadyClient()
	a1.isPaused.Store(true)
	session, cancel := continueRenewedSession(t, sdk, "logs", 2*time.Second)
	defer cancel()
	select {
	case <-session.Done():
	case <-time.After(testTimeout):
	}
	testutil.ExpectFailure(t, client.ReasonDecisionPending, func() error { return context.Cause(session) })
}

func TestKnownIssueTakeoverOfManyQueriesEndsValidSessions(t *testing.T) {
	cause := runTakeover(t, 1000)
	testutil.ExpectFailure(t, client.ReasonDecisionPending, func() error { return cause })
}
