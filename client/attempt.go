package client

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"
)

// pendingCheck is one attempt at a check on a stream. It is held by value, so a
// check that its first replica answers in time needs no allocation.
type pendingCheck struct {
	query    Query
	callback func(Decision, error)
	deadline time.Duration
	// abandoned, unless nil, is closed once the caller no longer waits for the result.
	abandoned <-chan struct{}
	// attempts is nil until the first attempt is overdue or fails.
	attempts *attemptSet
	// isHedged is true once this attempt has caused another.
	isHedged bool
	// isExpensive is true once the replica has reported that it is computing the result.
	isExpensive bool
	// omitsContext is true if this attempt sends the query without its context.
	omitsContext bool
}

// attemptSet is the state that the attempts at one check share.
type attemptSet struct {
	// isFinished is set by the attempt that calls the callback.
	isFinished atomic.Bool

	mutex    sync.Mutex
	failover failover
}

// shareAttempts returns the shared state of a check that was sent to current.
func (p *pendingCheck) shareAttempts(current *replica) *attemptSet {
	if p.attempts == nil {
		p.attempts = &attemptSet{failover: failover{router: &current.client.router, hedging: p.query.getHedgePolicy()}}
		p.attempts.failover.addAttempt(current)
	}
	return p.attempts
}

// isFinished reports whether the check needs no further attempt. That holds for the zero value.
func (p *pendingCheck) isFinished() bool {
	select {
	case <-p.abandoned:
		return true
	default:
		return p.callback == nil || p.attempts != nil && p.attempts.isFinished.Load()
	}
}

// finish calls the callback unless another attempt has.
func (p *pendingCheck) finish(decision Decision, err error) {
	if p.attempts == nil || !p.attempts.isFinished.Swap(true) {
		p.callback(decision, err)
	}
}

func (p *pendingCheck) startAttempt(target *replica, now time.Duration) {
	p.isHedged, p.isExpensive, p.omitsContext = false, false, false
	router := &target.client.router
	switch err := router.getStream(target).submitCheck(p, now, false); {
	case err == nil:
	case err == errQueueFull && p.attempts == nil && !router.mayRetryShedCheck(now):
		// Most checks of an overloaded client end here, so this path allocates nothing.
		p.finish(Decision{}, err)
	default:
		p.failAttempt(target, err)
	}
}

// selectHedge registers a further attempt at an overdue check and returns its replica, or nil.
func (p *pendingCheck) selectHedge(current *replica, now, waited time.Duration) *replica {
	attempts := p.shareAttempts(current)
	attempts.mutex.Lock()
	defer attempts.mutex.Unlock()
	return attempts.failover.selectHedge(current, now, waited)
}

// failAttempt moves a check to the next replica, or fails it if this was its last attempt.
func (p *pendingCheck) failAttempt(current *replica, err *Error) {
	now, attempts := readClock(), p.shareAttempts(current)
	if !isFailoverError(err) || now >= p.deadline || p.isFinished() {
		p.finish(Decision{}, err)
		return
	}
	attempts.mutex.Lock()
	target, _ := attempts.failover.handleFailure(current, err, now)
	isLast, err := len(attempts.failover.outstanding) == 0, attempts.failover.err
	attempts.mutex.Unlock()

	if target != nil {
		p.startAttempt(target, now)
	} else if isLast {
		p.finish(Decision{}, err)
	}
}

// repeatAttempt asks current again, because its allow arrived too late to be used.
func (p *pendingCheck) repeatAttempt(current *replica, now time.Duration) {
	switch {
	case now >= p.deadline:
		p.failWithTimeout(current, now)
	case !p.isFinished():
		p.startAttempt(current, now)
	}
}

// failWithTimeout fails a check whose deadline has passed, with a replica's reason if one was given.
func (p *pendingCheck) failWithTimeout(current *replica, now time.Duration) {
	attempts := p.shareAttempts(current)
	attempts.mutex.Lock()
	err := attempts.failover.err
	attempts.mutex.Unlock()
	p.finish(Decision{}, cmp.Or(err, current.newTimeoutError(p.deadline-current.client.config.CheckTimeout, now)))
}
