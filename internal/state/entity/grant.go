package entity

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/wire"
)

// Grant is a stored grant or membership together with its ID.
type Grant struct {
	ID model.ID
	*wire.StoredGrant
}

// GetValidity returns the period of g alone, without regard to its chain or its revocation.
func (g Grant) GetValidity() Validity {
	return Validity{NotBefore: model.Time(g.NotBeforeUnixNanos), ExpiresAt: model.Time(g.ExpiresAtUnixNanos)}
}

// GetParentID returns the grant that g was delegated from. An entitlement's root does not count.
func (g Grant) GetParentID() model.ID {
	if len(g.RequestKey) > 0 {
		return model.ID{}
	}
	return ParseOptionalID(g.ParentKey)
}

// SplitGrantee is the inverse of JoinGrantee.
func (g Grant) SplitGrantee() (subject, group string) {
	if name, isGroup := model.ParseGroupKey(g.Subject); isGroup {
		return "", name
	}
	return g.Subject, ""
}

// GetPattern returns the resources that g covers.
func (g Grant) GetPattern() model.Pattern {
	return model.Pattern{Text: g.Resource, HasWildcards: g.HasWildcards}
}

// GetPath returns the records other than its parent that g ends with: memberships, and for an elevation then a group's root.
func (g Grant) GetPath() (path []model.ID) {
	for _, key := range g.PathKeys {
		path = append(path, ParseOptionalID(key))
	}
	return path
}

func (g Grant) listMembershipIDs() []string {
	path := g.GetPath()
	if len(path) > 0 && len(g.RequestKey) > 0 {
		path = path[:len(path)-1]
	}
	return MembershipIDKind.FormatIDs(path...)
}

// getOrigin returns empty strings unless g came from an access request.
func (g Grant) getOrigin() (entitlementID, requestID string) {
	if len(g.RequestKey) == 0 {
		return "", ""
	}
	return EntitlementIDKind.FormatID(ParseOptionalID(g.ParentKey)), RequestIDKind.FormatID(ParseOptionalID(g.RequestKey))
}

// FillChange overwrites change and returns it.
func (g Grant) FillChange(change *pb.Change, kind pb.Change_Kind) *pb.Change {
	subject, group := g.SplitGrantee()
	*change = pb.Change{
		Kind: kind, Subject: subject, Group: group, Cascades: group != "", GrantId: g.ID.String(),
		Resource: g.Resource, HasWildcards: g.HasWildcards, Actions: g.Actions, ActionSets: g.ActionSets,
		ParentGrantId: g.GetParentID().String(), ExpiresAt: g.GetValidity().ExpiresAt.ToProto(), BreakGlass: g.BreakGlass, Condition: g.Condition,
	}
	change.EntitlementId, change.RequestId = g.getOrigin()
	return change
}

// ToProto takes the index that revoked the grant, its subject or an ancestor.
func (g Grant) ToProto(revokedIndex uint64) *pb.Grant {
	entitlementID, requestID := g.getOrigin()
	subject, group := g.SplitGrantee()
	return &pb.Grant{
		GrantId:         g.ID.String(),
		Subject:         subject,
		Group:           group,
		Resource:        g.Resource,
		Actions:         g.Actions,
		NotBefore:       g.GetValidity().NotBefore.ToProto(),
		ExpiresAt:       g.GetValidity().ExpiresAt.ToProto(),
		ParentGrantId:   g.GetParentID().String(),
		DelegationDepth: g.DelegationDepth,
		Issuer:          g.Issuer,
		Reason:          g.Reason,
		CreatedIndex:    g.ID.GetIndex(),
		RevokedIndex:    revokedIndex,
		EntitlementId:   entitlementID,
		RequestId:       requestID,
		ActionSets:      g.ActionSets,
		HasWildcards:    g.HasWildcards,
		MembershipIds:   g.listMembershipIDs(),

		Condition: g.Condition, InheritedConditions: g.InheritedConditions, Owner: g.Owner,
	}
}

// ToMembership takes the index that ended the membership g.
func (g Grant) ToMembership(revokedIndex uint64) *pb.Membership {
	subject, memberGroup := g.SplitGrantee()
	return &pb.Membership{
		MembershipId: MembershipIDKind.FormatID(g.ID), Group: g.MemberOf, Subject: subject, MemberGroup: memberGroup,
		NotBefore: g.GetValidity().NotBefore.ToProto(), ExpiresAt: g.GetValidity().ExpiresAt.ToProto(),
		Issuer: g.Issuer, Reason: g.Reason, CreatedIndex: g.ID.GetIndex(), RevokedIndex: revokedIndex, Owner: g.Owner,
	}
}

// ToMembershipChange returns the audited change for the membership g.
func (g Grant) ToMembershipChange(kind pb.Change_Kind) *pb.Change {
	subject, memberGroup := g.SplitGrantee()
	return &pb.Change{
		Kind: kind, Group: g.MemberOf, Subject: subject, MemberGroup: memberGroup, Cascades: memberGroup != "",
		MembershipIds: MembershipIDKind.FormatIDs(g.ID), ExpiresAt: g.GetValidity().ExpiresAt.ToProto(),
	}
}

// VisitListings calls visit with each listing that has an entry for g.
func (g Grant) VisitListings(visit func(keyspace.Listing)) {
	visit(keyspace.NewListing(keyspace.ListingBySubject, g.Subject))
	if g.MemberOf != "" {
		visit(keyspace.NewListing(keyspace.ListingByGroup, g.MemberOf))
		visit(keyspace.NewListing(keyspace.ListingByMember, g.Subject))
		if g.Owner != "" {
			visit(keyspace.NewListing(keyspace.ListingByMembershipOwner, g.Owner))
		}
		return
	}
	if g.Owner != "" {
		visit(keyspace.NewListing(keyspace.ListingByGrantOwner, g.Owner))
	}
	visit(keyspace.NewListing(keyspace.ListingByResource, g.Resource))
	// From format 2 on, which stores the bucket, an elevation is listed under its entitlement's root.
	if parent := ParseOptionalID(g.ParentKey); !parent.IsZero() && (len(g.RequestKey) == 0 || g.Bucket != 0) {
		visit(keyspace.NewListing(keyspace.ListingByParent, parent.String()))
	}
	for _, membership := range g.GetPath() {
		visit(keyspace.NewListing(keyspace.ListingByParent, membership.String()))
	}
}
