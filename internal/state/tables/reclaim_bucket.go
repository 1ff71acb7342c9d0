package tables

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/metering"
	"polaris.example/grantd/internal/wire/fields"
)

const (
	// keysPerRead consecutive keys of a scan cost about as much as the read of one random key.
	keysPerRead = 16
	// scanStepsPerWrite pays for keysPerRead typical grants and one deletion, so a scan keeps up with any write rate.
	scanStepsPerWrite = 160
	// bucketField is wire.StoredGrant.Bucket.
	bucketField protowire.Number = 13
)

// rootListing has the ended roots, which do not store their bucket.
var rootListing = keyspace.NewListing(keyspace.ListingBySubject, entity.EntitlementRootSubject)

// deletionBudget is what one transaction may still spend on a bucketDeletion.
type deletionBudget struct {
	recordCount int
	// endStepCount is the transaction's step count at which a scan pauses.
	endStepCount int
}

func newDeletionBudget(t sweeper, baseCount, writeCount int) *deletionBudget {
	return &deletionBudget{baseCount + writeCount, t.Meter.GetStepCount() + 2*baseCount*metering.StepsPerGet + writeCount*scanStepsPerWrite}
}

// isScanPaused is false at lower, where the scan has resumed, so that every transaction advances it.
func (b *deletionBudget) isScanPaused(t sweeper, lower, key []byte) bool {
	return t.Meter.GetStepCount() >= b.endStepCount && !bytes.Equal(key, lower)
}

// bucketDeletion is the position in the deletion of one bucket's records.
//
// The store's digest needs each deleted value, and a bucket lists its grants in random order. The grants of a large
// bucket are therefore deleted in a scan from its lowest ID to its highest. journal/decisions/write-path.md has the measurements.
type bucketDeletion struct {
	bucket      keyspace.Bucket
	scansGrants bool
	// listingCursor is the next listing key, or nil after the last.
	listingCursor []byte
	// The remaining scan covers the grant keys from grantCursor through lastGrantKey. There is none if grantCursor is nil.
	grantCursor, lastGrantKey []byte
	// remainingGrantCount counts the listed grants that the scan has yet to delete.
	remainingGrantCount int
}

func newBucketDeletion(b keyspace.Bucket, scansGrants bool) bucketDeletion {
	// Each grant has exactly one entry by subject, and each request one by requester.
	firstKey := append(newBucketPrefix(keyspace.PrefixListing, b), byte(keyspace.ListingBySubject))
	return bucketDeletion{bucket: b, scansGrants: scansGrants, listingCursor: firstKey}
}

// isGrantScanCheaper compares the remaining scan with a read of each grant of the bucket.
// A grant has about the size of its listing entries.
func (d *bucketDeletion) isGrantScanCheaper(t sweeper) bool {
	estimateSize := func(lower, upper []byte) uint64 {
		size, err := t.database.store.EstimateSize(lower, upper)
		t.SetError(err)
		return size
	}
	prefix := newBucketPrefix(keyspace.PrefixListing, d.bucket)
	return estimateSize(prefix, getPrefixEnd(prefix))*keysPerRead > estimateSize(d.grantCursor, getKeyAfter(d.lastGrantKey))
}

// deleteRecords deletes records within budget, and reports whether none remains.
func (d *bucketDeletion) deleteRecords(t sweeper, budget *deletionBudget) bool {
	if d.listingCursor != nil {
		d.advanceListing(t, budget)
		if d.listingCursor == nil && d.grantCursor != nil && !d.isGrantScanCheaper(t) {
			*d = newBucketDeletion(d.bucket, false)
			return false
		}
	}
	if d.listingCursor == nil && d.grantCursor != nil {
		d.advanceGrantScan(t, budget)
	}
	if d.listingCursor != nil || d.grantCursor != nil {
		return false
	}
	if d.remainingGrantCount != 0 {
		// Format 1 stores no bucket in a grant, and a scan before a restart may have deleted some.
		*d = newBucketDeletion(d.bucket, false)
		return false
	}
	return true
}

func (d *bucketDeletion) advanceListing(t sweeper, budget *deletionBudget) {
	prefix := newBucketPrefix(keyspace.PrefixListing, d.bucket)
	lower := d.listingCursor
	d.listingCursor = nil
	t.scanRange(lower, append(prefix, byte(keyspace.ListingOfSpellings)+1), func(key, _ []byte) bool {
		if budget.recordCount == 0 || d.scansGrants && budget.isScanPaused(t, lower, key) {
			d.listingCursor = slices.Clone(key)
			return false
		}
		switch l := keyspace.Listing(key[len(prefix):]); keyspace.ListingKind(l[0]) {
		case keyspace.ListingBySubject:
			if d.scansGrants && l != rootListing {
				d.extendGrantScan(parseTrailingID(key))
				return true
			}
			t.deleteKey(newGrantKey(parseTrailingID(key)))
		case keyspace.ListingOfShapes:
			t.deleteEndedShapes(l)
		case keyspace.ListingOfSpellings:
			t.deleteEndedSpellings(l)
		default:
			t.deleteRequest(parseTrailingID(key))
		}
		budget.recordCount--
		return true
	})
}

func (d *bucketDeletion) extendGrantScan(id model.ID) {
	key := newGrantKey(id)
	if d.grantCursor == nil || bytes.Compare(key, d.grantCursor) < 0 {
		d.grantCursor = slices.Clone(key)
	}
	if bytes.Compare(key, d.lastGrantKey) > 0 {
		d.lastGrantKey = slices.Clone(key)
	}
	d.remainingGrantCount++
}

func (d *bucketDeletion) advanceGrantScan(t sweeper, budget *deletionBudget) {
	lower := d.grantCursor
	d.grantCursor = nil
	t.scanRange(lower, getKeyAfter(d.lastGrantKey), func(key, value []byte) bool {
		if budget.recordCount == 0 || budget.isScanPaused(t, lower, key) {
			d.grantCursor = slices.Clone(key)
			return false
		}
		if keyspace.Bucket(fields.Find(value, bucketField).Integer) == d.bucket {
			budget.recordCount--
			d.remainingGrantCount--
			t.deleteStoredKey(key, value)
		}
		return true
	})
}
