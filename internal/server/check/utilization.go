package check

import "time"

const (
	// A stream is saturated after saturatedIntervalCount consecutive intervals in which it
	// was busy for minBusyPercent of the time. One pause of any length is a single interval.
	utilizationInterval    = 50 * time.Millisecond
	saturatedIntervalCount = 2
	minBusyPercent         = 70
)

// utilization tells whether one stream is saturated. Waiting for a turn counts as work. The zero value is idle.
type utilization struct {
	intervalStart, lastEnd time.Duration
	busyDuration           time.Duration
	busyIntervalCount      int
}

// observeWork records one piece of work, which may overlap the previous one.
func (u *utilization) observeWork(start, end time.Duration) {
	u.busyDuration += end - max(start, u.lastEnd)
	u.lastEnd = end
	elapsed := end - u.intervalStart
	if elapsed < utilizationInterval {
		return
	}
	if u.busyDuration >= elapsed/100*minBusyPercent {
		u.busyIntervalCount++
	} else {
		u.busyIntervalCount = 0
	}
	u.intervalStart, u.busyDuration = end, 0
}

func (u *utilization) isSaturated() bool { return u.busyIntervalCount >= saturatedIntervalCount }
