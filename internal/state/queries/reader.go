package queries

import (
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/auditlog"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/feed"
	"polaris.example/grantd/internal/state/tables"
)

// Reader answers queries from a snapshot. It belongs to one goroutine. Its
// queries authorize their caller, which must already be authenticated, and
// their errors are *apierror.Error.
type Reader struct {
	view      *tables.Snapshot
	summary   *tables.Summary
	archive   auditlog.Archive
	histories *Histories
	// baselines is nil if the archive has none.
	baselines auditlog.BaselineArchive
	// changedIndex is the highest index that an answer so far depends on; 0 before the first.
	changedIndex      uint64
	awaitsFinalExpiry bool
	visibility        visibilityRules
	// startedThrough is the argument of index.Snapshot.AssumeStarted for lookups.
	startedThrough model.Time
	// hasUnreleasedJump is set if the floor is more than maxReleaseLag ahead of that of the last released entry.
	hasUnreleasedJump bool
}

// NewReader returns a Reader that owns snapshot. archive has the audit records that have left the state.
func NewReader(snapshot *tables.Snapshot, archive auditlog.Archive, histories *Histories) *Reader {
	r := &Reader{view: snapshot, summary: snapshot.Summary, archive: snapshot.Meter.WrapArchive(archive), histories: histories}
	r.baselines, _ = archive.(auditlog.BaselineArchive)
	r.visibility = visibilityRules{r}
	return r
}

// RecordCheckIndex passes recorder the writes that build the check index of the reader's state.
// It ends early, without an error, once shouldContinue returns false.
func (r *Reader) RecordCheckIndex(recorder *feed.Recorder, shouldContinue func() bool) error {
	return r.view.RecordCheckIndex(recorder, shouldContinue)
}

// Close releases the snapshot.
func (r *Reader) Close() error { return r.view.Snapshot.Close() }

// GetSummary returns the summary of the snapshot.
func (r *Reader) GetSummary() *tables.Summary { return r.summary }

// GetChangedIndex returns an index from which all answers so far have been true.
// They may be returned to the caller once that index is released.
func (r *Reader) GetChangedIndex() uint64 {
	if r.changedIndex == 0 {
		return r.summary.Index
	}
	return r.changedIndex
}

// finishQuery records that a query's answer has been true since changedIndex,
// and returns its error. Every query returns through it.
func (r *Reader) finishQuery(changedIndex uint64, refusal *apierror.Error) error {
	if r.view.Meter.GetError() != nil {
		refusal = apierror.From(r.view.Meter.GetError())
	} else if err := r.view.GetError(); err != nil {
		refusal = apierror.New(apierror.Internal, "read state: %v", err)
	} else if r.view.Grants.HasReclaimedGrants() {
		refusal = apierror.New(apierror.Lagging, "the cluster's time jumped during the query; retry it")
	}
	if refusal != nil {
		r.changedIndex = r.summary.Index
		return refusal
	}
	r.changedIndex = max(r.changedIndex, changedIndex, r.summary.AccessChangedIndex)
	return nil
}

// observeGrant returns the index that revoked g, or 0, and records that the answer depends on g.
// Expiry needs no release: the floor of any committed entry is in the past.
func (r *Reader) observeGrant(g entity.Grant) uint64 {
	revokedIndex := r.view.Grants.GetRevokedIndex(g.ID)
	r.changedIndex = max(r.changedIndex, g.ID.GetIndex(), g.RenewedIndex, revokedIndex)
	return revokedIndex
}

// SetReleasedFloor takes a lower bound of the floor of the last released entry. The default is the floor of the snapshot.
func (r *Reader) SetReleasedFloor(floor model.Time) {
	r.hasUnreleasedJump = floor.Add(maxReleaseLag) < r.summary.Floor
}

// SetYield makes the queries of r call yield after each slice of their work. yield may block. If it returns an error, so does the query.
func (r *Reader) SetYield(yield func(isExpensive bool) error) {
	r.view.Meter.SetYield(yield)
}
