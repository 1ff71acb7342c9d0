package check

import (
	"slices"
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/check/freshness"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/confirmation"
)

var errBehindConfirmer = apierror.New(apierror.ClockDisagreement, "the decision interval ends before that of a confirmer begins")

// getInterval returns the decision interval at now for a call with a proof of kind, unless a confirmation that the proof omits refutes it.
func (a *arrival) getInterval(
	estimate *clock.Estimate,
	kind freshness.ProofKind,
	now clock.Reading,
	unobserved time.Duration,
	floor model.Time,
) (model.Interval, *apierror.Error) {
	interval, failure := estimate.GetInterval(now, unobserved, floor)
	if failure == nil && kind != freshness.Confirmation && a.confirmation.IsAheadOf(interval) {
		return model.Interval{}, errBehindConfirmer
	}
	return interval, failure
}

// ConfirmRequest returns this replica's reply to another replica's request, which must have arrived before the call.
func (c *Checker) ConfirmRequest() confirmation.Reply {
	return c.GetView().confirmRequest(c.readClocks)
}

// ConfirmRequest is Checker.ConfirmRequest. s must be loaded after the request has arrived.
func (s *SharedView) ConfirmRequest(readClocks func() clock.Reading) confirmation.Reply {
	if !s.isUsable {
		return confirmation.Reply{}
	}
	return s.toView().confirmRequest(readClocks)
}

func (v *View) confirmRequest(readClocks func() clock.Reading) confirmation.Reply {
	now := readClocks()
	interval, failure := v.Estimate.GetInterval(now, 0, v.Floor)
	if failure != nil || v.GetFailure() != nil || v.GetLeaseRemaining(now) <= 0 {
		return confirmation.Reply{}
	}
	return confirmation.Reply{ReadIndex: v.ReadIndex, HistoryID: v.HistoryID, Interval: v.narrowOwnInterval(interval, now)}
}

// narrowOwnInterval uses the retained evidence as a machine does that never freezes, because only such a machine must be right.
func (v *View) narrowOwnInterval(interval model.Interval, now clock.Reading) model.Interval {
	return v.Estimate.NarrowInterval(interval, now, &clock.Stamp{}, v.GetAnchorRound(), false)
}

// canUseConfirmers reports whether this replica contributes its own part to a confirmation at now.
func (v *View) canUseConfirmers(now clock.Reading) bool {
	return v.HasConfirmers && v.GetLeaseRemaining(now) > 0
}

// acceptsConfirmation reports whether reply and this replica's lease together prove v current at now.
func (v *View) acceptsConfirmation(reply *confirmation.Reply, now clock.Reading) bool {
	if reply.IsRefusal() || !v.canUseConfirmers(now) || reply.HistoryID != v.HistoryID || reply.ReadIndex > v.AppliedIndex {
		return false
	}
	return reply.IsNearEstimate(v.Estimate, now, v.Floor)
}

// awaitProof makes w wait for a quorum round. If isConfirmable, a confirmation ends the wait too, unless the call has had one.
func (w *Wait) awaitProof(isConfirmable bool) {
	w.round = w.arrival.firstRound
	w.awaitsConfirmation = isConfirmable && w.arrival.confirmation.IsRefusal()
}

func (b *Batch) hasConfirmableCheck() bool {
	return slices.ContainsFunc(b.Checks, func(check Check) bool { return !check.Decided && !check.Quorum })
}

// AwaitsConfirmation reports whether the process that holds the call should use JoinConfirmation.
func (w *Wait) AwaitsConfirmation() bool { return w.awaitsConfirmation }

// GetRequiredRound is GetRound, or 0 while the call can expect a confirmation from the Asker of result.
func (w *Wait) GetRequiredRound(result *confirmation.Result) uint64 {
	if w.awaitsConfirmation && result.HasConfirmers {
		return 0
	}
	return w.round
}

// ExpectsConfirmation reports whether the Asker of result is certain to have a later result for the call.
// Until then, the call needs no new View.
func (w *Wait) ExpectsConfirmation(result *confirmation.Result) bool {
	return w.confirmationRound != 0 && w.index == 0 && result.HasConfirmers
}

// JoinConfirmation records a result of confirmation.Asker.JoinRound.
func (w *Wait) JoinConfirmation(round uint64) { w.confirmationRound = round }

// ObserveConfirmation keeps the first result of that Asker which serves the call.
func (w *Wait) ObserveConfirmation(result *confirmation.Result) {
	if w.confirmationRound != 0 && result.Round >= w.confirmationRound {
		w.arrival.confirmation, w.confirmationRound = result.Reply, 0
	}
}

// isConfirmed reports whether the call has the confirmation that it waits for, and can read at its index.
func (w *Wait) isConfirmed(appliedIndex uint64) bool {
	return w.awaitsConfirmation && !w.arrival.confirmation.IsRefusal() && appliedIndex >= w.arrival.confirmation.ReadIndex
}
