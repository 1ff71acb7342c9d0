package queries

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/validation"
	"polaris.example/grantd/internal/wire"
)

// ListActionSets returns one page of action sets, sorted by name. Anyone who holds a grant needs
// them to understand it, so a caller that knows the name of another tenant's set can select it.
func (r *Reader) ListActionSets(caller *wire.Caller, request *pb.ListActionSetsRequest) (*pb.ListActionSetsResponse, error) {
	result, refusal := newPage[*pb.ActionSet](request.GetPageSize())
	if refusal != nil {
		return nil, r.finishQuery(0, refusal)
	}
	addSet := func(name string, stored *wire.StoredActionSet) bool {
		listed := &pb.ActionSet{Name: name, Actions: stored.Actions, ChangedIndex: stored.ChangedIndex, Deleted: stored.Deleted}
		return result.addCandidate(listed, name, stored.ChangedIndex != 0 && (!stored.Deleted || request.GetIncludeDeleted()))
	}
	if name := request.GetName(); name != "" {
		if refusal = validation.ValidateActionSetName("name", name); refusal == nil {
			addSet(name, r.view.ActionSets.GetSet(name))
		}
	} else {
		permission := r.summary.Access.ResolvePermission(caller, access.ReadTenantNames)
		r.view.ActionSets.ScanSets(request.GetPageToken(), func(set model.ActionSet, stored *wire.StoredActionSet) bool {
			// A page token is the name of a candidate, so a hidden set must not become one.
			return !r.summary.Access.TenantNames.CanListName(&permission, set.Name, stored.BelongsToTenant) || addSet(set.Name, stored)
		})
	}
	return &pb.ListActionSetsResponse{ActionSets: result.items, NextPageToken: result.nextToken}, r.finishQuery(r.summary.Index, refusal)
}
