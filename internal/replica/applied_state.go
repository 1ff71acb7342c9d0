package replica

import (
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/state"
)

// GetAppliedState returns an error while the replica can decide nothing. It does not block.
func (r *Replica) GetAppliedState() (state.AppliedState, *apierror.Error) {
	if r.ctx.Err() != nil {
		return state.AppliedState{}, protocol.ErrStopping
	}
	view := r.node.GetView()
	return state.AppliedState{Machine: view.GetMachine(), Summary: view.GetSummary()}, view.GetRefusal()
}
