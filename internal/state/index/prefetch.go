package index

import "unsafe"

// maxQueuedLineCount is more than one pass over a batch usually adds. Beyond it, a line replaces an earlier one.
const maxQueuedLineCount = 8 * batchWidth

// prefetchQueue collects the cache lines that the next pass over a batch reads. A prefetch instruction that misses the TLB
// does not retire before its page walk ends, so only adjacent ones overlap. A nil queue prefetches at once.
type prefetchQueue struct {
	lineCount uint
	addresses [maxQueuedLineCount]uintptr
}

func (q *prefetchQueue) addLine(address unsafe.Pointer) {
	if q == nil {
		prefetchAddress(address, 0)
		return
	}
	q.addresses[q.lineCount%maxQueuedLineCount] = uintptr(address)
	q.lineCount++
}

// addRange adds the lines of the size bytes, 1 to 128, at address.
func (q *prefetchQueue) addRange(address unsafe.Pointer, size uintptr) {
	if q == nil {
		prefetchRange(address, size)
		return
	}
	// It stores three lines and counts those that it needs, because a branch would often be mispredicted.
	start, position := uintptr(address), q.lineCount
	q.addresses[position%maxQueuedLineCount] = start
	q.addresses[(position+1)%maxQueuedLineCount] = start + cacheLineBytes
	q.addresses[(position+2)%maxQueuedLineCount] = start + 2*cacheLineBytes
	q.lineCount += uint(start%cacheLineBytes+size+cacheLineBytes-1) / cacheLineBytes
}

// issuePrefetches empties the queue.
func (q *prefetchQueue) issuePrefetches() {
	prefetchAddresses(q.addresses[:min(q.lineCount, maxQueuedLineCount)])
	q.lineCount = 0
}
