package state

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

// An extension is a request of its own, with its own approvals. Granting it renews
// the grants of the extended request, which keep their IDs, and moves them to it.

func (t requestTable) findExtendedRequest(q storedRequest) (storedRequest, bool) {
	if q.ExtendedRequestId == "" {
		return storedRequest{}, false
	}
	id, _ := requestIDKind.parseID(q.ExtendedRequestId)
	return t.findRequest(id)
}

// getExtensionDeadline returns the time from which q can no longer renew the grants
// that it extends: 0 if they have ended, and maxGrantTime if q is not an extension.
func (t requestTable) getExtensionDeadline(q storedRequest) model.Time {
	switch extended, _ := t.findExtendedRequest(q); {
	case q.ExtendedRequestId == "":
		return maxGrantTime
	case extended.GetState() == pb.AccessRequest_ACTIVE:
		return model.TimeFromProto(extended.ExpiresAt).Add(-minRenewalMargin)
	default:
		return 0
	}
}

// isSuperseded reports whether q is an extension of a request that another one has extended.
func (t requestTable) isSuperseded(q storedRequest) bool {
	extended, _ := t.findExtendedRequest(q)
	return extended.GetState() == pb.AccessRequest_EXTENDED
}

// findActiveExtension returns the request that now has the grants of q, after any number of extensions.
func (t requestTable) findActiveExtension(q storedRequest) (latest storedRequest, isActive bool) {
	if g, exists := t.grants.findGrant(q.getGrantID()); exists {
		latest, _ = t.findRequestOfGrant(g)
	}
	return latest, latest.GetState() == pb.AccessRequest_ACTIVE
}

// linkExtension makes the new request q an extension, in memory. Its grants keep the memberships that they end with.
func (w requestWriter) linkExtension(q, extended storedRequest, source entitlement) *apierror.Error {
	newRefusal := func(format string, arguments ...any) *apierror.Error {
		return apierror.NewForField(apierror.FailedPrecondition, earlierRequestField, format+"; repeat the request instead", arguments...)
	}
	isEligibleAsBefore := q.StoredGroup == "" || slices.Contains(source.Requesters.StoredGroups, extended.StoredGroup)
	q.ExtendedRequestId, q.StoredGroup, q.stored.PathKeys = extended.RequestId, extended.StoredGroup, extended.stored.PathKeys
	switch end := model.TimeFromProto(extended.ExpiresAt); {
	case extended.State != pb.AccessRequest_ACTIVE:
		return newRefusal("request %s is %s, expected ACTIVE", extended.RequestId, extended.State)
	case w.requests.getExtensionDeadline(q) <= w.interval.Latest:
		return newRefusal("request %s expires at %s, and an extension must precede that by %s", extended.RequestId, end, minRenewalMargin)
	case !isEligibleAsBefore:
		return newRefusal("%s is now a requester through a stored group on which request %s does not depend",
			model.Quote(q.Requester), extended.RequestId)
	case w.requests.getMembershipEnd(q) <= end:
		return newRefusal("request %s ends with a membership of group %s at %s", extended.RequestId, model.Quote(q.StoredGroup), end)
	case w.summary.Floor.Add(q.Ttl.AsDuration()) <= end:
		return apierror.NewForField(apierror.FailedPrecondition, "ttl",
			"%s from now is not after the present end %s, so it would extend nothing", q.Ttl.AsDuration(), end)
	}
	return nil
}

func (w requestWriter) extendGrants(q, extended storedRequest, expiresAt model.Time) (grants []storedGrant) {
	for _, id := range extended.listGrantIDs() {
		g, _ := w.grants.findGrant(id)
		g.RequestKey, g.BreakGlass = q.id.AppendKey(nil), g.BreakGlass || q.BreakGlass
		// A restore can have lowered the floor since the request.
		w.grantWriter.renewRecord(g, max(expiresAt, g.getValidity().expiresAt))
		grants = append(grants, g)
	}
	extended.State, extended.ExtensionRequestId = pb.AccessRequest_EXTENDED, q.RequestId
	w.putValue(newRequestKey(extended.id), extended.stored)
	grants[0].fillChange(w.change, pb.Change_GRANT_RENEWED)
	return grants
}
