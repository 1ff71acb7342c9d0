package admission

import (
	"container/heap"
	"context"
	"math"
	"runtime"
	"time"

	"polaris.example/grantd/internal/model/apierror"
)

const (
	// ByteCost is the estimated processor time for receiving and decrypting one byte.
	ByteCost = 2 * time.Nanosecond
	// stepRank puts steps before input, so that admitted work is completed before more is read.
	stepRank = math.MinInt64
	// timeSlice is how long a request computes before it lets the others run.
	timeSlice = 200 * time.Microsecond
	// maxShortCheckBytes is the largest request of class Check that is decoded in a short step. It covers a full stream message
	// and a typical batch of 1,000. As long steps, they would be throttled to minShare by the caller's own checks.
	maxShortCheckBytes = 192 << 10
	// congestionDelay is how long a caller's input must have been waiting before it is read by rank, not by arrival.
	congestionDelay = 20 * time.Millisecond
)

// costFactors weights the classes: while two are backlogged, their processor time is in
// the inverse ratio. Strict priorities would let one caller's checks stop all grants.
var costFactors = [classCount]time.Duration{Urgent: 1, Check: 1, Write: 4, Session: 8, Watch: 8, Bulk: 8, Deferred: 8}

// shortScheduler runs one short step per processor, by start-time fair queueing: first
// between the classes, and then between the callers of a class.
//
// Without it, overload accumulates in the Go scheduler's run queues, which are
// unbounded and have no priorities, and the goroutines that renew leases wait behind it.
type shortScheduler struct {
	// freeCount is 0 while anything waits.
	freeCount int
	// virtualTime is the usage of the class that was served last.
	virtualTime time.Duration
	classes     [classCount]classQueue
}

type classQueue struct {
	usage time.Duration
	// virtualTime is the usage of the flow that was served last.
	virtualTime time.Duration
	flows       flowHeap
}

// flow is the short steps of one caller and class.
type flow struct {
	// usage is raised to the virtual time when a step starts, so an idle flow saves no credit.
	usage   time.Duration
	waiters waiterQueue
	// congestedAt is congestionDelay after waiters was last empty.
	congestedAt time.Duration
	isInHeap    bool
	heapIndex   int
}

// StartStep waits for a processor, for work of about timeSlice at most. Within a short step
// it returns at once until that is used up, so longer work calls it between its parts.
// It fails once ctx has ended, which drops the work of a caller that is gone.
func (r *Request) StartStep(ctx context.Context) *apierror.Error {
	if r.step == shortStep && r.controller.getTime()-r.stepStart < timeSlice {
		return nil
	}
	return r.startShortStep(ctx, stepRank, 0)
}

// Input describes what a transport is about to read from a connection.
type Input struct {
	Subject string
	Class   Class
	// Rank is the same for all input of a connection. The lowest is read first.
	Rank int64
	// Cost is the estimated processor time that the input causes outside any step.
	Cost    time.Duration
	Timeout time.Duration
}

// PaceInput waits until input may be read. It fails with OVERLOADED after its Timeout.
//
// Refusing a small call costs as much as answering it, so the excess is left in the sockets.
// Under congestion they are read in a fixed order. As many of the caller's connections as
// the processors can serve then stay current, whereas in arrival order every answer would be late.
func (c *Controller) PaceInput(ctx context.Context, input Input) *apierror.Error {
	r, _ := c.StartRequest(input.Subject, input.Class) // A caller beyond its share must be paced too.
	defer r.Finish()
	err := r.startShortStep(ctx, input.Rank, input.Timeout)
	r.endStep(input.Cost)
	return err
}

// startShortStep has no timeout if that is 0.
func (r *Request) startShortStep(ctx context.Context, rank int64, timeout time.Duration) *apierror.Error {
	// Input yields even if a processor is free. Frames and canceled calls take no step, so nothing else would occupy one.
	mustYield := r.step == shortStep || rank != stepRank
	r.EndStep()
	if err := getContextError(ctx); err != nil {
		return err
	}
	c, f := r.controller, &r.account.short[r.class]
	c.mutex.Lock()
	if c.short.freeCount > 0 {
		c.short.takeProcessor(f, r.class)
		c.mutex.Unlock()
	} else if err := r.waitForProcessor(ctx, rank, timeout); err != nil {
		return err
	}
	if mustYield {
		// Everything else that is runnable goes first. The requests among it find no
		// free processor, and so move from the run queues to those of the shortScheduler.
		runtime.Gosched()
	}
	r.step, r.stepStart = shortStep, c.getTime()
	return nil
}

// waitForProcessor is called with the mutex, and releases it.
func (r *Request) waitForProcessor(ctx context.Context, rank int64, timeout time.Duration) *apierror.Error {
	c, f := r.controller, &r.account.short[r.class]
	if timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, timeout, errNoProcessor)
		defer cancel()
	}
	now := c.getTime()
	if len(f.waiters) == 0 {
		f.congestedAt = now + congestionDelay
	}
	if now < f.congestedAt {
		rank = min(rank, stepRank+1)
	}
	c.sequence++
	w := newWaiter(rank, c.sequence)
	f.waiters.addWaiter(w)
	c.short.updateFlow(f, r.class)
	return c.waitForGrant(ctx, w, func() {
		f.waiters.removeWaiter(w)
		c.short.updateFlow(f, r.class)
	})
}

// updateFlow keeps f in the heap of its class exactly while it has a waiter.
func (s *shortScheduler) updateFlow(f *flow, class Class) {
	queue, wasInHeap := &s.classes[class], f.isInHeap
	switch f.isInHeap = len(f.waiters) > 0; {
	case f.isInHeap && wasInHeap:
		heap.Fix(&queue.flows, f.heapIndex)
	case f.isInHeap:
		f.usage, queue.usage = max(f.usage, queue.virtualTime), max(queue.usage, s.virtualTime)
		heap.Push(&queue.flows, f)
	case wasInHeap:
		heap.Remove(&queue.flows, f.heapIndex)
	}
}

// takeProcessor starts a step of f. If f is in the heap, its usage stays the same.
func (s *shortScheduler) takeProcessor(f *flow, class Class) {
	queue := &s.classes[class]
	s.freeCount--
	f.usage, queue.usage = max(f.usage, queue.virtualTime), max(queue.usage, s.virtualTime)
	queue.virtualTime, s.virtualTime = f.usage, queue.usage
}

// endStep charges cost, and passes the processor to the next waiter.
func (s *shortScheduler) endStep(f *flow, class Class, cost time.Duration) {
	f.usage += cost
	s.classes[class].usage += cost * costFactors[class]
	s.freeCount++
	s.updateFlow(f, class)
	s.grantProcessors()
}

func (s *shortScheduler) grantProcessors() {
	for s.freeCount > 0 {
		next := classCount
		for class := range classCount {
			if queue := &s.classes[class]; len(queue.flows) > 0 && (next == classCount || queue.usage < s.classes[next].usage) {
				next = class
			}
		}
		if next == classCount {
			return
		}
		f := s.classes[next].flows[0]
		f.waiters.grantNext()
		s.takeProcessor(f, next)
		s.updateFlow(f, next)
	}
}

var errNoProcessor = apierror.New(apierror.Overloaded, "the caller's requests exceed its share of the processors")

// flowHeap holds the flows that have waiters, with the lowest usage first.
type flowHeap []*flow

func (h flowHeap) Len() int           { return len(h) }
func (h flowHeap) Less(i, j int) bool { return h[i].usage < h[j].usage }

func (h flowHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *flowHeap) Push(value any) {
	value.(*flow).heapIndex = len(*h)
	*h = append(*h, value.(*flow))
}

func (h *flowHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
