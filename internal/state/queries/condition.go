package queries

import (
	"cmp"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/wire"
)

// ListConditions returns one page of conditions, sorted by name. Anyone who holds a grant needs them to understand it.
func (r *Reader) ListConditions(_ *wire.Caller, request *pb.ListConditionsRequest) (*pb.ListConditionsResponse, error) {
	result, refusal := newPage[*pb.Condition](request.GetPageSize())
	if refusal != nil {
		return nil, r.finishQuery(0, refusal)
	}
	for _, stored := range r.summary.ListConditions() {
		if isNameSelected(stored.Name, request) && !result.addCandidate(stored, stored.Name, true) {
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
