//go:build !amd64

package index

import "unsafe"

// prefetchAddress is only a hint, which is not given on this architecture.
func prefetchAddress(unsafe.Pointer, uintptr) {}

func prefetchRange(unsafe.Pointer, uintptr) {}

func prefetchAddresses([]uintptr) {}
