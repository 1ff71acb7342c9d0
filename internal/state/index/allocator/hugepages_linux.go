package allocator

import "golang.org/x/sys/unix"

// adviseHugePages spares a check the TLB misses of random access. A kernel
// without transparent huge pages refuses, and the region works without them.
func adviseHugePages(region []byte) { _ = unix.Madvise(region, unix.MADV_HUGEPAGE) }
