package replica

import (
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/grpc/codes"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
)

var (
	errWaitTimeout  = apierror.New(apierror.NoQuorum, "a majority of voters did not confirm or release the state in time")
	errWaitCanceled = &apierror.Error{Code: codes.Canceled, Reason: apierror.Unreachable, Message: "the call was canceled while it waited"}
)

// waiterSet holds the calls that wait for a later View. Each is notified only
// when its own Wait is over. The zero value is empty.
type waiterSet struct {
	mutex   sync.Mutex
	waiters map[*waiter]struct{}
	// checked is the View that every waiter was last compared with.
	checked *protocol.View
}

type waiter struct {
	wait protocol.Wait
	// finish reports that wait is over, unless it has timed out.
	finish func()
}

// addWait calls onEnd once, with nil if wait is over before deadline and the end of ctx.
func (s *waiterSet) addWait(ctx context.Context, wait protocol.Wait, deadline time.Time, node *protocol.Node, onEnd func(*apierror.Error)) {
	w := &waiter{wait: wait}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	s.mutex.Lock()
	stopTimeout := context.AfterFunc(ctx, func() {
		s.removeWaiter(w)
		if errors.Is(ctx.Err(), context.Canceled) {
			onEnd(errWaitCanceled)
		} else {
			onEnd(errWaitTimeout)
		}
	})
	w.finish = func() {
		if stopTimeout() {
			cancel()
			onEnd(nil)
		}
	}
	isOver := wait.IsOver(node.GetView())
	if !isOver {
		if s.waiters == nil {
			s.waiters = map[*waiter]struct{}{}
		}
		s.waiters[w] = struct{}{}
	}
	s.mutex.Unlock()
	if isOver {
		w.finish()
	}
}

func (s *waiterSet) removeWaiter(w *waiter) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.waiters, w)
}

// wakeWaiters ends the waits that are over in view.
func (s *waiterSet) wakeWaiters(view *protocol.View) {
	for _, w := range s.takeFinishedWaiters(view) {
		w.finish()
	}
}

func (s *waiterSet) takeFinishedWaiters(view *protocol.View) (finished []*waiter) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.checked
	s.checked = view
	if previous != nil && !view.MayEndWaits(previous) {
		return nil
	}
	for w := range s.waiters {
		if w.wait.IsOver(view) {
			finished = append(finished, w)
			delete(s.waiters, w)
		}
	}
	return finished
}
