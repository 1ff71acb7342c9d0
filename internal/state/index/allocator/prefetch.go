package allocator

import (
	"unsafe"

	"polaris.example/grantd/internal/model"
)

// maxQueuedLineCount is more than one pass over a batch usually adds. Beyond it, a line replaces an earlier one.
const maxQueuedLineCount = 8 * model.QueryGroupSize

// PrefetchQueue collects the cache lines that the next pass over a batch reads. A prefetch instruction that misses the TLB
// does not retire before its page walk ends, so only adjacent ones overlap. A nil queue prefetches at once.
type PrefetchQueue struct {
	lineCount uint
	addresses [maxQueuedLineCount]uintptr
}

// AddLine adds the cache line at address.
func (q *PrefetchQueue) AddLine(address unsafe.Pointer) {
	if q == nil {
		PrefetchAddress(address, 0)
		return
	}
	q.addresses[q.lineCount%maxQueuedLineCount] = uintptr(address)
	q.lineCount++
}

// AddRange adds the lines of the size bytes, 1 to 128, at address.
func (q *PrefetchQueue) AddRange(address unsafe.Pointer, size uintptr) {
	if q == nil {
		prefetchRange(address, size)
		return
	}
	// It stores three lines and counts those that it needs, because a branch would often be mispredicted.
	start, position := uintptr(address), q.lineCount
	q.addresses[position%maxQueuedLineCount] = start
	q.addresses[(position+1)%maxQueuedLineCount] = start + CacheLineBytes
	q.addresses[(position+2)%maxQueuedLineCount] = start + 2*CacheLineBytes
	q.lineCount += uint(start%CacheLineBytes+size+CacheLineBytes-1) / CacheLineBytes
}

// IssuePrefetches empties the queue.
func (q *PrefetchQueue) IssuePrefetches() {
	if q == nil {
		return
	}
	prefetchAddresses(q.addresses[:min(q.lineCount, maxQueuedLineCount)])
	q.lineCount = 0
}
