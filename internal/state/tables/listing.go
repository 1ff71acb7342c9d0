package tables

import (
	"iter"
	"math"
	"slices"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/wire"
)

// MaxExaminedGrants bounds the work of one query. A page that reaches it is
// short, possibly empty, and has a next_page_token.
const MaxExaminedGrants = 10_000

// mergeLength is the number of IDs read from one bucket at a time.
const mergeLength = 64

// ListingTable reads the secondary indexes, which find IDs by an attribute.
type ListingTable struct{ view *View }

// ListSearchedBuckets returns the buckets that can hold a grant that has not expired or, with includeInactive, that is retained.
func (t ListingTable) ListSearchedBuckets(includeInactive bool) []keyspace.Bucket {
	oldestExpiry := t.view.Summary.Floor
	if includeInactive {
		oldestExpiry = oldestExpiry.Add(-model.RetryWindow)
	}
	return t.ListBuckets(keyspace.GetLastEndedBucket(oldestExpiry))
}

// CollectListedIDs returns the listings' IDs above after, in order. If there are more than limit, it returns any limit of them.
func (t ListingTable) CollectListedIDs(buckets []keyspace.Bucket, after model.ID, limit int, listings ...keyspace.Listing) []model.ID {
	var ids []model.ID
	for _, l := range listings {
		for _, b := range buckets {
			if len(ids) < limit {
				ids = t.appendListedIDs(ids, b, l, after, limit-len(ids))
			}
		}
	}
	slices.SortFunc(ids, model.ID.Compare)
	return ids
}

// bucketCursor is a position in one bucket of a listing.
type bucketCursor struct {
	bucket  keyspace.Bucket
	listing keyspace.Listing
	// pending is never empty. It ends with the last ID that was read.
	pending []model.ID
	isLast  bool
}

// MergeListing yields a listing's IDs above after, in order, and reads each entry once.
func (t ListingTable) MergeListing(buckets []keyspace.Bucket, l keyspace.Listing, after model.ID) iter.Seq[model.ID] {
	return t.MergeListings(buckets, after, l)
}

// MergeListings is MergeListing for several listings without a common ID.
func (t ListingTable) MergeListings(buckets []keyspace.Bucket, after model.ID, listings ...keyspace.Listing) iter.Seq[model.ID] {
	return func(yield func(model.ID) bool) {
		// cursors is sorted by first pending ID, descending.
		var cursors []bucketCursor
		insertCursor := func(c bucketCursor) {
			if len(c.pending) > 0 {
				position, _ := slices.BinarySearchFunc(cursors, c.pending[0],
					func(other bucketCursor, id model.ID) int { return id.Compare(other.pending[0]) })
				cursors = slices.Insert(cursors, position, c)
			}
		}
		readCursor := func(b keyspace.Bucket, l keyspace.Listing, after model.ID) bucketCursor {
			ids := t.appendListedIDs(nil, b, l, after, mergeLength)
			return bucketCursor{b, l, ids, len(ids) < mergeLength}
		}
		for _, b := range buckets {
			for _, l := range listings {
				insertCursor(readCursor(b, l, after))
			}
		}
		for len(cursors) > 0 {
			c := cursors[len(cursors)-1]
			id := c.pending[0]
			if !yield(id) {
				return
			}
			cursors, c.pending = cursors[:len(cursors)-1], c.pending[1:]
			if len(c.pending) == 0 && !c.isLast {
				c = readCursor(c.bucket, c.listing, id)
			}
			insertCursor(c)
		}
	}
}

// WalkGrants skips the IDs whose grants have been reclaimed.
func (s *Snapshot) WalkGrants(ids iter.Seq[model.ID]) iter.Seq[entity.Grant] {
	keys := func(yield func([]byte) bool) {
		ids(func(id model.ID) bool { return yield(newGrantKey(id)) })
	}
	return func(yield func(entity.Grant) bool) {
		s.SetError(s.Snapshot.GetEach(keys, s.Grants.newGrantVisitor(yield)))
	}
}

// newGrantVisitor returns a function that decodes a stored grant and passes it to yield.
func (t GrantTable) newGrantVisitor(yield func(entity.Grant) bool) func(key, value []byte) bool {
	return func(key, value []byte) bool {
		g := entity.Grant{ID: parseTrailingID(key), StoredGrant: &wire.StoredGrant{}}
		return t.view.decodeValue(key, value, g.StoredGrant) && yield(g)
	}
}

// ListBuckets returns the buckets above ended that have listing entries, in ascending order. For a Snapshot, some may be empty.
func (t ListingTable) ListBuckets(ended keyspace.Bucket) []keyspace.Bucket {
	if t.view.isQuery {
		return t.view.Summary.buckets.listBucketsAbove(ended)
	}
	var buckets []keyspace.Bucket
	for {
		next, found := t.findBucket(ended + 1)
		if !found {
			return buckets
		}
		buckets, ended = append(buckets, next), next
	}
}

// findBucket returns the lowest bucket at or above lowest that has listing entries.
func (t ListingTable) findBucket(lowest keyspace.Bucket) (result keyspace.Bucket, found bool) {
	t.view.scanRange(newBucketPrefix(keyspace.PrefixListing, lowest), []byte{keyspace.PrefixListing + 1}, func(key, _ []byte) bool {
		result, found = parseBucket(key), true
		return false
	})
	return result, found
}

// appendListedIDs appends the lowest IDs above after in one bucket of a listing, at most limit of them.
func (t ListingTable) appendListedIDs(ids []model.ID, b keyspace.Bucket, l keyspace.Listing, after model.ID, limit int) []model.ID {
	end := len(ids) + limit
	t.view.scanRange(getKeyAfter(newListingKey(b, l, after)), getPrefixEnd(newListingPrefix(b, l)), func(key, _ []byte) bool {
		ids = append(ids, parseTrailingID(key))
		return len(ids) < end
	})
	return ids
}

// WalkAllGrants yields every stored record above after in ID order, including those that no longer exist logically.
func (s *Snapshot) WalkAllGrants(after model.ID) iter.Seq[entity.Grant] {
	return func(yield func(entity.Grant) bool) {
		s.scanRange(getKeyAfter(newGrantKey(after)), []byte{keyspace.PrefixGrant + 1}, s.Grants.newGrantVisitor(yield))
	}
}

// ListUnexpiredIDs returns, in order, the IDs that the listings have in unexpired buckets, including this transaction's.
// It can also return one whose entry this transaction has deleted, so the caller must test each record.
func (t *Transaction) ListUnexpiredIDs(listings ...keyspace.Listing) []model.ID {
	ids := t.Listings.CollectListedIDs(t.Listings.ListSearchedBuckets(false), model.ID{}, math.MaxInt32, listings...)
	const listingOffset = 1 + 8
	for _, c := range t.changes {
		if c.key[0] == keyspace.PrefixListing && slices.Contains(listings, keyspace.Listing(c.key[listingOffset:])) {
			ids = append(ids, parseTrailingID(c.key))
		}
	}
	slices.SortFunc(ids, model.ID.Compare)
	return slices.Compact(ids)
}
