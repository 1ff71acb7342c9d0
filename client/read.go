package client

import (
	"context"
	"iter"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "polaris.example/grantd/api/grantdv1"
)

// Explain decides a query and lists the grants that were considered, with their chains.
func (c *Client) Explain(ctx context.Context, query Query) (*pb.ExplainResponse, error) {
	return callEachOnce[pb.ExplainResponse](ctx, c, pb.PermissionService_Explain_FullMethodName, query.toProto())
}

// GetGrant returns one grant.
func (c *Client) GetGrant(ctx context.Context, request *pb.GetGrantRequest) (*pb.GetGrantResponse, error) {
	return callEachOnce[pb.GetGrantResponse](ctx, c, pb.PermissionService_GetGrant_FullMethodName, request)
}

// ListGrants returns one page of grants.
func (c *Client) ListGrants(ctx context.Context, request *pb.ListGrantsRequest) (*pb.ListGrantsResponse, error) {
	return callEachOnce[pb.ListGrantsResponse](ctx, c, pb.PermissionService_ListGrants_FullMethodName, request)
}

// ListAllGrants iterates over the grants of every page, and ends after an error.
// Each page is read at its own log index.
func (c *Client) ListAllGrants(ctx context.Context, request *pb.ListGrantsRequest) iter.Seq2[*pb.Grant, error] {
	return iteratePages(ctx, request, c.ListGrants, (*pb.ListGrantsResponse).GetGrants)
}

// iteratePages yields the items of each page that getPage returns for a copy of request, which has a field page_token.
func iteratePages[Request proto.Message, Page interface{ GetNextPageToken() string }, Item any](
	ctx context.Context, request Request, getPage func(context.Context, Request) (Page, error), getItems func(Page) []Item,
) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		reflected := request.ProtoReflect().New()
		pageRequest := reflected.Interface().(Request)
		proto.Merge(pageRequest, request)
		for {
			page, err := getPage(ctx, pageRequest)
			if err != nil {
				var none Item
				yield(none, err)
				return
			}
			for _, item := range getItems(page) {
				if !yield(item, nil) {
					return
				}
			}
			if page.GetNextPageToken() == "" {
				return
			}
			reflected.Set(reflected.Descriptor().Fields().ByName("page_token"), protoreflect.ValueOfString(page.GetNextPageToken()))
		}
	}
}

// ListRoles lists role bindings.
func (c *Client) ListRoles(ctx context.Context, request *pb.ListRolesRequest) (*pb.ListRolesResponse, error) {
	return readWholeList[pb.ListRolesResponse](ctx, c, pb.AdminService_ListRoles_FullMethodName, request)
}

// ListRevokedCertificates lists the serial numbers of revoked client certificates.
func (c *Client) ListRevokedCertificates(
	ctx context.Context,
	request *pb.ListRevokedCertificatesRequest,
) (*pb.ListRevokedCertificatesResponse, error) {
	return readWholeList[pb.ListRevokedCertificatesResponse](ctx, c, pb.AdminService_ListRevokedCertificates_FullMethodName, request)
}

// GetStatus describes the nearest replica that answers. To address one replica, use
// a client with only that endpoint and DisableDiscovery.
func (c *Client) GetStatus(ctx context.Context) (*pb.GetStatusResponse, error) {
	return callEachOnce[pb.GetStatusResponse](ctx, c, pb.AdminService_GetStatus_FullMethodName, &pb.GetStatusRequest{})
}

// AcceptDataLoss tells a replica that its cold start may proceed although three or
// more disks are old, empty or unverified. It selects the replica as [Client.GetStatus] does. The
// client's certificate must have that replica's RecoverySubject, or be the one that a restore named.
func (c *Client) AcceptDataLoss(ctx context.Context) error {
	return c.AcceptDataLossWithRecord(ctx, &pb.AcceptDataLossRequest{})
}

// AcceptDataLossWithRecord is [Client.AcceptDataLoss] with a trust record that the disks may lack.
func (c *Client) AcceptDataLossWithRecord(ctx context.Context, request *pb.AcceptDataLossRequest) error {
	_, err := callEachOnce[pb.AcceptDataLossResponse](ctx, c, pb.AdminService_AcceptDataLoss_FullMethodName, request)
	return err
}

// ConfirmDisks tells a replica whose status has DisksUnverified that no machine was restored, so that its recovery
// may proceed. It selects the replica as [Client.GetStatus] does. The client's certificate must have that replica's RecoverySubject.
func (c *Client) ConfirmDisks(ctx context.Context) error {
	_, err := callEachOnce[pb.ConfirmDisksResponse](ctx, c, pb.AdminService_ConfirmDisks_FullMethodName, &pb.ConfirmDisksRequest{})
	return err
}

// StageNode tells a replica without a quorum to use a new machine for an unreachable
// voter. It selects the replica as [Client.GetStatus] does.
func (c *Client) StageNode(ctx context.Context, request *pb.StageNodeRequest) error {
	_, err := callEachOnce[pb.StageNodeResponse](ctx, c, pb.AdminService_StageNode_FullMethodName, request)
	return err
}

// callEachOnce runs a call without an operation ID, and asks each replica at most once.
func callEachOnce[Response any](ctx context.Context, c *Client, method string, request any) (*Response, error) {
	return invokeRead[Response](ctx, c, call{method: method, request: request, hedging: callHedging})
}

func invokeRead[Response any](ctx context.Context, c *Client, request call) (*Response, error) {
	ctx, cancel := c.applyCallTimeout(ctx)
	defer cancel()
	outcome := invokeCall[Response](ctx, c, request)
	if outcome.err != nil {
		return nil, wrapContextError(ctx, outcome.err)
	}
	return outcome.response, nil
}
