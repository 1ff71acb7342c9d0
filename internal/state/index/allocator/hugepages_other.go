//go:build !linux

package allocator

// adviseHugePages does nothing: only Linux takes this advice.
func adviseHugePages([]byte) {}
