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
	deletion         bucketDeletion
}

// ReclaimEnded deletes up to baseCount grants that no longer exist logically, and one for each of writeCount new writes.
// It changes no result.
func (t *Transaction) ReclaimEnded(baseCount, writeCount int) {
	t.database.reclaimer.advanceSweep(sweeper{t}, baseCount, writeCount)
	t.database.purged.rotateGenerations(t.Summary.Floor)
}

// advanceSweep does a bounded slice of work. Between sweeps it does not touch the store.
func (r *reclaimer) advanceSweep(t sweeper, baseCount, writeCount int) {
	floor, budget := t.Summary.Floor, baseCount+writeCount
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
	if r.deleteGrants(t, reclaimable, newDeletionBudget(t, baseCount, writeCount)) {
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

// deleteGrants deletes grants and requests of the oldest bucket within budget, and the bucket
// after its last grant. It returns false if no bucket is reclaimable.
func (r *reclaimer) deleteGrants(t sweeper, reclaimable keyspace.Bucket, budget *deletionBudget) bool {
	oldest, found := t.Listings.findBucket(0)
	if !found || oldest > reclaimable {
		return false
	}
	if r.deletion.bucket != oldest {
		r.deletion = newBucketDeletion(oldest, t.isGrantScanCheaper(oldest))
	}
	if r.deletion.deleteRecords(t, budget) {
		r.deletion = bucketDeletion{}
		bucketPrefix := newBucketPrefix(keyspace.PrefixListing, oldest)
		t.batch.DeleteRange(bucketPrefix, getPrefixEnd(bucketPrefix))
		t.Summary.buckets = t.Summary.buckets.listBucketsAbove(oldest)
	}
	return true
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
