package check

import (
	"testing"

	"polaris.example/grantd/internal/base/testutil"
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
