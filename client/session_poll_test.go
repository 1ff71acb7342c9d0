package client_test

import (
	"context"
	"fmt"
	"math"
	"strconv"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
)

func (f *sessionFixture) delayStreams(delay time.Duration) {
	f.a1.sessions.responseDelay.Store(int64(delay))
	f.b1.sessions.responseDelay.Store(int64(delay))
}

// Each case lets the streams fall behind from the first second on, while the replicas still decide checks.
func TestSessionsFollowChecksWhileTheirStreamIsLate(t *testing.T) {
	for name, injectFault := range map[string]func(*sessionFixture){
		"backlog": func(f *sessionFixture) { f.delayStreams(time.Minute) },
		"slow registrations after a failover": func(f *sessionFixture) {
			f.a1.isPaused.Store(true)
			f.b1.sessions.evaluationDuration.Store(int64(10 * time.Millisecond))
		},
	} {
		for _, revokedAt := range []time.Duration{time.Second, 1900 * time.Millisecond, 7 * time.Second} {
			t.Run(fmt.Sprint(name, ", revoke at ", revokedAt), func(t *testing.T) {
				runSessionTest(t, func(f *sessionFixture) {
					sessions := make([]context.Context, 700)
					for index := range sessions {
						sessions[index], _ = f.continueSession(client.Query{Subject: "user:alice", Action: "read", Resource: strconv.Itoa(index)}, time.Hour)
					}
					f.sleepUntil(time.Second)
					injectFault(f)
					for _, session := range sessions {
						f.requireOpenUntil(session, revokedAt)
					}
					f.setGrants()
					for _, session := range sessions {
						f.requireEnd(session, "REVOKED", revokedAt, revokedAt+time.Second)
					}
					testutil.RequireEqual(f, "a session was registered over three times", f.b1.sessions.registrationCount.Load() > 3*700, false)
				})
			})
		}
	}
}

func TestSessionWithALateStreamEndsWithItsLastGrant(t *testing.T) {
	for name, remainingGrants := range map[string][]time.Duration{
		"takeover": {10 * time.Second, 20 * time.Second},
		"revoke of the later grant, without Explain": {10 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runSessionTest(t, func(f *sessionFixture) {
				f.setGrants(10*time.Second, 20*time.Second)
				session := f.startSession()
				f.sleepUntil(time.Second)
				f.delayStreams(time.Minute)
				f.sleepUntil(2 * time.Second)
				f.setGrants(remainingGrants...)
				f.a1.failsExplain.Store(len(remainingGrants) == 1)
				f.b1.failsExplain.Store(len(remainingGrants) == 1)
				expiry := remainingGrants[len(remainingGrants)-1]
				f.requireOpenUntil(session, expiry-expiryMargin-100*time.Millisecond)
				f.sleepUntil(expiry - expiryMargin)
				testutil.RequireEqual(f, "the session has ended", session.Err() != nil, true)
			})
		})
	}
}

// The streams are late from 7 s on, so the lease of their last confirmation outlasts the grant that expires at 10 s.
func TestSessionFollowsAChangeOfItsExpiryWhileItsStreamIsLate(t *testing.T) {
	for name, test := range map[string]struct{ before, after []time.Duration }{
		"revoke of the longer grant": {[]time.Duration{10 * time.Second, time.Hour}, []time.Duration{10 * time.Second}},
		"shortened grant":            {[]time.Duration{time.Hour}, []time.Duration{10 * time.Second}},
		"renewal":                    {[]time.Duration{10 * time.Second}, []time.Duration{20 * time.Second}},
		"additional grant":           {[]time.Duration{10 * time.Second}, []time.Duration{10 * time.Second, 20 * time.Second}},
		"consecutive grants":         {[]time.Duration{10 * time.Second, 20 * time.Second}, []time.Duration{10 * time.Second, 20 * time.Second}},
	} {
		t.Run(name, func(t *testing.T) {
			runSessionTest(t, func(f *sessionFixture) {
				f.hasNoOverlap.Store(true)
				f.setGrants(test.before...)
				session := f.startSession()
				f.sleepUntil(7 * time.Second)
				f.delayStreams(time.Minute)
				f.sleepUntil(7500 * time.Millisecond)
				f.setGrants(test.after...)
				f.requireExpiry(session, test.after[len(test.after)-1])
			})
		})
	}
}

func TestSessionThatAPollHasChangedIsRegisteredAgain(t *testing.T) {
	runSessionTest(t, func(f *sessionFixture) {
		f.b1.sessions.responseDelay.Store(int64(time.Minute))
		session := f.startSession()
		f.sleepUntil(time.Second)
		f.a1.sessions.responseDelay.Store(int64(2 * time.Second))
		f.sleepUntil(1500 * time.Millisecond)
		f.setGrants(2 * time.Hour)
		f.sleepUntil(3 * time.Second)
		f.a1.sessions.responseDelay.Store(0)
		f.requireOpenUntil(session, 10*time.Second)
		testutil.RequireEqual(f, "registration count", f.a1.sessions.registrationCount.Load(), 2)
		testutil.RequireEqual(f, "session count", f.a1.sessions.sessionCount.Load(), 1)
	})
}

func TestPolledSessionEndsByADenyRuleButNotAtTheBoundaryOfAnExemption(t *testing.T) {
	const width = 70 * time.Millisecond
	for deniedAt := 1200 * time.Millisecond; deniedAt < 2*time.Second; deniedAt += 50 * time.Millisecond {
		runSessionTest(t, func(f *sessionFixture) {
			f.intervalWidth.Store(int64(width))
			session := f.startSession()
			f.sleepUntil(time.Second)
			f.delayStreams(time.Minute)
			f.sleepUntil(deniedAt)
			f.isDeniedByRule.Store(true)
			f.sleepUntil(deniedAt + width)
			f.isDeniedByRule.Store(false)
			f.requireOpenUntil(session, 4*time.Second)
			f.isDeniedByRule.Store(true)
			f.sleepUntil(5 * time.Second)
			requireReason(f, context.Cause(session), "DENIED_BY_RULE")
		})
	}
}

func TestUncertainCheckBetweenTwoGrantsEndsNoSession(t *testing.T) {
	runSessionTest(t, func(f *sessionFixture) {
		session := f.startSession()
		f.sleepUntil(time.Second)
		f.delayStreams(time.Minute)
		f.isUncertain.Store(true)
		f.sleepUntil(2 * time.Second)
		f.isUncertain.Store(false)
		f.requireOpenUntil(session, 2*gracePeriod)
	})
}

func TestSessionEndsWithTheRoleOfItsCaller(t *testing.T) {
	runSessionTest(t, func(f *sessionFixture) {
		session := f.startSession()
		f.requireOpenUntil(session, time.Second)
		refusal := apierror.New(apierror.PermissionDenied, "the caller lacks the checker role")
		f.a1.refusal.Store(refusal)
		f.b1.refusal.Store(refusal)
		f.requireEnd(session, client.ReasonPermissionDenied, time.Second, 2*time.Second)
	})
}

func TestNewSessionFindsALongerGrantWithoutAStream(t *testing.T) {
	runSessionTest(t, func(f *sessionFixture) {
		f.setGrants(2*time.Second, time.Hour)
		f.delayStreams(3 * time.Second)
		f.requireOpenUntil(f.startSession(), 2*gracePeriod)
	})
}

func TestLongestGracePeriodEndsNoSession(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
		var access fakeAccess
		access.setExpiries(time.Now().Add(time.Hour))
		cluster.config.SessionGracePeriod = math.MaxInt64
		cluster.addSessionReplica("a1", &access, localRoundTrip)
		session, cancel, err := cluster.newReadyClient().StartSession(t.Context(), aliceQuery)
		testutil.RequireNoError(t, err)
		defer cancel()
		time.Sleep(time.Second)
		testutil.RequireNoError(t, context.Cause(session))
	})
}

func TestGatewayPassesOnTheRefusalOfASessionStream(t *testing.T) {
	runSessionTest(t, func(f *sessionFixture) {
		f.a1.sessions.access.Store(nil)
		f.b1.refusal.Store(apierror.New(apierror.NoQuorum, "no quorum"))
		err := f.sdk.ForwardSessionStream(f.Context(), nil, func(*pb.SessionStreamResponse) error { return nil })
		requireReason(f, err, "UNIMPLEMENTED")
	})
}

func TestSessionStopsPollingAtTheNextReplica(t *testing.T) {
	runSessionTest(t, func(f *sessionFixture) {
		session := f.startSession()
		f.sleepUntil(time.Second)
		f.a1.isPaused.Store(true)
		f.sleepUntil(3 * time.Second)
		checkCount := f.b1.checkCount.Load()
		f.requireOpenUntil(session, 2*gracePeriod)
		testutil.RequireEqual(f, "registration count", f.b1.sessions.registrationCount.Load(), 1)
		testutil.RequireEqual(f, "check count", f.b1.checkCount.Load(), checkCount)
	})
}

func TestSessionStreamLeavesASilentReplicaWithinASecond(t *testing.T) {
	runForDurations(t, []time.Duration{time.Second, 1050 * time.Millisecond, 1100 * time.Millisecond, 1190 * time.Millisecond},
		func(f *sessionFixture, pausedAt time.Duration) {
			session := f.startSession()
			f.sleepUntil(pausedAt)
			f.a1.isPaused.Store(true)
			// Without checks, only the stream at b1 can report the revoke.
			f.b1.dropsChecks.Store(true)
			f.setGrants()
			f.requireEnd(session, "REVOKED", pausedAt, pausedAt+time.Second)
			testutil.RequireEqual(f, "registration count", f.b1.sessions.registrationCount.Load(), 1)
		})
}

// Checks deny for as long as their interval contains the boundary between two memberships that a deny rule excepts.
func TestWideIntervalEndsNoPolledSessionBetweenTwoExemptions(t *testing.T) {
	const width = time.Second
	var cause error
	runSessionTest(t, func(f *sessionFixture) {
		f.intervalWidth.Store(int64(width))
		session := f.startSession()
		f.sleepUntil(time.Second)
		f.delayStreams(time.Minute)
		f.isAtExemptionBoundary.Store(true)
		f.isDeniedByRule.Store(true)
		f.sleepUntil(time.Second + width)
		f.isDeniedByRule.Store(false)
		f.sleepUntil(2 * gracePeriod)
		cause = context.Cause(session)
	})
	testutil.RequireNoError(t, cause)
}
