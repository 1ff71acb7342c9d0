package state

import (
	"slices"
	"time"

	"polaris.example/grantd/internal/clock"
	"polaris.example/grantd/internal/grant"
	"polaris.example/grantd/internal/wire"
)

const (
	defaultReclaimBudget = 256
	// reclaimDelay keeps ended grants for checks that are answered as of a slightly older index.
	reclaimDelay = time.Minute
	// sweepPeriod, on the floor, is how often the store is searched for something to delete.
	sweepPeriod = time.Minute
)

// getReclaimTime returns the highest expiry of a grant that may be deleted.
func getReclaimTime(floor clock.Time) clock.Time { return floor.Add(-grant.RetryWindow - reclaimDelay) }

// reclaimer deletes what no longer exists logically. Its fields are only a
// position: after a restart it repeats some deletes.
type reclaimer struct {
	// nextSweep is the floor at which the next sweep starts. A sweep continues
	// over as many calls of reclaim as it needs.
	nextSweep clock.Time
	// deletedOutcomesEnd is the end of the last range delete. Starting the next
	// one there keeps range tombstones from overlapping.
	deletedOutcomesEnd operationID
	// cursor is the next listing key of a partly processed bucket, or nil.
	cursor []byte
}

// reclaim does a bounded slice of work. Between sweeps it does not touch the store.
func (r *reclaimer) reclaim(t *transaction, budget int) {
	floor := t.summary.Floor
	t.index.Reclaim(floor, budget)
	t.recentIDs.advance(floor)
	if floor < r.nextSweep {
		return
	}
	r.deleteOutcomes(t)
	reclaimable := getLastEndedBucket(getReclaimTime(floor))
	if !r.deleteGrants(t, reclaimable, budget) && !t.reviewSubjectRevocation(reclaimable) {
		t.deleteImportKeys()
		r.nextSweep = floor.Add(sweepPeriod)
	}
}

func (r *reclaimer) deleteOutcomes(t *transaction) {
	watermark := t.summary.Floor.Add(-grant.RetryWindow)
	if watermark >= r.deletedOutcomesEnd.getTime().Add(sweepPeriod) {
		end := getFirstOperationID(watermark)
		t.batch.DeleteRange(newOutcomeKey(r.deletedOutcomesEnd, ""), newOutcomeKey(end, ""))
		r.deletedOutcomesEnd = end
	}
}

// deleteGrants deletes up to budget grants of the oldest bucket, and the bucket
// after its last grant. It returns false if no bucket is reclaimable.
func (r *reclaimer) deleteGrants(t *transaction, reclaimable bucket, budget int) bool {
	oldest, found := t.findBucket(0)
	if !found || oldest > reclaimable {
		return false
	}
	bucketPrefix := newBucketPrefix(prefixListing, oldest)
	// Each grant has exactly one entry by subject.
	subjectPrefix := append(slices.Clone(bucketPrefix), byte(listingBySubject))
	lower := r.cursor
	if lower == nil {
		lower = subjectPrefix
	}
	r.cursor = nil
	t.scan(lower, getPrefixEnd(subjectPrefix), func(key, _ []byte) bool {
		if budget == 0 {
			r.cursor = slices.Clone(key)
			return false
		}
		budget--
		t.deleteKey(newGrantKey(parseTrailingID(key)))
		return true
	})
	if r.cursor == nil {
		t.batch.DeleteRange(bucketPrefix, getPrefixEnd(bucketPrefix))
	}
	return true
}

// reviewSubjectRevocation takes one revocation that is due, and deletes it or, if
// grants that it revoked remain, files it under the last bucket that has one.
// It returns false if none is due.
func (t *transaction) reviewSubjectRevocation(reclaimable bucket) bool {
	var key []byte
	var revocation wire.StoredSubjectRevocation
	t.scan([]byte{prefixSubjectRevocation}, newBucketPrefix(prefixSubjectRevocation, reclaimable+1), func(dueKey, value []byte) bool {
		key = slices.Clone(dueKey)
		t.decode(key, value, &revocation)
		return false
	})
	if key == nil {
		return false
	}
	t.deleteKey(key)
	through, bySubject := parseTrailingID(key), newListing(listingBySubject, revocation.Subject)
	for _, b := range slices.Backward(t.listBuckets(reclaimable)) {
		if first := t.appendListedIDs(nil, b, bySubject, grant.ID{}, 1); len(first) > 0 && first[0].Compare(through) < 0 {
			t.put(newSubjectRevocationKey(b, through), &revocation)
			break
		}
	}
	return true
}
