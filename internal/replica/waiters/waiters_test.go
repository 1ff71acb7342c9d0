package waiters

import (
	"context"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
)

func TestSharedTimerEndsEachWaitOnce(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		type outcome struct {
			elapsed time.Duration
			failure *apierror.Error
		}
		var set Set
		start, outcomes := time.Now(), make(chan outcome, 8)
		startWait := func(ctx context.Context, timeout time.Duration) {
			set.mutex.Lock()
			defer set.mutex.Unlock()
			onEnd := func(failure *apierror.Error) { outcomes <- outcome{time.Since(start), failure} }
			set.appendWaiter(&waiter{ctx: ctx, deadline: start.Add(timeout), onEnd: onEnd})
		}
		canceledContext, cancel := context.WithCancel(t.Context())
		startWait(t.Context(), time.Second)
		startWait(canceledContext, time.Second)
		startWait(t.Context(), time.Millisecond)
		cancel()
		for _, expected := range []outcome{
			{time.Millisecond, errWaitCanceled}, {time.Millisecond, errWaitTimeout}, {time.Second, errWaitTimeout},
		} {
			testutil.RequireEqual(t, "outcome", <-outcomes, expected)
		}

		startWait(canceledContext, time.Hour)
		testutil.RequireEqual(t, "outcome after an idle period", <-outcomes, outcome{time.Second + cancellationInterval, errWaitCanceled})
		time.Sleep(2 * time.Hour)
		testutil.RequireEqual(t, "further outcomes", len(outcomes), 0)
	})
}
