// Package waiters holds the checks and reads that wait for a later View. The replica and its check process each have one Set.
package waiters

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/check"
	"polaris.example/grantd/internal/protocol/confirmation"
)

// Timeout bounds the waits of one check or read. It covers an election followed by the expiry of a dead holder's leases.
const Timeout = 3 * time.Second

// cancellationInterval is the longest that a wait outlasts the cancellation of its context.
const cancellationInterval = 50 * time.Millisecond

var (
	errWaitTimeout  = apierror.New(apierror.NoQuorum, "a majority of voters did not confirm or release the state in time")
	errWaitCanceled = &apierror.Error{Code: codes.Canceled, Reason: apierror.Unreachable, Message: "the call was canceled while it waited"}
)

// Set holds the waiting calls of one process. It notifies each only when its own Wait is over, and is safe for concurrent use.
//
// Under may-freeze every check waits here, so the waits share one timer and register with no context.
type Set struct {
	getState     func() check.WaitState
	requestRound func(round uint64)
	// watchState may be nil.
	watchState func()
	// joinConfirmation is nil before UseConfirmers.
	joinConfirmation atomic.Pointer[func() uint64]

	mutex        sync.Mutex
	waiters      []waiter
	confirmation confirmation.Result
	// If isCompared, no wait is over in comparedState.
	comparedState check.WaitState
	isCompared    bool
	// timer calls endExpiredWaits at timerDeadline, unless that is zero.
	timer         *time.Timer
	timerDeadline time.Time
}

type waiter struct {
	ctx      context.Context
	wait     *check.Wait
	deadline time.Time
	// A read has onEnd. Checks have batch and resume instead, which spares them a closure.
	onEnd  func(*apierror.Error)
	batch  *check.Batch
	resume func()
}

// typicalRoundCallCount is the number of waits that end together without an allocation.
const typicalRoundCallCount = 16

func (w *waiter) endWait(failure *apierror.Error) {
	if w.batch == nil {
		w.onEnd(failure)
		return
	}
	if failure != nil {
		w.batch.Fail(failure)
	}
	w.resume()
}

// NewSet returns an empty Set. getState reads the latest View, and requestRound asks the replica for a round. Neither may block.
func NewSet(getState func() check.WaitState, requestRound func(round uint64)) *Set {
	return &Set{getState: getState, requestRound: requestRound}
}

// WatchOnDemand makes the Set call watchState before it reads a state whose change could end a wait. EndFinishedWaits
// then need follow only the first change after each such call. It must precede all other calls.
func (s *Set) WatchOnDemand(watchState func()) { s.watchState = watchState }

// WaitForChecks calls resume once batch.Wait is over, or once it has failed the batch. All waits of a batch share one Timeout.
func (s *Set) WaitForChecks(ctx context.Context, batch *check.Batch, resume func()) {
	if batch.WaitDeadline.IsZero() {
		batch.WaitDeadline = time.Now().Add(Timeout)
	}
	s.addWaiter(waiter{ctx: ctx, wait: &batch.Wait, deadline: batch.WaitDeadline, batch: batch, resume: resume})
}

// AddWait calls onEnd once, with nil if wait is over before deadline and the end of ctx. onEnd must not block.
// The Set owns wait until then, and stores the call's confirmation in it.
func (s *Set) AddWait(ctx context.Context, wait *check.Wait, deadline time.Time, onEnd func(*apierror.Error)) {
	s.addWaiter(waiter{ctx: ctx, wait: wait, deadline: deadline, onEnd: onEnd})
}

// WaitUntilOver is AddWait for a caller that can block.
func (s *Set) WaitUntilOver(ctx context.Context, wait *check.Wait, deadline time.Time) *apierror.Error {
	failures := make(chan *apierror.Error, 1)
	s.AddWait(ctx, wait, deadline, func(failure *apierror.Error) { failures <- failure })
	return <-failures
}

func (s *Set) addWaiter(w waiter) {
	wait := w.wait
	if callDeadline, hasDeadline := w.ctx.Deadline(); hasDeadline && callDeadline.Before(w.deadline) {
		w.deadline = callDeadline
	}
	if join := s.joinConfirmation.Load(); join != nil && wait.AwaitsConfirmation() {
		wait.JoinConfirmation((*join)())
	}
	s.mutex.Lock()
	if wait.ObserveConfirmation(&s.confirmation); s.needsWatch(w) {
		s.watchState()
	}
	state := s.getState()
	isOver, round := wait.IsOver(state), wait.GetRequiredRound(&s.confirmation)
	if !isOver {
		s.isCompared = s.isCompared && state == s.comparedState
		s.appendWaiter(w)
	}
	s.mutex.Unlock()
	if isOver {
		w.endWait(nil)
	} else {
		s.requestRound(round)
	}
}

// needsWatch needs the mutex.
func (s *Set) needsWatch(w waiter) bool {
	return s.watchState != nil && !w.wait.ExpectsConfirmation(&s.confirmation)
}

// UseConfirmers makes each later call that a confirmation can serve call joinRound, which is confirmation.Asker.JoinRound.
func (s *Set) UseConfirmers(joinRound func() uint64) { s.joinConfirmation.Store(&joinRound) }

// SetConfirmation passes the latest result of that Asker to the waiting calls. If it lacks confirmers, they get a quorum round.
func (s *Set) SetConfirmation(result confirmation.Result) {
	var round uint64
	var storage [typicalRoundCallCount]waiter
	s.mutex.Lock()
	s.confirmation = result
	state := s.getState()
	finished := s.takeWaiters(storage[:0], func(w waiter) bool {
		if w.wait.ObserveConfirmation(&result); w.wait.IsOver(state) {
			return true
		}
		round = max(round, w.wait.GetRequiredRound(&result))
		return false
	})
	s.comparedState, s.isCompared = state, true
	needsWatch := slices.ContainsFunc(s.waiters, s.needsWatch)
	s.mutex.Unlock()
	for _, w := range finished {
		w.endWait(nil)
	}
	if needsWatch {
		s.EndFinishedWaits()
	}
	s.requestRound(round)
}

// appendWaiter needs the mutex.
func (s *Set) appendWaiter(w waiter) {
	s.waiters = append(s.waiters, w)
	s.advanceTimer(w.deadline)
}

// advanceTimer makes the timer fire by deadline, and within cancellationInterval. It needs the mutex.
func (s *Set) advanceTimer(deadline time.Time) {
	if !s.timerDeadline.IsZero() && !deadline.Before(s.timerDeadline) {
		return
	}
	now := time.Now()
	delay := min(deadline.Sub(now), cancellationInterval)
	s.timerDeadline = now.Add(delay)
	if s.timer == nil {
		s.timer = time.AfterFunc(delay, s.endExpiredWaits)
	} else {
		s.timer.Reset(delay)
	}
}

// endExpiredWaits fails the waits that are canceled or past their deadline.
func (s *Set) endExpiredWaits() {
	now := time.Now()
	s.mutex.Lock()
	expired := s.takeWaiters(nil, func(w waiter) bool { return !now.Before(w.deadline) || w.ctx.Err() != nil })
	s.timerDeadline = time.Time{}
	for _, w := range s.waiters {
		s.advanceTimer(w.deadline)
	}
	s.mutex.Unlock()
	for _, w := range expired {
		if errors.Is(w.ctx.Err(), context.Canceled) {
			w.endWait(errWaitCanceled)
		} else {
			w.endWait(errWaitTimeout)
		}
	}
}

// EndFinishedWaits ends the waits that are over. It must follow each change of the result of getState.
func (s *Set) EndFinishedWaits() {
	for _, w := range s.takeFinishedWaiters() {
		w.endWait(nil)
	}
}

func (s *Set) takeFinishedWaiters() []waiter {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if slices.ContainsFunc(s.waiters, s.needsWatch) {
		s.watchState()
	}
	state := s.getState()
	if s.isCompared && state == s.comparedState {
		return nil
	}
	s.comparedState, s.isCompared = state, true
	return s.takeWaiters(nil, func(w waiter) bool { return w.wait.IsOver(state) })
}

// takeWaiters moves waiters to the end of taken. It needs the mutex.
func (s *Set) takeWaiters(taken []waiter, isTaken func(waiter) bool) []waiter {
	s.waiters = slices.DeleteFunc(s.waiters, func(w waiter) bool {
		if !isTaken(w) {
			return false
		}
		taken = append(taken, w)
		return true
	})
	return taken
}
