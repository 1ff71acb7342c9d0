package elevation

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
)

// linkExtension makes the new request q an extension, in memory. Its grants keep the memberships that they end with.
func linkExtension(e *execution.Context, q, extended entity.Request, source entity.Entitlement) *apierror.Error {
	newRefusal := func(format string, arguments ...any) *apierror.Error {
		return apierror.NewForField(apierror.FailedPrecondition, earlierRequestField, format+"; repeat the request instead", arguments...)
	}
	isEligibleAsBefore := q.StoredGroup == "" || slices.Contains(source.Requesters.StoredGroups, extended.StoredGroup)
	q.ExtendedRequestId = extended.RequestId
	q.StoredGroup = extended.StoredGroup
	q.Stored.PathKeys, q.Stored.HasReplaceablePath = extended.Stored.PathKeys, extended.Stored.HasReplaceablePath
	switch end := model.TimeFromProto(extended.ExpiresAt); {
	case extended.State != pb.AccessRequest_ACTIVE:
		return newRefusal("request %s is %s, expected ACTIVE", extended.RequestId, extended.State)
	case e.Requests.GetExtensionDeadline(q) <= e.Interval.Latest:
		return newRefusal("request %s expires at %s, and an extension must precede that by %s", extended.RequestId, end, entity.MinRenewalMargin)
	case !isEligibleAsBefore:
		return newRefusal("%s is now a requester through a stored group on which request %s does not depend",
			model.Quote(q.Requester), extended.RequestId)
	case e.Requests.GetMembershipEnd(q) <= end:
		return newRefusal("request %s ends with a membership of group %s at %s", extended.RequestId, model.Quote(q.StoredGroup), end)
	case e.Summary.Floor.Add(q.Ttl.AsDuration()) <= end:
		return apierror.NewForField(apierror.FailedPrecondition, "ttl",
			"%s from now is not after the present end %s, so it would extend nothing", q.Ttl.AsDuration(), end)
	}
	if e.HasRule(migration.RemovedActionsStayRemoved) {
		if lost := e.Graph.FindLostAction(extended.ParseGrantID(), q.Actions, e.Summary.GetHorizon()); lost >= 0 {
			return newRefusal("request %s lost %s when it was removed from an action set", extended.RequestId, model.Quote(q.Actions[lost]))
		}
	}
	return nil
}

func extendGrants(e *execution.Context, q, extended entity.Request, expiresAt model.Time) (grants []entity.Grant) {
	for _, id := range extended.ListGrantIDs() {
		g, _ := e.Grants.FindGrant(id)
		g.RequestKey, g.BreakGlass = q.ID.AppendKey(nil), g.BreakGlass || q.BreakGlass
		// A restore can have lowered the floor since the request.
		e.Grants.RenewRecord(g, max(expiresAt, g.GetValidity().ExpiresAt))
		grants = append(grants, g)
	}
	extended.State, extended.ExtensionRequestId = pb.AccessRequest_EXTENDED, q.RequestId
	extended.Stored.IsRetainedWithGrant = e.HasRule(migration.ExtendedRequestsAreRetained)
	e.Requests.PutRequest(extended)
	requeueEarlierRequests(e, q, extended, keyspace.Bucket(grants[0].Bucket))
	grants[0].FillChange(e.Change, pb.Change_GRANT_RENEWED)
	return grants
}

// findUnextendedAccess returns the active request whose grants q asked to extend, if q was not granted.
// A repetition of q extends those, because second grants would outlive their release.
func findUnextendedAccess(e *execution.Context, q entity.Request) (running entity.Request, isRunning bool) {
	if q.GetExtendedRequestId() == "" || q.GrantId != "" {
		return entity.Request{}, false
	}
	extended, exists := e.Requests.FindExtendedRequest(q)
	if !exists {
		return entity.Request{}, false
	}
	return e.Requests.FindActiveExtension(extended)
}
