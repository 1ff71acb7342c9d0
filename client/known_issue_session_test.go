package client_test

import (
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
)

// A session continues for the grace period after its caller has lost the checker role.
func TestKnownIssueSessionOutlivesTheRoleOfItsCaller(t *testing.T) {
	var cause error
	runSessionTest(t, func(f *sessionFixture) {
		session := f.startSession()
		f.requireOpenUntil(session, time.Second)
		refusal := apierror.New(apierror.PermissionDenied, "the caller lacks the checker role")
		f.a1.refusal.Store(refusal)
		f.b1.refusal.Store(refusal)
		f.sleepUntil(2 * time.Second)
		cause = context.Cause(session)
	})
	testutil.ExpectFailure(t, "the session is open", func() error {
		if cause == nil {
			return errors.New("the session is open 1s after its caller lost the role")
		}
		return nil
	})
}

// A session ends with the grant of its first check if no replica answers in time, although another grant allows it.
func TestKnownIssueNewSessionMissesALongerGrantDuringAnOutage(t *testing.T) {
	var cause error
	runSessionTest(t, func(f *sessionFixture) {
		f.setGrants(2*time.Second, time.Hour)
		f.a1.sessions.responseDelay.Store(int64(3 * time.Second))
		f.b1.sessions.responseDelay.Store(int64(3 * time.Second))
		session := f.startSession()
		f.sleepUntil(2500 * time.Millisecond)
		cause = context.Cause(session)
		f.sleepUntil(time.Minute)
	})
	testutil.ExpectFailure(t, "DECISION_PENDING", func() error { return cause })
}

// The longest grace period overflows the end of the lease, which ends every session at once.
func TestKnownIssueLongestGracePeriodEndsASession(t *testing.T) {
	var cause error
	runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
		var access fakeAccess
		access.setExpiries(time.Now().Add(time.Hour))
		cluster.config.SessionGracePeriod = math.MaxInt64
		cluster.addSessionReplica("a1", &access, localRoundTrip)
		session, cancel, err := cluster.newReadyClient().StartSession(t.Context(), aliceQuery)
		if cause = err; err == nil {
			defer cancel()
			time.Sleep(time.Second)
			cause = context.Cause(session)
		}
	})
	testutil.ExpectFailure(t, client.ReasonUnreachable, func() error { return cause })
}
