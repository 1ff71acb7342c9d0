//go:build !linux

package background

// yieldThread does nothing, because no replica runs on this system.
func yieldThread() {}
