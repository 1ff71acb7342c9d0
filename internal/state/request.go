package state

import (
	"cmp"
	"iter"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/wire"
)

const requestIDField = "request_id"

// pendingListing has the requests that no write has granted or closed.
var pendingListing = newListing(listingByPending, "")

// storedRequest is an access request whose state is current as of a summary.
type storedRequest struct {
	id model.ID
	*pb.AccessRequest
	// stored contains AccessRequest.
	stored *wire.StoredRequest
}

// getBucket returns the bucket of the latest end that the request's grant can have.
func (q storedRequest) getBucket() bucket {
	latestStart := model.TimeFromProto(cmp.Or(q.ApprovalDeadline, q.CreatedAt))
	return chooseBucket(model.TimeFromProto(q.CreatedAt), latestStart.Add(q.Ttl.AsDuration()))
}

// getGrantID returns the zero ID until the request is granted.
func (q storedRequest) getGrantID() model.ID {
	id, _ := grantIDKind.parseID(q.GrantId)
	return id
}

func (q storedRequest) toChange() *pb.Change {
	return &pb.Change{
		Subject: q.Requester, Resource: q.Resource, HasWildcards: q.HasWildcards, Actions: q.Actions,
		EntitlementId: q.EntitlementId, RequestId: q.RequestId, BreakGlass: q.BreakGlass,
	}
}

func parseRequestID(field, text string) (model.ID, *apierror.Error) {
	id, isValid := requestIDKind.parseID(text)
	if !isValid {
		return id, apierror.NewInvalid(field, "%s is not a request ID such as r_00000000002a0000c0ffee42", model.Quote(text))
	}
	return id, nil
}

// requestTable reads access requests.
type requestTable struct{ *storeReader }

// findRequest decides existence by the floor, whether or not reclamation has run.
func (t requestTable) findRequest(id model.ID) (storedRequest, bool) {
	stored := &wire.StoredRequest{}
	if !t.getValue(newRequestKey(id), stored) {
		return storedRequest{}, false
	}
	q := storedRequest{id, stored.GetRequest(), stored}
	if model.TimeFromProto(cmp.Or(q.ExpiresAt, q.ApprovalDeadline)) <= t.summary.Floor.Add(-model.RetryWindow) {
		return storedRequest{}, false
	}
	q.State = t.resolveState(q)
	return q, true
}

// resolveState applies the endings that no write stores in the request: time, and revocations.
func (t requestTable) resolveState(q storedRequest) pb.AccessRequest_State {
	isPending, isActive := q.State == pb.AccessRequest_PENDING, q.State == pb.AccessRequest_ACTIVE
	source, hasEntitlement := t.summary.entitlements.findEntitlement(q.EntitlementId)
	switch {
	case isPending && (!hasEntitlement || q.EntitlementRevision < source.NarrowedRevision),
		isActive && t.grants.getRevokedIndex(q.getGrantID()) != 0:
		return pb.AccessRequest_REVOKED
	case isPending && model.TimeFromProto(q.ApprovalDeadline) <= t.summary.Floor:
		return pb.AccessRequest_TIMED_OUT
	case isPending && t.hasFormat3() && t.isSuperseded(q):
		return pb.AccessRequest_SUPERSEDED
	case isPending && min(t.getMembershipEnd(q), t.getExtensionDeadline(q)) <= t.summary.Floor:
		return pb.AccessRequest_REVOKED
	case isActive && model.TimeFromProto(q.ExpiresAt) <= t.summary.Floor:
		return pb.AccessRequest_EXPIRED
	default:
		return q.State
	}
}

func (t requestTable) isApprover(caller *wire.Caller, q storedRequest) bool {
	source, _ := t.summary.entitlements.findEntitlement(q.EntitlementId)
	return t.groups.isPrincipalAtFloor(source.GetApprovers(), caller)
}

// findVisibleRequest gives a caller that is not an auditor the same refusal for
// a missing request as for one that it may not see.
func (t requestTable) findVisibleRequest(caller *wire.Caller, text string) (storedRequest, *apierror.Error) {
	id, failure := parseRequestID(requestIDField, text)
	if failure != nil {
		return storedRequest{}, failure
	}
	q, exists := t.findRequest(id)
	subject, isAuditor := caller.GetSubject(), t.summary.Access.HasRole(caller, access.RoleAuditor)
	switch {
	case exists && (isAuditor || t.isRequestedBy(q, subject) || t.isApprovedBy(q, subject) || t.isApprover(caller, q)):
		return q, nil
	case isAuditor:
		failure = apierror.NewForField(apierror.NotFound, requestIDField, "request %s does not exist, or ended more than %s ago", text,
			model.RetryWindow)
	default:
		failure = apierror.NewForField(apierror.PermissionDenied, requestIDField,
			"request %s does not exist, or %s is neither its requester nor an approver", text, model.Quote(subject))
	}
	return storedRequest{}, failure
}

// listPendingRequests returns at most maxPendingRequestCount requests, oldest first.
func (t requestTable) listPendingRequests(subject string) []storedRequest {
	var candidates wire.StoredPendingRequests
	t.getValue(newPendingRequestsKey(subject), &candidates)
	var pending []storedRequest
	for _, key := range candidates.RequestKeys {
		if q, exists := t.findRequest(model.IDFromKey(key)); exists && q.State == pb.AccessRequest_PENDING {
			pending = append(pending, q)
		}
	}
	return pending
}

// hideSuspensionReason returns request without the reason for its requester's suspension, which is for auditors.
func hideSuspensionReason(request *pb.AccessRequest) *pb.AccessRequest {
	// Only a suspension gives a revoked request a closure.
	if request.GetState() == pb.AccessRequest_REVOKED && request.GetClosure() != nil {
		request = proto.CloneOf(request)
		request.Closure.Reason = ""
	}
	return request
}

// redactRequest returns what caller may read of a request that is visible to it.
func (r *Reader) redactRequest(caller *wire.Caller, q storedRequest) *pb.AccessRequest {
	if r.isAuditor(caller) {
		return q.AccessRequest
	}
	return hideSuspensionReason(q.AccessRequest)
}

// GetRequest returns one access request.
func (r *Reader) GetRequest(caller *wire.Caller, request *pb.GetRequestRequest) (*pb.GetRequestResponse, error) {
	found, refusal := r.requests.findVisibleRequest(caller, request.GetRequestId())
	if err := r.finishQuery(r.summary.Index, refusal); err != nil {
		return nil, err
	}
	return &pb.GetRequestResponse{Request: r.redactRequest(caller, found)}, nil
}

// ListRequests returns one page of access requests in creation order.
func (r *Reader) ListRequests(caller *wire.Caller, request *pb.ListRequestsRequest) (*pb.ListRequestsResponse, error) {
	result, refusal := newPage[*pb.AccessRequest](request.GetPageSize())
	var after model.ID
	if refusal == nil && request.GetPageToken() != "" {
		after, refusal = parseRequestID("page_token", request.GetPageToken())
	}
	if request.GetScope() == pb.ListRequestsRequest_ALL {
		refusal = cmp.Or(refusal, r.summary.Access.RequireRole(caller, access.RoleAuditor, "list all requests"))
		if request.GetSubject() != "" {
			refusal = apierror.NewInvalid("subject", "cannot be combined with the scope ALL")
		}
	}
	listed, denial := r.resolveListedCaller(caller, "subject", request.GetSubject())
	if refusal = cmp.Or(refusal, denial); refusal != nil {
		return nil, r.finishQuery(0, refusal)
	}

	candidates, isInScope := r.selectRequests(listed, request.GetScope(), after)
	for id := range candidates {
		q, exists := r.requests.findRequest(id)
		if !result.addCandidate(r.redactRequest(caller, q), requestIDKind.formatID(id), exists && isInScope(q)) {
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
) (iter.Seq[model.ID], func(storedRequest) bool) {
	subject, floor := caller.GetSubject(), r.summary.Floor
	switch scope {
	case pb.ListRequestsRequest_APPROVABLE:
		return r.listings.mergeListing(r.listings.listBuckets(getLastEndedBucket(floor)), pendingListing, after), func(q storedRequest) bool {
			return q.State == pb.AccessRequest_PENDING && q.Requester != subject &&
				!r.requests.isApprovedBy(q, subject) && r.requests.isApprover(caller, q)
		}
	case pb.ListRequestsRequest_ALL:
		return func(yield func(model.ID) bool) {
			r.scanRange(
				getKeyAfter(newRequestKey(after)),
				[]byte{prefixRequest + 1},
				func(key, _ []byte) bool { return yield(parseTrailingID(key)) },
			)
		}, func(storedRequest) bool { return true }
	default:
		ended := getLastEndedBucket(floor.Add(-model.RetryWindow))
		return r.listings.mergeListing(
			r.listings.listBuckets(ended),
			newListing(listingByRequester, subject),
			after,
		), func(q storedRequest) bool { return r.requests.isRequestedBy(q, subject) }
	}
}
