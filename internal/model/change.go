package model

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
)

// Impact says which allows of a query a change can end. Each value includes those before it.
type Impact int

// The values of Impact.
const (
	EndsNoAllow Impact = iota
	// EndsDelegatedAllow is a loss of another subject, who can have delegated to the query's.
	EndsDelegatedAllow
	EndsAnyAllow
)

// CanEndAccess reports whether a change of this kind can end an allow before its expiry. It is true for an unknown kind.
func CanEndAccess(kind pb.Change_Kind) bool {
	switch kind {
	case pb.Change_GRANT_CREATED, pb.Change_GRANT_RENEWED, pb.Change_GRANT_EXPIRED, pb.Change_GRANTS_ACCEPTED,
		pb.Change_GROUP_CREATED, pb.Change_MEMBER_ADDED, pb.Change_MEMBERSHIP_RENEWED, pb.Change_MEMBERSHIP_EXPIRED,
		pb.Change_ENTITLEMENT_CREATED, pb.Change_ENTITLEMENT_UPDATED, pb.Change_ENTITLEMENT_NARROWED, pb.Change_SUBJECT_REINSTATED,
		pb.Change_REQUEST_CREATED, pb.Change_REQUEST_APPROVED, pb.Change_REQUEST_DENIED, pb.Change_REQUEST_CANCELED:
		return false
	default:
		return true
	}
}

// GetImpact returns an upper bound on the effect of change on query.
func GetImpact(change *pb.Change, query Query) Impact {
	canEndAllow := false
	switch change.GetKind() {
	case pb.Change_GRANT_REVOKED:
		// A delegation never widens its parent's resource.
		canEndAllow = (change.Cascades || change.Subject == query.Subject) &&
			Pattern{Text: change.Resource, HasWildcards: change.HasWildcards}.Covers(Pattern{Text: query.Resource})
		if canEndAllow && change.Subject != "" && change.Subject != query.Subject {
			return EndsDelegatedAllow
		}
	case pb.Change_SUBJECT_REVOKED, pb.Change_SUBJECT_SUSPENDED, pb.Change_MEMBER_REMOVED:
		if change.Subject != "" && change.Subject != query.Subject {
			return EndsDelegatedAllow
		}
		return EndsAnyAllow
	case pb.Change_ACTION_SET_CHANGED:
		canEndAllow = slices.Contains(change.RemovedActions, query.Action)
	default:
		canEndAllow = CanEndAccess(change.GetKind())
	}
	if canEndAllow {
		return EndsAnyAllow
	}
	return EndsNoAllow
}
