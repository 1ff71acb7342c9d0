package client

import (
	"context"
	"time"

	"google.golang.org/grpc/metadata"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/model"
)

// decisionPollInterval is how often WaitForDecision reads a pending request.
const decisionPollInterval = 250 * time.Millisecond

// WhoAmI returns the subject, groups and roles that the cluster attributes to the caller.
func (c *Client) WhoAmI(ctx context.Context) (*pb.WhoAmIResponse, error) {
	return callEachOnce[pb.WhoAmIResponse](ctx, c, pb.ElevationService_WhoAmI_FullMethodName, &pb.WhoAmIRequest{})
}

// WaitForDecision returns an access request once it is no longer pending, and
// waits through outages until ctx ends. If its state is ACTIVE, checks allow on every replica.
func (c *Client) WaitForDecision(ctx context.Context, requestID string) (*pb.AccessRequest, error) {
	for {
		response, err := c.GetRequest(ctx, &pb.GetRequestRequest{RequestId: requestID})
		if err != nil && !isFailoverError(AsError(err)) {
			return nil, err
		}
		if err == nil && response.GetRequest().GetState() != pb.AccessRequest_PENDING {
			return response.GetRequest(), nil
		}
		if wait.Sleep(ctx, addJitter(decisionPollInterval)) != nil {
			return nil, wrapContextError(ctx, newError(ReasonOutcomeUnknown, "request %s had no decision when the wait ended", requestID))
		}
	}
}

// SuspendSubject ends a subject's grants and requests, and makes the cluster refuse its credentials.
func (c *Client) SuspendSubject(ctx context.Context, request *pb.SuspensionRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_SuspendSubject{SuspendSubject: request}})
}

// ReinstateSubject ends a suspension. It revives no grant or request.
func (c *Client) ReinstateSubject(ctx context.Context, request *pb.SuspensionRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_ReinstateSubject{ReinstateSubject: request}})
}

// CreateEntitlement defines who may request which access. Without approvals or break-glass, the request must set GrantsAtOnce.
func (c *Client) CreateEntitlement(ctx context.Context, request *pb.CreateEntitlementRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_CreateEntitlement{CreateEntitlement: request}})
}

// UpdateEntitlement replaces a definition that ListEntitlements returned. It ends the running access of those who are no longer requesters.
// It fails with [ReasonFailedPrecondition] if another update came in between.
func (c *Client) UpdateEntitlement(ctx context.Context, request *pb.UpdateEntitlementRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_UpdateEntitlement{UpdateEntitlement: request}})
}

// RecordNotification takes an access request off the webhook's queue.
func (c *Client) RecordNotification(ctx context.Context, request *pb.RecordNotificationRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_RecordNotification{RecordNotification: request}})
}

// RevokeEntitlement ends an entitlement, its pending requests and its grants.
func (c *Client) RevokeEntitlement(ctx context.Context, request *pb.RevokeEntitlementRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_RevokeEntitlement{RevokeEntitlement: request}})
}

// RequestAccess requests access for the caller. If no approval is required, the result has the grant.
// EarlierRequestId repeats a request, and with Extend moves the end of its running access.
// Nil Actions ask for all that the entitlement allows. An empty list that is not nil is refused.
func (c *Client) RequestAccess(ctx context.Context, request *pb.RequestAccessRequest) (*pb.WriteResult, error) {
	if err := validateRequestedActions("actions", request); err != nil {
		return nil, err
	}
	return c.runWrite(confirmOmittedActions(ctx), &pb.Write{Operation: &pb.Write_RequestAccess{RequestAccess: request}})
}

// ApproveRequest approves another subject's request. The result of the last approval has the grant.
func (c *Client) ApproveRequest(ctx context.Context, request *pb.ReviewRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_ApproveRequest{ApproveRequest: request}})
}

// DenyRequest denies a pending request.
func (c *Client) DenyRequest(ctx context.Context, request *pb.ReviewRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_DenyRequest{DenyRequest: request}})
}

// CancelRequest withdraws a pending request, or releases the grant of an active one.
func (c *Client) CancelRequest(ctx context.Context, request *pb.ReviewRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_CancelRequest{CancelRequest: request}})
}

// ListSuspendedSubjects lists suspended subjects.
func (c *Client) ListSuspendedSubjects(
	ctx context.Context,
	request *pb.ListSuspendedSubjectsRequest,
) (*pb.ListSuspendedSubjectsResponse, error) {
	return readWholeList[pb.ListSuspendedSubjectsResponse](ctx, c, pb.AdminService_ListSuspendedSubjects_FullMethodName, request)
}

// ListEntitlements returns one page of entitlements.
func (c *Client) ListEntitlements(ctx context.Context, request *pb.ListEntitlementsRequest) (*pb.ListEntitlementsResponse, error) {
	return callEachOnce[pb.ListEntitlementsResponse](ctx, c, pb.ElevationService_ListEntitlements_FullMethodName, request)
}

// GetRequest returns one access request.
func (c *Client) GetRequest(ctx context.Context, request *pb.GetRequestRequest) (*pb.GetRequestResponse, error) {
	return callEachOnce[pb.GetRequestResponse](ctx, c, pb.ElevationService_GetRequest_FullMethodName, request)
}

// ListRequests returns one page of access requests.
func (c *Client) ListRequests(ctx context.Context, request *pb.ListRequestsRequest) (*pb.ListRequestsResponse, error) {
	return callEachOnce[pb.ListRequestsResponse](ctx, c, pb.ElevationService_ListRequests_FullMethodName, request)
}

// validateRequestedActions refuses an empty list, which protobuf would send as an omitted one.
func validateRequestedActions(field string, request *pb.RequestAccessRequest) error {
	if actions := request.GetActions(); actions != nil && len(actions) == 0 {
		return newInvalidError(field, "is empty; leave it nil to request all actions of the entitlement")
	}
	return nil
}

// confirmOmittedActions tells the cluster that the call's access requests have passed validateRequestedActions.
func confirmOmittedActions(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, model.RefusesEmptyActionsHeader, "true")
}
