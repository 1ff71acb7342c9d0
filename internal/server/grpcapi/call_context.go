package grpcapi

import (
	"context"
	"sync"
	"time"
)

// callContext is the context of a call that waits. It starts no timer before the first call of Done,
// because a Backend limits the wait of a check by Deadline and Err alone.
type callContext struct {
	// deadline is zero if the call has none.
	deadline time.Time

	mutex sync.Mutex
	// err is set by the first event that ends the context.
	err error
	// done and timer are nil until Done is called.
	done  chan struct{}
	timer *time.Timer
}

func (c *callContext) Deadline() (deadline time.Time, hasDeadline bool) {
	return c.deadline, !c.deadline.IsZero()
}

func (*callContext) Value(any) any { return nil }

func (c *callContext) Err() error {
	if !c.deadline.IsZero() && time.Until(c.deadline) <= 0 {
		c.endWithError(context.DeadlineExceeded)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.err
}

func (c *callContext) Done() <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.done != nil {
		return c.done
	}
	c.done = make(chan struct{})
	if c.err != nil {
		close(c.done)
	} else if !c.deadline.IsZero() {
		c.timer = time.AfterFunc(time.Until(c.deadline), func() { c.endWithError(context.DeadlineExceeded) })
	}
	return c.done
}

// endWithError does nothing if the context has ended.
func (c *callContext) endWithError(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err != nil {
		return
	}
	c.err = err
	if c.done != nil {
		close(c.done)
	}
	if c.timer != nil {
		c.timer.Stop()
	}
}
