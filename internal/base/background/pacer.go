// Package background makes long computations yield their core to the threads that answer calls.
package background

import "time"

const (
	// workSlice is about the longest time for which another thread waits for the core.
	workSlice = 200 * time.Microsecond
	// A yield that takes longer than maxIdleYield has let another thread run.
	maxIdleYield = 10 * time.Microsecond
	// maxPause leaves the work a twentieth of a core if every slice has delayed another thread.
	maxPause = 4 * time.Millisecond
	// contentionWeight is that of the latest yield in Pacer.contention.
	contentionWeight = 1.0 / 16
)

// Pacer divides a computation into slices. After each it yields to the kernel's scheduler, and if another
// thread was waiting, it also sleeps. The work thus runs at full speed on an idle core, and slows down on a busy one.
//
// A low thread priority would not do: the kernel could then suspend the thread while it holds a lock, or while
// the garbage collector waits for it. journal/decisions/background-work.md has the measurements.
//
// A Pacer belongs to one goroutine at a time.
type Pacer struct {
	// IsUrgent reports whether the work has fallen behind. The Pacer then only yields.
	IsUrgent func() bool

	resumedAt time.Time
	// contention is the moving average of the share of yields that let another thread run.
	contention float64
}

// YieldIfDue ends the slice if its time is up. The caller calls it after each short step, and holds no lock.
func (p *Pacer) YieldIfDue() {
	if time.Since(p.resumedAt) < workSlice {
		return
	}
	start := time.Now()
	yieldThread()
	time.Sleep(p.computePause(time.Since(start)))
	p.resumedAt = time.Now()
}

func (p *Pacer) computePause(yieldDuration time.Duration) time.Duration {
	p.contention *= 1 - contentionWeight
	if yieldDuration <= maxIdleYield {
		return 0
	}
	p.contention += contentionWeight
	if p.IsUrgent() {
		return 0
	}
	return time.Duration(p.contention * float64(maxPause))
}
