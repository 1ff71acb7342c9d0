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
	// Decoding to more than maxShortDerivedBytes takes too long for a short step, however small the message is.
	maxShortDerivedBytes = 1 << 20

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
	// excessBytes is the part of byteCount that was added beyond the caller's share.
	excessBytes int
}

type memoryPool struct {
	capacity, freeBytes int
	// excessBytes is the sum for all callers. It delays large reservations, and does not lower the others' shares.
	excessBytes int
	err         *apierror.Error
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
	return r.controller.memory.addUsage(&r.memory, &r.account.memory[r.class], byteCount)
}

// addUsage adds byteCount to the usage of a request and to that of its caller.
func (p *memoryPool) addUsage(request, caller *memoryUsage, byteCount int) *apierror.Error {
	request.byteCount += byteCount
	caller.byteCount += byteCount
	if p.freeBytes -= byteCount; caller.byteCount <= (p.freeBytes+p.excessBytes-caller.excessBytes)/shareDivisor {
		return nil
	}
	request.excessBytes += byteCount
	caller.excessBytes += byteCount
	p.excessBytes += byteCount
	return p.err
}

// ReserveMemory charges r for a message of byteCount bytes that is still to be received.
// With canWait, a large one waits for the caller's earlier ones, and its bytes stay with the sender.
func (r *Request) ReserveMemory(ctx context.Context, byteCount int, canWait bool) *apierror.Error {
	if byteCount <= requestBytes/4 {
		return nil // requestBytes covers it.
	}
	return r.reserveUsage(ctx, &r.memory, &r.account.memory[r.class], byteCount, canWait)
}

// ReserveDerivedMemory charges r for byteCount bytes that its message is about to expand to, such as its decoded form.
// A caller has a separate share for these, or its requests would each hold a message and wait for the others to release theirs.
// It suspends a step of r while it waits.
func (r *Request) ReserveDerivedMemory(ctx context.Context, byteCount int) *apierror.Error {
	if byteCount <= requestBytes {
		return nil
	}
	suspended := noStep
	if byteCount > MaxSmallBytes {
		suspended = r.step
		r.EndStep()
	}
	switch err := r.reserveUsage(ctx, &r.derivedMemory, &r.account.derivedMemory[r.class], byteCount, true); {
	case err != nil || suspended == noStep:
		return err
	case suspended == shortStep && byteCount <= maxShortDerivedBytes:
		return r.StartStep(ctx)
	default:
		return r.StartLongStep(ctx)
	}
}

func (r *Request) reserveUsage(ctx context.Context, request, caller *memoryUsage, byteCount int, canWait bool) *apierror.Error {
	c := r.controller
	c.mutex.Lock()
	err := c.memory.addUsage(request, caller, min(byteCount, MaxSmallBytes))
	c.mutex.Unlock()
	if err != nil || byteCount <= MaxSmallBytes {
		return err
	}
	w := &memoryWaiter{newWaiter(0, r.sequence), caller, byteCount - MaxSmallBytes}
	timeout := memoryTimeout
	if !canWait {
		timeout = 0
	}
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, c.memory.err)
	defer cancel()
	c.mutex.Lock()
	c.memory.waiters = append(c.memory.waiters, w)
	c.memory.grantReservations()
	err = c.waitForGrant(ctx, w.waiter, func() {
		c.memory.waiters = removeElement(c.memory.waiters, w)
		c.memory.grantReservations()
	})
	if err == nil {
		request.byteCount += w.byteCount
		request.largeCount++
	}
	return err
}

// ReleaseMemory releases all that was added to r or reserved for it.
func (r *Request) ReleaseMemory() {
	if r.memory.byteCount == requestBytes && r.derivedMemory.byteCount == 0 {
		return
	}
	r.controller.mutex.Lock()
	defer r.controller.mutex.Unlock()
	r.memory.byteCount -= requestBytes
	r.releaseUsage()
	r.memory, r.derivedMemory = memoryUsage{byteCount: requestBytes}, memoryUsage{}
}

// releaseUsage needs the mutex.
func (r *Request) releaseUsage() {
	r.controller.memory.releaseUsage(&r.account.memory[r.class], r.memory)
	if r.derivedMemory.byteCount > 0 {
		r.controller.memory.releaseUsage(&r.account.derivedMemory[r.class], r.derivedMemory)
	}
}

func (p *memoryPool) releaseUsage(usage *memoryUsage, released memoryUsage) {
	p.freeBytes += released.byteCount
	usage.byteCount -= released.byteCount
	usage.largeCount -= released.largeCount
	usage.excessBytes -= released.excessBytes
	p.excessBytes -= released.excessBytes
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
