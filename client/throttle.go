package client

import (
	"math"
	"time"
)

const (
	// maxPendingCheckCount bounds the memory that one stream holds.
	maxPendingCheckCount   = 1 << 18
	minThrottledCheckCount = 64
	// throttleDuration is how long a reduced limit lasts after the last reduction.
	throttleDuration = time.Second

	// maxQueueDelay is the backlog that a saturated replica is left with.
	maxQueueDelay = 75 * time.Millisecond
	// shedLatency is the latency of a check that was refused with OVERLOADED.
	shedLatency = time.Hour
	// sampleInterval is the period over which its throughput and its delay are measured.
	sampleInterval = 50 * time.Millisecond
)

// throttle limits the pending checks of one stream. Refusing a check costs a replica
// nearly as much as deciding it, and most of a backlog waits where the replica cannot
// see it, so the excess is refused here. The zero value is unthrottled.
type throttle struct {
	reducedAt    time.Duration
	reducedLimit int

	// The sample covers results that the replica marked as saturated. sampleStart is 0 without one.
	sampleStart       time.Duration
	sampleResultCount int
	// The lowest delays beyond the round trip, in this sample and in the one before it.
	minDelay, previousMinDelay time.Duration
}

func (t *throttle) isEngaged(now time.Duration) bool {
	return t.reducedAt != 0 && now-t.reducedAt < throttleDuration
}

func (t *throttle) getLimit(now time.Duration) int {
	if !t.isEngaged(now) {
		return maxPendingCheckCount
	}
	return t.reducedLimit
}

func (t *throttle) reduceLimit(now time.Duration, limit int) {
	t.reducedAt, t.reducedLimit = now, min(max(limit, minThrottledCheckCount), maxPendingCheckCount)
}

// observeResults sets the limit by Little's law while a queue grows at a saturated replica.
// Latency alone proves no overload: a slow network raises it at an idle replica, and
// the backlog of a burst or a pause shrinks by itself (journal/decisions/overload.md).
func (t *throttle) observeResults(now, latency, roundTrip time.Duration, resultCount int, isSaturated bool) {
	if !isSaturated {
		// The limit doubles with each round trip.
		t.sampleStart, t.reducedLimit = 0, min(t.reducedLimit+resultCount, maxPendingCheckCount)
		return
	}
	if t.sampleStart == 0 {
		t.minDelay = math.MaxInt64
		t.startSample(now)
		return
	}
	t.sampleResultCount, t.minDelay = t.sampleResultCount+resultCount, min(t.minDelay, latency-roundTrip)
	elapsed := now - t.sampleStart
	if elapsed < sampleInterval {
		return
	}
	limit := int(time.Duration(t.sampleResultCount) * (roundTrip + maxQueueDelay) / elapsed)
	switch isEngaged := t.isEngaged(now); {
	case isEngaged && t.minDelay > maxQueueDelay/2:
		t.reduceLimit(now, (t.reducedLimit+limit)/2)
	case isEngaged:
		t.reducedLimit = max(t.reducedLimit, limit)
	case t.minDelay > max(maxQueueDelay, min(t.previousMinDelay, shedLatency/2)):
		t.reduceLimit(now, limit)
	}
	t.startSample(now)
}

func (t *throttle) startSample(now time.Duration) {
	t.sampleStart, t.sampleResultCount, t.previousMinDelay, t.minDelay = now, 0, t.minDelay, math.MaxInt64
}
