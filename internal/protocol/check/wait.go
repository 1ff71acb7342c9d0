package check

// Wait is the condition under which an undecided call should be tried again. With neither
// a round nor an index, that is at once. It holds no address, so it can be passed to another process.
type Wait struct {
	// arrival is set by the first attempt, and stays the same for all later ones.
	arrival arrival
	// round, if nonzero, must be proven. If ignoresClock, a clock failure does not end the wait.
	round        uint64
	ignoresClock bool
	// If awaitsConfirmation, a confirmation whose index is applied ends the wait for round too.
	// confirmationRound is the round of confirmation.Asker that the call has joined, until that is answered.
	awaitsConfirmation bool
	confirmationRound  uint64
	// index, if nonzero, must be released.
	index uint64

	isExpensive, needsReplica bool
}

// WaitState is the part of a View that ends waits.
type WaitState struct {
	// HasRefusal is true if the replica can decide nothing, and HasFailure if it can decide no check.
	HasRefusal, HasFailure     bool
	ProvenRound, ReleasedIndex uint64
	// AppliedIndex is 0 at a replica without confirmers, where no call waits for it.
	AppliedIndex uint64
}

// GetWaitState returns the WaitState of v.
func (v *View) GetWaitState() WaitState {
	state := WaitState{
		HasRefusal: v.Refusal != nil, HasFailure: v.GetFailure() != nil, ProvenRound: v.GetProvenRound(), ReleasedIndex: v.ReleasedIndex,
	}
	if v.HasConfirmers {
		state.AppliedIndex = v.AppliedIndex
	}
	return state
}

// IsOver reports whether a new attempt on a View with state would make progress.
func (w *Wait) IsOver(state WaitState) bool {
	return state.HasRefusal || state.HasFailure && !w.ignoresClock || w.round == 0 && w.index == 0 ||
		w.round != 0 && state.ProvenRound >= w.round || w.index != 0 && state.ReleasedIndex >= w.index || w.isConfirmed(state.AppliedIndex)
}

// GetRound returns the round to pass to Checker.RequestRound, or 0.
func (w *Wait) GetRound() uint64 { return w.round }

// IsExpensive reports whether a check exceeded its budget, so that only an attempt with Batch.Yield can decide it.
func (w *Wait) IsExpensive() bool { return w.isExpensive }

// NeedsReplica reports whether the next attempt needs a Checker, because a SharedView cannot make progress.
func (w *Wait) NeedsReplica() bool { return w.needsReplica }

// RequireReplica replaces the condition with NeedsReplica.
func (w *Wait) RequireReplica() { *w = Wait{arrival: w.arrival, needsReplica: true} }

// startAttempt clears the condition, and records the arrival of the call if view is its first.
func (w *Wait) startAttempt(view *View) {
	*w = Wait{arrival: w.arrival}
	w.arrival.observeView(view)
}

func (w *Wait) lowerIndex(index uint64) {
	if w.index == 0 || index < w.index {
		w.index = index
	}
}
