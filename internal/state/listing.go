package state

import (
	"iter"
	"slices"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/wire"
)

const (
	// mergeLength is the number of IDs read from one bucket at a time.
	mergeLength = 64
	// shortListingLength is the number of grants that cost about as much to read as choosing a shorter listing does.
	shortListingLength = 256
)

// listingTable reads the secondary indexes, which find IDs by an attribute.
type listingTable struct{ *storeReader }

// visitListings calls visit with each listing that has an entry for g.
func (g storedGrant) visitListings(visit func(listing)) {
	visit(newListing(listingBySubject, g.Subject))
	if g.MemberOf != "" {
		visit(newListing(listingByGroup, g.MemberOf))
		visit(newListing(listingByMember, g.Subject))
		return
	}
	visit(newListing(listingByResource, g.Resource))
	// From format 2 on, which stores the bucket, an elevation is listed under its entitlement's root.
	if parent := parseOptionalID(g.ParentKey); !parent.IsZero() && (len(g.RequestKey) == 0 || g.Bucket != 0) {
		visit(newListing(listingByParent, parent.String()))
	}
	for _, membership := range g.getPath() {
		visit(newListing(listingByParent, membership.String()))
	}
}

// listSearchedBuckets returns the buckets that can hold a grant that has not expired or, with includeInactive, that is retained.
func (t listingTable) listSearchedBuckets(includeInactive bool) []bucket {
	oldestExpiry := t.summary.Floor
	if includeInactive {
		oldestExpiry = oldestExpiry.Add(-model.RetryWindow)
	}
	return t.listBuckets(getLastEndedBucket(oldestExpiry))
}

// collectListedIDs returns the listings' IDs above after, in order. If there are more than limit, it returns any limit of them.
func (t listingTable) collectListedIDs(buckets []bucket, after model.ID, limit int, listings ...listing) []model.ID {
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
	bucket  bucket
	listing listing
	// pending is never empty. It ends with the last ID that was read.
	pending []model.ID
	isLast  bool
}

// mergeListing yields a listing's IDs above after, in order, and reads each entry once.
func (t listingTable) mergeListing(buckets []bucket, l listing, after model.ID) iter.Seq[model.ID] {
	return t.mergeListings(buckets, after, l)
}

func newListings(kind listingKind, values []string) (listings []listing) {
	for _, value := range values {
		listings = append(listings, newListing(kind, value))
	}
	return listings
}

// mergeListings is mergeListing for several listings without a common ID.
func (t listingTable) mergeListings(buckets []bucket, after model.ID, listings ...listing) iter.Seq[model.ID] {
	return func(yield func(model.ID) bool) {
		// cursors is sorted by first pending ID, descending.
		var cursors []bucketCursor
		insertCursor := func(c bucketCursor) {
			if len(c.pending) > 0 {
				position, _ := slices.BinarySearchFunc(
					cursors,
					c.pending[0],
					func(other bucketCursor, id model.ID) int { return id.Compare(other.pending[0]) },
				)
				cursors = slices.Insert(cursors, position, c)
			}
		}
		readCursor := func(b bucket, l listing, after model.ID) bucketCursor {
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
			if cursors, c.pending = cursors[:len(cursors)-1], c.pending[1:]; len(c.pending) == 0 && !c.isLast {
				c = readCursor(c.bucket, c.listing, id)
			}
			insertCursor(c)
		}
	}
}

// walkGrants skips the IDs whose grants have been reclaimed.
func (r *Reader) walkGrants(ids iter.Seq[model.ID]) iter.Seq[storedGrant] {
	keys := func(yield func([]byte) bool) {
		ids(func(id model.ID) bool { return yield(newGrantKey(id)) })
	}
	return func(yield func(storedGrant) bool) {
		r.setError(r.snapshot.GetEach(keys, r.grants.newGrantVisitor(yield)))
	}
}

// newGrantVisitor returns a function that decodes a stored grant and passes it to yield.
func (t grantTable) newGrantVisitor(yield func(storedGrant) bool) func(key, value []byte) bool {
	return func(key, value []byte) bool {
		g := storedGrant{parseTrailingID(key), &wire.StoredGrant{}}
		return t.decodeValue(key, value, g.StoredGrant) && yield(g)
	}
}

// listBuckets returns the buckets above ended that have listing entries, in ascending order. For a Reader, some may be empty.
func (t listingTable) listBuckets(ended bucket) []bucket {
	if t.isQuery {
		return t.summary.buckets.listBucketsAbove(ended)
	}
	var buckets []bucket
	for {
		next, found := t.findBucket(ended + 1)
		if !found {
			return buckets
		}
		buckets, ended = append(buckets, next), next
	}
}

// findBucket returns the lowest bucket at or above lowest that has listing entries.
func (t listingTable) findBucket(lowest bucket) (result bucket, found bool) {
	t.scanRange(newBucketPrefix(prefixListing, lowest), []byte{prefixListing + 1}, func(key, _ []byte) bool {
		result, found = parseBucket(key), true
		return false
	})
	return result, found
}

// appendListedIDs appends the lowest IDs above after in one bucket of a listing, at most limit of them.
func (t listingTable) appendListedIDs(ids []model.ID, b bucket, l listing, after model.ID, limit int) []model.ID {
	end := len(ids) + limit
	t.scanRange(getKeyAfter(newListingKey(b, l, after)), getPrefixEnd(newListingPrefix(b, l)), func(key, _ []byte) bool {
		ids = append(ids, parseTrailingID(key))
		return len(ids) < end
	})
	return ids
}
