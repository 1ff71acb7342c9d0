package console

import (
	"context"
	"slices"
	"strconv"
	"time"

	"google.golang.org/grpc"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

// pendingCountTimeout keeps the navigation from delaying the cluster page when the quorum has just been lost.
const pendingCountTimeout = time.Second

// showAccess shows the caller's grants, and its requests with the newest first.
func showAccess(p *page) error {
	grants, err := p.records.listGrants(&pb.ListGrantsRequest{Subject: p.Caller.GetSubject()}, maxListedCount)
	if err != nil {
		return err
	}
	requests, err := searchList(p, p.records.newRequestFetcher(&pb.ListRequestsRequest{}), listRequestTexts)
	if err != nil {
		return err
	}
	memberships, err := fetchList(
		"",
		maxListedCount,
		p.records.newMembershipFetcher(&pb.ListMembershipsRequest{Subject: p.Caller.GetSubject()}),
	)
	if err != nil {
		return err
	}
	everyoneGrants, err := p.records.listGrants(&pb.ListGrantsRequest{Group: model.EveryoneGroup}, pageSize+1)
	if err != nil {
		return err
	}
	if len(everyoneGrants.Items) > pageSize {
		everyoneGrants = list[*pb.Grant]{everyoneGrants.Items[:pageSize], everyoneGrants.Items[pageSize].GetGrantId()}
	}
	for _, request := range requests.Items {
		p.requestsByID[request.GetRequestId()] = request
	}
	slices.Reverse(requests.Items)
	slices.SortStableFunc(grants.Items, func(a, b *pb.Grant) int { return a.GetExpiresAt().AsTime().Compare(b.GetExpiresAt().AsTime()) })
	return p.renderResult("access",
		map[string]any{"Grants": grants, "EveryoneGrants": everyoneGrants, "Requests": requests, "Memberships": memberships}, nil)
}

func showApprovals(p *page) error {
	requests, err := searchList(
		p,
		p.records.newRequestFetcher(&pb.ListRequestsRequest{Scope: pb.ListRequestsRequest_APPROVABLE}),
		listRequestTexts,
	)
	if err != nil {
		return err
	}
	return p.renderResult("approvals", requests, nil)
}

// showRequest is the target of the webhook's links.
func showRequest(p *page) error {
	request, err := p.records.getRequest(p.request.PathValue("id"))
	if err != nil {
		return err
	}
	return p.renderResult("access_request", request, nil)
}

// CanApprove returns false if the pending request is known not to wait for the caller, such as one of the same person.
func (p *page) CanApprove(request *pb.AccessRequest) bool {
	if p.Name == "approvals" {
		return true
	}
	matches, err := fetchMatches(p.records.newRequestFetcher(&pb.ListRequestsRequest{Scope: pb.ListRequestsRequest_APPROVABLE}),
		func(r *pb.AccessRequest) bool { return r.GetRequestId() == request.GetRequestId() })
	return err != nil || len(matches.Items) > 0 || matches.NextPageToken != ""
}

func listRequestTexts(request *pb.AccessRequest) []string {
	return append(listBundleTexts(request),
		request.GetRequestId(), request.GetRequester(), request.GetEntitlementName(), request.GetJustification(), formatName(request.GetState()))
}

func (r recordReader) newRequestFetcher(filter *pb.ListRequestsRequest) pageFetcher[*pb.AccessRequest] {
	return func(pageToken string, pageSize uint32) ([]*pb.AccessRequest, string, error) {
		filter.PageToken, filter.PageSize = pageToken, pageSize
		response, err := r.elevation.ListRequests(r.request.Context(), filter)
		return response.GetRequests(), response.GetNextPageToken(), err
	}
}

// FormatPendingCount returns the number of requests that wait for the caller, or "" if that is 0 or unknown.
func (p *page) FormatPendingCount() string {
	const maxCount = 99
	if !p.Status.GetReady() {
		return ""
	}
	ctx, cancel := context.WithTimeout(p.request.Context(), pendingCountTimeout)
	defer cancel()
	response, _ := p.elevation.ListRequests(ctx, &pb.ListRequestsRequest{Scope: pb.ListRequestsRequest_APPROVABLE, PageSize: maxCount})
	switch count := len(response.GetRequests()); {
	case count == 0:
		return ""
	case response.GetNextPageToken() != "":
		return strconv.Itoa(count) + "+"
	default:
		return strconv.Itoa(count)
	}
}

func (r recordReader) getRequest(requestID string) (*pb.AccessRequest, error) {
	response, err := r.elevation.GetRequest(r.request.Context(), &pb.GetRequestRequest{RequestId: requestID})
	return response.GetRequest(), err
}

// IsBreakGlass reports whether a break-glass request that the caller may see has created or extended g.
func (p *page) IsBreakGlass(g *pb.Grant) bool {
	for requestID := g.GetRequestId(); requestID != ""; requestID = p.requestsByID[requestID].GetExtendedRequestId() {
		if _, isKnown := p.requestsByID[requestID]; !isKnown {
			p.requestsByID[requestID], _ = p.records.getRequest(requestID)
		}
		if p.requestsByID[requestID].GetBreakGlass() {
			return true
		}
	}
	return false
}

// DescribePendingEnd names the cause that revoked request before it was granted. No audit event names such a request.
func (p *page) DescribePendingEnd(request *pb.AccessRequest) string {
	switch current, err := p.records.findEntitlement(request.GetEntitlementId(), pb.ListEntitlementsRequest_REQUESTABLE); {
	case isNotFound(err):
		return "Its entitlement was revoked, or you are no longer one of its requesters."
	case err != nil:
		return ""
	case current.GetNarrowedRevision() <= request.GetEntitlementRevision():
		return "Your membership or the access that it extends has ended."
	case current.GetNarrowedRevision() == current.GetRevision():
		return "Its entitlement was narrowed by " + escapeInvisible(current.GetUpdater()) + "."
	default:
		return "Its entitlement was narrowed."
	}
}

// reviewMethod is ApproveRequest, DenyRequest or CancelRequest.
type reviewMethod func(pb.ElevationServiceClient, context.Context, *pb.ReviewRequest, ...grpc.CallOption) (*pb.WriteResult, error)

// runReview succeeds if the request already has the caller's review, so that a second click does not report the first as refused.
func (p *page) runReview(
	method reviewMethod,
	operationID string,
	listReviews func(*pb.AccessRequest) []*pb.Review,
) (*pb.WriteResult, error) {
	review := &pb.ReviewRequest{OperationId: operationID, RequestId: p.request.PathValue("id"), Reason: p.getReason()}
	result, err := method(p.elevation, p.request.Context(), review)
	if err != nil && apierror.From(err).Reason == apierror.FailedPrecondition {
		request, _ := p.records.getRequest(review.RequestId)
		if slices.ContainsFunc(listReviews(request), func(r *pb.Review) bool { return r.GetSubject() == p.Caller.GetSubject() }) {
			return &pb.WriteResult{Request: request}, nil
		}
	}
	return result, err
}

// The approvals page has its own forms for these two. They are shown by themselves after a failure or a new sign-in.
var (
	approvalForm = formHandler{
		namesTarget: true, describeOutcome: describeApprovalOutcome,
		describeForm: func(p *page) (*form, error) {
			return p.forms.describeReview(&form{Title: "Approve this request?", SubmitLabel: "Approve"})
		},
		runWrite: func(p *page, operationID string) (*pb.WriteResult, error) {
			return p.runReview(pb.ElevationServiceClient.ApproveRequest, operationID, (*pb.AccessRequest).GetApprovals)
		},
	}
	denialForm = formHandler{
		isRemoval: true, summary: "Request denied.",
		describeForm: func(p *page) (*form, error) {
			return p.forms.describeReview(&form{Title: "Deny this request?", SubmitLabel: "Deny"})
		},
		runWrite: func(p *page, operationID string) (*pb.WriteResult, error) {
			return p.runReview(pb.ElevationServiceClient.DenyRequest, operationID, listDenials)
		},
	}
)

func describeApprovalOutcome(p *page, result *pb.WriteResult) (notice, error) {
	hasOtherComment := func(r *pb.Review) bool {
		return r.GetSubject() == p.Caller.GetSubject() && r.GetReason() != p.getReason()
	}
	if request := result.GetRequest(); p.getReason() != "" && slices.ContainsFunc(request.GetApprovals(), hasOtherComment) {
		return notice{"You had already approved the request, so this comment was not recorded. It is " + formatName(request.GetState()) + ".",
			true}, nil
	}
	switch request := result.GetRequest(); request.GetState() {
	case pb.AccessRequest_ACTIVE:
		return notice{Text: "Request approved."}, nil
	case pb.AccessRequest_PENDING:
		missingCount := int(request.GetRequiredApprovals()) - len(request.GetApprovals())
		return notice{Text: "You have approved the request. It needs " + formatCount(missingCount, "more approval") + "."}, nil
	default:
		return notice{"You had already approved the request, and it is now " + formatName(request.GetState()) + ".", true}, nil
	}
}

func listDenials(request *pb.AccessRequest) []*pb.Review {
	if request.GetState() != pb.AccessRequest_DENIED {
		return nil
	}
	return []*pb.Review{request.GetClosure()}
}

// pendingExtensionField marks a cancellation form that showed a pending extension.
const pendingExtensionField = "pending_extension"

var cancellationForm = formHandler{
	isRemoval: true,
	describeForm: func(p *page) (*form, error) {
		view, err := p.forms.describeReview(&form{
			Title: "Cancel this request?", Description: "If it has been granted, the access ends too.", SubmitLabel: "Cancel request",
		})
		if view.Request.GetState() == pb.AccessRequest_ACTIVE {
			view.Title, view.Description = "Release this access?", "The grants of this request end now. This cannot be undone."
			view.SubmitLabel = "Release"
		} else if view.Request.GetState() == pb.AccessRequest_PENDING && view.Request.GetExtendedRequestId() != "" {
			view.Description = "The running access keeps its present end, unless the extension is approved at this very moment. Then all of it ends."
			view.Inputs = append(view.Inputs, newHiddenInput(pendingExtensionField, "on"))
		}
		return view, err
	},
	runWrite: func(p *page, operationID string) (*pb.WriteResult, error) {
		if p.GetField(pendingExtensionField) != "" {
			if request, _ := p.records.getRequest(
				p.request.PathValue("id"),
			); request.GetGrantId() != "" &&
				p.records.findRunningRequest(request) != nil {
				return nil, apierror.New(apierror.FailedPrecondition,
					"The extension was approved while the form was open. Nothing was changed. Send the form again to end the whole access.")
			}
		}
		return p.elevation.CancelRequest(p.request.Context(),
			&pb.ReviewRequest{OperationId: operationID, RequestId: p.request.PathValue("id"), Reason: p.getReason()})
	},
	describeOutcome: func(p *page, result *pb.WriteResult) (notice, error) {
		switch state := result.GetRequest().GetState(); state {
		case pb.AccessRequest_RELEASED:
			return p.describeRelease(result.GetRequest()), nil
		case pb.AccessRequest_CANCELED:
			return notice{Text: "Request canceled."}, nil
		default:
			return notice{"The request had already ended as " + formatName(state) + ".", true}, nil
		}
	},
}

func (b formBuilder) describeReview(view *form) (_ *form, err error) {
	view.Inputs = []input{reasonInput}
	view.Request, err = b.records.getRequest(b.request.PathValue("id"))
	return view, err
}
