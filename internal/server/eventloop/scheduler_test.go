package eventloop

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

// newSchedulerAfterBacklog returns a caller that had a backlog from time 0 until duration.
func newSchedulerAfterBacklog(duration time.Duration) (*scheduler, *callerQueue) {
	s := newScheduler()
	queue := s.addConnection("a")
	s.enqueueConnection(&Connection{queue: queue}, 0)
	s.startTurn().takeConnection(duration)
	s.endTurn(queue, duration, duration)
	return &s, queue
}

func TestOnlyALastingBacklogIsServedByRank(t *testing.T) {
	for name, test := range map[string]struct {
		backlog, idleTime time.Duration
		expectedRank      int64
	}{
		"short stall":          {150 * time.Millisecond, 0, 2},
		"pause of the clients": {time.Minute, 20 * time.Millisecond, 1},
		"end of the overload":  {time.Minute, 100 * time.Millisecond, 2},
	} {
		s, queue := newSchedulerAfterBacklog(test.backlog)
		now := test.backlog + test.idleTime
		s.enqueueConnection(&Connection{queue: queue, rank: 2}, now)
		s.enqueueConnection(&Connection{queue: queue, rank: 1}, now)
		testutil.RequireEqual(t, name+": first rank", queue.takeConnection(now).rank, test.expectedRank)
	}
}

func TestMultiplexedConnectionCollectsRequestsOnlyWhileOthersHaveWork(t *testing.T) {
	const now = time.Minute
	s, queue := newSchedulerAfterBacklog(now)
	current := &Connection{queue: queue, rank: 1, isMultiplexed: true}
	behind := &Connection{queue: queue, rank: 2, isMultiplexed: true, preemptionCount: 1}
	s.enqueueConnection(current, now)
	testutil.RequireEqual(t, "rank without other work", queue.takeConnection(now).rank, 1)
	s.enqueueConnection(current, now)
	s.enqueueConnection(behind, now)
	testutil.RequireEqual(t, "rank before coalescingDelay", queue.takeConnection(now).rank, 2)
	s.enqueueConnection(behind, now)
	testutil.RequireEqual(t, "rank after coalescingDelay", queue.takeConnection(now+coalescingDelay).rank, 1)
}

func TestTurnIsLongOnlyForALoneBackloggedCaller(t *testing.T) {
	s := newScheduler()
	s.enqueueConnection(&Connection{queue: s.addConnection("a")}, 0)
	queue := s.startTurn()
	testutil.RequireEqual(t, "first turn", s.getTurnDuration(queue, 0), turnDuration)
	testutil.RequireEqual(t, "turn with a backlog", s.getTurnDuration(queue, time.Second), longTurnDuration)
	s.enqueueConnection(&Connection{queue: s.addConnection("b")}, time.Second)
	testutil.RequireEqual(t, "turn beside another caller", s.getTurnDuration(queue, time.Second), turnDuration)
}

func TestLoopKeepsNoProcessorWithoutPreemptionSignals(t *testing.T) {
	for settings, keepsProcessor := range map[string]bool{"": true, "asyncpreemptoff=0": true, "gctrace=0,asyncpreemptoff=1": false} {
		t.Setenv("GODEBUG", settings)
		if timeout := (Options{HasReservedProcessors: true}).getBusyTimeout(0); (timeout > 0) != keepsProcessor {
			t.Errorf("the busy timeout is %s with GODEBUG=%s", timeout, settings)
		}
	}
}

func TestOnlyConnectionsWithoutABacklogArePromotedAtALimitedRate(t *testing.T) {
	const start = time.Minute
	s, queue := newSchedulerAfterBacklog(start)
	flooding := &Connection{queue: queue, rank: 1, preemptionCount: maxPreemptionCount}
	first, second := &Connection{queue: queue, rank: 3}, &Connection{queue: queue, rank: 2}
	for _, c := range []*Connection{flooding, first, second} {
		s.enqueueConnection(c, start)
	}
	testutil.RequireEqual(t, "the promotion before promotionDelay", queue.takePromotedConnection(start), nil)
	testutil.RequireEqual(t, "the first promotion", queue.takePromotedConnection(start+promotionDelay), first)
	testutil.RequireEqual(t, "another in the same interval", queue.takePromotedConnection(start+promotionDelay), nil)
	testutil.RequireEqual(t, "the lowest rank", queue.takeConnection(start+promotionDelay), flooding)
	testutil.RequireEqual(t, "the next rank", queue.takeConnection(start+promotionDelay), second)
	testutil.RequireEqual(t, "the promotion of a served connection", queue.takePromotedConnection(2*start), nil)
}
