package queries

import (
	"cmp"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/wire"
)

// ListConditions returns one page of the conditions that caller may read, sorted by name.
func (r *Reader) ListConditions(caller *wire.Caller, request *pb.ListConditionsRequest) (*pb.ListConditionsResponse, error) {
	result, refusal := newPage[*pb.Condition](request.GetPageSize())
	if refusal != nil {
		return nil, r.finishQuery(0, refusal)
	}
	visibility := newDefinitionVisibility(r, caller)
	for _, stored := range r.summary.ListConditions() {
		if isNameSelected(stored.Name, request) && visibility.canReadCondition(stored) && !result.addCandidate(stored, stored.Name, true) {
			break
		}
	}
	return &pb.ListConditionsResponse{Conditions: result.items, NextPageToken: result.nextToken}, r.finishQuery(r.summary.Index, nil)
}

// namedListRequest is the request of a list that is sorted by name.
type namedListRequest interface {
	GetName() string
	GetPageToken() string
}

func isNameSelected(name string, request namedListRequest) bool {
	return name > request.GetPageToken() && name == cmp.Or(request.GetName(), name)
}
