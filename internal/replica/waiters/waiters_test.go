package waiters

import (
	"context"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/check"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/confirmation"
	"polaris.example/grantd/internal/state/index"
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
			set.appendWaiter(waiter{ctx: ctx, deadline: start.Add(timeout), onEnd: onEnd})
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

// newWaitingBatch returns a check that a may-freeze replica with confirmers and a lease has left undecided.
func newWaitingBatch(t *testing.T) *check.Batch {
	view := check.View{Estimate: &clock.Estimate{}, ProofState: check.ProofState{MayFreeze: true, HasConfirmers: true, LeaseRound: 1}}
	view.Durations.Held = time.Second
	shared, _ := view.Share()
	batch := &check.Batch{Checks: make([]check.Check, 1)}
	shared.TryChecks(batch, check.CallerRights{}, index.Reader{}, func() clock.Reading { return clock.Reading{} }, nil)
	testutil.RequireEqual(t, "the check awaits a confirmation", batch.Wait.AwaitsConfirmation(), true)
	return batch
}

func TestStateIsWatchedOnlyForACallThatNeedsIt(t *testing.T) {
	for name, test := range map[string]struct {
		result     confirmation.Result
		finalState check.WaitState
	}{
		"its index is not applied": {
			confirmation.Result{Round: 1, HasConfirmers: true, Reply: confirmation.Reply{ReadIndex: 9}}, check.WaitState{AppliedIndex: 9},
		},
		"the confirmer is late": {confirmation.Result{}, check.WaitState{ProvenRound: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			var state check.WaitState
			var isWatched, isResumed bool
			set := NewSet(func() check.WaitState { return state }, func(uint64) {})
			set.WatchOnDemand(func() { isWatched = true })
			set.UseConfirmers(func() uint64 { return 1 })
			set.SetConfirmation(confirmation.Result{HasConfirmers: true})
			set.WaitForChecks(t.Context(), newWaitingBatch(t), func() { isResumed = true })
			testutil.RequireEqual(t, "watched during the round", isWatched, false)
			set.SetConfirmation(test.result)
			for _, next := range []check.WaitState{{AppliedIndex: 8}, test.finalState} {
				testutil.RequireEqual(t, "watched and not resumed", isWatched && !isResumed, true)
				state, isWatched = next, false
				set.EndFinishedWaits()
			}
			testutil.RequireEqual(t, "resumed", isResumed, true)
		})
	}
}

func TestConfirmedWaitDoesNotAllocate(t *testing.T) {
	result := confirmation.Result{HasConfirmers: true, Reply: confirmation.Reply{ReadIndex: 9}}
	set := NewSet(func() check.WaitState { return check.WaitState{AppliedIndex: 9} }, func(uint64) {})
	set.UseConfirmers(func() uint64 { return result.Round + 1 })
	initial, batch, resumeCount := newWaitingBatch(t), &check.Batch{}, uint64(0)
	resume := func() { resumeCount++ }
	allocationCount := testing.AllocsPerRun(100, func() {
		*batch = *initial
		set.WaitForChecks(t.Context(), batch, resume)
		result.Round++
		set.SetConfirmation(result)
	})
	testutil.RequireEqual(t, "resumed calls", resumeCount, result.Round)
	testutil.RequireEqual(t, "allocations", allocationCount, 0)
}
