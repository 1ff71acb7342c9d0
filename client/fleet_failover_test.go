package client_test

import (
	"context"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
)

// These tests run many small clients in fake time, so their latencies follow from the SDK's rules alone.

const (
	fleetClientCount = 16
	// fleetCheckInterval is the mean time between two checks of one client.
	fleetCheckInterval = 200 * time.Millisecond
	continentRoundTrip = 85 * time.Millisecond
	idleServiceTime    = 500 * time.Microsecond
)

// fleet is the clients of site a, which has four replicas. The replica of site b is on another continent.
type fleet struct {
	clients []*client.Client
	local   []*fakeReplica
	remote  *fakeReplica
	random  *rand.Rand
	// serviceTime is how long each message occupies its local replica.
	serviceTime atomic.Int64
}

func runWithFleet(t *testing.T, test func(*testing.T, *fleet)) {
	runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.config.CheckTimeout, cluster.extraDelayMillis = client.DefaultCheckTimeout, 130
		f := &fleet{remote: cluster.addReplica("b1"), random: rand.New(rand.NewPCG(1, 2))}
		cluster.network.setRoundTrip(f.remote.address, continentRoundTrip)
		f.serviceTime.Store(int64(idleServiceTime))
		for _, name := range []string{"a1", "a2", "a3", "a4"} {
			f.local = append(f.local, cluster.addReplica(name))
		}
		for _, r := range append([]*fakeReplica{f.remote}, f.local...) {
			processor := make(chan struct{}, 1)
			r.onMessage = func(*pb.CheckStreamRequest) {
				processor <- struct{}{}
				time.Sleep(time.Duration(f.serviceTime.Load()))
				<-processor
			}
		}
		for range fleetClientCount {
			f.clients = append(f.clients, cluster.newReadyClient())
			time.Sleep(time.Duration(f.random.Int64N(int64(fleetCheckInterval))))
		}
		f.sendChecks(3 * time.Second)
		test(t, f)
	})
}

// fleetPhase describes the checks that started in one period.
type fleetPhase struct {
	checkCount, attemptCount, heartbeatCount int64
	// mutex guards the remaining fields, which count the checks that have finished.
	mutex                    sync.Mutex
	maxLatency               time.Duration
	failedCount, remoteCount int64
}

func (f *fleet) countMessages() (attemptCount, heartbeatCount int64) {
	for _, r := range f.local {
		attemptCount, heartbeatCount = attemptCount+r.checkCount.Load(), heartbeatCount+r.heartbeatCount.Load()
	}
	return attemptCount + f.remote.checkCount.Load(), heartbeatCount
}

// sendChecks returns after duration, when the last checks can still be pending.
func (f *fleet) sendChecks(duration time.Duration) *fleetPhase {
	phase := &fleetPhase{}
	initialAttemptCount, initialHeartbeatCount := f.countMessages()
	for end := time.Now().Add(duration); time.Now().Before(end); phase.checkCount++ {
		startedAt := time.Now()
		f.clients[f.random.IntN(fleetClientCount)].CheckAsync(aliceQuery, func(decision client.Decision, err error) {
			phase.mutex.Lock()
			defer phase.mutex.Unlock()
			phase.maxLatency = max(phase.maxLatency, time.Since(startedAt))
			if err != nil {
				phase.failedCount++
			} else if strings.HasPrefix(decision.GrantID, f.remote.name) {
				phase.remoteCount++
			}
		})
		time.Sleep(time.Duration(f.random.ExpFloat64() * float64(fleetCheckInterval/fleetClientCount)))
	}
	attemptCount, heartbeatCount := f.countMessages()
	phase.attemptCount, phase.heartbeatCount = attemptCount-initialAttemptCount, heartbeatCount-initialHeartbeatCount
	return phase
}

// requireAnswers waits for the checks of p, and requires that each was answered within maxLatency.
// It returns the share that the other continent answered.
func (p *fleetPhase) requireAnswers(t *testing.T, maxLatency time.Duration) (remoteShare float64) {
	t.Helper()
	time.Sleep(client.DefaultCheckTimeout)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.failedCount > 0 || p.maxLatency > maxLatency {
		t.Errorf("%d checks failed and one took %v, expected no failure and at most %v", p.failedCount, p.maxLatency, maxLatency)
	}
	return float64(p.remoteCount) / float64(p.checkCount)
}

func setPaused(replicas []*fakeReplica, isPaused bool) {
	for _, r := range replicas {
		r.isPaused.Store(isPaused)
	}
}

func TestFreezesAtPeakLoadCostMillisecondsAndStayInTheSite(t *testing.T) {
	runWithFleet(t, func(t *testing.T, f *fleet) {
		for _, r := range f.local {
			r.isSaturated.Store(true)
		}
		for _, frozen := range [][]*fakeReplica{f.local[:1], f.local[1:3]} {
			setPaused(frozen, true)
			during := f.sendChecks(time.Second)
			setPaused(frozen, false)
			after := f.sendChecks(5 * time.Second)
			during.requireAnswers(t, 15*time.Millisecond)
			after.requireAnswers(t, 15*time.Millisecond)
		}
	})
}

func TestFreezesInQuickSuccessionDoNotExhaustTheBudget(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
		replicas := []*fakeReplica{cluster.addReplica("a1"), cluster.addReplica("a2")}
		sdk := cluster.newReadyClient()
		time.Sleep(time.Second)
		for freezeIndex := range 30 {
			frozen := replicas[freezeIndex%2]
			frozen.isPaused.Store(true)
			startedAt := time.Now()
			getAnsweringReplica(t, sdk)
			if latency := time.Since(startedAt); latency > 15*time.Millisecond {
				t.Fatalf("the check during freeze %d took %v", freezeIndex, latency)
			}
			frozen.isPaused.Store(false)
			time.Sleep(20 * time.Millisecond)
		}
	})
}

func TestChecksReturnAtOnceAfterAShortPauseOfTheSite(t *testing.T) {
	runWithFleet(t, func(t *testing.T, f *fleet) {
		setPaused(f.local, true)
		f.sendChecks(600 * time.Millisecond)
		setPaused(f.local, false)
		f.sendChecks(250 * time.Millisecond)
		f.sendChecks(2*time.Second).requireAnswers(t, 15*time.Millisecond)
	})
}

func TestLostSiteCostsOneRoundTripAndReturnsGradually(t *testing.T) {
	runWithFleet(t, func(t *testing.T, f *fleet) {
		const maxLatency = continentRoundTrip + 30*time.Millisecond
		setPaused(f.local, true)
		outage := f.sendChecks(6 * time.Second)
		// The outage ends as a refusal, like that of a site which is catching up.
		for _, r := range f.local {
			r.refusal.Store(errNoQuorum)
		}
		setPaused(f.local, false)
		f.sendChecks(20 * time.Second)
		for _, r := range f.local {
			r.refusal.Store(nil)
		}
		phases := []*fleetPhase{f.sendChecks(2 * time.Second), f.sendChecks(2 * time.Second), f.sendChecks(1500 * time.Millisecond)}
		final := f.sendChecks(time.Second)
		outage.requireAnswers(t, maxLatency)
		for index, expectedShare := range []float64{0.8, 0.4, 0.1} {
			if share := phases[index].requireAnswers(t, maxLatency); math.Abs(share-expectedShare) > 0.2 {
				t.Errorf("the other continent answered %.2f of the checks in phase %d, expected about %.1f", share, index, expectedShare)
			}
		}
		final.requireAnswers(t, 15*time.Millisecond)
	})
}

func TestQuorumRoundsCauseFewHedgesAndProbes(t *testing.T) {
	runWithFleet(t, func(t *testing.T, f *fleet) {
		const roundDuration = 160 * time.Millisecond
		f.sendChecks(4 * time.Second)
		for _, r := range f.local {
			r.resultDelay.Store(int64(roundDuration))
		}
		f.sendChecks(4 * time.Second)
		slow := f.sendChecks(4 * time.Second)
		if slow.attemptCount > slow.checkCount*11/10 || slow.heartbeatCount > slow.checkCount/2 {
			t.Errorf("%d checks caused %d attempts and %d heartbeats", slow.checkCount, slow.attemptCount, slow.heartbeatCount)
		}
		testutil.RequireEqual(t, "share of the other continent", slow.requireAnswers(t, roundDuration+15*time.Millisecond), 0)
	})
}

func TestSmallClientsAddNoLoadToALastingOverload(t *testing.T) {
	runWithFleet(t, func(t *testing.T, f *fleet) {
		f.serviceTime.Store(int64(35 * time.Millisecond))
		f.sendChecks(5 * time.Second)
		if overload := f.sendChecks(10 * time.Second); overload.attemptCount > overload.checkCount*11/10 {
			t.Errorf("%d checks caused %d attempts", overload.checkCount, overload.attemptCount)
		}
	})
}

func TestCheckThatJoinsAMessageOfHedgedChecksIsHedgedToo(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
		a1, b1 := cluster.addReplica("a1"), cluster.addReplica("b1")
		cluster.network.setRoundTrip(b1.address, continentRoundTrip)
		sdk := cluster.newReadyClient()
		time.Sleep(time.Second)
		a1.isPaused.Store(true)
		var results errgroup.Group
		// Until the stall exceeds the round trip, checks go to a1, whose stream holds them back for ever longer.
		for range 16 {
			results.Go(func() error {
				ctx, cancel := context.WithTimeout(t.Context(), continentRoundTrip+30*time.Millisecond)
				defer cancel()
				_, err := sdk.Check(ctx, aliceQuery)
				return err
			})
			time.Sleep(6 * time.Millisecond)
		}
		testutil.RequireNoError(t, results.Wait())
	})
}
