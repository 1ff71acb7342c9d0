package replica

import (
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/tables"
)

// AppliedState is the state that a replica has applied. It is not proved current, and nothing
// that depends on an entry after ReleasedIndex may be shown to a caller yet.
type AppliedState struct {
	Machine       *state.Machine
	Summary       *tables.Summary
	ReleasedIndex uint64
}

// GetAppliedState returns an error while the replica can decide nothing. It does not block.
func (r *Replica) GetAppliedState() (AppliedState, *apierror.Error) {
	if r.ctx.Err() != nil {
		return AppliedState{}, protocol.ErrStopping
	}
	view := r.node.GetView()
	return AppliedState{Machine: view.GetMachine(), Summary: view.GetSummary(), ReleasedIndex: view.GetReleasedIndex()}, view.GetRefusal()
}
