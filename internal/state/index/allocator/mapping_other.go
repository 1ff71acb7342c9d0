//go:build !unix

package allocator

// mapMemory uses the Go heap, which suffices for the index of a test server.
func mapMemory(size int) ([]byte, error) { return make([]byte, size), nil }

func unmapMemory([]byte) {}
