package client

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
)

// newTestFailover returns a failover over a local replica and one that is 40 ms away.
func newTestFailover(hedging hedgePolicy, isRepeated bool) (f *failover, local, remote *replica) {
	c := &Client{config: Config{HedgeDelay: DefaultHedgeDelay}}
	local, remote = &replica{client: c, address: "local"}, &replica{client: c, address: "remote"}
	for r, roundTrip := range map[*replica]time.Duration{local: time.Millisecond, remote: 40 * time.Millisecond} {
		r.stream.Store(&checkStream{})
		r.observeRoundTrip(roundTrip)
	}
	local.isLocal.Store(true)
	c.router.client = c
	c.router.replicas.Store(&[]*replica{remote, local})
	return &failover{router: &c.router, hedging: hedging, isRepeated: isRepeated}, local, remote
}

func TestHedgeToAnotherSite(t *testing.T) {
	const start = time.Second
	for name, scenario := range map[string]struct {
		hedging       hedgePolicy
		isStalled     bool
		expectedDelay time.Duration
	}{
		"waiting check": {leaseCheckHedging, false, slowCheckDelay},
		"stalled check": {leaseCheckHedging, true, time.Millisecond},
		"waiting call":  {callHedging, false, slowCallDelay},
		"stalled call":  {callHedging, true, failedStallDuration + time.Millisecond},
		"backup":        {noHedging, true, time.Second},
	} {
		f, local, remote := newTestFailover(scenario.hedging, false)
		if f.selectNext(start); scenario.isStalled {
			local.stalledSince.Store(int64(start))
		}
		waited := time.Millisecond
		for waited < time.Second && f.selectHedge(local, start+waited, waited) != remote {
			waited += time.Millisecond
		}
		if waited != scenario.expectedDelay {
			t.Errorf("%s: no hedge for %v, expected %v", name, waited, scenario.expectedDelay)
		}
	}
}

func TestOnlyARevocationIsHedgedIntoABacklog(t *testing.T) {
	const start, waited, backlog = time.Second, 200 * time.Millisecond, 200 * time.Millisecond
	for name, test := range map[string]struct {
		hedging                     hedgePolicy
		slowHeartbeatCount          int
		hasFastResult, expectsHedge bool
	}{
		"check":                  {hedging: leaseCheckHedging, slowHeartbeatCount: 2},
		"call":                   {hedging: callHedging, slowHeartbeatCount: 2},
		"revocation":             {hedging: revocationHedging, slowHeartbeatCount: 2, expectsHedge: true},
		"after a pause":          {hedging: leaseCheckHedging, slowHeartbeatCount: 1, expectsHedge: true},
		"after the backlog ends": {hedging: leaseCheckHedging, slowHeartbeatCount: 2, hasFastResult: true, expectsHedge: true},
	} {
		f, local, remote := newTestFailover(test.hedging, false)
		f.selectNext(start)
		local.stalledSince.Store(int64(start))
		roundTrip := time.Duration(remote.roundTrip.Load())
		for range test.slowHeartbeatCount {
			remote.observeHeartbeat(roundTrip + backlog)
		}
		if test.hasFastResult {
			remote.limitBacklog(roundTrip)
		}
		if isHedged := f.selectHedge(local, start+waited, waited) != nil; isHedged != test.expectsHedge {
			t.Errorf("%s: isHedged is %t, expected %t", name, isHedged, test.expectsHedge)
		}
	}
}

func TestChecksLeaveASiteThatDecidesNothingWithoutABudget(t *testing.T) {
	const start = time.Second
	template, local, remote := newTestFailover(leaseCheckHedging, false)
	neighbor := &replica{client: local.client, address: "neighbor"}
	neighbor.stream.Store(&checkStream{})
	neighbor.isLocal.Store(true)
	template.router.replicas.Store(&[]*replica{remote, neighbor, local})
	local.overdueSince.Store(int64(start))
	neighbor.overdueSince.Store(int64(start))
	for index := range 10 * minExtraAttemptCount {
		f := *template
		f.addAttempt(local)
		if f.selectHedge(local, start+failedStallDuration, DefaultHedgeDelay) != remote {
			t.Fatalf("check %d was not hedged to the other site", index)
		}
	}
}

// The check process of a replica whose main process hangs holds each check, and refuses the heartbeats.
func TestSingleChecksLeaveARefusingReplicaWithoutABudget(t *testing.T) {
	template, local, remote := newTestFailover(leaseCheckHedging, false)
	local.refusal.Store(newError(ReasonLagging, "the main process does not answer"))
	for index := range 10 * minExtraAttemptCount {
		f := *template
		f.addAttempt(local)
		if f.selectHedge(local, time.Second, DefaultHedgeDelay) != remote {
			t.Fatalf("check %d was not hedged to the other replica", index)
		}
	}
}

func TestRepeatedRequestBacksOffBetweenPasses(t *testing.T) {
	f, local, remote := newTestFailover(callHedging, true)
	now := time.Second
	for _, expected := range []time.Duration{minRetryDelay, 2 * minRetryDelay, 4 * minRetryDelay, maxRetryDelay, maxRetryDelay} {
		first := f.selectNext(now)
		second, _ := f.handleFailure(first, newError(ReasonNoQuorum, ""), now)
		third, delay := f.handleFailure(second, newError(ReasonUnreachable, ""), now)
		if first != local || second != remote || third != nil || delay < expected/2 || delay > expected*3/2 {
			t.Fatalf("asked %s and %s, then waited %v; expected local, remote and about %v", first.address, second.address, delay, expected)
		}
		now += delay
	}
	if f.err.Reason != ReasonNoQuorum {
		t.Errorf("got reason %s, expected %s", f.err.Reason, ReasonNoQuorum)
	}
}

func TestChecksLeaveASilentSiteWithoutABudget(t *testing.T) {
	const start = time.Second
	template, local, remote := newTestFailover(leaseCheckHedging, false)
	neighbor := &replica{client: local.client, address: "neighbor"}
	local.stalledSince.Store(int64(start))
	neighbor.stalledSince.Store(int64(start))
	for index := range 10 * minExtraAttemptCount {
		f := *template
		f.addAttempt(local)
		f.addAttempt(neighbor)
		if f.selectHedge(neighbor, start+failedStallDuration, failedStallDuration) != remote {
			t.Fatalf("check %d was not hedged to the other site", index)
		}
	}
}

func TestShedChecksMoveWithoutABudgetOnlyToSpareCapacity(t *testing.T) {
	const now, checkCount = time.Second, 10 * minExtraAttemptCount
	shedCheck := func(f failover, failed *replica, now time.Duration) *replica {
		target, _ := f.handleFailure(f.addAttempt(failed), newError(ReasonOverloaded, ""), now)
		return target
	}
	for name, test := range map[string]struct {
		prepareRemote func(f failover, remote *replica)
		expectedCount int
	}{
		"idle":      {func(failover, *replica) {}, checkCount},
		"recovered": {func(f failover, r *replica) { shedCheck(f, r, now-2*time.Second) }, checkCount},
		"shedding":  {func(f failover, r *replica) { shedCheck(f, r, now) }, 0},
		"stalled":   {func(_ failover, r *replica) { r.stalledSince.Store(1) }, 0},
		"backlog":   {func(_ failover, r *replica) { r.backlog.Store(int64(maxQueueDelay)) }, 0},
		"refusing":  {func(_ failover, r *replica) { r.refusal.Store(errSilent) }, 0},
	} {
		template, local, remote := newTestFailover(leaseCheckHedging, false)
		neighbor := &replica{client: local.client, address: "neighbor"}
		neighbor.stream.Store(&checkStream{})
		neighbor.isLocal.Store(true)
		neighbor.observeRoundTrip(time.Millisecond)
		template.router.replicas.Store(&[]*replica{remote, neighbor, local})
		test.prepareRemote(*template, remote)
		shedCheck(*template, neighbor, now)
		for range minExtraAttemptCount {
			template.router.hedgeBudget.admitAttempt(now)
		}
		movedCount := 0
		for range checkCount {
			if shedCheck(*template, local, now) == remote {
				movedCount++
			}
		}
		if mayRetry := template.router.mayRetryShedCheck(now); movedCount != test.expectedCount || mayRetry != (movedCount > 0) {
			t.Errorf("%s: %d checks moved and mayRetry is %t, expected %d checks", name, movedCount, mayRetry, test.expectedCount)
		}
	}
}

// answerCheck makes r answer a check that has waited for delay.
func answerCheck(r *replica, check pendingCheck, delay time.Duration) {
	check.callback = func(Decision, error) {}
	s := &checkStream{replica: r, watchdog: time.AfterFunc(time.Hour, func() {})}
	defer s.watchdog.Stop()
	s.messages = []*message{{firstID: 1, queuedAt: readClock() - delay, checks: []pendingCheck{check, check}, unansweredCount: 2}}
	s.removeAnswered(&streamResponse{results: []pb.CheckStreamResult{{Id: 1}}}, nil)
}

// answerHeartbeats makes r answer one heartbeat after each of delays.
func answerHeartbeats(r *replica, delays ...time.Duration) {
	s := &checkStream{replica: r, watchdog: time.AfterFunc(time.Hour, func() {}), answeredHeartbeatCount: initialHeartbeatCount}
	defer s.watchdog.Stop()
	for _, delay := range delays {
		s.heartbeatSentAt = readClock() - delay
		s.receiveHeartbeat(&streamResponse{})
	}
}

func TestNewChecksLeaveASlowReplicaOnlyForSpareCapacity(t *testing.T) {
	overtaken := pendingCheck{isHedged: true, attempts: &attemptSet{}}
	overtaken.attempts.isFinished.Store(true)
	for name, test := range map[string]struct {
		prepareReplicas func(local, remote *replica)
		expectedAddress string
	}{
		"backlog":            {func(local, _ *replica) { answerHeartbeats(local, maxBacklog, maxBacklog) }, "remote"},
		"a hedge was faster": {func(local, _ *replica) { answerCheck(local, overtaken, time.Second) }, "remote"},
		"one pause":          {func(local, _ *replica) { answerHeartbeats(local, time.Second) }, "local"},
		"a wait for a write": {func(local, _ *replica) { answerCheck(local, pendingCheck{isHedged: true}, time.Second) }, "local"},
		"below a round trip": {func(local, _ *replica) { local.observeCongestion(readClock(), maxSpareBacklog) }, "local"},
		"both are slow": {func(local, remote *replica) {
			answerHeartbeats(local, maxBacklog, maxBacklog)
			answerCheck(remote, overtaken, time.Second)
		}, "local"},
		"the other refuses": {func(local, remote *replica) {
			answerHeartbeats(local, maxBacklog, maxBacklog)
			remote.refusal.Store(errSilent)
		}, "local"},
	} {
		f, local, remote := newTestFailover(leaseCheckHedging, false)
		start := readClock()
		test.prepareReplicas(local, remote)
		if address := f.router.selectCheckReplica(start).address; address != test.expectedAddress {
			t.Errorf("%s: a new check goes to %s, expected %s", name, address, test.expectedAddress)
		}
		if f.router.selectCheckReplica(readClock()+2*congestionDuration) != local {
			t.Errorf("%s: checks do not return to the own site", name)
		}
	}
}

func TestHedgeWaitsLongerInAClusterWithDistantSites(t *testing.T) {
	const start, expectedDelay = time.Second, 690 * time.Millisecond
	f, local, remote := newTestFailover(revocationHedging, false)
	local.extraDelay.Store(int64(130 * time.Millisecond))
	f.selectNext(start)
	if f.selectHedge(local, start+expectedDelay-1, expectedDelay-1) != nil ||
		f.selectHedge(local, start+expectedDelay, expectedDelay) != remote {
		t.Errorf("expected the first hedge after %v", expectedDelay)
	}
}
