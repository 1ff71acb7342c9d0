package admission

import (
	"runtime"
	"time"
)

const (
	// yieldCost is the cost from which a request yields the processor after
	// entering. Below it, the yield would be a noticeable part of the request.
	yieldCost = 64
	// refusalDelay parks a request before it is refused. Callers that retry at
	// once would otherwise keep the processors busy with refusals.
	refusalDelay = 50 * time.Millisecond
)

// Gate limits how many goroutines run processor-bound work at once.
//
// Without it, overload accumulates in the Go scheduler's run queues, which are
// unbounded and have no priorities, and the goroutines that renew leases wait
// behind it. Goroutines that wait at a Gate are parked, so the run queues stay
// short. The Gate's own queue is bounded and serves callers in round-robin order.
type Gate struct {
	// running has one element for each goroutine between Enter and Leave.
	running chan struct{}
	queue   *Limiter
}

// NewGate returns a Gate that runs concurrency requests and queues a total cost of queueCapacity.
func NewGate(concurrency, queueCapacity int) *Gate {
	return &Gate{running: make(chan struct{}, concurrency), queue: NewLimiter(queueCapacity)}
}

// Enter waits until the request may run, or returns false after refusalDelay if
// the caller's share of the queue is full. After true, call Leave, and do not block before that.
func (g *Gate) Enter(caller string, cost int) bool {
	select {
	case g.running <- struct{}{}:
	default:
		permit, isAdmitted := g.queue.TryAcquire(caller, cost)
		if !isAdmitted {
			time.Sleep(refusalDelay)
			return false
		}
		permit.account.turn <- struct{}{}
		g.running <- struct{}{}
		<-permit.account.turn
		permit.Release()
	}
	if cost >= yieldCost {
		// Everything else that is runnable goes first. Other requests among it
		// find the Gate full, and so move from the run queue to the Gate's queue.
		runtime.Gosched()
	}
	return true
}

// TakeTurn paces work that costs as much to refuse as to do: it returns once its
// turn has come and everything runnable has run. Each lane of a caller has a queue of
// its own, so a caller's revocations do not wait behind its own flood of checks.
func (g *Gate) TakeTurn(caller, lane string) {
	// A refusal has delayed the caller, which serves the same purpose. No subject contains the separator.
	if g.Enter(caller+"\x00"+lane, 1) {
		runtime.Gosched()
		g.Leave()
	}
}

// Leave lets the next request run.
func (g *Gate) Leave() { <-g.running }
