package client_test

import (
	"context"
	"fmt"
	"math"
	"net"
	"strconv"
	"sync/atomic"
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

func TestSessionLeavesASilentReplicaBehindALoadBalancer(t *testing.T) {
	for _, revokedAt := range []time.Duration{time.Second, 2 * gracePeriod} {
		runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
			f := &sessionFixture{T: t}
			f.a1 = cluster.addSessionReplica("a1", &f.fakeAccess, time.Millisecond)
			f.b1 = cluster.addSessionReplica("b1", &f.fakeAccess, localRoundTrip)
			var backend atomic.Pointer[fakeReplica]
			backend.Store(f.a1)
			cluster.config.CheckTimeout, cluster.config.Endpoints = 0, cluster.config.Endpoints[:1]
			cluster.config.Dial = func(ctx context.Context, _ string) (net.Conn, error) {
				return cluster.network.dialAddress(ctx, backend.Load().address)
			}
			f.sdk, f.startedAt = cluster.newReadyClient(), time.Now()
			f.setGrants(time.Hour)
			session := f.startSession()
			f.sleepUntil(time.Second)
			backend.Store(f.b1)
			f.a1.isPaused.Store(true)
			f.requireOpenUntil(session, revokedAt)
			f.setGrants()
			f.requireEnd(session, "REVOKED", revokedAt, revokedAt+time.Second)
		})
	}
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
