package check

import (
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/check/freshness"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/wire"
)

// Read is a linearizable query of the stored state.
type Read struct {
	Caller *wire.Caller
	// Quorum requires a QuorumRound as the proof.
	Quorum bool
	// Query runs again if its answer rests on an expiry that is not final.
	// Without a clock, its interval runs from the floor to the end of time.
	Query func(*queries.Reader, model.Interval) error

	// Err is the outcome once TryRead has returned true.
	Err error
	// Wait is what the read waits for until then.
	Wait Wait

	isExecuted bool
}

// TryRead advances read and reports whether it is complete. If not, call it
// again once read.Wait is over. The query's result, or its error, may be shown
// only after completion, because it can depend on entries that are not released.
func (c *Checker) TryRead(read *Read) bool {
	view := c.GetView()
	if view.Refusal != nil {
		read.Err = view.Refusal
		return true
	}
	if wait := &read.Wait; !read.isExecuted {
		wait.startAttempt(view)
		wait.ignoresClock = true
		now := c.readClocks()
		// After a freeze, only evidence from a round after the arrival yields an interval that contains true time.
		kind, _ := view.selectProofKind(wait.arrival, &clock.Stamp{}, now)
		needsRound := read.Quorum || view.ClockFailure != nil
		if kind == freshness.NoProof || kind != freshness.QuorumRound && needsRound {
			wait.awaitProof(view.canUseConfirmers(now) && !needsRound)
			return false
		}
		read.isExecuted = true
		read.Err = read.executeQuery(view, kind, now)
	}
	return read.isExecuted && view.ReleasedIndex >= read.Wait.index
}

func (r *Read) executeQuery(view *View, kind freshness.ProofKind, now clock.Reading) error {
	reader, err := view.Machine.NewReader()
	if err != nil {
		return apierror.New(apierror.Recovering, "the state is being replaced: %v", err)
	}
	defer reader.Close()
	reader.SetReleasedFloor(view.MaxFinalExpiry.Add(-entity.MinRenewalMargin))
	summary := reader.GetSummary()
	interval, failure := r.Wait.arrival.getInterval(view.Estimate, kind, now, 0, summary.Floor)
	if failure == nil && view.ClockFailure == nil {
		if kind == freshness.Confirmation {
			interval = r.Wait.arrival.confirmation.CoverInterval(interval, summary.Floor)
		}
		failure = summary.Access.Authenticate(r.Caller, interval)
	} else {
		interval = model.Interval{Earliest: summary.Floor, Latest: model.MaxTime}
		failure = summary.Access.AuthenticateByFloor(r.Caller, summary.Floor)
	}
	if failure != nil {
		r.Wait.index = summary.AccessChangedIndex
		return failure
	}
	err = r.Query(reader, interval)
	r.Wait.index = reader.GetChangedIndex()
	if reader.AwaitsFinalExpiry() {
		r.isExecuted, r.Wait.index = false, summary.Index+1
	}
	return err
}
