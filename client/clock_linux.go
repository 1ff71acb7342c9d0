package client

import "golang.org/x/sys/unix"

// The first clock counts suspensions, and the second does not.
const continuousClockID, runningClockID = unix.CLOCK_BOOTTIME, unix.CLOCK_MONOTONIC

// unslewedClockID does not count suspensions.
const unslewedClockID = unix.CLOCK_MONOTONIC_RAW
