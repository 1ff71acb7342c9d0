package queries

import (
	"cmp"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// ListOwnedItems returns one page of the named objects that have an owner, sorted by item.
func (r *Reader) ListOwnedItems(caller *wire.Caller, request *pb.ListOwnedItemsRequest) (*pb.ListOwnedItemsResponse, error) {
	result, refusal := newPage[*pb.OwnedItem](request.GetPageSize())
	if refusal = cmp.Or(refusal, r.summary.Access.Authorize(caller, access.ListOwnedItems, access.Cluster)); refusal != nil {
		return nil, r.finishQuery(0, refusal)
	}
	tables.ScanOwnedItems(
		r.view,
		request.GetPageToken(),
		func(owned *pb.OwnedItem) bool { return result.addCandidate(owned, owned.Item, true) },
	)
	return &pb.ListOwnedItemsResponse{Items: result.items, NextPageToken: result.nextToken}, r.finishQuery(r.summary.Index, nil)
}
