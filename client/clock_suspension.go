//go:build linux || darwin

package client

import (
	"time"

	"golang.org/x/sys/unix"
)

// newSuspensionReader returns a function that reads for how long the machine has been suspended since this call.
// The order of the reads makes a delay between them lower the result, so none counts as a suspension.
func newSuspensionReader() func() time.Duration {
	running := readSystemClock(runningClockID)
	initial := readSystemClock(continuousClockID) - running
	return func() time.Duration {
		continuous := readSystemClock(continuousClockID)
		return continuous - readSystemClock(runningClockID) - initial
	}
}

// readUnslewedClock runs at the hardware's rate, and counts the suspensions that readClock has found.
func readUnslewedClock() time.Duration {
	return readSystemClock(unslewedClockID) + time.Duration(processClock.suspendedDuration.Load())
}

func readSystemClock(id int32) time.Duration {
	var reading unix.Timespec
	_ = unix.ClockGettime(id, &reading) // Every supported kernel has these clocks.
	return time.Duration(reading.Nano())
}
