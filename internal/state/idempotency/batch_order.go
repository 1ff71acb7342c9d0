package idempotency

import (
	"slices"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// AmbiguousConstraint is an order constraint, in the log entry at Index, whose later operation ID had left the retry window.
// Versions 0.4.0 and 0.5.0 refused its write if the process had not yet deleted that ID's outcome, which the log does not record.
type AmbiguousConstraint struct {
	Index            uint64
	LaterOperationID string
}

// ListAmbiguousConstraints takes a log entry of a format below Format6, and the time floor that results from it.
func ListAmbiguousConstraints(index uint64, entry *wire.LogEntry, floor model.Time) (constraints []AmbiguousConstraint) {
	for _, proposal := range entry.GetProposals() {
		for _, constraint := range proposal.OrderConstraints {
			if int(constraint.WriteIndex) >= len(proposal.Writes) {
				continue
			}
			// A write whose own ID has left the retry window is refused before its constraints are read.
			_, ownID := writekind.GetRequest(proposal.Writes[constraint.WriteIndex])
			found := AmbiguousConstraint{index, constraint.LaterOperationId}
			if IsExpiredID(found.LaterOperationID, floor) && ownID != nil && !IsExpiredID(*ownID, floor) && !slices.Contains(constraints, found) {
				constraints = append(constraints, found)
			}
		}
	}
	return constraints
}

// IsExpiredID reports whether text is a valid operation ID that has left the retry window at floor.
func IsExpiredID(text string, floor model.Time) bool {
	id, failure := ParseOperationID(text)
	return failure == nil && tables.HasLeftRetryWindow(id, floor)
}

// CheckBatchOrder refuses an operation without an outcome if one of laterIDs, which follow it in its batch, has one.
// That happens in the second copy of a batch in which the operation has failed temporarily.
// The later operations of enforced count as having an outcome.
func CheckBatchOrder(e *execution.Context, laterIDs []string, enforced []AmbiguousConstraint) *apierror.Error {
	for _, text := range laterIDs {
		id, failure := ParseOperationID(text)
		switch {
		case failure != nil || !e.HasRule(migration.BatchOrderIsEnforced):
		case e.HasRule(migration.ExpiredLaterIDsRefuseWrites) && tables.HasLeftRetryWindow(id, e.Summary.Floor):
			return apierror.New(apierror.FailedPrecondition,
				"operation %s follows this write in the batch, has the same target and may have run, because its ID is more than %s old; "+
					"to run both in this order, send each with a new operation_id", text, model.RetryWindow)
		case e.Outcomes.HasOutcome(id, e.Caller.GetSubject()) || slices.Contains(enforced, AmbiguousConstraint{e.Summary.Index, text}):
			return apierror.New(apierror.FailedPrecondition,
				"operation %s follows this write in the batch, has the same target and has already run; "+
					"to run this write after it, send it with a new operation_id", text)
		}
	}
	return nil
}
