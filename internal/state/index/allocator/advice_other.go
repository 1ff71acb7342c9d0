//go:build !linux

package allocator

// adviseHugePages does nothing: only Linux takes this advice.
func adviseHugePages([]byte) {}

// discardPages does nothing, so free pages stay resident until they are reused.
func discardPages([]byte, bool) {}
