package idempotency

import (
	"time"

	"github.com/google/uuid"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/operationid"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/tables"
)

const (
	// MaxSkew is how far the timestamp of a new operation ID may be from the floor.
	MaxSkew = 5 * time.Minute

	// OperationIDField is the request field that the refusal of an ID names.
	OperationIDField = "operation_id"
	// ExampleOperationID is a valid ID, which error messages show.
	ExampleOperationID = "01941f29-7c00-7a3b-9c4d-5e6f708192a3"
)

// ParseOperationID accepts the canonical text of a UUIDv7, in any letter case.
func ParseOperationID(text string) (keyspace.OperationID, *apierror.Error) {
	// The length excludes the URN, braced and undelimited forms that uuid.Parse accepts.
	if len(text) == len(ExampleOperationID) {
		if id, err := uuid.Parse(text); err == nil && id.Version() == 7 && id.Variant() == uuid.RFC4122 {
			return keyspace.OperationID(id), nil
		}
	}
	return keyspace.OperationID{}, apierror.NewForField(apierror.OperationIDInvalid, OperationIDField,
		"%s is not a UUIDv7 such as %q; \"grantd operation-id\" prints a new one", model.Quote(text), ExampleOperationID)
}

// CheckRetryWindow refuses an ID below the watermark, whose outcome may be gone.
// The watermark never decreases, so such an ID never runs again.
func CheckRetryWindow(e *execution.Context, class pb.WriteDeclaration_Class) *apierror.Error {
	idTime := e.OperationID.GetTime()
	if tables.HasLeftRetryWindow(e.OperationID, e.Summary.Floor) {
		failure := apierror.NewForField(
			apierror.RetryWindowClosed,
			OperationIDField,
			"its timestamp %s is more than %s before the cluster's time %s; the operation will not run, and the outcome of any "+
				"earlier attempt is unknown",
			idTime,
			model.RetryWindow,
			e.Summary.Floor,
		)
		failure.Metadata[apierror.MetadataClusterTime] = e.Summary.Floor.String()
		return failure
	}
	if minTime := getMinOperationTime(e, class); idTime < minTime {
		failure := apierror.NewForField(
			apierror.RetryWindowClosed,
			OperationIDField,
			"its timestamp %s is before %s, so it may have been used before the cluster lost data; the outcome of any earlier attempt "+
				"is unknown, and a new operation needs an ID with at least that timestamp",
			idTime,
			minTime,
		)
		failure.Metadata[apierror.MetadataMinOperationTime] = minTime.String()
		return failure
	}
	return nil
}

// checkSkew measures from the floor, not from the interval's upper bound, so
// that an admitted ID is never more than MaxSkew ahead of true time. The
// recovery from a data loss relies on that, and on isOpenID for the one exception.
func checkSkew(e *execution.Context, class pb.WriteDeclaration_Class) *apierror.Error {
	idTime, floor := e.OperationID.GetTime(), e.Summary.Floor
	if idTime >= floor.Add(-MaxSkew) && idTime <= floor.Add(MaxSkew) {
		return nil
	}
	if e.ClockFailure == nil && getMinOperationTime(e, class) > floor.Add(MaxSkew) {
		// No ID is both above the watermark and within MaxSkew until the floor
		// has advanced by the width of one interval.
		return apierror.New(apierror.Recovering, "the cluster has just recovered from a data loss; retry with the same operation_id")
	}
	failure := apierror.NewForField(apierror.OperationIDSkewed, OperationIDField,
		"its timestamp %s is more than %s from the cluster's time %s", idTime, MaxSkew, floor)
	failure.Metadata[apierror.MetadataClusterTime] = floor.String()
	return failure
}

// getMinOperationTime returns the lowest timestamp that an operation ID may have.
// Lost IDs can be up to MaxSkew ahead of the loss. Before Format4, revocations are exempt from that margin.
func getMinOperationTime(e *execution.Context, class pb.WriteDeclaration_Class) model.Time {
	lastClosed := e.Summary.GetDataLossTime()
	if lastClosed == 0 {
		return 0
	}
	if class != pb.WriteDeclaration_REVOCATION || e.HasRule(migration.DataLossClosesRevocationIDs) && !mayRepeatLostRevoke(e) {
		lastClosed = lastClosed.Add(MaxSkew)
	}
	return keyspace.GetFirstOperationID(lastClosed.Add(time.Millisecond)).GetTime()
}

// mayRepeatLostRevoke reports whether the write revokes one grant, and its caller may be unable to replace a refused ID.
// A refusal would then leave the grant usable, whereas a repetition ends nothing else.
func mayRepeatLostRevoke(e *execution.Context) bool {
	isReplaceable := operationid.IsReplaceable(e.OperationID) && e.HasRule(migration.DataLossClosesReplaceableIDs)
	return e.Write.GetRevoke() != nil && !isReplaceable
}
