package state

import (
	"slices"
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/auditlog"
	"polaris.example/grantd/internal/wire"
)

const (
	defaultReclaimBudget = 256
	// sweepPeriod, on the floor, is how often the store is searched for something to delete.
	sweepPeriod = time.Minute
)

// reclaimer deletes what no longer exists logically. Its fields are only a
// position: after a restart it repeats some deletes.
type reclaimer struct {
	archive auditlog.Archive
	// nextSweep is the floor at which the next sweep starts. A sweep continues
	// over as many calls of reclaimEnded as it needs.
	nextSweep model.Time
	// deletedOutcomesEnd is the end of the last range delete. Starting the next
	// one there keeps range tombstones from overlapping.
	deletedOutcomesEnd operationID
	// Likewise for expiries and audit records.
	deletedExpiriesEnd model.Time
	audit              auditlog.Trimmer
	// nextQuotaSubject is where the search for empty quotas continues.
	nextQuotaSubject string
	// cursor is the next listing key of a partly processed bucket, or nil.
	cursor []byte
}

// reclaimEnded does a bounded slice of work. Between sweeps it does not touch the store.
func (r *reclaimer) reclaimEnded(t sweeper, budget int) {
	floor := t.summary.Floor
	t.index.Reclaim(floor, budget)
	r.deleteAuditRecords(t, false)
	if floor < r.nextSweep {
		return
	}
	r.deleteOutcomes(t)
	if end := model.GetReclaimTime(floor); end >= r.deletedExpiriesEnd.Add(sweepPeriod) {
		t.batch.DeleteRange(newExpiryKey(r.deletedExpiriesEnd, model.ID{}), newExpiryKey(end, model.ID{}))
		r.deletedExpiriesEnd = end
		r.deleteAuditRecords(t, true)
	}
	reclaimable := getLastEndedBucket(model.GetReclaimTime(floor))
	if !r.deleteGrants(t, reclaimable, budget) && !t.reviewSubjectRevocation(reclaimable) {
		t.deleteImportKeys()
		r.nextQuotaSubject = t.deleteEmptyQuotas(r.nextQuotaSubject, budget)
		r.nextSweep = floor.Add(sweepPeriod)
	}
}

func (r *reclaimer) deleteOutcomes(t sweeper) {
	watermark := t.summary.Floor.Add(-model.RetryWindow)
	if watermark >= r.deletedOutcomesEnd.getTime().Add(sweepPeriod) {
		end := getFirstOperationID(watermark)
		t.batch.DeleteRange(newOutcomeKey(r.deletedOutcomesEnd, ""), newOutcomeKey(end, ""))
		r.deletedOutcomesEnd = end
	}
}

func (r *reclaimer) deleteAuditRecords(t sweeper, isSweep bool) {
	log := t.newAuditReader(r.archive)
	r.audit.DeleteRecords(log, t.batch, isSweep)
	t.setError(log.GetError())
}

// sweeper has the deletes of a sweep that need no position.
type sweeper struct{ *transaction }

// deleteRequest also deletes its requester's list of pending requests, if none is pending, and a full quota.
func (s sweeper) deleteRequest(id model.ID) {
	var stored wire.StoredRequest
	if s.getValue(newRequestKey(id), &stored) {
		requester := stored.GetRequest().GetRequester()
		if len(s.requests.listPendingRequests(requester)) == 0 {
			s.deleteKey(newPendingRequestsKey(requester))
		}
		s.deleteFullRequestQuota(requester)
	}
	s.deleteKey(newRequestKey(id))
}

// deleteGrants deletes up to budget grants and requests of the oldest bucket, and the bucket
// after its last grant. It returns false if no bucket is reclaimable.
func (r *reclaimer) deleteGrants(t sweeper, reclaimable bucket, budget int) bool {
	oldest, found := t.listings.findBucket(0)
	if !found || oldest > reclaimable {
		return false
	}
	bucketPrefix := newBucketPrefix(prefixListing, oldest)
	// Each grant has exactly one entry by subject, and each request one by requester.
	lower, upper := r.cursor, append(slices.Clone(bucketPrefix), byte(listingOfShapes)+1)
	if lower == nil {
		lower = append(slices.Clone(bucketPrefix), byte(listingBySubject))
	}
	r.cursor = nil
	t.scanRange(lower, upper, func(key, _ []byte) bool {
		if budget == 0 {
			r.cursor = slices.Clone(key)
			return false
		}
		budget--
		if listingKind(key[len(bucketPrefix)]) == listingBySubject {
			t.deleteKey(newGrantKey(parseTrailingID(key)))
		} else if l := listing(key[len(bucketPrefix):]); listingKind(l[0]) == listingOfShapes {
			t.deleteEndedShapes(l)
		} else {
			t.deleteRequest(parseTrailingID(key))
		}
		return true
	})
	if r.cursor == nil {
		t.batch.DeleteRange(bucketPrefix, getPrefixEnd(bucketPrefix))
		t.summary.buckets = t.summary.buckets.listBucketsAbove(oldest)
	}
	return true
}

// reviewSubjectRevocation takes one revocation that is due, and deletes it or, if
// grants that it revoked remain, files it under the last bucket that has one.
// It returns false if none is due.
func (s sweeper) reviewSubjectRevocation(reclaimable bucket) bool {
	var key []byte
	var revocation wire.StoredSubjectRevocation
	s.scanRange([]byte{prefixSubjectRevocation}, newBucketPrefix(prefixSubjectRevocation, reclaimable+1), func(dueKey, value []byte) bool {
		key = slices.Clone(dueKey)
		s.decodeValue(key, value, &revocation)
		return false
	})
	if key == nil {
		return false
	}
	s.deleteKey(key)
	through, bySubject := parseTrailingID(key), newListing(listingBySubject, revocation.Subject)
	for _, b := range slices.Backward(s.listings.listBuckets(reclaimable)) {
		if first := s.listings.appendListedIDs(nil, b, bySubject, model.ID{}, 1); len(first) > 0 && first[0].Compare(through) < 0 {
			s.putValue(newSubjectRevocationKey(b, through), &revocation)
			return true
		}
	}
	if s.hasFormat2() {
		s.deleteKey(newRevokerKey(through.GetSequence()))
	}
	return true
}
