package tables

import (
	"bytes"
	"encoding/binary"
	"iter"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/validation"
	"polaris.example/grantd/internal/wire"
)

// GrantTable reads grants by ID.
type GrantTable struct{ view *View }

// FindRecord returns a grant or a membership. It decides existence by the floor, whether or not reclamation has run.
func (t GrantTable) FindRecord(id model.ID) (entity.Grant, bool) {
	result := entity.Grant{ID: id, StoredGrant: &wire.StoredGrant{}}
	exists := !id.IsZero() && t.view.getValue(newGrantKey(id), result.StoredGrant) && t.IsRetained(result)
	return result, exists
}

// FindGrant is FindRecord, but does not find a membership.
func (t GrantTable) FindGrant(id model.ID) (entity.Grant, bool) {
	result, exists := t.FindRecord(id)
	return result, exists && result.MemberOf == ""
}

// FindMembership is FindRecord, but does not find a grant.
func (t GrantTable) FindMembership(id model.ID) (entity.Grant, bool) {
	result, exists := t.FindRecord(id)
	return result, exists && result.MemberOf != ""
}

// IsRetained is false for an entitlement's root, which the API never shows.
func (t GrantTable) IsRetained(g entity.Grant) bool {
	return g.Subject != entity.EntitlementRootSubject && g.GetValidity().ExpiresAt > t.view.Summary.Floor.Add(-model.RetryWindow)
}

// GetRevokedIndex returns the index that revoked the record with id, its grantee or a record that it depends on, or 0.
func (t GrantTable) GetRevokedIndex(id model.ID) uint64 {
	revokedIndex := t.view.index.GetRevokedIndex(id, t.view.Summary.Index)
	if revokedIndex == 0 && t.view.purged != nil {
		if purgedIndex := t.view.purged.getRevokedIndex(id); purgedIndex <= t.view.Summary.Index {
			return purgedIndex
		}
	}
	return revokedIndex
}

// HasReclaimedGrants reports whether the check index has freed a grant that exists in this view.
// The floor must have risen by over a minute since the view was opened, as it does at once after an outage.
func (t GrantTable) HasReclaimedGrants() bool {
	expiry := t.view.index.GetLastReclaimedExpiry()
	return expiry != 0 && expiry > t.view.Summary.Floor.Add(-model.RetryWindow)
}

// GetCompleteExpiry returns a time after which this view and the check index have every grant that expires, unless it is purged.
// The result can rise while the view is open.
func (t GrantTable) GetCompleteExpiry() model.Time {
	expiry := t.view.Summary.GetReclamationFloor().Add(-model.RetryWindow)
	if reclaimed := t.view.index.GetLastReclaimedExpiry(); reclaimed != 0 {
		return max(expiry, reclaimed)
	}
	return expiry
}

// WalkChain yields g and then its ancestors, at most model.MaxDelegationDepth of them.
func (t GrantTable) WalkChain(g entity.Grant) iter.Seq[entity.Grant] {
	return func(yield func(entity.Grant) bool) {
		for exists := true; exists && yield(g); {
			g, exists = t.FindGrant(g.GetParentID())
		}
	}
}

// IsHeldBy reports whether subject holds g or one of its ancestors, or has delegated one of them from a group's grant.
func (t GrantTable) IsHeldBy(g entity.Grant, subject string) bool {
	for link := range t.WalkChain(g) {
		if link.Subject == subject || len(link.PathKeys) > 0 && len(link.RequestKey) == 0 && link.Issuer == subject {
			return true
		}
	}
	return false
}

// CanSeeGrant shows an auditor every grant, an issuer those in its scopes, and anyone their own and those delegated from them.
func (t GrantTable) CanSeeGrant(caller *wire.Caller, g entity.Grant) bool {
	policy := t.view.Summary.Access
	return policy.IsAuthorized(caller, access.ReadGrant, g.GetPattern()) ||
		t.IsHeldBy(g, caller.GetSubject()) &&
			(!t.view.HasRule(migration.ReuseHidesFormerGrants) || !policy.IsBeforeReuse(g.ID, caller.GetSubject()))
}

// FindPermittedGrant returns the grant that the request field names, if
// isPermitted accepts it. A caller that may not read all grants gets the same
// refusal for a missing grant as for someone else's.
func (t GrantTable) FindPermittedGrant(
	caller *wire.Caller,
	field, text string,
	isPermitted func(entity.Grant) bool,
) (entity.Grant, *apierror.Error) {
	id, failure := validation.ParseGrantID(field, text)
	if failure != nil {
		return entity.Grant{}, failure
	}
	result, exists := t.FindGrant(id)
	switch {
	case exists && isPermitted(result):
		return result, nil
	case !t.view.Summary.Access.IsAuthorized(caller, access.ReadAnyRecord, access.Cluster):
		failure = apierror.NewForField(apierror.PermissionDenied, field, "grant %s does not exist or does not belong to %s", id,
			model.Quote(caller.GetSubject()))
	case exists:
		failure = apierror.NewForField(apierror.PermissionDenied, field,
			"grant %s belongs to %s, not to %s", id, entity.QuoteGrantee(result.Subject), model.Quote(caller.GetSubject()))
	case !t.view.HasRule(migration.MissingGrantMayBePurged):
		failure = apierror.NewForField(apierror.GrantNotFound, field,
			"grant %s does not exist, or expired more than %s ago", id, model.RetryWindow)
	default:
		failure = apierror.NewForField(apierror.GrantNotFound, field,
			"grant %s does not exist, or expired more than %s ago, or was revoked that long ago", id, model.RetryWindow)
	}
	return entity.Grant{}, failure
}

// FindStoredRecord is FindRecord, but also returns a hidden root, and a record that is not yet reclaimed.
func (t GrantTable) FindStoredRecord(id model.ID) (entity.Grant, bool) {
	result := entity.Grant{ID: id, StoredGrant: &wire.StoredGrant{}}
	return result, t.view.getValue(newGrantKey(id), result.StoredGrant)
}

// GetSubjectRevocation describes the revocation of a subject whose ID has sequence. It is empty for one of format 1.
func (t GrantTable) GetSubjectRevocation(sequence uint64) *wire.StoredRevocation {
	revocation := &wire.StoredRevocation{}
	t.view.getValue(newRevokerKey(sequence), revocation)
	return revocation
}

// FindSubjectRevocationOfWrite returns the revocation of a subject by the write with id in the entry at logIndex, or nil.
// It scans the store, so apply must not use it.
func (t GrantTable) FindSubjectRevocationOfWrite(logIndex uint64, id keyspace.OperationID) (found *wire.StoredRevocation) {
	lower, upper := newRevokerKey(logIndex<<model.PositionBits), newRevokerKey((logIndex+1)<<model.PositionBits)
	t.view.scanRange(lower, upper, func(key, value []byte) bool {
		if stored := (&wire.StoredRevocation{}); t.view.decodeValue(key, value, stored) && bytes.Equal(stored.OperationId, id[:]) {
			found = stored
		}
		return found == nil
	})
	return found
}

// ScanExpiries visits, in order, the expiries with keys in [lower, upper).
func (t GrantTable) ScanExpiries(lower, upper []byte, visit func(expiresAt model.Time, id model.ID) bool) {
	t.view.scanRange(lower, upper, func(key, _ []byte) bool { return visit(keyspace.ParseExpiryTime(key), parseTrailingID(key)) })
}

// newRevokerKey takes the sequence of the ID that ends the key of a subject's revocation.
func newRevokerKey(sequence uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{keyspace.PrefixRevoker}, sequence)
}
