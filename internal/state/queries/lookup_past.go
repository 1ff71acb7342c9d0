package queries

import (
	"cmp"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/auditlog"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/pastaccess"
	"polaris.example/grantd/internal/state/tables"
)

const (
	atField = "at"
	// maxPreparationCount ends a lookup whose progress the replicas keep discarding.
	maxPreparationCount = 1000
)

// Histories keeps the progress of the searches and lookups that take several pages. The zero value is empty.
type Histories struct {
	inheritance auditlog.InheritanceCache
	pastAccess  pastaccess.Cache
}

// WalkBaseline is pastaccess.WalkBaseline for the reader's state. It authorizes nobody, and is not part of the API.
func (r *Reader) WalkBaseline(visit func(*pb.AuditCall) error) error {
	return pastaccess.WalkBaseline(r.view, visit)
}

// CanBeBaseline is false while grants are suspended, and until an upgrade has finished changing their rules.
func (r *Reader) CanBeBaseline() bool {
	return !r.summary.GrantsSuspended && r.summary.GetClusterFormat() >= migration.Format5 && !r.view.Grants.IsDelegationMigrationDue()
}

// findBaseline returns the newest baseline up to at. The empty one requires that the audit log has the whole history up to at.
func findBaseline(r *Reader, at model.Time) (*auditlog.Baseline, *apierror.Error) {
	var baselines []*auditlog.Baseline
	if r.baselines != nil {
		baselines = r.baselines.ListBaselines(r.summary.GetHistoryID())
	}
	for _, baseline := range slices.Backward(baselines) {
		if baseline.Floor <= at && baseline.Sequence <= r.summary.GetLastAuditSequence() {
			return baseline, nil
		}
	}
	if r.summary.GetFormat4Index() == 0 && at < r.view.GetCompleteHistoryEnd() {
		return &auditlog.Baseline{}, nil
	}
	earliest := "once a voter has saved a baseline"
	if len(baselines) > 0 {
		earliest = "from " + baselines[0].Floor.String()
	}
	return nil, apierror.NewForField(apierror.FailedPrecondition, atField,
		"the cluster has had a data loss or an upgrade from before version 0.4.0, and this replica answers only %s", earliest)
}

// loadPast continues to load the state for question, whose HistoryID and IsSuspended it sets.
// It leaves p.first nil if that takes another page.
func (p *lookupPage) loadPast(r *Reader, question pastaccess.Question, interval model.Interval) *apierror.Error {
	switch {
	case question.At > interval.Latest:
		return apierror.NewInvalid(atField, "%s is after the cluster's time %s", question.At, interval.Latest)
	case question.At >= r.summary.Floor:
		// A later entry can still have that floor. Without a clock, the floor does not advance.
		r.awaitsFinalExpiry = r.awaitsFinalExpiry || interval.Latest != model.MaxTime
		return apierror.NewForField(
			apierror.ClockEvidenceMissing,
			atField,
			"%s is not before the last committed time %s",
			question.At,
			r.summary.Floor,
		)
	case p.token.PreparationCount > maxPreparationCount:
		return apierror.NewForField(apierror.LimitExceeded, atField, "too many past lookups run at once; start this one again later")
	}
	baseline, refusal := findBaseline(r, question.At)
	if refusal != nil {
		return refusal
	}
	if question.Subject != "" {
		var isKnown bool
		if question.IsSuspended, isKnown = tables.FindPastSuspension(r.view.View, question.Subject, question.At); !isKnown {
			return apierror.NewForField(apierror.FailedPrecondition, atField,
				"the suspension of %s has changed too often since that time", model.Quote(question.Subject))
		}
	}
	question.HistoryID = r.summary.GetHistoryID()
	log, loader := r.OpenAuditLog(), r.histories.pastAccess.TakeLoader(question, baseline)
	past, refusal := loader.Continue(log)
	if r.view.SetError(log.GetError()); refusal != nil || log.GetError() != nil {
		if r.view.Meter.GetError() != nil {
			r.histories.pastAccess.PutLoader(loader) // The call has timed out, and its retry continues.
		}
		return cmp.Or(refusal, apierror.From(log.GetError()))
	}
	r.changedIndex, p.loader = r.summary.Index, loader
	if past == nil {
		p.token.PreparationCount++
		p.isFull = true
		return nil
	}
	p.records, p.first = past, past.OpenSnapshot()
	p.current = p.first
	return nil
}
