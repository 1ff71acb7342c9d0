package admission

import (
	"sync/atomic"
	"time"
)

const (
	// A worker is saturated after saturatedIntervalCount consecutive intervals in which it
	// was busy for minBusyPercent of the time. One pause of any length is a single interval.
	utilizationInterval    = 50 * time.Millisecond
	saturatedIntervalCount = 2
	minBusyPercent         = 70
)

// Utilization tells whether one worker is saturated. A wait at a Gate counts as work. The zero value is idle.
type Utilization struct {
	intervalStart     time.Time
	busyDuration      time.Duration
	busyIntervalCount atomic.Int32
}

// ObserveWork records one piece of work. Only the worker may call it.
func (u *Utilization) ObserveWork(start time.Time, duration time.Duration) {
	u.busyDuration += duration
	end := start.Add(duration)
	elapsed := end.Sub(u.intervalStart)
	if elapsed < utilizationInterval {
		return
	}
	var count int32
	if u.busyDuration >= elapsed/100*minBusyPercent {
		count = min(u.busyIntervalCount.Load()+1, saturatedIntervalCount)
	}
	u.busyIntervalCount.Store(count)
	u.intervalStart, u.busyDuration = end, 0
}

// IsSaturated may be called from any goroutine.
func (u *Utilization) IsSaturated() bool { return u.busyIntervalCount.Load() == saturatedIntervalCount }
