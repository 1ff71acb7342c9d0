package elevation

import (
	"iter"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/state/writes/grants"
	"polaris.example/grantd/internal/wire"
)

const (
	requesterRemovalReason = "no longer a requester of the entitlement"
	// maxExaminedRequestCount bounds the work of an update that removes requesters, and maxEndedRequestBytes its audit events.
	maxExaminedRequestCount = 20_000
	maxEndedRequestBytes    = 2 << 20
	// The searches of groupsPerRequest stored groups count as one more examined request.
	groupsPerRequest = 16
)

// recordRequesterGroups keeps the credential groups that make the caller a requester, which a later update cannot look up.
func recordRequesterGroups(e *execution.Context, q entity.Request, source entity.Entitlement) {
	if e.HasRule(migration.RemovedRequestersLoseAccess) {
		isUnlisted := func(group string) bool { return !entity.ContainsSorted(source.Requesters.GetGroups(), group) }
		q.Stored.RequesterGroups = &pb.Principals{Groups: slices.DeleteFunc(slices.Clone(e.Caller.GetGroups()), isUnlisted)}
	}
}

// endedRequest is an active request whose requester stays eligible only until expiresAt, which is 0 if it no longer is.
type endedRequest struct {
	entity.Request
	expiresAt model.Time
}

// listRequestsOfRemovedRequesters returns the active requests under source whose requesters are not among remaining until their end.
// It also returns the dependencies of those that only another stored group keeps.
func listRequestsOfRemovedRequesters(
	e *execution.Context, source entity.Entitlement, remaining *pb.Principals,
) (ended []endedRequest, dependencies tables.DependencyShards, refusal *apierror.Error) {
	if !e.HasRule(migration.RemovedRequestersLoseAccess) || entity.CoversPrincipals(remaining, source.Requesters) {
		return nil, nil, nil
	}
	dependencies = tables.DependencyShards{}
	examinedCount, endedBytes := 0, 0
	for q := range walkAffectedRequests(e, source, remaining) {
		if q.State != pb.AccessRequest_ACTIVE || q.EntitlementId != source.EntitlementId {
			continue
		}
		examinedCount += 1 + len(remaining.GetStoredGroups())/groupsPerRequest
		e.CountExpansionSteps(1)
		newPath, isRemaining := matchRemainingRequester(e, q, remaining)
		if !isRemaining || len(newPath.Memberships) > 0 && newPath.ExpiresAt < model.TimeFromProto(q.ExpiresAt) {
			ended = append(ended, endedRequest{q, newPath.ExpiresAt})
		}
		if !isRemaining || len(newPath.Memberships) > 0 {
			endedBytes += q.SizeVT()
		}
		if examinedCount > maxExaminedRequestCount || endedBytes > maxEndedRequestBytes || !e.AddDependencies(dependencies, q, newPath) {
			return nil, nil, apierror.NewForField(apierror.LimitExceeded, "entitlement.requesters",
				"the removal would examine more than %d active requests, or end or move to another group more than about %d bytes of them; "+
					"remove fewer requesters at a time, or revoke the entitlement and create another",
				maxExaminedRequestCount, maxEndedRequestBytes)
		}
	}
	return ended, dependencies, nil
}

// walkAffectedRequests yields, once each, the requests of the removed subjects or, if a group is removed, all under source.
func walkAffectedRequests(e *execution.Context, source entity.Entitlement, remaining *pb.Principals) iter.Seq[entity.Request] {
	previous := source.Requesters
	return func(yield func(entity.Request) bool) {
		if entity.CoversPrincipals(remaining, &pb.Principals{Groups: previous.GetGroups(), StoredGroups: previous.GetStoredGroups()}) {
			removed := slices.DeleteFunc(slices.Clone(previous.GetSubjects()), func(subject string) bool {
				return entity.ContainsSorted(remaining.GetSubjects(), subject)
			})
			for _, id := range e.ListUnexpiredIDs(keyspace.NewListings(keyspace.ListingByRequester, removed)...) {
				if q, exists := e.Requests.FindRequest(id); exists && !yield(q) {
					return
				}
			}
			return
		}
		for _, id := range e.ListUnexpiredIDs(keyspace.NewListing(keyspace.ListingByParent, source.ID.String())) {
			if g, exists := e.Grants.FindGrant(id); exists {
				if q, exists := e.Requests.FindRequestOfGrant(g); exists && q.ParseGrantID() == id && !yield(q) {
					return
				}
			}
		}
	}
}

// matchRemainingRequester returns a path if q remains only through a stored group on which it does not depend.
// Unless the path of q is replaceable, the new one must last as long as q.
// A request from before Format4, whose credential groups are unknown, is assumed to have had all of them.
func matchRemainingRequester(e *execution.Context, q entity.Request, remaining *pb.Principals) (newPath model.Path, isRemaining bool) {
	requester := &wire.Caller{Subject: q.Requester, Groups: remaining.GetGroups()}
	if q.Stored.RequesterGroups != nil {
		requester.Groups = q.Stored.RequesterGroups.Groups
	}
	if entity.IncludesCaller(remaining, requester) || slices.Contains(remaining.GetStoredGroups(), q.StoredGroup) {
		return model.Path{}, true
	}
	match, isMatch := e.Groups.MatchPrincipal(remaining, requester, model.Interval{Earliest: e.Summary.Floor, Latest: e.Summary.Floor})
	if !isMatch || !q.Stored.HasReplaceablePath && match.Path.ExpiresAt < model.TimeFromProto(q.ExpiresAt) {
		return model.Path{}, false
	}
	return match.Path, true
}

func endRequests(e *execution.Context, requests []endedRequest) {
	for _, q := range requests {
		if q.expiresAt != 0 {
			grants.ShortenRequest(e, q.Request, q.expiresAt)
			continue
		}
		revoked, _ := e.Grants.FindGrant(q.ParseGrantID())
		request := &pb.RevokeRequest{GrantId: q.GrantId, Reason: requesterRemovalReason}
		e.RecordDerivedWrite(&pb.Write{Operation: &pb.Write_Revoke{Revoke: request}}, func() { grants.RevokeGrant(e, revoked) })
	}
}
