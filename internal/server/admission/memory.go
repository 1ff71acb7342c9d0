package admission

import (
	"context"
	"io"
	"slices"
	"time"

	"polaris.example/grantd/internal/model/apierror"
)

const (
	// MaxSmallBytes is the most that a transport buffers for a request before its size is
	// known. A larger request may have to wait for memory.
	MaxSmallBytes = 64 << 10
	// requestBytes is the charge for a request's goroutine and bookkeeping.
	requestBytes = 4 << 10

	// A caller may hold in each class the free memory divided by shareDivisor. Alone it
	// gets a quarter, and n callers leave 3/(n+3) free for those that hold little.
	shareDivisor = 3
	// Large requests get half of that share, so that the caller's small ones still pass.
	largeShareDivisor = 2 * shareDivisor
	// Together they leave the capacity divided by reserveDivisor free.
	reserveDivisor = 4
	memoryTimeout  = 10 * time.Second
)

// GetDefaultMemoryBytes returns 128 MiB for each of 2 to 8 processors.
func GetDefaultMemoryBytes(coreCount int) int { return min(max(coreCount, 2), 8) * (128 << 20) }

// LimitMemoryBytes lowers memoryBytes to what a process with limitBytes can spare. A container
// without a CPU limit has all processors of its host, but not its memory.
func LimitMemoryBytes(memoryBytes int, limitBytes uint64) int {
	const limitDivisor = 16
	return min(memoryBytes, max(int(limitBytes/limitDivisor), GetDefaultMemoryBytes(1)))
}

// memoryUsage is the memory of one request, or of one caller and class.
type memoryUsage struct {
	byteCount int
	// largeCount counts the reservations beyond MaxSmallBytes.
	largeCount int
}

type memoryPool struct {
	capacity, freeBytes int
	err                 *apierror.Error
	// waiters is in arrival order.
	waiters []*memoryWaiter
	// missingBytes is the least that must be released before any waiter fits.
	missingBytes int
}

type memoryWaiter struct {
	*waiter
	usage     *memoryUsage
	byteCount int
}

func newMemoryPool(capacity int) memoryPool {
	return memoryPool{capacity: capacity, freeBytes: capacity, err: apierror.New(apierror.Overloaded,
		"the caller's requests in progress exceed its share of the memory; the limit is 1/%d of the free part of %d bytes",
		shareDivisor, capacity)}
}

// GetUsedBytes returns the memory that requests hold.
func (c *Controller) GetUsedBytes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.memory.capacity - c.memory.freeBytes
}

// AddMemory charges r for byteCount bytes, and fails if the caller then exceeds its share. It never waits.
func (r *Request) AddMemory(byteCount int) *apierror.Error {
	r.controller.mutex.Lock()
	defer r.controller.mutex.Unlock()
	return r.addMemory(byteCount)
}

func (r *Request) addMemory(byteCount int) *apierror.Error {
	pool, usage := &r.controller.memory, &r.account.memory[r.class]
	r.memory.byteCount += byteCount
	usage.byteCount += byteCount
	if pool.freeBytes -= byteCount; usage.byteCount > pool.freeBytes/shareDivisor {
		return pool.err
	}
	return nil
}

// ReserveMemory charges r for a message of byteCount bytes that is still to be received.
// With canWait, a large one waits for the caller's earlier ones, and its bytes stay with the sender.
func (r *Request) ReserveMemory(ctx context.Context, byteCount int, canWait bool) *apierror.Error {
	if byteCount <= requestBytes/4 {
		return nil // requestBytes covers it.
	}
	if err := r.AddMemory(min(byteCount, MaxSmallBytes)); err != nil || byteCount <= MaxSmallBytes {
		return err
	}
	c := r.controller
	w := &memoryWaiter{newWaiter(0, r.sequence), &r.account.memory[r.class], byteCount - MaxSmallBytes}
	timeout := memoryTimeout
	if !canWait {
		timeout = 0
	}
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, c.memory.err)
	defer cancel()
	c.mutex.Lock()
	c.memory.waiters = append(c.memory.waiters, w)
	c.memory.grantReservations()
	err := c.waitForGrant(ctx, w.waiter, func() {
		c.memory.waiters = removeElement(c.memory.waiters, w)
		c.memory.grantReservations()
	})
	if err == nil {
		r.memory.byteCount += w.byteCount
		r.memory.largeCount++
	}
	return err
}

// ReleaseMemory releases all that was added to r or reserved for it.
func (r *Request) ReleaseMemory() {
	if r.memory.byteCount == requestBytes {
		return
	}
	r.controller.mutex.Lock()
	defer r.controller.mutex.Unlock()
	r.controller.memory.releaseUsage(&r.account.memory[r.class], memoryUsage{r.memory.byteCount - requestBytes, r.memory.largeCount})
	r.memory = memoryUsage{byteCount: requestBytes}
}

func (p *memoryPool) releaseUsage(usage *memoryUsage, released memoryUsage) {
	p.freeBytes += released.byteCount
	usage.byteCount -= released.byteCount
	usage.largeCount -= released.largeCount
	if p.missingBytes -= released.byteCount; len(p.waiters) > 0 && (released.largeCount > 0 || p.missingBytes <= 0) {
		p.grantReservations()
	}
}

// grantReservations grants each caller's reservations in order while they fit. Its first may exceed its share.
func (p *memoryPool) grantReservations() {
	isBlocked := map[*memoryUsage]bool{}
	p.missingBytes = p.capacity
	p.waiters = slices.DeleteFunc(p.waiters, func(w *memoryWaiter) bool {
		if isBlocked[w.usage] {
			return false
		}
		if missingBytes := p.countMissingBytes(w); missingBytes > 0 {
			isBlocked[w.usage], p.missingBytes = true, min(p.missingBytes, missingBytes)
			return false
		}
		p.freeBytes -= w.byteCount
		w.usage.byteCount += w.byteCount
		w.usage.largeCount++
		close(w.granted)
		return true
	})
}

// countMissingBytes returns the least that must be released before w fits.
func (p *memoryPool) countMissingBytes(w *memoryWaiter) int {
	remainingBytes := p.freeBytes - w.byteCount
	missingBytes := p.capacity/reserveDivisor - remainingBytes
	if w.usage.largeCount == 0 {
		return missingBytes
	}
	// A release by the same caller both lowers its usage and raises its share.
	excessBytes := (w.usage.byteCount+w.byteCount)*largeShareDivisor - remainingBytes
	return max(missingBytes, (excessBytes+largeShareDivisor)/(largeShareDivisor+1))
}

func removeElement[Element comparable](elements []Element, removed Element) []Element {
	return slices.DeleteFunc(elements, func(element Element) bool { return element == removed })
}

// NewChargedReader returns a reader that charges r the processor time for receiving the bytes of source.
func (r *Request) NewChargedReader(ctx context.Context, source io.Reader) io.Reader {
	return chargedReader{ctx, r, source}
}

type chargedReader struct {
	ctx     context.Context
	request *Request
	source  io.Reader
}

func (r chargedReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.source.Read(buffer)
	if r.request.StartStep(r.ctx) == nil { // Otherwise the next step reports that ctx has ended.
		r.request.endStep(time.Duration(byteCount) * ByteCost)
	}
	return byteCount, err
}
