package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
)

// runBalancedSessionTest gives the client one address. The check stream reaches the replica that selectFirst
// returns, and the later connections reach a1 until the test stores another one in backend.
func runBalancedSessionTest(t *testing.T, selectFirst func(*sessionFixture) *fakeReplica,
	test func(f *sessionFixture, backend *atomic.Pointer[fakeReplica]),
) {
	runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
		f := &sessionFixture{T: t}
		f.a1 = cluster.addSessionReplica("a1", &f.fakeAccess, time.Millisecond)
		f.b1 = cluster.addSessionReplica("b1", &f.fakeAccess, localRoundTrip)
		var backend atomic.Pointer[fakeReplica]
		backend.Store(selectFirst(f))
		cluster.config.CheckTimeout, cluster.config.Endpoints = 0, cluster.config.Endpoints[:1]
		cluster.config.Dial = func(ctx context.Context, _ string) (net.Conn, error) {
			return cluster.network.dialAddress(ctx, backend.Load().address)
		}
		f.sdk, f.startedAt = cluster.newReadyClient(), time.Now()
		backend.Store(f.a1)
		f.setGrants(time.Hour)
		test(f, &backend)
	})
}

func (f *sessionFixture) getLocalReplica() *fakeReplica  { return f.a1 }
func (f *sessionFixture) getRemoteReplica() *fakeReplica { return f.b1 }

func TestSessionLeavesASilentReplicaBehindALoadBalancer(t *testing.T) {
	for _, revokedAt := range []time.Duration{time.Second, 2 * gracePeriod} {
		runBalancedSessionTest(t, (*sessionFixture).getLocalReplica, func(f *sessionFixture, backend *atomic.Pointer[fakeReplica]) {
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

func TestEachConnectionLeavesAFailedReplicaBehindALoadBalancer(t *testing.T) {
	pauseReplica := func(r *fakeReplica) { r.isPaused.Store(true) }
	isolateReplica := func(r *fakeReplica) { r.refusal.Store(apierror.New(apierror.NoQuorum, "no quorum")) }
	getLocal, getRemote := (*sessionFixture).getLocalReplica, (*sessionFixture).getRemoteReplica
	for name, test := range map[string]struct {
		getCheckReplica, getFailed, getHealthy func(*sessionFixture) *fakeReplica
		injectFault                            func(*fakeReplica)
	}{
		"both connections are refused":   {getLocal, getLocal, getRemote, isolateReplica},
		"the gRPC connection is refused": {getRemote, getLocal, getRemote, isolateReplica},
		"the gRPC connection is silent":  {getRemote, getLocal, getRemote, pauseReplica},
		"the check stream is refused":    {getRemote, getRemote, getLocal, isolateReplica},
	} {
		t.Run(name, func(t *testing.T) {
			runBalancedSessionTest(t, test.getCheckReplica, func(f *sessionFixture, backend *atomic.Pointer[fakeReplica]) {
				session := f.startSession()
				f.sleepUntil(time.Second)
				healthy := test.getHealthy(f)
				backend.Store(healthy)
				test.injectFault(test.getFailed(f))
				f.requireOpenUntil(session, 4500*time.Millisecond)
				testutil.RequireEqual(f, "session count", healthy.sessions.sessionCount.Load(), 1)
				testutil.RequireEqual(f, "answering replica", getAnsweringReplica(f, f.sdk), healthy.name)
				f.requireOpenUntil(session, 2*gracePeriod)
			})
		})
	}
}

func TestClientBacksOffWhileItsOnlyReplicaRefuses(t *testing.T) {
	runBalancedSessionTest(t, (*sessionFixture).getLocalReplica, func(f *sessionFixture, _ *atomic.Pointer[fakeReplica]) {
		f.a1.refusal.Store(apierror.New(apierror.NoQuorum, "no quorum"))
		f.sleepUntil(30 * time.Second)
		testutil.RequireEqual(f, "direct stream count", f.a1.directStreamCount.Load(), 1)
		testutil.RequireEqual(f, "over one handshake a second", f.a1.callConnectionCount.Load() > 30, false)
	})
}
