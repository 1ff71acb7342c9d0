package hostclock

import (
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// cacheTolerance bounds the error of the cached suspend time.
	cacheTolerance = 200 * time.Microsecond
	// cacheLifetime bounds how long a suspend can be masked by an opposite wall clock step.
	cacheLifetime = 10 * time.Millisecond
)

// Go reads CLOCK_MONOTONIC through the vDSO but exposes only differences. This pair
// converts them to the kernel's values, which processes can compare.
var originTime, originMonotonic = calibrateMonotonic()

// calibrateMonotonic returns the closest of several pairs of readings, since any one can be preempted.
func calibrateMonotonic() (bestTime time.Time, bestMonotonic time.Duration) {
	var bestGap time.Duration
	for attempt := range 8 {
		before := time.Now()
		monotonic := readKernelClock(unix.CLOCK_MONOTONIC)
		if gap := time.Since(before); attempt == 0 || gap < bestGap {
			bestTime, bestMonotonic, bestGap = before, monotonic, gap
		}
	}
	return bestTime, bestMonotonic
}

func toMonotonic(instant time.Time) time.Duration { return originMonotonic + instant.Sub(originTime) }

// getMonotonic returns the real CLOCK_MONOTONIC without a system call.
func getMonotonic() time.Duration { return originMonotonic + time.Since(originTime) }

func readKernelClock(clockID int32) time.Duration {
	var value unix.Timespec
	if err := unix.ClockGettime(clockID, &value); err != nil {
		panic(fmt.Sprintf("clock_gettime(%d): %v", clockID, err))
	}
	return time.Duration(value.Nano())
}

// readKernelBootTime returns CLOCK_BOOTTIME, and CLOCK_MONOTONIC read after it.
func readKernelBootTime() (bootTime, monotonic time.Duration) {
	return readKernelClock(unix.CLOCK_BOOTTIME), getMonotonic()
}

// bootTimeReader computes CLOCK_BOOTTIME, which Go can read only by a system call, as
// CLOCK_MONOTONIC plus the cached time spent in suspend.
//
// A suspend moves the wall clock relative to CLOCK_MONOTONIC, and slewing does not. Their
// difference, which time.Now provides, therefore tells when to refresh the cache. The wall
// clock's value never enters the result.
type bootTimeReader struct {
	readBootTime func() (bootTime, monotonic time.Duration)

	// suspended is a lower bound on CLOCK_BOOTTIME - CLOCK_MONOTONIC. It never decreases,
	// and is stored before the fields that validate it.
	suspended atomic.Int64
	// wallOffset is wall clock - CLOCK_MONOTONIC before the last refresh.
	wallOffset atomic.Int64
	// expiresAt is the CLOCK_MONOTONIC value at which the cache needs a refresh.
	expiresAt atomic.Int64
}

func (r *bootTimeReader) getBootTime(monotonic, wall time.Duration) time.Duration {
	wallOffset := wall - monotonic
	if int64(monotonic) >= r.expiresAt.Load() || (wallOffset-time.Duration(r.wallOffset.Load())).Abs() > cacheTolerance {
		r.refreshCache(monotonic, wallOffset)
	}
	return monotonic + time.Duration(r.suspended.Load())
}

func (r *bootTimeReader) refreshCache(monotonicBefore, wallOffset time.Duration) {
	bootTime, monotonicAfter := r.readBootTime()
	measured := int64(bootTime - monotonicAfter)
	// The loop repeats only if another goroutine has raised the value.
	for cached := r.suspended.Load(); cached < measured; cached = r.suspended.Load() {
		r.suspended.CompareAndSwap(cached, measured)
	}
	// A preempted measurement understates the suspend time, so the next read repeats it.
	if monotonicAfter-monotonicBefore <= cacheTolerance {
		r.wallOffset.Store(int64(wallOffset))
		r.expiresAt.Store(int64(monotonicAfter + cacheLifetime))
	}
}
