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
		q.Stored.RequesterGroups = &pb.Principals{Groups: tables.ListCredentialGroups(e.Caller, source.Requesters)}
	}
}

// requestChange moves an active request to eligibility, whose path expires at 0 if its requester is no longer eligible.
type requestChange struct {
	entity.Request
	eligibility tables.Eligibility
}

// listRequestsOfRemovedRequesters returns the active requests under source whose requesters are not among remaining in the same way.
// It also returns the dependencies of those that only another stored group keeps.
func listRequestsOfRemovedRequesters(
	e *execution.Context, source entity.Entitlement, remaining *pb.Principals,
) (changes []requestChange, dependencies tables.DependencyShards, refusal *apierror.Error) {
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
		eligibility, isChanged := matchRemainingRequester(e, q, source, remaining)
		if isChanged {
			changes, endedBytes = append(changes, requestChange{q, eligibility}), endedBytes+q.SizeVT()
		}
		if examinedCount > maxExaminedRequestCount || endedBytes > maxEndedRequestBytes ||
			!e.AddDependencies(dependencies, q, eligibility.Path) {
			return nil, nil, apierror.NewForField(apierror.LimitExceeded, "entitlement.requesters",
				"the removal would examine more than %d active requests, or end or move to another group more than about %d bytes of them; "+
					"remove fewer requesters at a time, or revoke the entitlement and create another",
				maxExaminedRequestCount, maxEndedRequestBytes)
		}
	}
	return changes, dependencies, nil
}

// walkAffectedRequests yields, once each, the requests of the removed subjects or, if a group is removed, all under source.
func walkAffectedRequests(e *execution.Context, source entity.Entitlement, remaining *pb.Principals) iter.Seq[entity.Request] {
	previous := source.Requesters
	if !entity.CoversPrincipals(remaining, &pb.Principals{Groups: previous.GetGroups(), StoredGroups: previous.GetStoredGroups()}) {
		return walkActiveRequests(e, source)
	}
	return func(yield func(entity.Request) bool) {
		removed := slices.DeleteFunc(slices.Clone(previous.GetSubjects()), func(subject string) bool {
			return entity.ContainsSorted(remaining.GetSubjects(), subject)
		})
		for _, id := range e.ListUnexpiredIDs(keyspace.NewListings(keyspace.ListingByRequester, removed)...) {
			if q, exists := e.Requests.FindRequest(id); exists && !yield(q) {
				return
			}
		}
	}
}

// walkActiveRequests yields the active requests under source, in the order of their grants.
func walkActiveRequests(e *execution.Context, source entity.Entitlement) iter.Seq[entity.Request] {
	return func(yield func(entity.Request) bool) {
		for _, id := range e.ListUnexpiredIDs(keyspace.NewListing(keyspace.ListingByParent, source.ID.String())) {
			if g, exists := e.Grants.FindGrant(id); exists {
				if q, exists := e.Requests.FindRequestOfGrant(g); exists && q.ParseGrantID() == id && q.State == pb.AccessRequest_ACTIVE && !yield(q) {
					return
				}
			}
		}
	}
}

// matchRemainingRequester reports whether q ends, or moves from its present stored group or to one.
// Unless the path of q is replaceable, the new one must last as long as q.
// A request from before Format4, whose credential groups are unknown, is assumed to have had all of them.
func matchRemainingRequester(
	e *execution.Context, q entity.Request, source entity.Entitlement, remaining *pb.Principals,
) (_ tables.Eligibility, isChanged bool) {
	groups := remaining.GetGroups()
	if q.Stored.RequesterGroups != nil {
		groups = q.Stored.RequesterGroups.Groups
	}
	// A name that this update adds is not dormant.
	if e.HasRule(migration.DormancyCoversEveryAppointment) && entity.ContainsSorted(source.Requesters.GetSubjects(), q.Requester) {
		updated := &pb.Entitlement{EntitlementId: source.EntitlementId, Requesters: remaining}
		remaining = e.GetPersonTable().GetRequesters(entity.Entitlement{ID: source.ID, Entitlement: updated}, q.Requester)
	}
	if slices.Contains(remaining.GetStoredGroups(), q.StoredGroup) {
		return tables.Eligibility{}, false
	}
	match, isMatch := e.Requests.MatchRequester(q, remaining, groups)
	switch {
	case isMatch && match.Group == "":
		return match, q.StoredGroup != "" && q.Stored.HasReplaceablePath && e.HasRule(migration.RequestsFollowTheirEligibility)
	case !isMatch, !e.Requests.CanReplacePath(q) && match.Path.ExpiresAt < model.TimeFromProto(q.ExpiresAt):
		return tables.Eligibility{}, true
	default:
		return match, true
	}
}

func applyRequestChanges(e *execution.Context, changes []requestChange) {
	for _, change := range changes {
		q, expiresAt := change.Request, change.eligibility.Path.ExpiresAt
		if expiresAt == 0 {
			revokeRequest(e, q, requesterRemovalReason)
			continue
		}
		if e.HasRule(migration.RequestsFollowTheirEligibility) && e.Requests.CanReplacePath(q) {
			e.Requests.MoveRequest(q, change.eligibility)
		}
		grants.ShortenRequest(e, q, expiresAt)
	}
}

// revokeRequest ends the grants of the active request q by a derived write.
func revokeRequest(e *execution.Context, q entity.Request, reason string) {
	revoked, _ := e.Grants.FindGrant(q.ParseGrantID())
	grants.RecordRevocation(e, revoked, reason)
}
