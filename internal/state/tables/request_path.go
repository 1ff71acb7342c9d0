package tables

import (
	"math"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// FindPresentPath is MatchRequester for the present requesters of the entitlement of q.
func (t RequestTable) FindPresentPath(q entity.Request) (_ Eligibility, exists bool) {
	source, _ := t.view.Summary.FindEntitlement(q.EntitlementId)
	if !t.view.HasRule(migration.RequestsFollowTheirEligibility) {
		return t.findStoredGroup(q, source.GetRequesters())
	}
	return t.MatchRequester(q, t.view.GetPersonTable().GetRequesters(source, q.Requester), q.Stored.RequesterGroups.GetGroups())
}

// MatchRequester returns what makes the requester of q, whose credential had groups, one of requesters at the floor: its name,
// one of groups, or its longest lasting path to a stored group. Only the last has memberships, and can expire before MaxGrantTime.
// groups do not count while q has a stored group among requesters, so that the access ends with the last path.
func (t RequestTable) MatchRequester(q entity.Request, requesters *pb.Principals, groups []string) (_ Eligibility, isMatch bool) {
	if slices.Contains(requesters.GetStoredGroups(), q.StoredGroup) {
		groups = nil
	}
	if entity.IncludesCaller(requesters, &wire.Caller{Subject: q.Requester, Groups: groups}) {
		return Eligibility{Path: model.Path{ExpiresAt: entity.MaxGrantTime}}, true
	}
	return t.findStoredGroup(q, requesters)
}

func (t RequestTable) findStoredGroup(q entity.Request, requesters *pb.Principals) (_ Eligibility, exists bool) {
	return t.view.Groups.MatchPrincipal(&pb.Principals{StoredGroups: requesters.GetStoredGroups()},
		&wire.Caller{Subject: q.Requester}, model.Interval{Earliest: t.view.Summary.Floor, Latest: t.view.Summary.Floor})
}

// CanReplacePath reports whether q has no path in the check index, so that it can move to another.
func (t RequestTable) CanReplacePath(q entity.Request) bool {
	return q.Stored.GetHasReplaceablePath() ||
		t.view.HasRule(migration.RequestsFollowTheirEligibility) && q.Stored != nil && q.StoredGroup == ""
}

// MoveRequest stores q, for which CanReplacePath is true, with eligibility. The caller adds its dependencies.
func (w RequestWriter) MoveRequest(q entity.Request, eligibility Eligibility) {
	q.Stored.HasReplaceablePath = true
	SetEligibility(q, eligibility)
	w.PutRequest(q)
}

// GetEligibility returns the memberships that make the requester of q eligible.
// The path expires at 0 if one was removed, and at MaxGrantTime if q needs no stored group.
func (t RequestTable) GetEligibility(q entity.Request) Eligibility {
	stored := Eligibility{Group: q.StoredGroup, Path: t.getStoredPath(q, math.MaxUint64)}
	// Only a valid stored path shows that the requester has been eligible without a gap.
	if q.Stored.HasReplaceablePath && stored.Path.ExpiresAt > t.view.Summary.Floor && stored.Path.ExpiresAt < entity.MaxGrantTime {
		if present, _ := t.FindPresentPath(q); present.Path.ExpiresAt > stored.Path.ExpiresAt {
			return present
		}
	}
	return stored
}

// getStoredPath ignores the removals from logIndex on.
func (t RequestTable) getStoredPath(q entity.Request, logIndex uint64) model.Path {
	return t.getPath(q.StoredGroup, q.Stored.PathKeys, logIndex)
}

// getPath is getStoredPath for the memberships with keys, which lead to group.
func (t RequestTable) getPath(group string, keys [][]byte, logIndex uint64) model.Path {
	isRemoved := func(removalIndex uint64) bool { return removalIndex != 0 && removalIndex < logIndex }
	if group != "" && isRemoved(t.view.Groups.GetGroup(group).DeletedIndex) {
		return model.Path{}
	}
	path := model.Path{ExpiresAt: entity.MaxGrantTime}
	for _, key := range keys {
		membership, exists := t.view.Grants.FindMembership(entity.ParseOptionalID(key))
		if !exists || isRemoved(t.view.Grants.GetRevokedIndex(membership.ID)) {
			return model.Path{}
		}
		path.Memberships, path.ExpiresAt = append(path.Memberships, membership.ID), min(path.ExpiresAt, membership.GetValidity().ExpiresAt)
	}
	return path
}

// FindUndecidedRequest returns the request with id if no write has decided it, and its path was valid before the present log entry.
func (t RequestTable) FindUndecidedRequest(id model.ID) (_ entity.Request, exists bool) {
	stored := &wire.StoredRequest{}
	t.view.getValue(newRequestKey(id), stored)
	q := entity.Request{ID: id, AccessRequest: stored.GetRequest(), Stored: stored}
	return q, q.GetState() == pb.AccessRequest_PENDING && t.getStoredPath(q, t.view.Summary.Index).ExpiresAt > t.view.Summary.Floor
}

// GetMembershipEnd returns the expiry of the path of GetEligibility.
func (t RequestTable) GetMembershipEnd(q entity.Request) model.Time {
	return t.GetEligibility(q).Path.ExpiresAt
}

// SetEligibility stores eligibility in q, in memory.
func SetEligibility(q entity.Request, eligibility Eligibility) {
	q.StoredGroup, q.Stored.PathKeys = eligibility.Group, entity.EncodeIDs(eligibility.Path.Memberships)
	if q.MembershipIds = nil; q.Stored.HasReplaceablePath {
		q.MembershipIds = entity.MembershipIDKind.FormatIDs(eligibility.Path.Memberships...)
	}
}

// GetReplaceablePath returns nil unless g belongs to a request with a replaceable path.
func (t RequestTable) GetReplaceablePath(g entity.Grant) (memberships []model.ID) {
	if q, _ := t.FindRequestOfGrant(g); q.Stored.GetHasReplaceablePath() {
		for _, key := range q.Stored.PathKeys {
			memberships = append(memberships, entity.ParseOptionalID(key))
		}
	}
	return memberships
}
