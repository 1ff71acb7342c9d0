package hostclock

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A time daemon slews CLOCK_BOOTTIME and CLOCK_MONOTONIC together with the wall clock, chrony by up to 8.3% unless
// it is configured otherwise. Leases need one timebase within 500 ppm, so the witness's counter follows
// CLOCK_MONOTONIC_RAW, which no daemon changes. journal/decisions/unslewed-counter.md has the alternatives.

const (
	// rawCacheLifetime bounds the error of the cached offset to 100 µs, because the kernel slews by at most 10%.
	rawCacheLifetime = time.Millisecond
	// rawTolerance is the longest duration of a usable measurement, and the least change of the offset that is adopted.
	// It keeps the noise of the measurements out of the clock.
	rawTolerance = 20 * time.Microsecond
)

// rawClockReader computes CLOCK_MONOTONIC_RAW, which Go can read only by a system call, as CLOCK_MONOTONIC plus a cached offset.
type rawClockReader struct {
	// measureOffset returns CLOCK_MONOTONIC_RAW - CLOCK_MONOTONIC, and the bound of its error.
	measureOffset func() (offset, maxError time.Duration)

	// offset is stored before expiresAt, the CLOCK_MONOTONIC value at which it needs a refresh.
	offset, expiresAt atomic.Int64
}

var kernelRawClock = &rawClockReader{measureOffset: measureKernelRawOffset}

func measureKernelRawOffset() (offset, maxError time.Duration) {
	before := getMonotonic()
	raw := readKernelClock(unix.CLOCK_MONOTONIC_RAW)
	return raw - before, getMonotonic() - before
}

// GetRawTime returns CLOCK_MONOTONIC_RAW. It makes at most one system call each millisecond.
func GetRawTime() time.Duration { return kernelRawClock.getRawTime(getMonotonic()) }

func (r *rawClockReader) getRawTime(monotonic time.Duration) time.Duration {
	if int64(monotonic) >= r.expiresAt.Load() {
		r.refreshOffset(monotonic)
	}
	return monotonic + time.Duration(r.offset.Load())
}

func (r *rawClockReader) refreshOffset(monotonic time.Duration) {
	const maxAttemptCount = 4
	cached := r.offset.Load()
	offset, maxError := r.measureOffset()
	for attempt := 1; attempt < maxAttemptCount && maxError > rawTolerance; attempt++ {
		if nextOffset, nextError := r.measureOffset(); nextError < maxError {
			offset, maxError = nextOffset, nextError
		}
	}
	if (offset - time.Duration(cached)).Abs() > max(rawTolerance, maxError) {
		// The exchange fails if another goroutine has stored a measurement since this call began.
		r.offset.CompareAndSwap(cached, int64(offset))
	}
	r.expiresAt.Store(int64(monotonic + rawCacheLifetime))
}
