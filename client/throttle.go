package client

import "time"

const (
	// maxPendingCheckCount bounds the memory that one stream holds.
	maxPendingCheckCount   = 1 << 18
	minThrottledCheckCount = 64
	// throttleDuration is how long a reduced limit lasts after the last reduction.
	throttleDuration = time.Second
)

// throttle limits the pending checks of one stream. Refusing a check costs a replica
// nearly as much as deciding it, so after OVERLOADED the excess is refused here
// instead. The zero value is unthrottled.
type throttle struct {
	reducedAt    time.Duration
	reducedLimit int
}

func (t *throttle) getLimit(now time.Duration) int {
	if t.reducedAt == 0 || now-t.reducedAt >= throttleDuration {
		return maxPendingCheckCount
	}
	return t.reducedLimit
}

// observeOverload halves the limit, unless the refused check was queued before the
// last reduction and so says nothing about it.
func (t *throttle) observeOverload(now, queuedAt time.Duration, pendingCount int) {
	if queuedAt > t.reducedAt {
		t.reducedAt, t.reducedLimit = now, max(minThrottledCheckCount, min(pendingCount, t.getLimit(now))/2)
	}
}
