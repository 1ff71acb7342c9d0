package check

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/confirmation"
)

// A check process gets no signal of a new View for a call that expects a confirmation.
func TestCallExpectsAConfirmationOnlyWhileOneIsCertainToEndItsWait(t *testing.T) {
	pending := confirmation.Result{Round: 4, HasConfirmers: true}
	answered := confirmation.Result{Round: 5, HasConfirmers: true, Reply: confirmation.Reply{ReadIndex: 9}}
	var wait Wait
	wait.awaitProof(true)
	testutil.RequireEqual(t, "before it joins a round", wait.ExpectsConfirmation(&pending), false)
	wait.JoinConfirmation(5)
	wait.ObserveConfirmation(&pending)
	testutil.RequireEqual(t, "in a round", wait.ExpectsConfirmation(&pending), true)
	testutil.RequireEqual(t, "without confirmers", wait.ExpectsConfirmation(&confirmation.Result{Round: 4}), false)
	wait.ObserveConfirmation(&answered)
	testutil.RequireEqual(t, "while it waits for the apply of the confirmed index", wait.ExpectsConfirmation(&answered), false)
}

func TestBoundOfTheArrivalOmitsOnlyTimeThatBothTimebasesSawPass(t *testing.T) {
	const latest = model.Time(time.Hour)
	var arrived arrival
	now := clock.Reading{Host: 9 * time.Second, Counter: 1200 * time.Millisecond}
	testutil.RequireEqual(t, "bound without a reading", arrived.getLatestTime(latest, now), latest)
	arrived.observeReading(clock.Reading{Host: time.Second, Counter: time.Second})
	arrived.observeReading(now)
	if omitted := latest.Sub(arrived.getLatestTime(latest, now)); omitted < 199*time.Millisecond || omitted >= 200*time.Millisecond {
		t.Errorf("the bound omits %v, expected 200ms less the drift", omitted)
	}
}
