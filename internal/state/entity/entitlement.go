package entity

import (
	"cmp"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/wire"
)

// EntitlementRootSubject holds the entitlement roots. A root is a hidden grant
// that has an entitlement's ID and is the parent of the entitlement's grants, so
// that one revocation ends them all. No valid subject has a control character.
const EntitlementRootSubject = "\x00entitlement"

// MaxMaxTTL bounds an entitlement's max_ttl, and so the duration of any elevation.
const MaxMaxTTL = 366 * 24 * time.Hour

// Entitlement is one that is not revoked. It is immutable.
type Entitlement struct {
	ID model.ID
	*pb.Entitlement
}

// ListParts returns all access of the entitlement. The caller must not modify it.
func (s Entitlement) ListParts() []*pb.ResourceAccess { return joinParts(s) }

// NewRoot returns the entitlement's root. With action sets it also has the access, which bounds that of the grants.
func (s Entitlement) NewRoot() Grant {
	root := &wire.StoredGrant{Subject: EntitlementRootSubject, ExpiresAtUnixNanos: int64(MaxGrantTime)}
	if len(s.ActionSets) > 0 {
		root.Resource = model.AllResources
		root.Actions = s.Actions
		root.ActionSets = s.ActionSets
	}
	return Grant{s.ID, root}
}

// An entitlement with an Issuer grants on the authority of its author, and only while that
// authority lasts. journal/decisions/entitlement-authority.md has the reasoning.

// ResolveAuthor returns nil for an admin's entitlement. Format 2 recorded no credential.
func (s Entitlement) ResolveAuthor() *pb.EntitlementAuthor {
	if s.Issuer == nil || s.Author != nil {
		return s.Author
	}
	return &pb.EntitlementAuthor{Subject: cmp.Or(s.Updater, s.Creator)}
}

// IsIssuedBy reports whether the entitlement depends on the authority of subject as an issuer.
func (s Entitlement) IsIssuedBy(subject string) bool {
	return s.ResolveAuthor().GetSubject() == subject
}

// NewEntitlementChange returns the audited change for the first part of definition.
func NewEntitlementChange(kind pb.Change_Kind, definition *pb.Entitlement) *pb.Change {
	return &pb.Change{
		Kind: kind, EntitlementId: definition.EntitlementId, Resource: definition.Resource, Actions: definition.Actions,
		ActionSets: definition.ActionSets, HasWildcards: definition.HasWildcards,
		BreakGlass: definition.BreakGlass, Cascades: kind == pb.Change_ENTITLEMENT_REVOKED,
	}
}
