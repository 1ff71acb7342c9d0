package tables

import (
	"slices"
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/auditlog"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/wire"
)

// SweepPeriod is how often, by the floor, the store is searched for something to delete.
const SweepPeriod = time.Minute

// reclaimer deletes what no longer exists logically. Its fields are only a
// position: after a restart it repeats some deletes.
type reclaimer struct {
	archive auditlog.Archive
	// nextSweep is the floor at which the next sweep starts. A sweep continues
	// over as many calls of ReclaimEnded as it needs.
	nextSweep model.Time
	// deletedOutcomesEnd is the end of the last range delete. Starting the next
	// one there keeps range tombstones from overlapping.
	deletedOutcomesEnd keyspace.OperationID
	// Likewise for expiries and audit records.
	deletedExpiriesEnd model.Time
	audit              auditlog.Trimmer
	// The search for empty quotas continues from nextQuotaSubject at the floor nextQuotaSweep, also while revocations wait for review.
	nextQuotaSubject string
	nextQuotaSweep   model.Time
	// cursor is the next listing key of a partly processed bucket, or nil.
	cursor []byte
	scan   grantScan
}

// ReclaimEnded deletes up to budget grants that no longer exist logically. It changes no result.
func (t *Transaction) ReclaimEnded(budget int) {
	t.database.reclaimer.advanceSweep(sweeper{t}, budget)
	t.database.purged.rotateGenerations(t.Summary.Floor)
}

// advanceSweep does a bounded slice of work. Between sweeps it does not touch the store.
func (r *reclaimer) advanceSweep(t sweeper, budget int) {
	floor := t.Summary.Floor
	t.index.Reclaim(floor, budget)
	r.deleteAuditRecords(t, false)
	if floor < r.nextSweep {
		return
	}
	r.deleteOutcomes(t)
	if end := model.GetReclaimTime(floor); end >= r.deletedExpiriesEnd.Add(SweepPeriod) {
		t.batch.DeleteRange(keyspace.NewExpiryKey(r.deletedExpiriesEnd, model.ID{}), keyspace.NewExpiryKey(end, model.ID{}))
		r.deletedExpiriesEnd = end
		r.deleteAuditRecords(t, true)
	}
	reclaimable := keyspace.GetLastEndedBucket(model.GetReclaimTime(floor))
	if r.deleteGrants(t, reclaimable, budget) {
		return
	}
	if floor >= r.nextQuotaSweep {
		r.nextQuotaSubject, r.nextQuotaSweep = t.deleteEmptyQuotas(r.nextQuotaSubject, budget), floor.Add(SweepPeriod)
	}
	if !t.reviewSubjectRevocation(reclaimable) {
		t.deleteImportKeys()
		r.nextSweep = floor.Add(SweepPeriod)
	}
}

func (r *reclaimer) deleteOutcomes(t sweeper) {
	watermark := t.Summary.Floor.Add(-model.RetryWindow)
	if watermark >= r.deletedOutcomesEnd.GetTime().Add(SweepPeriod) {
		end := keyspace.GetFirstOperationID(watermark)
		t.batch.DeleteRange(newOutcomeKey(r.deletedOutcomesEnd, ""), newOutcomeKey(end, ""))
		r.deletedOutcomesEnd = end
	}
}

func (r *reclaimer) deleteAuditRecords(t sweeper, isSweep bool) {
	log := t.NewAuditReader(r.archive)
	r.audit.DeleteRecords(log, t.batch, isSweep)
	t.SetError(log.GetError())
}

// sweeper has the deletes of a sweep that need no position.
type sweeper struct{ *Transaction }

// deleteRequest also deletes its requester's list of pending requests, if none is pending, and a full quota.
func (s sweeper) deleteRequest(id model.ID) {
	var stored wire.StoredRequest
	if s.getValue(newRequestKey(id), &stored) {
		if g, isRetained := s.Requests.findRetainingGrant(&stored); isRetained {
			// The grant's bucket deletes it. No query reads this listing, because replicas reclaim at different times.
			s.putKey(newListingKey(keyspace.Bucket(g.Bucket), keyspace.NewListing(keyspace.ListingByRequester, ""), id))
			return
		}
		requester := stored.GetRequest().GetRequester()
		if len(s.Requests.ListPendingRequests(requester)) == 0 {
			s.deleteKey(newPendingRequestsKey(requester))
		}
		s.deleteFullRequestQuota(requester)
	}
	s.deleteKey(newRequestKey(id))
}

// deleteGrants deletes up to budget grants and requests of the oldest bucket, and the bucket
// after its last grant. It returns false if no bucket is reclaimable.
func (r *reclaimer) deleteGrants(t sweeper, reclaimable keyspace.Bucket, budget int) bool {
	oldest, found := t.Listings.findBucket(0)
	if !found || oldest > reclaimable {
		r.scan = grantScan{}
		return false
	}
	if r.cursor == nil && oldest > r.scan.lastBucket && t.isGrantScanCheaper(newBucketPrefix(keyspace.PrefixListing, oldest)) {
		r.scan = grantScan{lastBucket: reclaimable, cursor: grantKeysStart}
	}
	if r.scan.cursor != nil {
		budget = r.scan.advanceScan(t, budget)
	}
	if r.scan.cursor == nil {
		r.deleteListedRecords(t, oldest, budget)
	}
	return true
}

// deleteListedRecords deletes up to budget records that the bucket oldest lists, and the bucket after the last of them.
func (r *reclaimer) deleteListedRecords(t sweeper, oldest keyspace.Bucket, budget int) {
	bucketPrefix, keyBudget := newBucketPrefix(keyspace.PrefixListing, oldest), budget*keysPerRead
	// Each grant has exactly one entry by subject, and each request one by requester.
	lower := r.cursor
	upper := append(slices.Clone(bucketPrefix), byte(keyspace.ListingOfSpellings)+1)
	if lower == nil {
		lower = append(slices.Clone(bucketPrefix), byte(keyspace.ListingBySubject))
	}
	r.cursor = nil
	t.scanRange(lower, upper, func(key, _ []byte) bool {
		if keyBudget <= 0 {
			r.cursor = slices.Clone(key)
			return false
		}
		l := keyspace.Listing(key[len(bucketPrefix):])
		if r.scan.hasDeletedRecords(oldest, l) {
			keyBudget--
			return true
		}
		keyBudget -= keysPerRead
		switch keyspace.ListingKind(l[0]) {
		case keyspace.ListingBySubject:
			t.deleteKey(newGrantKey(parseTrailingID(key)))
		case keyspace.ListingOfShapes:
			t.deleteEndedShapes(l)
		case keyspace.ListingOfSpellings:
			t.deleteEndedSpellings(l)
		default:
			t.deleteRequest(parseTrailingID(key))
		}
		return true
	})
	if r.cursor == nil {
		t.batch.DeleteRange(bucketPrefix, getPrefixEnd(bucketPrefix))
		t.Summary.buckets = t.Summary.buckets.listBucketsAbove(oldest)
	}
}

// reviewSubjectRevocation takes one revocation that is due, and deletes it or, if
// grants that it revoked remain, files it under the last bucket that has one.
// It returns false if none is due.
func (s sweeper) reviewSubjectRevocation(reclaimable keyspace.Bucket) bool {
	var key []byte
	var revocation wire.StoredSubjectRevocation
	s.scanRange(
		[]byte{keyspace.PrefixSubjectRevocation},
		newBucketPrefix(keyspace.PrefixSubjectRevocation, reclaimable+1),
		func(dueKey, value []byte) bool {
			key = slices.Clone(dueKey)
			s.decodeValue(key, value, &revocation)
			return false
		},
	)
	if key == nil {
		return false
	}
	s.deleteKey(key)
	through := parseTrailingID(key)
	bySubject := keyspace.NewListing(keyspace.ListingBySubject, revocation.Subject)
	for _, b := range slices.Backward(s.Listings.ListBuckets(reclaimable)) {
		if first := s.Listings.appendListedIDs(nil, b, bySubject, model.ID{}, 1); len(first) > 0 && first[0].Compare(through) < 0 {
			s.putValue(newSubjectRevocationKey(b, through), &revocation)
			return true
		}
	}
	s.deleteKey(newRevokerKey(through.GetSequence()))
	return true
}

// deleteFullRequestQuota changes no result, because an absent quota is full.
func (s sweeper) deleteFullRequestQuota(subject string) {
	var quota wire.StoredRequestQuota
	if s.getValue(newRequestQuotaKey(subject), &quota) &&
		model.Time(max(quota.RefilledUnixNanos, quota.BreakGlassRefilledUnixNanos)) <= s.Summary.Floor {
		s.deleteKey(newRequestQuotaKey(subject))
	}
}
