package tables

import (
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// GrantWriter changes grants, memberships and roots, in the store and in the check index.
type GrantWriter struct {
	GrantTable
	transaction *Transaction
}

// AddRecord creates a grant or a membership.
func (w GrantWriter) AddRecord(created entity.Grant) {
	w.putRecord(created)
	w.recordShape(created, true)
	w.indexRecord(created.ID)
}

// indexRecord adds a grant that the transaction has stored to the check index, from the bytes that a restart would load.
func (w GrantWriter) indexRecord(id model.ID) {
	t := w.transaction
	if err := entity.DecodeRecord(&t.record, id, t.uncommitted[string(newGrantKey(id))]); err != nil {
		t.SetError(err)
		return
	}
	t.index.Add(t.record)
}

// putRecord stores g with the keys that depend on its expiry.
func (w GrantWriter) putRecord(g entity.Grant) {
	t := w.transaction
	expiresAt := g.GetValidity().ExpiresAt
	b := keyspace.ChooseBucket(t.Summary.Floor, expiresAt)
	if t.HasRule(migration.RecordsStoreBucket) {
		g.Bucket = uint64(b)
	}
	t.putValue(newGrantKey(g.ID), g.StoredGrant)
	g.VisitListings(func(l keyspace.Listing) { t.putKey(newListingKey(b, l, g.ID)) })
	t.putKey(keyspace.NewExpiryKey(expiresAt, g.ID))
	t.Spellings.recordGranteeSpelling(g, b)
}

// unlistGrant deletes the keys that putRecord added beside the value.
func (w GrantWriter) unlistGrant(g entity.Grant) {
	expiresAt, buckets := g.GetValidity().ExpiresAt, []keyspace.Bucket{keyspace.Bucket(g.Bucket)}
	if g.Bucket == 0 {
		buckets = keyspace.ListPossibleBuckets(expiresAt)
	}
	for _, b := range buckets {
		g.VisitListings(func(l keyspace.Listing) { w.transaction.deleteKey(newListingKey(b, l, g.ID)) })
	}
	w.transaction.deleteKey(keyspace.NewExpiryKey(expiresAt, g.ID))
}

// RenewRecord moves the end of a grant or a membership to a later time.
func (w GrantWriter) RenewRecord(target entity.Grant, expiresAt model.Time) {
	t := w.transaction
	w.unlistGrant(target)
	target.ExpiresAtUnixNanos = int64(expiresAt)
	target.RenewedIndex = t.Summary.Index
	target.RenewedUnixNanos = int64(t.Summary.Floor)
	w.putRecord(target)
	w.recordShape(target, false)
	t.index.Renew(target.ID, t.Summary.Index, expiresAt)
}

// ShortenGrant moves the end of a grant without delegations to an earlier time, which is after the floor.
// The listing entries and the quota keep their bucket, which is an upper bound of the end.
func (w GrantWriter) ShortenGrant(target entity.Grant, expiresAt model.Time) {
	t := w.transaction
	target.RenewedIndex = t.Summary.Index
	w.putEarlierExpiry(target, expiresAt)
	t.index.Shorten(target.ID, t.Summary.Index, expiresAt)
}

func (w GrantWriter) putEarlierExpiry(g entity.Grant, expiresAt model.Time) {
	t := w.transaction
	t.deleteKey(keyspace.NewExpiryKey(g.GetValidity().ExpiresAt, g.ID))
	g.ExpiresAtUnixNanos = int64(expiresAt)
	t.putValue(newGrantKey(g.ID), g.StoredGrant)
	t.putKey(keyspace.NewExpiryKey(expiresAt, g.ID))
}

// RevokeRecord ends a grant or a membership that is not yet revoked.
func (w GrantWriter) RevokeRecord(target entity.Grant, revocation *wire.StoredRevocation) {
	t := w.transaction
	target.RevokedIndex, target.Revocation = t.Summary.Index, revocation
	t.putValue(newGrantKey(target.ID), target.StoredGrant)
	t.schedulePurge(&wire.StoredPurgeFrame{IdKey: target.ID.AppendKey(nil)})
	t.index.Revoke(target.ID, t.Summary.Index)
}

// RevokeGrantee ends the grants and memberships that a subject or a group's key has at the position of through.
func (w GrantWriter) RevokeGrantee(grantee string, through model.ID, revocation *wire.StoredRevocation) {
	t := w.transaction
	key := newSubjectRevocationKey(keyspace.GetLastEndedBucket(t.Summary.Floor), through)
	t.putValue(key, &wire.StoredSubjectRevocation{Subject: grantee, Index: t.Summary.Index})
	t.schedulePurge(&wire.StoredPurgeFrame{IdKey: through.AppendKey(nil), Grantee: grantee})
	if revocation != nil {
		t.putValue(newRevokerKey(through.GetSequence()), revocation)
	}
	t.index.RevokeSubject(grantee, t.Summary.Index, through)
}
