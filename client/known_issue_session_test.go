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
