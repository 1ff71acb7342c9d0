package idempotency

import (
	"slices"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// A wrong floor that lasted longer than the retry window has reclaimed outcomes of IDs with
// wrong timestamps. Once the floor is lowered, true time reaches those timestamps again. Their
// whole range is therefore closed, and new operations use the millisecond after it meanwhile.
// journal/decisions/clock-steps.md has the alternatives.

// dataLossShiftDivisor moves that millisecond by one for each second up to the last data loss, which so closes the IDs that used it.
const dataLossShiftDivisor = 1000

// CloseReclaimedIDs must precede the lowering of the floor. The wrong time
// began after lastCorrectTime, so it has lasted at most until presentTime.
func CloseReclaimedIDs(t *tables.Transaction, lastCorrectTime, presentTime model.Time) {
	floor := t.Summary.Floor
	lastPeriod := model.Interval{Earliest: floor.Add(-presentTime.Sub(lastCorrectTime)), Latest: floor}
	periods := []model.Interval{lastPeriod}
	if t.HasRule(migration.EveryClockStepClosesIDs) {
		periods = t.Restore.TakeFloorPeriods(lastCorrectTime)
		last := &periods[len(periods)-1]
		last.Earliest = min(last.Earliest, lastPeriod.Earliest)
	}
	// Merging keeps the open timestamp of each range out of the others.
	var ranges []model.Interval
	for _, period := range slices.Backward(periods) {
		// The restore itself closes the IDs of the times up to presentTime.
		if period.Latest <= presentTime {
			break
		}
		start, end := period.Earliest.Add(-MaxSkew), min(period.Latest.Add(2*MaxSkew), floor.Add(-model.RetryWindow))
		if later := len(ranges) - 1; later >= 0 && end.Add(MaxSkew) >= ranges[later].Earliest {
			ranges[later].Earliest = min(ranges[later].Earliest, start)
		} else if max(start, presentTime) < end {
			ranges = append(ranges, model.Interval{Earliest: start, Latest: end})
		}
	}
	for _, closed := range ranges {
		t.Outcomes.AddClosedIDs(&wire.StoredClosedIDs{
			StartUnixNanos: int64(closed.Earliest), EndUnixNanos: int64(closed.Latest), LastCorrectUnixNanos: int64(lastCorrectTime),
		})
	}
}

// getOpenIDTime returns the first timestamp after closed.
func getOpenIDTime(s *tables.Summary, closed *wire.StoredClosedIDs) model.Time {
	shift := max(0, s.GetDataLossTime().Sub(model.Time(closed.LastCorrectUnixNanos))) / dataLossShiftDivisor
	return keyspace.GetFirstOperationID(model.Time(closed.EndUnixNanos).Add(shift + time.Millisecond)).GetTime()
}

// checkClosedIDs exempts revocations: repeating one is safe, and refusing one is not.
func checkClosedIDs(e *execution.Context, class pb.WriteDeclaration_Class) *apierror.Error {
	if class == pb.WriteDeclaration_REVOCATION || !e.HasRule(migration.LoweredFloorClosesIDs) {
		return nil
	}
	idTime := e.OperationID.GetTime()
	for _, closed := range e.Summary.ListClosedIDs() {
		if openTime := getOpenIDTime(e.Summary, closed); model.Time(closed.StartUnixNanos) <= idTime && idTime < openTime {
			failure := apierror.NewForField(apierror.RetryWindowClosed, OperationIDField,
				"its timestamp %s may have been used before the cluster's time was corrected; a new operation needs an ID with the timestamp %s",
				idTime, openTime)
			failure.Metadata[apierror.MetadataMinOperationTime] = openTime.String()
			return failure
		}
	}
	return nil
}

// isOpenID reports whether the ID has the timestamp that replaces the present one while that may be closed. It is
// also true for the replacement before a data loss, so that checkClosedIDs tells its caller the new one.
func isOpenID(e *execution.Context) bool {
	idTime, floor := e.OperationID.GetTime(), e.Summary.Floor
	return e.HasRule(migration.LoweredFloorClosesIDs) &&
		slices.ContainsFunc(e.Summary.ListClosedIDs(), func(closed *wire.StoredClosedIDs) bool {
			return model.Time(closed.EndUnixNanos) < idTime && idTime <= getOpenIDTime(e.Summary, closed) &&
				model.Time(closed.StartUnixNanos) <= floor.Add(MaxSkew)
		})
}
