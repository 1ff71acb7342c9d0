package clock

import (
	"time"

	"polaris.example/grantd/internal/model"
)

const (
	// deadTickCount is the number of consecutive ticks without movement that make a timebase dead.
	deadTickCount = 4
	// maxTickLead is how far the clock can gain on true time while ticks replace a dead timebase:
	// by the unused budget of one tick, that of a late tick, and that of the next, which can follow at once.
	maxTickLead = 3 * TickInterval
	// Two timebases disagree if their progress over one tick differs by more than disagreementTolerance
	// plus 1/disagreementDivisor of it. They count as disagreeing for disagreementTickCount ticks.
	disagreementTolerance = time.Millisecond
	disagreementDivisor   = 100
	disagreementTickCount = 40
)

// Timebases is the clock that granted leases run on. A granted lease must last long
// enough, so the clock follows the slower timebase. It ignores one that has stopped,
// which would otherwise make a lease last forever, and uses the timer's ticks in its place.
// The zero value is ready for use.
type Timebases struct {
	lastTick Reading
	// Consecutive ticks without movement, at most deadTickCount.
	hostStoppedTickCount, counterStoppedTickCount int
	hasTicked                                     bool
	// remainingDisagreementTicks is 0 while the timebases agree.
	remainingDisagreementTicks int
	// tickBudget is how far a single live timebase may still advance the clock before the next tick.
	tickBudget time.Duration

	started     bool // lastAdvance is set
	lastAdvance Reading
	total       time.Duration
}

// Tick records the reading at a tick of a timer with the period interval.
func (t *Timebases) Tick(now Reading, interval time.Duration) {
	t.remainingDisagreementTicks = max(0, t.remainingDisagreementTicks-1)
	if t.hasTicked && now.HasDisagreementSince(t.lastTick) {
		t.remainingDisagreementTicks = disagreementTickCount
	}
	t.hasTicked, t.tickBudget = true, interval
	t.hostStoppedTickCount = countStoppedTicks(t.hostStoppedTickCount, now.Host == t.lastTick.Host)
	t.counterStoppedTickCount = countStoppedTicks(t.counterStoppedTickCount, now.Counter == t.lastTick.Counter)
	t.lastTick = now
}

// HasDisagreementSince reports whether the two timebases have run at different rates since start.
func (now Reading) HasDisagreementSince(start Reading) bool {
	host, counter := now.getElapsed(start)
	return (host - counter).Abs() > disagreementTolerance+max(host, counter)/disagreementDivisor
}

func countStoppedTicks(stoppedCount int, isStopped bool) int {
	if !isStopped {
		return 0
	}
	return min(stoppedCount+1, deadTickCount)
}

// Advance returns the clock's value at now. It starts at 0, never decreases, and never
// gains on true time while a live timebase runs at the real rate. A promise must end at GetDeadline.
func (t *Timebases) Advance(now Reading) time.Duration {
	if !t.started {
		t.started, t.lastAdvance = true, now
	}
	host, counter := now.getElapsed(t.lastAdvance)
	t.lastAdvance = now

	// A timebase is live again as soon as it moves, even before the next tick.
	if t.hostStoppedTickCount == deadTickCount && now.Host == t.lastTick.Host {
		host = t.tickBudget
	} else if t.counterStoppedTickCount == deadTickCount && now.Counter == t.lastTick.Counter {
		counter = t.tickBudget
	}
	t.tickBudget = max(0, t.tickBudget-min(host, counter))
	t.total = model.AddSaturating(t.total, min(host, counter))
	return subtractDrift(t.total)
}

// GetDeadline returns a value that Advance reaches no sooner than duration of true time after it returned now.
// A timebase that stops only later needs no margin, because the clock stands still until it counts as dead.
func (t *Timebases) GetDeadline(now, duration time.Duration) time.Duration {
	if t.hostStoppedTickCount > 0 || t.counterStoppedTickCount > 0 {
		return now + duration + maxTickLead
	}
	return now + duration
}

// IsDead reports whether both timebases are dead, so that no lifetime can be measured.
func (t *Timebases) IsDead() bool {
	return t.hostStoppedTickCount == deadTickCount && t.counterStoppedTickCount == deadTickCount
}

// HasDisagreement reports whether the timebases recently ran at different rates. One of
// them is then faulty, so a fault of the other would go unnoticed.
func (t *Timebases) HasDisagreement() bool { return t.remainingDisagreementTicks > 0 }

// IsHostDead reports whether the host's clock is dead.
func (t *Timebases) IsHostDead() bool { return t.hostStoppedTickCount == deadTickCount }
