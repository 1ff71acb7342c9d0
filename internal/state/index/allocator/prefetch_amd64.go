package allocator

import "unsafe"

// PrefetchAddress starts loading the cache line at address+offset. It never faults.
//
//go:noescape
func PrefetchAddress(address unsafe.Pointer, offset uintptr)

// prefetchRange starts loading the cache lines of the size bytes, 1 to 128, at address.
//
//go:noescape
func prefetchRange(address unsafe.Pointer, size uintptr)

// prefetchAddresses starts loading the cache line at each of addresses.
//
//go:noescape
func prefetchAddresses(addresses []uintptr)
