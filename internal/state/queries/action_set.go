package queries

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/validation"
	"polaris.example/grantd/internal/wire"
)

// ListActionSets returns one page of action sets, sorted by name. Anyone who holds a grant needs
// them to understand it, so it can select another tenant's set that the grant names.
func (r *Reader) ListActionSets(caller *wire.Caller, request *pb.ListActionSetsRequest) (*pb.ListActionSetsResponse, error) {
	result, refusal := newPage[*pb.ActionSet](request.GetPageSize())
	if refusal != nil {
		return nil, r.finishQuery(0, refusal)
	}
	addSet := func(name string, stored *wire.StoredActionSet) bool {
		listed := &pb.ActionSet{Name: name, Actions: stored.Actions, ChangedIndex: stored.ChangedIndex, Deleted: stored.Deleted}
		return result.addCandidate(listed, name, stored.ChangedIndex != 0 && (!stored.Deleted || request.GetIncludeDeleted()))
	}
	visibility := newDefinitionVisibility(r, caller)
	if name := request.GetName(); name != "" {
		if refusal = validation.ValidateActionSetName("name", name); refusal == nil {
			if stored := r.view.ActionSets.GetSet(name); visibility.canReadSet(name, stored) {
				addSet(name, stored)
			}
		}
	} else {
		r.view.ActionSets.ScanSets(request.GetPageToken(), func(set model.ActionSet, stored *wire.StoredActionSet) bool {
			// A page token is the name of a candidate, so a hidden set must not become one.
			return !visibility.canListName(set.Name, stored.BelongsToTenant) || addSet(set.Name, stored)
		})
	}
	return &pb.ListActionSetsResponse{ActionSets: result.items, NextPageToken: result.nextToken}, r.finishQuery(r.summary.Index, refusal)
}
