package allocator

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// adviseHugePages spares a check the TLB misses of random access. A kernel
// without transparent huge pages refuses, and the region works without them.
func adviseHugePages(region []byte) { _ = unix.Madvise(region, unix.MADV_HUGEPAGE) }

// discardPages frees the whole pages within region. If the kernel refuses, they stay resident.
func discardPages(region []byte, isShared bool) {
	// The kernel would round the length up, so a system with pages above pageBytes needs this alignment.
	systemPageBytes := unix.Getpagesize()
	region = region[min(int(-uintptr(unsafe.Pointer(&region[0]))%uintptr(systemPageBytes)), len(region)):]
	region = region[:len(region)/systemPageBytes*systemPageBytes]
	advice := unix.MADV_DONTNEED
	if isShared {
		advice = unix.MADV_REMOVE
	}
	_ = unix.Madvise(region, advice)
}
