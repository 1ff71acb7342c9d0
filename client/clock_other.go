//go:build !linux && !darwin

package client

import "time"

// newSuspensionReader leaves the monotonic clock as it is. On Windows, that clock counts suspensions.
func newSuspensionReader() func() time.Duration { return func() time.Duration { return 0 } }

func readUnslewedClock() time.Duration { return readClock() }
