package clock

import "time"

// deadTickCount is the number of consecutive ticks without movement that make a timebase dead.
const deadTickCount = 4

// Timebases is the clock that granted leases run on. A granted lease must last long
// enough, so the clock follows the slower timebase. It ignores one that has stopped,
// which would otherwise make a lease last forever. The zero value is ready for use.
type Timebases struct {
	lastTick Reading
	// Consecutive ticks without movement, at most deadTickCount.
	hostStoppedTickCount, counterStoppedTickCount int

	started     bool // lastAdvance is set
	lastAdvance Reading
	total       time.Duration
}

// Tick records the reading at a timer tick.
func (t *Timebases) Tick(now Reading) {
	t.hostStoppedTickCount = countStoppedTicks(t.hostStoppedTickCount, now.Host == t.lastTick.Host)
	t.counterStoppedTickCount = countStoppedTicks(t.counterStoppedTickCount, now.Counter == t.lastTick.Counter)
	t.lastTick = now
}

func countStoppedTicks(stoppedCount int, isStopped bool) int {
	if !isStopped {
		return 0
	}
	return min(stoppedCount+1, deadTickCount)
}

// Advance returns the clock's value at now. It starts at 0, never decreases, and never
// gains on true time while a live timebase runs at the real rate.
func (t *Timebases) Advance(now Reading) time.Duration {
	if !t.started {
		t.started, t.lastAdvance = true, now
	}
	host, counter := now.getElapsed(t.lastAdvance)
	t.lastAdvance = now

	// A timebase is live again as soon as it moves, even before the next tick.
	if t.hostStoppedTickCount == deadTickCount && now.Host == t.lastTick.Host {
		host = counter
	} else if t.counterStoppedTickCount == deadTickCount && now.Counter == t.lastTick.Counter {
		counter = host
	}
	t.total = addSaturating(t.total, min(host, counter))
	return subtractDrift(t.total)
}

// IsDead reports whether both timebases are dead, so that no lifetime can be measured.
func (t *Timebases) IsDead() bool {
	return t.hostStoppedTickCount == deadTickCount && t.counterStoppedTickCount == deadTickCount
}

// IsHostDead reports whether the host's clock is dead.
func (t *Timebases) IsHostDead() bool { return t.hostStoppedTickCount == deadTickCount }
