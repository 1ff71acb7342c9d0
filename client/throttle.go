package client

import "time"

const (
	// maxPendingCheckCount bounds the memory that one stream holds.
	maxPendingCheckCount   = 1 << 18
	minThrottledCheckCount = 64
	// throttleDuration is how long a reduced limit lasts after the last reduction.
	throttleDuration = time.Second

	// A queue is standing once every result of standingInterval has queued for more
	// than maxQueueDelay. The backlog of a burst or a pause drains sooner.
	maxQueueDelay    = 25 * time.Millisecond
	standingInterval = 100 * time.Millisecond
	// throttledQueueDelay is the queue that the limit leaves. It is above
	// maxQueueDelay, so the limit is renewed for as long as the overload lasts.
	throttledQueueDelay = 60 * time.Millisecond
)

// throttle limits the pending checks of one stream. Refusing a check costs a replica
// nearly as much as deciding it, and most of a backlog waits where the replica cannot
// see it, so the excess is refused here. The zero value is unthrottled.
type throttle struct {
	reducedAt    time.Duration
	reducedLimit int

	// delayedCount results have arrived between delayedSince and lastDelayedAt, all after
	// more than maxQueueDelay. lastDelayedAt is 0 if the latest result queued for less.
	delayedSince, lastDelayedAt time.Duration
	delayedCount                int
}

func (t *throttle) getLimit(now time.Duration) int {
	if t.reducedAt == 0 || now-t.reducedAt >= throttleDuration {
		return maxPendingCheckCount
	}
	return t.reducedLimit
}

func (t *throttle) reduceLimit(now time.Duration, limit int) {
	t.reducedAt, t.reducedLimit = now, min(max(limit, minThrottledCheckCount), maxPendingCheckCount)
}

// observeOverload halves the limit, unless the refused check was queued before the
// last reduction and so says nothing about it.
func (t *throttle) observeOverload(now, queuedAt time.Duration, pendingCount int) {
	if queuedAt > t.reducedAt {
		t.reduceLimit(now, min(pendingCount, t.getLimit(now))/2)
	}
}

// observeResults takes results for which the replica waited for no other. Behind a
// standing queue they arrive at its capacity, from which Little's law gives the limit.
func (t *throttle) observeResults(now, latency, roundTrip time.Duration, resultCount int) {
	switch {
	case latency-roundTrip <= maxQueueDelay:
		// The limit doubles with each round trip.
		t.lastDelayedAt, t.reducedLimit = 0, min(t.reducedLimit+resultCount, maxPendingCheckCount)
	case t.lastDelayedAt == 0 || now-t.lastDelayedAt >= standingInterval:
		t.delayedSince, t.lastDelayedAt, t.delayedCount = now, now, 0
	default:
		t.lastDelayedAt, t.delayedCount = now, t.delayedCount+resultCount
		if elapsed := now - t.delayedSince; elapsed >= standingInterval {
			t.reduceLimit(now, int(time.Duration(t.delayedCount)*(roundTrip+throttledQueueDelay)/elapsed))
			t.delayedSince, t.delayedCount = now, 0
		}
	}
}
