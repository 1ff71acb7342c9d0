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

// Checks deny for as long as their interval contains the boundary between two memberships that a deny rule excepts.
func TestKnownIssueWideIntervalEndsAPolledSessionBetweenTwoExemptions(t *testing.T) {
	const width = time.Second
	var cause error
	runSessionTest(t, func(f *sessionFixture) {
		f.intervalWidth.Store(int64(width))
		session := f.startSession()
		f.sleepUntil(time.Second)
		f.delayStreams(time.Minute)
		f.isDeniedByRule.Store(true)
		f.sleepUntil(time.Second + width)
		f.isDeniedByRule.Store(false)
		f.sleepUntil(2 * gracePeriod)
		cause = context.Cause(session)
	})
	testutil.ExpectFailure(t, "DENIED_BY_RULE", func() error { return cause })
}
