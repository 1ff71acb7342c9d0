//go:build !linux

package grant

// adviseHugePages does nothing: only Linux takes this advice.
func adviseHugePages([]byte) {}
