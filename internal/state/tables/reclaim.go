package tables

import (
	"slices"
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/auditlog"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

const (
	// SweepPeriod is how often, by the floor, the store is searched for something to delete.
	SweepPeriod = time.Minute
	// quotaPausePerKey spaces the searches for empty quotas, so that they take about 1% of the time however many subjects delegate.
	quotaPausePerKey = 200 * time.Microsecond
	// writesPerReview new writes pay for the review of one subject's revocation, which can take a seek in each bucket.
	writesPerReview = 8
)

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
	// The search for empty quotas continues from nextQuotaSubject, in every transaction from the floor nextQuotaSweep on.
	nextQuotaSubject string
	nextQuotaSweep   model.Time
	// examinedQuotaCount is an upper bound for the present search.
	examinedQuotaCount int
	deletion           bucketDeletion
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
	isPaused := t.Summary.updateReclamationPause(r.archive)
	t.index.Reclaim(t.Summary.GetReclamationFloor(), budget)
	if r.deleteAuditRecords(t, false); isPaused {
		return
	}
	if floor >= r.nextQuotaSweep {
		r.advanceQuotaSweep(t, budget)
	}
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
	if !t.reviewSubjectRevocations(reclaimable, 1+writeCount/writesPerReview) {
		t.deleteImportKeys()
		r.nextSweep = floor.Add(SweepPeriod)
	}
}

func (r *reclaimer) advanceQuotaSweep(t sweeper, budget int) {
	r.nextQuotaSubject = t.deleteEmptyQuotas(r.nextQuotaSubject, budget)
	r.examinedQuotaCount += budget
	if r.nextQuotaSubject == "" {
		r.nextQuotaSweep = t.Summary.Floor.Add(max(SweepPeriod, time.Duration(r.examinedQuotaCount)*quotaPausePerKey))
		r.examinedQuotaCount = 0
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
		r.deletion = newBucketDeletion(oldest, true)
	}
	if r.deletion.deleteRecords(t, budget) {
		r.deletion = bucketDeletion{}
		bucketPrefix := newBucketPrefix(keyspace.PrefixListing, oldest)
		t.batch.DeleteRange(bucketPrefix, getPrefixEnd(bucketPrefix))
		t.Summary.buckets = t.Summary.buckets.listBucketsAbove(oldest)
	}
	return true
}

// reviewSubjectRevocations reviews up to maxCount revocations that are due. It returns false if none is.
func (s sweeper) reviewSubjectRevocations(reclaimable keyspace.Bucket, maxCount int) bool {
	var dueKeys [][]byte
	s.scanRange(
		[]byte{keyspace.PrefixSubjectRevocation},
		newBucketPrefix(keyspace.PrefixSubjectRevocation, reclaimable+1),
		func(key, _ []byte) bool {
			dueKeys = append(dueKeys, slices.Clone(key))
			return len(dueKeys) < maxCount
		},
	)
	for _, key := range dueKeys {
		s.reviewSubjectRevocation(key, reclaimable)
	}
	return len(dueKeys) > 0
}

// reviewSubjectRevocation deletes a revocation or, if records that it ended remain, files it for another review.
// That is due when their last bucket is reclaimable, but at the latest one retry window from now, because a purge deletes them earlier.
func (s sweeper) reviewSubjectRevocation(key []byte, reclaimable keyspace.Bucket) {
	var revocation wire.StoredSubjectRevocation
	s.getValue(key, &revocation)
	s.deleteKey(key)
	through := parseTrailingID(key)
	listings := []keyspace.Listing{keyspace.NewListing(keyspace.ListingBySubject, revocation.Subject)}
	nextDue := max(keyspace.GetLastEndedBucket(s.Summary.Floor), reclaimable+1)
	followsRecords := s.HasRule(migration.RevocationsFollowTheirRecords)
	if group, isGroup := model.ParseGroupKey(revocation.Subject); isGroup && followsRecords {
		// GroupDeletionFinder needs the deletion of a group for as long as its memberships are stored.
		listings = append(listings, keyspace.NewListing(keyspace.ListingByGroup, group))
	}
	for _, b := range slices.Backward(s.Summary.buckets.listBucketsAbove(reclaimable)) {
		if slices.ContainsFunc(listings, func(l keyspace.Listing) bool {
			first := s.Listings.appendListedIDs(nil, b, l, model.ID{}, 1)
			return len(first) > 0 && first[0].Compare(through) < 0
		}) {
			if followsRecords {
				b = min(b, nextDue)
			}
			s.putValue(newSubjectRevocationKey(b, through), &revocation)
			return
		}
	}
	// An operation ID that was ahead of the floor can be retried for longer, and the retry needs to know whether it had a clock.
	if stored := s.Grants.GetSubjectRevocation(through.GetSequence()); followsRecords && len(stored.OperationId) > 0 {
		idTime := keyspace.OperationID(stored.OperationId).GetTime()
		if idTime > model.Time(stored.FloorUnixNanos) && idTime.Add(model.RetryWindow) >= s.Summary.Floor {
			s.putValue(newSubjectRevocationKey(nextDue, through), &revocation)
			return
		}
	}
	s.deleteKey(newRevokerKey(through.GetSequence()))
}

// deleteFullRequestQuota changes no result, because an absent quota is full.
func (s sweeper) deleteFullRequestQuota(subject string) {
	var quota wire.StoredRequestQuota
	if s.getValue(newRequestQuotaKey(subject), &quota) &&
		model.Time(max(quota.RefilledUnixNanos, quota.BreakGlassRefilledUnixNanos)) <= s.Summary.Floor {
		s.deleteKey(newRequestQuotaKey(subject))
	}
}
