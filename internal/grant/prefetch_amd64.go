package grant

import "unsafe"

// prefetch starts loading the cache line at address+offset. It never faults.
//
//go:noescape
func prefetch(address unsafe.Pointer, offset uintptr)
