package index

import (
	"sync/atomic"
	"time"

	"polaris.example/grantd/internal/state/index/allocator"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

// renewal is one version of the end of a grant's validity.
type renewal struct {
	index     uint64
	expiresAt model.Time
	// previous has the form of storedGrant.expiry. It is 0 once the older versions are discarded.
	previous atomic.Int64
}

// pushRenewal makes the zeroed block at ref the newest version of a grant's expiry.
func (a *arena) pushRenewal(grant *storedGrant, ref reference, index uint64, expiresAt model.Time) {
	added := a.getRenewal(-int64(ref))
	added.index, added.expiresAt = index, expiresAt
	added.previous.Store(grant.expiry.Load())
	grant.expiry.Store(-int64(ref))
}

func (a *arena) retireRenewals(expiry int64) {
	for ; expiry < 0; expiry = a.getRenewal(expiry).previous.Load() {
		a.RetireBlock(reference(-expiry), renewalBytes)
	}
}

// getLatestExpiry returns the end of a grant's validity after the last write.
func (a *arena) getLatestExpiry(grant *storedGrant) model.Time {
	expiry := grant.expiry.Load()
	if expiry < 0 {
		return a.getRenewal(expiry).expiresAt
	}
	return model.Time(expiry)
}

// getExpiry returns the end of a grant's validity at the horizon, the index that set it or 0, and whether
// a later index changes it. If that version is discarded, it returns the oldest, whose index is above the horizon.
func (r *reader) getExpiry(grant *storedGrant) (expiresAt model.Time, renewedIndex uint64, isSuperseded bool) {
	expiry := grant.expiry.Load()
	for ; expiry < 0; isSuperseded = true {
		r.meter.countStep()
		version := r.arena.getRenewal(expiry)
		if expiry = version.previous.Load(); version.index <= r.horizon.Index || expiry == 0 {
			return version.expiresAt, version.index, isSuperseded
		}
	}
	return model.Time(expiry), 0, isSuperseded
}

// Renew extends a grant or a membership to expiresAt from index on. It does nothing if that is no extension.
func (x *Index) Renew(id model.ID, index uint64, expiresAt model.Time) {
	if ref := x.grants.findID(id); ref != 0 && expiresAt > x.arena.getLatestExpiry(x.arena.getGrant(ref)) {
		x.setExpiry(ref, index, expiresAt)
	}
}

// Shorten ends a grant at expiresAt from index on, unless it ends by then anyway. The grant must have no delegations.
func (x *Index) Shorten(id model.ID, index uint64, expiresAt model.Time) {
	if ref := x.grants.findID(id); ref != 0 && expiresAt < x.arena.getLatestExpiry(x.arena.getGrant(ref)) {
		x.setExpiry(ref, index, expiresAt)
	}
}

func (x *Index) setExpiry(ref reference, index uint64, expiresAt model.Time) {
	grant, version := x.arena.editGrant(ref), x.arena.AllocateBlock(renewalBytes)
	x.expiries.removeGrant(ref)
	x.arena.pushRenewal(grant, version, index, expiresAt)
	x.expiries.pushGrant(ref)
	x.arena.retainRevocation(grant)
	x.editTrees(ref, refreshLink)
	x.versions.renewals = append(x.versions.renewals, queuedRenewal{grant.sequence, index, version})
	x.versions.discardRenewals(&x.grants, 2) // Reclaim alone could fall behind.
	x.arena.RecycleBlocks(&x.readers, recycleThreshold)
}

// MayBeRenewed reports whether decision, the answer to query in interval, may be a denial because of an end after
// maxFinalExpiry. It also returns true if budget does not suffice to tell.
func (r *Reader) MayBeRenewed(
	query model.Query, decision *model.Decision, at model.Horizon, interval model.Interval, maxFinalExpiry model.Time, budget *Budget,
) bool {
	switch {
	case interval.Earliest <= maxFinalExpiry, IsOverBudget(*decision),
		decision.Reason == pb.Reason_ALLOWED, decision.Reason == pb.Reason_NO_GRANT:
		return false
	case decision.Reason == pb.Reason_VALIDITY_UNCERTAIN:
		return decision.ExpiresAt <= interval.Latest
	case budget.MaxStepCount > 0 && budget.StepCount > 2*budget.MaxStepCount:
		return true
	}
	var widened [1]model.Decision
	at.Floor, interval.Earliest = min(at.Floor, maxFinalExpiry), maxFinalExpiry
	overBudgetCount := r.DecideWithinBudget([]model.Query{query}, at, interval, widened[:], budget)
	return overBudgetCount > 0 || widened[0].Reason == pb.Reason_VALIDITY_UNCERTAIN || widened[0].IsExemptionUncertain
}

// MayBeRenewed is Reader.MayBeRenewed for a decision of s.
func (s *Snapshot) MayBeRenewed(query model.Query, decision *model.Decision, maxFinalExpiry model.Time) bool {
	reader, budget := s.reader.index.GetReader(), Budget{Yield: s.reader.meter.yield}
	return reader.MayBeRenewed(query, decision, s.reader.horizon, s.reader.interval, maxFinalExpiry, &budget)
}

// AssumeStarted makes the later results of s count the records that start by instant as started. Their ends are still judged
// by the snapshot's interval. Conditions and the ends of deny rules are judged at instant. An instant of 0 has no effect.
func (s *Snapshot) AssumeStarted(instant model.Time) {
	s.reader.startedThrough, s.reader.isFuture = instant, instant != 0
}

// versionRetention is the least time, on the floor, for which a replaced version stays readable.
const versionRetention = time.Minute

// versionWindow finds the index below which no reader needs old versions. It belongs to the writer.
type versionWindow struct {
	// oldestIndex was applied at least versionRetention before the floor.
	oldestIndex uint64
	// sampledIndex was applied by sampledFloor, and is the next oldestIndex.
	sampledIndex uint64
	sampledFloor model.Time
	// policyIndex is the last log index that ended a version of a deny rule or a condition.
	policyIndex uint64
	// These have the changes whose previous version is still stored, in log order.
	renewals      []queuedRenewal
	actionChanges []queuedActionChange
}

type queuedRenewal struct {
	sequence, index uint64
	version         reference
}

func (w *versionWindow) advanceFloor(floor model.Time, actionSetIndex uint64) {
	if floor < w.sampledFloor.Add(versionRetention) {
		return
	}
	w.oldestIndex, w.sampledIndex, w.sampledFloor = w.sampledIndex, max(w.sampledIndex, actionSetIndex, w.policyIndex), floor
	if count := len(w.renewals); count > 0 {
		w.sampledIndex = max(w.sampledIndex, w.renewals[count-1].index)
	}
}

// discardRenewals frees up to budget versions that renewals up to oldestIndex replaced.
func (w *versionWindow) discardRenewals(grants *grantTable, budget int) {
	blocks := grants.entries.arena
	for ; len(w.renewals) > 0 && w.renewals[0].index <= w.oldestIndex && budget > 0; w.renewals = w.renewals[1:] {
		budget--
		if oldest := w.renewals[0]; grants.findSequence(oldest.sequence) != 0 {
			blocks.retireRenewals(allocator.MarkWritten(&blocks.Allocator, blocks.getRenewal(-int64(oldest.version))).previous.Swap(0))
		}
	}
}
