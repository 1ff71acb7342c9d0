package replica

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
)

// cancellationInterval is the longest that a wait outlasts the cancellation of its context.
const cancellationInterval = 50 * time.Millisecond

var (
	errWaitTimeout  = apierror.New(apierror.NoQuorum, "a majority of voters did not confirm or release the state in time")
	errWaitCanceled = &apierror.Error{Code: codes.Canceled, Reason: apierror.Unreachable, Message: "the call was canceled while it waited"}
)

// waiterSet holds the calls that wait for a later View. Each is notified only
// when its own Wait is over. The zero value is empty.
//
// Under may-freeze every unary check waits here, so the waits share one timer and register with no context.
type waiterSet struct {
	mutex   sync.Mutex
	waiters []*waiter
	// checked is the View that every waiter was last compared with.
	checked *protocol.View
	// timer calls endExpiredWaits at timerDeadline, unless that is zero.
	timer         *time.Timer
	timerDeadline time.Time
}

type waiter struct {
	ctx      context.Context
	wait     protocol.Wait
	deadline time.Time
	onEnd    func(*apierror.Error)
}

// addWait calls onEnd once, with nil if wait is over before deadline and the end of ctx.
func (s *waiterSet) addWait(ctx context.Context, wait protocol.Wait, deadline time.Time, node *protocol.Node, onEnd func(*apierror.Error)) {
	if callDeadline, hasDeadline := ctx.Deadline(); hasDeadline && callDeadline.Before(deadline) {
		deadline = callDeadline
	}
	s.mutex.Lock()
	isOver := wait.IsOver(node.GetView())
	if !isOver {
		s.appendWaiter(&waiter{ctx: ctx, wait: wait, deadline: deadline, onEnd: onEnd})
	}
	s.mutex.Unlock()
	if isOver {
		onEnd(nil)
	}
}

// appendWaiter needs the mutex.
func (s *waiterSet) appendWaiter(w *waiter) {
	s.waiters = append(s.waiters, w)
	s.advanceTimer(w.deadline)
}

// advanceTimer makes the timer fire by deadline, and within cancellationInterval. It needs the mutex.
func (s *waiterSet) advanceTimer(deadline time.Time) {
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
func (s *waiterSet) endExpiredWaits() {
	now := time.Now()
	s.mutex.Lock()
	expired := s.takeWaiters(func(w *waiter) bool { return !now.Before(w.deadline) || w.ctx.Err() != nil })
	s.timerDeadline = time.Time{}
	for _, w := range s.waiters {
		s.advanceTimer(w.deadline)
	}
	s.mutex.Unlock()
	for _, w := range expired {
		if errors.Is(w.ctx.Err(), context.Canceled) {
			w.onEnd(errWaitCanceled)
		} else {
			w.onEnd(errWaitTimeout)
		}
	}
}

// wakeWaiters ends the waits that are over in view.
func (s *waiterSet) wakeWaiters(view *protocol.View) {
	for _, w := range s.takeFinishedWaiters(view) {
		w.onEnd(nil)
	}
}

func (s *waiterSet) takeFinishedWaiters(view *protocol.View) []*waiter {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.checked
	s.checked = view
	if previous != nil && !view.MayEndWaits(previous) {
		return nil
	}
	return s.takeWaiters(func(w *waiter) bool { return w.wait.IsOver(view) })
}

// takeWaiters needs the mutex.
func (s *waiterSet) takeWaiters(isTaken func(*waiter) bool) (taken []*waiter) {
	s.waiters = slices.DeleteFunc(s.waiters, func(w *waiter) bool {
		if !isTaken(w) {
			return false
		}
		taken = append(taken, w)
		return true
	})
	return taken
}
