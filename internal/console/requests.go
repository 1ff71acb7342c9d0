package console

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/apierror"
	"polaris.example/grantd/internal/duration"
)

// showAccess shows the caller's grants, and its requests with the newest first.
func showAccess(p *page) error {
	grants, err := p.listGrants(&pb.ListGrantsRequest{Subject: p.Caller.GetSubject()}, maxListedCount)
	if err != nil {
		return err
	}
	requests, err := p.listRequests(pb.ListRequestsRequest_SCOPE_UNSPECIFIED)
	if err != nil {
		return err
	}
	slices.Reverse(requests.Items)
	slices.SortStableFunc(grants.Items, func(a, b *pb.Grant) int { return a.GetExpiresAt().AsTime().Compare(b.GetExpiresAt().AsTime()) })
	return p.renderResult("access", map[string]any{"Grants": grants, "Requests": requests}, nil)
}

func showApprovals(p *page) error {
	requests, err := p.listRequests(pb.ListRequestsRequest_APPROVABLE)
	if err != nil {
		return err
	}
	return p.renderResult("approvals", requests, nil)
}

func (p *page) listRequests(scope pb.ListRequestsRequest_Scope) (list[*pb.AccessRequest], error) {
	return fetchList("", maxListedCount, func(pageToken string, pageSize uint32) ([]*pb.AccessRequest, string, error) {
		response, err := p.elevation.ListRequests(p.request.Context(), &pb.ListRequestsRequest{Scope: scope, PageToken: pageToken, PageSize: pageSize})
		return response.GetRequests(), response.GetNextPageToken(), err
	})
}

func showEntitlements(p *page) error { return p.renderEntitlements(nil) }

// renderEntitlements shows what the caller may request, with the form of the selected entitlement.
func (p *page) renderEntitlements(requestError error) error {
	entitlements, err := fetchList("", maxListedCount, func(pageToken string, pageSize uint32) ([]*pb.Entitlement, string, error) {
		response, err := p.elevation.ListEntitlements(p.request.Context(),
			&pb.ListEntitlementsRequest{Scope: pb.ListEntitlementsRequest_REQUESTABLE, PageToken: pageToken, PageSize: pageSize})
		return response.GetEntitlements(), response.GetNextPageToken(), err
	})
	if err != nil {
		return errors.Join(requestError, err)
	}
	view := struct {
		list[*pb.Entitlement]
		Selected    *pb.Entitlement
		OperationID string
	}{list: entitlements, OperationID: p.NewOperationID()}
	for _, entitlement := range entitlements.Items {
		if name := p.GetField("entitlement"); name == entitlement.GetEntitlementId() || name == entitlement.GetName() {
			view.Selected = entitlement
		}
	}
	if failure := apierror.From(requestError); failure != nil && failure.IsRetryable() {
		view.OperationID = p.GetField("operation_id") // The request may have taken effect.
	}
	return p.renderResult("request", view, requestError)
}

func requestAccess(p *page) error {
	request := &pb.RequestAccessRequest{
		Entitlement: p.GetField("entitlement"), Resource: p.GetField("resource"),
		Actions: splitList(p.GetField("actions")), Justification: p.GetField("justification"),
	}
	if text := p.GetField("ttl"); text != "" {
		ttl, err := duration.Parse(text)
		if err != nil {
			return p.renderEntitlements(apierror.NewInvalid("ttl", "%v", err))
		}
		request.Ttl = durationpb.New(ttl)
	}
	var result *pb.WriteResult
	err := p.runWrite(func(operationID string) (_ *pb.WriteResult, err error) {
		request.OperationId = operationID
		result, err = p.elevation.RequestAccess(p.request.Context(), request)
		return result, err
	})
	switch {
	case err != nil:
		return p.renderEntitlements(err)
	case result.GetGrant() != nil:
		p.redirectWithNotice("", "granted")
	default:
		p.redirectWithNotice("", "requested")
	}
	return nil
}

// reviewMethod is ApproveRequest, DenyRequest or CancelRequest.
type reviewMethod func(pb.ElevationServiceClient, context.Context, *pb.ReviewRequest, ...grpc.CallOption) (*pb.WriteResult, error)

func reviewRequest(method reviewMethod, nextPath, noticeKey string) pageHandler {
	return func(p *page) error {
		err := p.runWrite(func(operationID string) (*pb.WriteResult, error) {
			return method(p.elevation, p.request.Context(), &pb.ReviewRequest{OperationId: operationID, RequestId: p.request.PathValue("id"), Reason: p.GetField("reason")})
		})
		if err == nil {
			p.redirectWithNotice(nextPath, noticeKey)
		}
		return err
	}
}
