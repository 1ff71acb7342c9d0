//go:build !amd64

package allocator

import "unsafe"

// PrefetchAddress is only a hint, which is not given on this architecture.
func PrefetchAddress(unsafe.Pointer, uintptr) {}

func prefetchRange(unsafe.Pointer, uintptr) {}

func prefetchAddresses([]uintptr) {}
