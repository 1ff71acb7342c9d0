package check

import (
	"cmp"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/check/freshness"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/state/index"
)

// SharedView is the part of a View that checks need. It holds no address, so another process can
// use a copy. Like a View, it must be replaced before the replica sends a message, and be loaded after a check has
// arrived. Its methods take the clocks of the replica. The zero value is not usable.
type SharedView struct {
	ProofState
	// estimate has no error.
	estimate clock.Estimate
	isUsable bool
}

// Share returns the SharedView of v, and the reason if that is not usable.
func (v *View) Share() (SharedView, *apierror.Error) {
	if failure := cmp.Or(v.GetFailure(), v.Estimate.GetError()); failure != nil {
		return SharedView{ProofState: v.ProofState}, failure
	}
	return SharedView{ProofState: v.ProofState, estimate: *v.Estimate, isUsable: true}, nil
}

// toView returns a View that has neither a CheckIndex nor an AccessHistory.
func (s *SharedView) toView() *View { return &View{ProofState: s.ProofState, Estimate: &s.estimate} }

// IsUsable reports whether Share returned no failure.
func (s *SharedView) IsUsable() bool { return s.isUsable }

// GetAccessGeneration returns the CallerRights.Generation that s accepts.
func (s *SharedView) GetAccessGeneration() uint64 { return s.accessGeneration }

// GetWaitState is View.GetWaitState.
func (s *SharedView) GetWaitState() WaitState {
	state := s.toView().GetWaitState()
	state.HasFailure = !s.isUsable
	return state
}

// ObserveCaller is Checker.ObserveCaller.
func (s *SharedView) ObserveCaller(timebase *clock.CallerTimebase, stamp int64, now clock.Reading) clock.Stamp {
	return s.toView().observeCaller(timebase, stamp, now)
}

// TryChecks is Checker.TryChecks for a usable SharedView and a batch without Yield. checkIndex must read the index of the View.
// If rights are outdated or do not accept the caller, it leaves a Wait that NeedsReplica.
func (s *SharedView) TryChecks(
	batch *Batch,
	rights CallerRights,
	checkIndex index.Reader,
	readClocks func() clock.Reading,
	counts *freshness.Counts,
) bool {
	view := s.toView()
	view.CheckIndex = checkIndex
	return view.tryChecks(batch, rights, readClocks, nil, counts)
}
