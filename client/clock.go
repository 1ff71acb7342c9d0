package client

import (
	"sync/atomic"
	"time"
)

// minSuspension is the shortest suspension of the machine that the clock counts at once.
const minSuspension = time.Millisecond

var processClock = suspendAwareClock{origin: time.Now(), readSuspendedDuration: newSuspensionReader()}

// readClock returns the process's monotonic time, suspensions of the machine included. It is never 0, which means "unset".
func readClock() time.Duration {
	now := time.Now()
	return processClock.addSuspensions(now.Sub(processClock.origin), now.UnixNano()) + 1
}

// convertToClock returns a lower bound on readClock at instant, which is a result of time.Now.
func convertToClock(instant time.Time) time.Duration {
	now := readClock()
	return max(instant.Sub(processClock.origin), now-max(time.Since(instant), time.Since(instant.Round(0))))
}

// suspendAwareClock corrects Go's monotonic clock, which stops while the machine is suspended. Measuring
// that takes system calls, so it does so only when the wall clock has moved relative to the monotonic one.
type suspendAwareClock struct {
	origin                        time.Time
	readSuspendedDuration         func() time.Duration
	wallOffset, suspendedDuration atomic.Int64
}

func (c *suspendAwareClock) addSuspensions(monotonic time.Duration, wallNanos int64) time.Duration {
	if offset := wallNanos - int64(monotonic); time.Duration(offset-c.wallOffset.Load()).Abs() > minSuspension {
		measured := int64(c.readSuspendedDuration())
		for known := c.suspendedDuration.Load(); measured > known; known = c.suspendedDuration.Load() {
			c.suspendedDuration.CompareAndSwap(known, measured)
		}
		c.wallOffset.Store(offset)
	}
	return monotonic + time.Duration(c.suspendedDuration.Load())
}
