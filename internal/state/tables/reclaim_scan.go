package tables

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/wire"
	"polaris.example/grantd/internal/wire/fields"
)

const (
	// keysPerRead consecutive keys of a scan cost about as much as the read of one random key.
	keysPerRead = 32
	// A value counts as one more key for each bytesPerKey.
	bytesPerKey = 256
	// bucketField is wire.StoredGrant.Bucket.
	bucketField protowire.Number = 13
)

var (
	grantKeysStart, grantKeysEnd = []byte{keyspace.PrefixGrant}, []byte{keyspace.PrefixGrant + 1}
	rootListing                  = keyspace.NewListing(keyspace.ListingBySubject, entity.EntitlementRootSubject)
)

// grantScan deletes the grants of large buckets in one pass over all grants. The store's digest needs each
// deleted value, and a bucket lists its grants in random order. journal/decisions/write-path.md has the measurements.
type grantScan struct {
	// lastBucket is the highest bucket whose grants the scan deletes, or 0 without a scan.
	lastBucket keyspace.Bucket
	// cursor is the next key, or nil once the scan has ended.
	cursor []byte
	// hasSkippedGrant is true after an ended grant of format 1, which does not store its bucket.
	hasSkippedGrant bool
}

// isGrantScanCheaper compares a grantScan with a read of each grant of the bucket. A grant has about the size of its listing entries.
func (s sweeper) isGrantScanCheaper(bucketPrefix []byte) bool {
	bucketSize, err := s.database.store.EstimateSize(bucketPrefix, getPrefixEnd(bucketPrefix))
	s.SetError(err)
	grantsSize, err := s.database.store.EstimateSize(grantKeysStart, grantKeysEnd)
	s.SetError(err)
	return bucketSize*keysPerRead > grantsSize
}

// advanceScan deletes up to budget grants, and reads no more than budget random reads would cost.
func (g *grantScan) advanceScan(t sweeper, budget int) (remainingBudget int) {
	lower, keyBudget := g.cursor, budget*keysPerRead
	g.cursor = nil
	t.scanRange(lower, grantKeysEnd, func(key, value []byte) bool {
		if budget == 0 || keyBudget <= 0 {
			g.cursor = slices.Clone(key)
			return false
		}
		keyBudget -= 1 + len(value)/bytesPerKey
		if b := keyspace.Bucket(fields.Find(value, bucketField).Integer); b == 0 {
			g.hasSkippedGrant = g.hasSkippedGrant || g.isEndedGrant(t, key, value)
		} else if b <= g.lastBucket {
			budget--
			t.deleteStoredKey(key, value)
		}
		return true
	})
	return min(budget, max(keyBudget, 0)/keysPerRead)
}

func (g *grantScan) isEndedGrant(t sweeper, key, value []byte) bool {
	var stored wire.StoredGrant
	return t.decodeValue(key, value, &stored) && stored.Subject != entity.EntitlementRootSubject &&
		keyspace.GetLastEndedBucket(model.Time(stored.ExpiresAtUnixNanos)) <= g.lastBucket
}

// hasDeletedRecords reports whether the ended scan has deleted all records of l in bucket b. A root does not store its bucket.
func (g *grantScan) hasDeletedRecords(b keyspace.Bucket, l keyspace.Listing) bool {
	return b <= g.lastBucket && !g.hasSkippedGrant && keyspace.ListingKind(l[0]) == keyspace.ListingBySubject && l != rootListing
}
