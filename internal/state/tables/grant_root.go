package tables

import (
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/wire"
)

// AddRoot stores an entitlement's root or a group's root. Neither is listed while it is live.
func (w GrantWriter) AddRoot(root entity.Grant) {
	w.transaction.putValue(newGrantKey(root.ID), root.StoredGrant)
	w.indexRecord(root.ID)
}

// RevokeRoot ends the grants that depend on root, none of which lasts longer than longestTTL.
// The root then ends with the last of them, and is reclaimed like one.
func (w GrantWriter) RevokeRoot(root entity.Grant, longestTTL time.Duration, revocation *wire.StoredRevocation) {
	t := w.transaction
	end := t.Summary.Floor.Add(longestTTL)
	root.ExpiresAtUnixNanos = int64(end)
	root.RevokedIndex = t.Summary.Index
	root.Revocation = revocation
	t.putValue(newGrantKey(root.ID), root.StoredGrant)
	t.putKey(
		newListingKey(
			keyspace.ChooseBucket(t.Summary.Floor, end),
			keyspace.NewListing(keyspace.ListingBySubject, entity.EntitlementRootSubject),
			root.ID,
		),
	)
	t.schedulePurge(&wire.StoredPurgeFrame{IdKey: root.ID.AppendKey(nil), IsEntitlement: true})
	t.index.Revoke(root.ID, t.Summary.Index)
}

// newGroupRoot returns a hidden record that is on the path of every elevation through group.
// Deleting a group revokes none of its members' memberships, so it revokes the root.
func newGroupRoot(id model.ID, group string) entity.Grant {
	return entity.Grant{
		ID: id,
		StoredGrant: &wire.StoredGrant{
			Subject:            entity.EntitlementRootSubject,
			ExpiresAtUnixNanos: int64(entity.MaxGrantTime),
			RootOfGroup:        group,
		},
	}
}

func newGroupRootKey(group string) []byte { return []byte(string(keyspace.PrefixGroupRoot) + group) }

// GetRootID returns the zero ID for a group through which nobody has been elevated.
func (t GroupTable) GetRootID(group string) model.ID {
	var stored wire.StoredGroupRoot
	t.view.getValue(newGroupRootKey(group), &stored)
	return entity.ParseOptionalID(stored.IdKey)
}

// AddGroupRoot stores the root of a group that has none.
func (w GrantWriter) AddGroupRoot(id model.ID, group string) {
	w.transaction.putValue(newGroupRootKey(group), &wire.StoredGroupRoot{IdKey: id.AppendKey(nil)})
	w.AddRoot(newGroupRoot(id, group))
}

// RevokeGroupRoot ends every elevation through group.
func (w GrantWriter) RevokeGroupRoot(group string, revocation *wire.StoredRevocation) {
	if id := w.transaction.Groups.GetRootID(group); !id.IsZero() {
		w.RevokeRoot(newGroupRoot(id, group), entity.MaxMaxTTL, revocation)
	}
}

// DetachGroupRoot makes the next elevation through group create a new root. The revoked one stays until its reclamation.
func (w GroupWriter) DetachGroupRoot(group string) { w.transaction.deleteValue(newGroupRootKey(group)) }
