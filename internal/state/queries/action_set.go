package queries

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/wire"
)

// ListActionSets returns one page of action sets, sorted by name. Anyone who holds a grant needs them to understand it.
func (r *Reader) ListActionSets(_ *wire.Caller, request *pb.ListActionSetsRequest) (*pb.ListActionSetsResponse, error) {
	result, refusal := newPage[*pb.ActionSet](request.GetPageSize())
	if refusal != nil {
		return nil, r.finishQuery(0, refusal)
	}
	r.view.ActionSets.ScanSets(request.GetPageToken(), func(set model.ActionSet, isDeleted bool) bool {
		listed := &pb.ActionSet{Name: set.Name, Actions: set.Actions, ChangedIndex: set.ChangedIndex, Deleted: isDeleted}
		return result.addCandidate(listed, set.Name, !isDeleted || request.GetIncludeDeleted())
	})
	return &pb.ListActionSetsResponse{ActionSets: result.items, NextPageToken: result.nextToken}, r.finishQuery(r.summary.Index, nil)
}
