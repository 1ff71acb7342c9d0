package state

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
)

// unnotifiedListing is a transactional outbox: the requests whose webhook has no recorded delivery.
// Apply fills it whether or not a node has a webhook. An entry is reclaimed with its request.
var unnotifiedListing = newListing(listingOfUnnotified, "")

// needsNotification is false once approvers can do nothing about q, except for break-glass.
func (q storedRequest) needsNotification() bool {
	return q.State == pb.AccessRequest_PENDING || q.BreakGlass
}

func (w requestWriter) enqueueNotification(q storedRequest) {
	if w.hasFormat2() && q.needsNotification() {
		w.putKey(newListingKey(q.getBucket(), unnotifiedListing, q.id))
	}
}

// ListUnnotifiedRequests returns the oldest requests of the webhook's queue for which isDue accepts the ID: at most limit
// with break_glass, and at most limit without. It authorizes nobody, and is not part of the API.
func (r *Reader) ListUnnotifiedRequests(limit int, isDue func(requestID string) bool) (requests []*pb.AccessRequest, _ error) {
	countsByBreakGlass := map[bool]int{}
	for id := range r.listings.mergeListing(r.listings.listSearchedBuckets(true), unnotifiedListing, model.ID{}) {
		if !isDue(requestIDKind.formatID(id)) {
			continue
		}
		if q, exists := r.requests.findRequest(id); exists && q.needsNotification() && countsByBreakGlass[q.BreakGlass] < limit {
			countsByBreakGlass[q.BreakGlass]++
			requests = append(requests, q.AccessRequest)
		}
	}
	return requests, r.finishQuery(r.summary.Index, nil)
}

type recordNotificationOperation struct{ *pb.RecordNotificationRequest }

func (o recordNotificationOperation) validate() *apierror.Error {
	_, failure := parseRequestID(requestIDField, o.GetRequestId())
	return failure
}

func (o recordNotificationOperation) execute(e *execution) *apierror.Error {
	if refusal := e.summary.Access.RequireRole(e.caller, access.RoleAdmin, "record a notification"); refusal != nil && !e.caller.GetIsNode() {
		return refusal
	}
	id, _ := requestIDKind.parseID(o.RequestId)
	q, exists := e.requests.findRequest(id)
	if !exists {
		return apierror.NewForField(apierror.NotFound, requestIDField,
			"request %s does not exist, or ended more than %s ago", o.RequestId, model.RetryWindow)
	}
	e.change.RequestId, e.change.EntitlementId = q.RequestId, q.EntitlementId
	if e.hasNoEffect = q.NotifiedAt != nil; !e.hasNoEffect {
		q.NotifiedAt = e.summary.Floor.ToProto()
		e.deleteKey(newListingKey(q.getBucket(), unnotifiedListing, q.id))
		e.putValue(newRequestKey(q.id), q.stored)
	}
	return nil
}
