package election

import "polaris.example/grantd/internal/protocol/clock"

const (
	// maxPlacementDoublingCount bounds the delay of a handover at 192 s.
	maxPlacementDoublingCount = 6
	// stableTermDuration is how long a successor must lead for its handover to count as a success.
	stableTermDuration = 10_000 / clock.MillisecondsPerTick
	// attemptLifetime is how long after the last attempt the failures still count.
	attemptLifetime = 2 * placementDelay << maxPlacementDoublingCount
)

// PlacementBackoff delays the handovers that would only shorten round trips, after earlier ones have failed. A voter whose
// path loses large messages looks well placed, but cannot keep the leadership. It outlasts terms, and the zero value is ready for use.
type PlacementBackoff struct {
	// attemptCount is the number of attempts since the last success. The latest went to successorID at attemptedAt.
	attemptCount int
	successorID  uint64
	attemptedAt  clock.Ticks
	// successorTicks counts the consecutive ticks in which successorID has led.
	successorTicks clock.Ticks
}

// ObserveLeader must be called at each tick, with the Raft ID of the known leader or 0.
func (b *PlacementBackoff) ObserveLeader(leaderID uint64, now clock.Ticks) {
	if b.successorTicks++; leaderID != b.successorID {
		b.successorTicks = 0
	}
	if b.successorTicks >= stableTermDuration || now-b.attemptedAt >= attemptLifetime {
		*b = PlacementBackoff{}
	}
}

func (b *PlacementBackoff) recordAttempt(successorID uint64, now clock.Ticks) {
	*b = PlacementBackoff{attemptCount: b.attemptCount + 1, successorID: successorID, attemptedAt: now}
}

func (b *PlacementBackoff) getDelay() clock.Ticks {
	return placementDelay << min(b.attemptCount, maxPlacementDoublingCount)
}
