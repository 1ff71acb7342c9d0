// Package admission shares a server's memory and processors between its callers.
//
// All work for a caller is a Request. A Request reserves memory before it buffers
// bytes, and computes only in steps, whose measured time is charged to the caller.
// There is no quota to configure, and no state for a caller that is idle.
// journal/decisions/admission.md has the reasons and the measurements.
package admission

import (
	"context"
	"sync"
	"time"

	"polaris.example/grantd/internal/model/apierror"
)

// Class is the priority of a Request. A caller has separate memory and queues for
// each, so its revocations never wait behind its own checks or grants.
type Class uint8

// The classes, from the highest priority down. Leases and clock evidence precede
// all of them, because no Request can occupy the processors that they need.
const (
	// Urgent is for revocations and the status.
	Urgent Class = iota
	Check
	Write
	// Session is for handshakes and open check streams.
	Session
	Watch
	// Bulk is for reads of the store and for batches of writes.
	Bulk
	// Deferred is for the memory of checks that are read but not started, which must not displace those in progress.
	Deferred
	classCount
)

// Controller admits the requests of one server.
type Controller struct {
	// epoch is the origin of the times in this package.
	epoch     time.Time
	coreCount float64

	mutex sync.Mutex
	// accounts has an entry for each subject with a request or a debt.
	accounts map[string]*account
	// sequence numbers the requests and the waits.
	sequence uint64
	memory   memoryPool
	short    shortScheduler
	long     longScheduler
}

// account is what one caller holds.
type account struct {
	subject        string
	referenceCount int
	memory         [classCount]memoryUsage
	derivedMemory  [classCount]memoryUsage
	short          [classCount]flow
	long           longUsage
}

var accountPool = sync.Pool{New: func() any { return &account{} }}

// NewController returns a Controller for coreCount processors and memoryBytes of requests and responses.
func NewController(coreCount, memoryBytes int) *Controller {
	return &Controller{
		epoch:     time.Now(),
		coreCount: float64(coreCount),
		accounts:  map[string]*account{},
		memory:    newMemoryPool(memoryBytes),
		short:     shortScheduler{freeCount: coreCount},
		long:      newLongScheduler(coreCount),
	}
}

// GetCoreCount returns the number of processors that c shares.
func (c *Controller) GetCoreCount() float64 { return c.coreCount }

func (c *Controller) getTime() time.Duration { return time.Since(c.epoch) }

// releaseAccount needs the mutex.
func (c *Controller) releaseAccount(caller *account) {
	if caller.referenceCount--; caller.referenceCount == 0 {
		delete(c.accounts, caller.subject)
		*caller = account{}
		accountPool.Put(caller)
	}
}

// Request is one call, stream message or session. It belongs to one goroutine at a time.
type Request struct {
	controller *Controller
	account    *account
	class      Class
	// sequence orders the requests by their arrival.
	sequence              uint64
	memory, derivedMemory memoryUsage
	hasBacklog            bool

	step      stepKind
	stepStart time.Duration
}

type stepKind uint8

const (
	noStep stepKind = iota
	shortStep
	longStep
	// expensiveStep is a long step that may not take the last processor.
	expensiveStep
)

// StartRequest returns a Request of subject, and an error if that exceeds the caller's
// share of the memory. In either case the Request is valid, and must be finished.
func (c *Controller) StartRequest(subject string, class Class) (Request, *apierror.Error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	caller := c.accounts[subject]
	if caller == nil {
		caller = accountPool.Get().(*account)
		caller.subject, c.accounts[subject] = subject, caller
	}
	caller.referenceCount++
	c.sequence++
	r := Request{controller: c, account: caller, class: class, sequence: c.sequence, hasBacklog: len(caller.long.waiters) > 0}
	err := r.addMemory(requestBytes)
	return r, err
}

// GetSubject returns the subject of a Request that is not finished.
func (r *Request) GetSubject() string { return r.account.subject }

// HasBacklog reports whether long steps of the caller were waiting when r started.
func (r *Request) HasBacklog() bool { return r.hasBacklog }

// Finish ends any step and releases the memory. It does nothing for a zero or finished Request.
func (r *Request) Finish() {
	c := r.controller
	if c == nil {
		return
	}
	r.EndStep()
	c.mutex.Lock()
	r.releaseUsage()
	c.releaseAccount(r.account)
	c.mutex.Unlock()
	*r = Request{}
}

// StartStepForBytes starts a step that decodes or encodes byteCount bytes without interruption.
func (r *Request) StartStepForBytes(ctx context.Context, byteCount int) *apierror.Error {
	if byteCount > MaxSmallBytes && (r.class != Check || byteCount > maxShortCheckBytes) {
		return r.StartLongStep(ctx)
	}
	return r.StartStep(ctx)
}

// EndStep gives up the processor, if r has one. Call it before anything that can block.
func (r *Request) EndStep() { r.endStep(0) }

// endStep charges extraCost in addition to the measured time.
func (r *Request) endStep(extraCost time.Duration) {
	if r.step == noStep {
		return
	}
	c := r.controller
	now := c.getTime()
	c.mutex.Lock()
	cost, f := now-r.stepStart+extraCost, &r.account.short[r.class]
	if r.step == shortStep {
		c.short.endStep(f, r.class, cost)
	} else {
		c.endLongStep(r, now, cost)
	}
	if r.class == Check {
		c.long.throttledUntil = now + throttlePeriod
	}
	c.mutex.Unlock()
	r.step = noStep
}

type requestKey struct{}

// WithRequest returns a context from which FindRequest returns r.
func WithRequest(ctx context.Context, r *Request) context.Context {
	return context.WithValue(ctx, requestKey{}, r)
}

// FindRequest returns the Request of an added handler's context, or nil.
func FindRequest(ctx context.Context) *Request {
	r, _ := ctx.Value(requestKey{}).(*Request)
	return r
}
