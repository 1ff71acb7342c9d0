package client_test

import (
	"context"
	"testing"
	"time"

	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
)

// The first check names only the shorter grant. The outage is shorter than the grace period.
func TestKnownIssueNewSessionMissesALongerGrantWhileNoReplicaAnswers(t *testing.T) {
	var cause error
	runSessionTest(t, func(f *sessionFixture) {
		f.setGrants(2*time.Second, time.Hour)
		f.setPaused(true)
		session, _ := f.continueSession(aliceQuery, 2*time.Second)
		f.sleepUntil(3 * time.Second)
		f.setPaused(false)
		f.sleepUntil(2 * gracePeriod)
		cause = context.Cause(session)
	})
	testutil.ExpectFailure(t, client.ReasonDecisionPending, func() error { return cause })
}

// A replica before version 0.6.0 does not say in Explain how long the whole access lasts.
func TestKnownIssuePolledSessionEndsBetweenTwoGrantsAtAnEarlierReplica(t *testing.T) {
	var cause error
	runSessionTest(t, func(f *sessionFixture) {
		f.a1.sessions.access.Store(nil)
		f.b1.sessions.access.Store(nil)
		f.hasNoOverlap.Store(true)
		f.setGrants(10*time.Second, time.Hour)
		session := f.startSession()
		f.requireOpenUntil(session, 9*time.Second)
		f.sleepUntil(20 * time.Second)
		cause = context.Cause(session)
	})
	testutil.ExpectFailure(t, "EXPIRED", func() error { return cause })
}

// Checks deny for as long as their interval contains the boundary between two memberships that a deny rule excepts.
func TestKnownIssueSlowExplainEndsAPolledSessionBetweenTwoExemptions(t *testing.T) {
	const width = time.Second
	var cause error
	runSessionTest(t, func(f *sessionFixture) {
		f.a1.onExplain = func() error { time.Sleep(width); return nil }
		f.b1.onExplain = f.a1.onExplain
		f.intervalWidth.Store(int64(width))
		session := f.startSession()
		f.requireOpenUntil(session, time.Second)
		f.delayStreams(time.Minute)
		f.isAtExemptionBoundary.Store(true)
		f.isDeniedByRule.Store(true)
		f.sleepUntil(time.Second + width)
		f.isDeniedByRule.Store(false)
		f.sleepUntil(2 * gracePeriod)
		cause = context.Cause(session)
	})
	testutil.ExpectFailure(t, "DENIED_BY_RULE", func() error { return cause })
}
