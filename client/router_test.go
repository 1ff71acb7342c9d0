package client_test

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/delayproxy"
	"polaris.example/grantd/internal/model/apierror"
)

var errNoQuorum = apierror.New(apierror.NoQuorum, "no quorum")

var faults = []struct {
	name           string
	inject, repair func(*fakeReplica)
}{
	{"killed", (*fakeReplica).stopServer, (*fakeReplica).startServer},
	{"paused", func(r *fakeReplica) { r.isPaused.Store(true) }, func(r *fakeReplica) { r.isPaused.Store(false) }},
	{"refusing", func(r *fakeReplica) { r.refusal.Store(errNoQuorum) }, func(r *fakeReplica) { r.refusal.Store(nil) }},
}

func TestOwnSiteSharesTheLoad(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.config.HedgeDelay = testTimeout
	b1, a1, a2 := cluster.addReplica("b1"), cluster.addReplica("a1"), cluster.addReplica("a2")
	sdk := cluster.newReadyClient()
	submitChecks(t, sdk, 1000)()
	if a1.checkCount.Load() < 300 || a2.checkCount.Load() < 300 || b1.checkCount.Load() != 0 {
		t.Errorf("checks by replica: a1 %d, a2 %d, b1 %d", a1.checkCount.Load(), a2.checkCount.Load(), b1.checkCount.Load())
	}
}

func TestFailoverAndReturn(t *testing.T) {
	for _, fault := range faults {
		t.Run(fault.name, func(t *testing.T) {
			runForEachTransport(t, func(t *testing.T, cluster *fakeCluster) {
				a1, a2 := cluster.addReplica("a1"), cluster.addReplica("a2")
				cluster.addReplica("b1")
				sdk := cluster.newReadyClient()

				fault.inject(a1)
				submitChecks(t, sdk, 100)()
				testutil.WaitUntil(t, testTimeout, "a2 answers", func() bool { return getAnsweringReplica(t, sdk) == "a2" })
				fault.inject(a2)
				for range 20 {
					if name := getAnsweringReplica(t, sdk); name != "b1" {
						t.Fatalf("%s answered although it is %s", name, fault.name)
					}
				}
				fault.repair(a1)
				testutil.WaitUntil(t, testTimeout, "a1 answers again", func() bool { return getAnsweringReplica(t, sdk) == "a1" })
			})
		})
	}
}

func (c *fakeCluster) addDelayedReplica(name string, roundTrip time.Duration) (*fakeReplica, *delayproxy.Proxy) {
	r := c.addReplica(name)
	proxy, err := delayproxy.Listen("127.0.0.1:0", r.address, roundTrip)
	testutil.RequireNoError(c.t, err)
	c.t.Cleanup(func() { proxy.Close() })
	c.config.Endpoints[len(c.config.Endpoints)-1].Address = proxy.GetAddress()
	return r, proxy
}

func TestSlowReplicaIsAvoidedUntilItRecovers(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
		// The delay of a1 stays below HedgeDelay, so no stall or hedge diverts its checks.
		cluster.config.HedgeDelay = 30 * time.Millisecond
		a1 := cluster.addReplica("a1")
		cluster.addReplica("a2")
		var delay atomic.Int64
		a1.onMessage = func(*pb.CheckStreamRequest) { time.Sleep(time.Duration(delay.Load())) }
		sdk := cluster.newReadyClient()

		delay.Store(int64(20 * time.Millisecond))
		testutil.WaitUntil(t, testTimeout, "50 consecutive checks avoid a1", func() bool {
			checkCount := a1.checkCount.Load()
			for range 50 {
				getAnsweringReplica(t, sdk)
			}
			return a1.checkCount.Load() == checkCount
		})
		delay.Store(0)
		testutil.WaitUntil(t, testTimeout, "a1 answers again", func() bool { return getAnsweringReplica(t, sdk) == "a1" })
	})
}

func TestChecksThatWaitForAWriteDoNotBlameTheReplica(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.config.CheckTimeout, cluster.config.HedgeDelay = time.Second, 200*time.Millisecond
		cluster.addReplica("a1")
		cluster.addReplica("b1")
		sdk := cluster.newReadyClient()
		failures := make(chan error, 3)
		for range cap(failures) {
			sdk.CheckAsync(client.Query{Subject: "user:alice", Resource: "held"}, func(_ client.Decision, err error) { failures <- err })
		}
		for range cap(failures) {
			requireReason(t, <-failures, "DECISION_PENDING")
		}
		if name := getAnsweringReplica(t, sdk); name != "a1" {
			t.Errorf("%s answered, expected a1", name)
		}
	})
}

func TestNearestSiteIsUsedWhileItsLinkWorks(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.addDelayedReplica("c1", 80*time.Millisecond)
	_, nearLink := cluster.addDelayedReplica("b1", 10*time.Millisecond)
	sdk := cluster.newReadyClient()

	testutil.WaitUntil(t, testTimeout, "b1 answers", func() bool { return getAnsweringReplica(t, sdk) == "b1" })
	nearLink.SetBlocked(true)
	if name := getAnsweringReplica(t, sdk); name != "c1" {
		t.Fatalf("%s answered over a blocked link", name)
	}
	nearLink.SetBlocked(false)
	testutil.WaitUntil(t, testTimeout, "b1 answers again", func() bool { return getAnsweringReplica(t, sdk) == "b1" })
}

func TestReplicaThatAnswersOnlyHeartbeatsIsAvoided(t *testing.T) {
	cluster := newFakeCluster(t)
	a1 := cluster.addReplica("a1")
	cluster.addReplica("a2")
	sdk := cluster.newReadyClient()
	a1.dropsChecks.Store(true)
	testutil.WaitUntil(t, testTimeout, "50 consecutive checks avoid a1", func() bool {
		checkCount := a1.checkCount.Load()
		submitChecks(t, sdk, 50)()
		return a1.checkCount.Load() == checkCount
	})
}

func TestWaitingCheckDoesNotDivertOthers(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.config.HedgeDelay = 200 * time.Millisecond
		a1, b1 := cluster.addReplica("a1"), cluster.addReplica("b1")
		a1.heldResult = make(chan struct{})
		sdk := cluster.newReadyClient()
		results := make(chan string, 1)
		sdk.CheckAsync(
			client.Query{Subject: "user:alice", Action: "read", Resource: "held"},
			func(decision client.Decision, _ error) { results <- decision.GrantID },
		)
		testutil.WaitUntil(t, testTimeout, "the waiting check is hedged", func() bool { return b1.checkCount.Load() == 1 })

		if name := getAnsweringReplica(t, sdk); name != "a1" || b1.checkCount.Load() > 1 {
			t.Errorf("%s answered and b1 got %d checks, expected a1 and only the hedge", name, b1.checkCount.Load())
		}
		close(a1.heldResult)
		if grantID := <-results; grantID != "a1 held" {
			t.Errorf("the waiting check got grant ID %q", grantID)
		}
	})
}

func TestRefusalOfEveryReplicaIsReported(t *testing.T) {
	runForEachTransport(t, func(t *testing.T, cluster *fakeCluster) {
		replicas := []*fakeReplica{cluster.addReplica("a1"), cluster.addReplica("a2"), cluster.addReplica("b1")}
		cluster.addReplica("c1").stopServer()
		sdk := cluster.newReadyClient()
		for _, r := range replicas {
			r.refusal.Store(errNoQuorum)
		}
		_, err := sdk.Check(t.Context(), aliceQuery)
		requireReason(t, err, client.ReasonNoQuorum)
	})
}

func TestRetriesDoNotAmplifyOverload(t *testing.T) {
	cluster := newFakeCluster(t)
	replicas := []*fakeReplica{cluster.addReplica("a1"), cluster.addReplica("a2"), cluster.addReplica("b1")}
	for _, r := range replicas {
		r.editResult = func(result *pb.CheckStreamResult) { result.Error = apierror.New(apierror.Overloaded, "full").ToProto() }
	}
	sdk := cluster.newReadyClient()
	const checkCount = 1000
	for range checkCount {
		_, err := sdk.Check(t.Context(), aliceQuery)
		requireReason(t, err, client.ReasonOverloaded)
	}
	var attemptCount int64
	for _, r := range replicas {
		attemptCount += r.checkCount.Load()
	}
	if attemptCount > checkCount*3/2 {
		t.Errorf("%d checks caused %d attempts", checkCount, attemptCount)
	}
}

func TestOverloadedReplicaIsThrottledLocally(t *testing.T) {
	cluster := newFakeCluster(t)
	a1 := cluster.addReplica("a1")
	a1.refusal.Store(apierror.New(apierror.Overloaded, "full"))
	sdk := cluster.newClient()
	testutil.WaitUntil(t, testTimeout, "a check is refused without reaching a1", func() bool {
		const checkCount = 1000
		expectedCount := a1.checkCount.Load() + checkCount
		var answered sync.WaitGroup
		answered.Add(checkCount)
		for range checkCount {
			sdk.CheckAsync(aliceQuery, func(_ client.Decision, err error) {
				if err == nil || client.AsError(err).Reason != client.ReasonOverloaded {
					t.Errorf("got error %v, expected OVERLOADED", err)
				}
				answered.Done()
			})
		}
		answered.Wait()
		return a1.checkCount.Load() < expectedCount
	})
}

func TestRemoteSitesAreDialedOnDemand(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.config.DisableRemoteStandby, cluster.config.HedgeDelay = true, testTimeout
	a1, b1 := cluster.addReplica("a1"), cluster.addReplica("b1")
	sdk := cluster.newReadyClient()
	if getAnsweringReplica(t, sdk); b1.streamCount.Load() != 0 {
		t.Error("b1 was dialed while a1 was healthy")
	}
	a1.stopServer()
	if name := getAnsweringReplica(t, sdk); name != "b1" {
		t.Errorf("%s answered, expected b1", name)
	}
}

func TestDiscoveryFindsTheOwnSite(t *testing.T) {
	cluster := newFakeCluster(t)
	b1, a1 := cluster.addReplica("b1"), cluster.addReplica("a1")
	b1.nodes.Store(
		&[]*pb.NodeStatus{{Node: &pb.Node{Site: "a", GrpcAddress: a1.address}}, {Node: &pb.Node{Site: "b", GrpcAddress: b1.address}}},
	)
	cluster.config.Endpoints, cluster.config.DisableDiscovery = []client.Endpoint{{Address: b1.address}}, false
	sdk := cluster.newClient()
	testutil.WaitUntil(t, testTimeout, "a1 answers", func() bool { return getAnsweringReplica(t, sdk) == "a1" })
}

func TestNoCheckFailsUnderRandomFaults(t *testing.T) {
	runForEachStream(t, func(t *testing.T, cluster *fakeCluster) {
		replicas := []*fakeReplica{cluster.addReplica("a1"), cluster.addReplica("a2"), cluster.addReplica("b1")}
		cluster.addReplica("c1")
		sdk := cluster.newReadyClient()

		done := make(chan struct{})
		var load sync.WaitGroup
		for range 4 {
			load.Go(func() {
				for {
					select {
					case <-done:
						return
					default:
						submitChecks(t, sdk, 20)()
					}
				}
			})
		}
		random := rand.New(rand.NewPCG(1, 2))
		for range 40 {
			fault, r := faults[random.IntN(len(faults))], replicas[random.IntN(len(replicas))]
			fault.inject(r)
			time.Sleep(time.Duration(random.IntN(30)) * time.Millisecond)
			fault.repair(r)
		}
		close(done)
		load.Wait()
	})
}

func TestLostConnectionStartsADiscovery(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
		b1, a1, moved := cluster.addReplica("b1"), cluster.addReplica("a1"), cluster.addReplica("a2")
		listNode := func(r *fakeReplica) {
			b1.nodes.Store(&[]*pb.NodeStatus{{Node: &pb.Node{Site: "a", GrpcAddress: r.address}}})
		}
		listNode(a1)
		cluster.config.Endpoints, cluster.config.DisableDiscovery = []client.Endpoint{{Address: b1.address}}, false
		sdk := cluster.newClient()
		testutil.WaitUntil(t, testTimeout, "a1 answers", func() bool { return getAnsweringReplica(t, sdk) == "a1" })
		listNode(moved)
		a1.stopServer()
		// The periodic discovery takes at least 30 s.
		testutil.WaitUntil(t, 20*time.Second, "the moved node answers", func() bool { return getAnsweringReplica(t, sdk) == "a2" })
	})
}
