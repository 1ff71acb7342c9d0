package protocol

import (
	"math"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/state/index"
	"polaris.example/grantd/internal/wire"
)

// SharedView is the part of a View that a check under a lease needs. It holds no address, so another process can
// use a copy. Like a View, it must be replaced before the Node sends a message, and be loaded after a check has
// arrived. Its methods take the clocks of the Node. The zero value decides nothing.
type SharedView struct {
	viewState
	// estimate has no error.
	estimate clock.Estimate
	isUsable bool
}

// CallerRights is what the access policy says of one caller, for as long as a SharedView has the same generation.
type CallerRights struct {
	// Generation is 0 unless the caller is accepted, and no unreleased change affects it.
	Generation         uint64
	CanCheckAnySubject bool
}

// Share returns the SharedView of v, and the reason if that decides nothing.
func (v *View) Share() (SharedView, *apierror.Error) {
	failure := v.getFailure()
	if failure == nil {
		failure = v.estimate.GetError()
	}
	if failure != nil {
		return SharedView{viewState: v.viewState}, failure
	}
	return SharedView{viewState: v.viewState, estimate: *v.estimate, isUsable: true}, nil
}

// GetCallerRights returns the rights with which a SharedView may answer caller.
func (v *View) GetCallerRights(caller *wire.Caller) CallerRights {
	if v.accessHistory == nil {
		return CallerRights{}
	}
	// The versions up to the newest must agree, because the read index advances within a generation.
	policy, _ := v.accessHistory.findAccess(caller, math.MaxUint64)
	if policy == nil || !getCheckRights(policy, caller).isAuthenticated {
		return CallerRights{}
	}
	return CallerRights{Generation: v.accessGeneration, CanCheckAnySubject: policy.CanCheckAnySubject(caller)}
}

// IsUsable reports whether Share returned no failure.
func (s *SharedView) IsUsable() bool { return s.isUsable }

// GetAccessGeneration returns the CallerRights.Generation that s accepts.
func (s *SharedView) GetAccessGeneration() uint64 { return s.accessGeneration }

// GetFloor returns the time floor of the applied state.
func (s *SharedView) GetFloor() model.Time { return s.floor }

// ObserveCaller is Checker.ObserveCaller.
func (s *SharedView) ObserveCaller(timebase *clock.CallerTimebase, stamp int64, now clock.Reading) clock.Stamp {
	view := View{viewState: s.viewState, estimate: &s.estimate}
	return view.observeCaller(timebase, stamp, now)
}

// GetReadiness is Checker.GetReadiness for a usable SharedView.
func (s *SharedView) GetReadiness(now clock.Reading) *apierror.Error {
	view := View{viewState: s.viewState}
	return view.getLeaseReadiness(now)
}

// isWithinValidity is the part of authentication that CallerRights cannot cache.
func isWithinValidity(caller *wire.Caller, interval model.Interval) bool {
	notBefore, notAfter := model.Time(caller.GetNotBeforeUnixNanos()), model.Time(caller.GetNotAfterUnixNanos())
	return model.EvaluateValidity(notBefore, notAfter, interval) == pb.Reason_ALLOWED
}

// TryChecks decides the checks of batch that a lease lets it answer at once, and returns their number.
// Only a Checker can decide the others. checkIndex must be that of the View.
func (s *SharedView) TryChecks(
	batch *CheckBatch, rights CallerRights, checkIndex index.Reader, readClocks func() clock.Reading,
) (confirmedCount uint64) {
	view := &View{viewState: s.viewState, estimate: &s.estimate, checkIndex: checkIndex}
	batch.arrival.observeView(view)
	batch.Wait = Wait{}
	if !s.isUsable || rights.Generation != s.accessGeneration {
		return 0
	}
	before := view.getProof(batch, readClocks())
	if !before.byLease || before.failure != nil || !isWithinValidity(batch.Caller, before.interval) {
		return 0
	}
	evaluateChecks(view, batch, before, rights.CanCheckAnySubject)
	confirmation := view.getProof(batch, readClocks())
	if confirmation.failure != nil {
		return 0
	}
	confirmedCount, _ = confirmChecks(view, batch, confirmation)
	return confirmedCount
}
