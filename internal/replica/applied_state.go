package replica

import (
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/tables"
)

// AppliedState is the state that a replica has applied. All of it is committed, but it is not
// proved current and can include entries that are not released, so no linearizable call may use it.
type AppliedState struct {
	Machine *state.Machine
	Summary *tables.Summary
}

// GetAppliedState returns an error while the replica can decide nothing. It does not block.
func (r *Replica) GetAppliedState() (AppliedState, *apierror.Error) {
	if r.ctx.Err() != nil {
		return AppliedState{}, protocol.ErrStopping
	}
	view := r.node.GetView()
	return AppliedState{Machine: view.GetMachine(), Summary: view.GetSummary()}, view.GetRefusal()
}
