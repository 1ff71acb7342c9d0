package queries

import (
	"cmp"
	"iter"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/validation"
	"polaris.example/grantd/internal/wire"
)

// addMembershipEnd sets membership_expires_at, in memory.
func (r *Reader) addMembershipEnd(q entity.Request) {
	if q.GetState() == pb.AccessRequest_PENDING {
		if end := r.view.Requests.GetMembershipEnd(q); end < r.summary.Floor.Add(q.Ttl.AsDuration()) {
			q.MembershipExpiresAt = end.ToProto()
		}
	}
}

// hideLostActions leaves a pending request, in memory, only the actions that an approval would grant.
// One that has lost all keeps them: its approval is refused, and a repetition without actions would ask for everything.
func hideLostActions(r *Reader, q entity.Request) {
	if q.GetState() == pb.AccessRequest_PENDING {
		source, _ := r.summary.FindEntitlement(q.EntitlementId)
		if remaining := r.view.Requests.ListRemainingActions(q, source); len(remaining) > 0 {
			q.Actions = remaining
		}
	}
}

func (r *Reader) hideVoidApprovals(q entity.Request) {
	if q.GetState() == pb.AccessRequest_PENDING {
		r.view.Requests.DropVoidApprovals(q)
	}
}

// GetRequest returns one access request.
func (r *Reader) GetRequest(caller *wire.Caller, request *pb.GetRequestRequest) (*pb.GetRequestResponse, error) {
	found, refusal := r.view.Requests.FindVisibleRequest(caller, request.GetRequestId())
	r.hideVoidApprovals(found)
	hideLostActions(r, found)
	r.addMembershipEnd(found)
	if err := r.finishQuery(r.summary.Index, refusal); err != nil {
		return nil, err
	}
	return &pb.GetRequestResponse{Request: r.visibility.redactRequest(caller, found)}, nil
}

// ListRequests returns one page of access requests in creation order.
func (r *Reader) ListRequests(caller *wire.Caller, request *pb.ListRequestsRequest) (*pb.ListRequestsResponse, error) {
	result, refusal := newPage[*pb.AccessRequest](request.GetPageSize())
	var after model.ID
	if refusal == nil && request.GetPageToken() != "" {
		after, refusal = validation.ParseRequestID("page_token", request.GetPageToken())
	}
	if request.GetScope() == pb.ListRequestsRequest_ALL {
		refusal = cmp.Or(refusal, r.summary.Access.AuthorizeAnywhere(caller, access.ListAnyRequests))
		if request.GetSubject() != "" {
			refusal = apierror.NewInvalid("subject", "cannot be combined with the scope ALL")
		}
	}
	listed, denial := r.visibility.resolveListedCaller(caller, "subject", request.GetSubject())
	if refusal = cmp.Or(refusal, denial); refusal != nil {
		return nil, r.finishQuery(0, refusal)
	}

	candidates, isInScope := r.selectRequests(listed, request.GetScope(), after)
	for id := range candidates {
		q, exists := r.view.Requests.FindRequest(id)
		r.hideVoidApprovals(q)
		hideLostActions(r, q)
		r.addMembershipEnd(q)
		if !result.addCandidate(r.visibility.redactRequest(caller, q), entity.RequestIDKind.FormatID(id), exists && isInScope(q)) {
			break
		}
	}
	return &pb.ListRequestsResponse{Requests: result.items, NextPageToken: result.nextToken}, r.finishQuery(r.summary.Index, nil)
}

// selectRequests returns a superset of the IDs above after that are in scope, and the exact test.
func (r *Reader) selectRequests(
	caller *wire.Caller,
	scope pb.ListRequestsRequest_Scope,
	after model.ID,
) (iter.Seq[model.ID], func(entity.Request) bool) {
	subject, floor := caller.GetSubject(), r.summary.Floor
	switch scope {
	case pb.ListRequestsRequest_APPROVABLE:
		return r.view.Listings.MergeListing(
				r.view.Listings.ListBuckets(keyspace.GetLastEndedBucket(floor)),
				keyspace.PendingListing,
				after,
			), func(q entity.Request) bool {
				return q.State == pb.AccessRequest_PENDING && r.view.Requests.IsApprover(caller, q) &&
					!r.view.Requests.MayBeSamePerson(q.Requester, caller) && !r.view.Requests.IsApprovedByPerson(q, caller)
			}
	case pb.ListRequestsRequest_ALL:
		return r.view.Requests.WalkIDs(after), func(q entity.Request) bool { return r.view.Requests.IsAuditorOf(caller, q) }
	default:
		ended := keyspace.GetLastEndedBucket(floor.Add(-model.RetryWindow))
		return r.view.Listings.MergeListing(
			r.view.Listings.ListBuckets(ended),
			keyspace.NewListing(keyspace.ListingByRequester, subject),
			after,
		), func(q entity.Request) bool { return r.view.Requests.IsRequestedBy(q, subject) }
	}
}

// maxSavedMessageAge keeps a newly configured webhook from posting the break-glass access of long ago.
const maxSavedMessageAge = 7 * 24 * time.Hour

// ListUnnotifiedRequests returns the oldest requests of the webhook's queue for which isDue accepts the ID: at most limit
// with break_glass, and at most limit without. It authorizes nobody, and is not part of the API.
func (r *Reader) ListUnnotifiedRequests(limit int, isDue func(requestID string) bool) (requests []*pb.AccessRequest, _ error) {
	countsByBreakGlass := map[bool]int{}
	var previousID model.ID // A requeued request is in two buckets.
	for id := range r.view.Listings.MergeListing(r.view.Listings.ListSearchedBuckets(true), keyspace.UnnotifiedListing, model.ID{}) {
		if id == previousID || !isDue(entity.RequestIDKind.FormatID(id)) {
			continue
		}
		previousID = id
		q, exists := r.view.Requests.FindRequest(id)
		if exists && q.NotifiedAt == nil && q.NeedsNotification() && countsByBreakGlass[q.BreakGlass] < limit {
			countsByBreakGlass[q.BreakGlass]++
			requests = append(requests, q.AccessRequest)
		}
	}
	for _, saved := range r.view.Requests.ListSavedMessages() {
		if countsByBreakGlass[true] == limit || !isDue(saved.RequestId) ||
			model.TimeFromProto(saved.ExpiresAt) <= r.summary.Floor.Add(-maxSavedMessageAge) {
			continue
		}
		id, _ := entity.RequestIDKind.ParseID(saved.RequestId)
		if _, exists := r.view.Requests.FindRequest(id); !exists {
			countsByBreakGlass[true]++
			saved.State, requests = pb.AccessRequest_EXPIRED, append(requests, saved)
		}
	}
	return requests, r.finishQuery(r.summary.Index, nil)
}

// ListUnnotifiedOutcomes is ListUnnotifiedRequests for the requests that are no longer pending, and whose outcome has not been delivered.
func (r *Reader) ListUnnotifiedOutcomes(limit int, isDue func(requestID string) bool) (requests []*pb.AccessRequest, _ error) {
	for id := range r.view.Listings.MergeListing(r.view.Listings.ListSearchedBuckets(true), keyspace.UnnotifiedOutcomeListing, model.ID{}) {
		if len(requests) == limit {
			break
		}
		q, exists := r.view.Requests.FindRequest(id)
		if exists && q.State != pb.AccessRequest_PENDING && q.OutcomeNotifiedAt == nil && isDue(q.RequestId) {
			requests = append(requests, entity.HideSuspensionReason(q.AccessRequest))
		}
	}
	return requests, r.finishQuery(r.summary.Index, nil)
}
