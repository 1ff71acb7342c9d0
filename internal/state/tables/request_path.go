package tables

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/wire"
)

// FindPresentPath returns the longest lasting path from the requester of q to a stored group of its entitlement, at the floor.
func (t RequestTable) FindPresentPath(q entity.Request) (_ Eligibility, exists bool) {
	source, _ := t.view.Summary.FindEntitlement(q.EntitlementId)
	return t.view.Groups.MatchPrincipal(&pb.Principals{StoredGroups: source.GetRequesters().GetStoredGroups()},
		&wire.Caller{Subject: q.Requester}, model.Interval{Earliest: t.view.Summary.Floor, Latest: t.view.Summary.Floor})
}

// GetEligibility returns the memberships that make the requester of q eligible.
// The path expires at 0 if one was removed, and at MaxGrantTime if q needs no stored group.
func (t RequestTable) GetEligibility(q entity.Request) Eligibility {
	stored := Eligibility{Group: q.StoredGroup, Path: t.getStoredPath(q)}
	if stored.Path.ExpiresAt > t.view.Summary.Floor || !q.Stored.HasReplaceablePath {
		return stored
	}
	// No write updates the path of a pending request. Another one counts only if it has existed since the request.
	present, exists := t.FindPresentPath(q)
	if !exists || present.Path.NotBefore > model.TimeFromProto(q.CreatedAt) ||
		slices.MaxFunc(present.Path.Memberships, model.ID.Compare).Compare(q.ID) > 0 {
		return stored
	}
	return present
}

func (t RequestTable) getStoredPath(q entity.Request) model.Path {
	if q.StoredGroup != "" && t.view.Groups.GetGroup(q.StoredGroup).DeletedIndex != 0 {
		return model.Path{}
	}
	path := model.Path{ExpiresAt: entity.MaxGrantTime}
	for _, key := range q.Stored.PathKeys {
		membership, exists := t.view.Grants.FindMembership(entity.ParseOptionalID(key))
		if !exists || t.view.Grants.GetRevokedIndex(membership.ID) != 0 {
			return model.Path{}
		}
		path.Memberships, path.ExpiresAt = append(path.Memberships, membership.ID), min(path.ExpiresAt, membership.GetValidity().ExpiresAt)
	}
	return path
}

// GetMembershipEnd returns the expiry of the path of GetEligibility.
func (t RequestTable) GetMembershipEnd(q entity.Request) model.Time {
	return t.GetEligibility(q).Path.ExpiresAt
}

// SetEligibility stores eligibility in q, in memory.
func SetEligibility(q entity.Request, eligibility Eligibility) {
	q.StoredGroup, q.Stored.PathKeys = eligibility.Group, entity.EncodeIDs(eligibility.Path.Memberships)
}
