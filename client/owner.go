package client

import (
	"context"
	"iter"

	pb "polaris.example/grantd/api/grantdv1"
)

// SetOwner records which configuration file manages named objects.
func (c *Client) SetOwner(ctx context.Context, request *pb.SetOwnerRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_SetOwner{SetOwner: request}})
}

// ListOwnedItems returns one page of the named objects that have an owner.
func (c *Client) ListOwnedItems(ctx context.Context, request *pb.ListOwnedItemsRequest) (*pb.ListOwnedItemsResponse, error) {
	return callEachOnce[pb.ListOwnedItemsResponse](ctx, c, pb.PolicyService_ListOwnedItems_FullMethodName, request)
}

// ListAllOwnedItems iterates over the items of every page, and ends after an error.
func (c *Client) ListAllOwnedItems(ctx context.Context, request *pb.ListOwnedItemsRequest) iter.Seq2[*pb.OwnedItem, error] {
	return iteratePages(ctx, request, c.ListOwnedItems, (*pb.ListOwnedItemsResponse).GetItems)
}
