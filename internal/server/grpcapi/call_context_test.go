package grpcapi

import (
	"context"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

func TestCallContextExpiresWithoutATimer(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		ctx := &callContext{deadline: time.Now().Add(time.Second)}
		testutil.RequireNoError(t, ctx.Err())
		time.Sleep(time.Second)
		testutil.RequireEqual(t, "error at the deadline", ctx.Err(), context.DeadlineExceeded)
		ctx.endWithError(context.Canceled)
		testutil.RequireEqual(t, "error after a later cancellation", ctx.Err(), context.DeadlineExceeded)
		<-ctx.Done()
		testutil.RequireEqual(t, "timer", ctx.timer, nil)
	})
}

func TestCallContextEndsItsChildren(t *testing.T) {
	for cancelDelay, expected := range map[time.Duration]error{time.Millisecond: context.Canceled, time.Hour: context.DeadlineExceeded} {
		testutil.RunInBubble(t, func(t *testing.T) {
			start := time.Now()
			parent := &callContext{deadline: start.Add(time.Second)}
			child, cancel := context.WithCancel(parent)
			defer cancel()
			defer time.AfterFunc(cancelDelay, func() { parent.endWithError(context.Canceled) }).Stop()
			<-child.Done()
			testutil.RequireEqual(t, "error", child.Err(), expected)
			testutil.RequireEqual(t, "elapsed time", time.Since(start), min(cancelDelay, time.Second))
		})
	}
}
