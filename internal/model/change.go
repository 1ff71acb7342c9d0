package model

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
)

// CanEndAccess reports whether a change of this kind can end an allow before its expiry. It is true for an unknown kind.
func CanEndAccess(kind pb.Change_Kind) bool {
	switch kind {
	case pb.Change_GRANT_CREATED, pb.Change_GRANT_RENEWED, pb.Change_GRANT_EXPIRED, pb.Change_GRANTS_ACCEPTED,
		pb.Change_GROUP_CREATED, pb.Change_MEMBER_ADDED, pb.Change_MEMBERSHIP_RENEWED, pb.Change_MEMBERSHIP_EXPIRED,
		pb.Change_ENTITLEMENT_CREATED, pb.Change_ENTITLEMENT_UPDATED, pb.Change_ENTITLEMENT_NARROWED, pb.Change_SUBJECT_REINSTATED,
		pb.Change_REQUEST_CREATED, pb.Change_REQUEST_APPROVED, pb.Change_REQUEST_DENIED, pb.Change_REQUEST_CANCELED,
		pb.Change_DENY_RULE_DELETED:
		return false
	default:
		return true
	}
}

// CanEndAllow returns false only if change cannot end an allow of query before its expiry.
// The revocation of another subject can, because that subject may have delegated to the query's.
func CanEndAllow(change *pb.Change, query Query) bool {
	hasAction := func(action string) bool { return CoversActions(change.Actions, []string{action}) }
	switch change.GetKind() {
	case pb.Change_GRANT_REVOKED, pb.Change_GRANT_SHORTENED:
		// A delegation never widens its parent's resource.
		return (change.Cascades || change.Subject == query.Subject) &&
			Pattern{Text: change.Resource, HasWildcards: change.HasWildcards}.Covers(Pattern{Text: query.Resource})
	case pb.Change_ACTION_SET_CHANGED:
		reach, _ := query.Context.GetReach()
		return slices.Contains(change.RemovedActions, query.Action) || len(change.DenyRules) > 0 && reach.HasAction(&query, hasAction)
	case pb.Change_DENY_RULE_PUT:
		reach, _ := query.Context.GetReach()
		return reach.HasAction(&query, hasAction) && (change.Resource == "" || reach.Intersects(&query, NewPattern(change.Resource)))
	default:
		return CanEndAccess(change.GetKind())
	}
}
