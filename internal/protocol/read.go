package protocol

import (
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/wire"
)

// Read is a linearizable query of the stored state.
type Read struct {
	Caller *wire.Caller
	// Query runs once. Without a clock, its interval runs from the floor to the end of time.
	Query func(*queries.Reader, model.Interval) error

	// Err is the outcome once TryRead has returned true.
	Err error
	// Wait is what the read waits for until then.
	Wait Wait

	arrival  arrival
	executed bool
}

// TryRead advances read and reports whether it is complete. If not, call it
// again once read.Wait is over. The query's result, or its error, may be shown
// only after completion, because it can depend on entries that are not released.
func (c *Checker) TryRead(read *Read) bool {
	view := c.GetView()
	read.arrival.observeView(view)
	if view.refusal != nil {
		read.Err = view.refusal
		return true
	}
	if !read.executed {
		now := c.environment.ReadClocks()
		leased := !view.mayFreeze && view.clockFailure == nil && view.getLeaseRemaining(now) > 0
		// After a freeze, only evidence from a round after the arrival yields an interval that contains true time.
		if !leased && view.getProvenRound() < read.arrival.firstRound {
			read.Wait = Wait{round: read.arrival.firstRound, stateOnly: true}
			return false
		}
		read.executed, read.Wait = true, Wait{stateOnly: true}
		read.Err = read.executeQuery(view, now)
	}
	return view.releasedIndex >= read.Wait.index
}

func (r *Read) executeQuery(view *View, now clock.Reading) error {
	reader, err := view.machine.NewReader()
	if err != nil {
		return apierror.New(apierror.Recovering, "the state is being replaced: %v", err)
	}
	defer reader.Close()
	summary := reader.GetSummary()
	interval, failure := view.estimate.GetInterval(now, 0, summary.Floor)
	if failure == nil && view.clockFailure == nil {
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
	return err
}
