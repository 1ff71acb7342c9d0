package objectstore

import (
	"context"
	"fmt"
	"time"
)

// defaultStallTimeout bounds each wait for the next bytes of an object or the next page of a listing.
const defaultStallTimeout = 30 * time.Second

// stallTimer cancels a request of unbounded size that makes no progress. It runs from its creation.
type stallTimer struct {
	ctx     context.Context
	cancel  context.CancelCauseFunc
	timer   *time.Timer
	timeout time.Duration
}

func startStallTimer(timeout time.Duration) *stallTimer {
	s := &stallTimer{timeout: timeout}
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	s.timer = time.AfterFunc(timeout, func() { s.cancel(fmt.Errorf("the storage has sent nothing for %s", timeout)) })
	return s
}

func (s *stallTimer) restartTimer() { s.timer.Reset(s.timeout) }

// pauseTimer returns the timeout's error in place of err if the request has stalled.
func (s *stallTimer) pauseTimer(err error) error {
	s.timer.Stop()
	if cause := context.Cause(s.ctx); cause != nil {
		return cause
	}
	return err
}

func (s *stallTimer) endRequest() {
	s.timer.Stop()
	s.cancel(nil)
}
