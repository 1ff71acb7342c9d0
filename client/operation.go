package client

import (
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/operationid"
	"polaris.example/grantd/internal/model/apierror"
)

// maxCorrectionCount admits one correction by cluster_time and one by min_operation_time.
const maxCorrectionCount = 2

// NewOperationID returns a new UUIDv7. Writes mint their own, so it is needed only
// to store an ID before the write, for a retry after the caller itself has crashed.
func NewOperationID() string { return NewOperationIDAt(time.Now()) }

// NewOperationIDAt is [NewOperationID] for a caller that has a better clock than the host's.
func NewOperationIDAt(now time.Time) string { return operationid.New(now) }

// mintOperationID applies the corrections that the cluster has reported.
func (c *Client) mintOperationID() string {
	now := time.Now().UnixNano()
	if epoch := c.clusterEpoch.Load(); epoch != 0 {
		now = epoch + int64(readClock())
	}
	return operationid.NewReplaceable(time.Unix(0, max(now, c.minOperationTime.Load())))
}

// operation tracks what the client knows about one write across its attempts.
type operation struct {
	// id points into the caller's request.
	id *string
	// correctionCount is how often id may still be replaced; 0 for an ID of the caller's.
	correctionCount int
	// isAmbiguous is true once an attempt has ended without a known outcome.
	isAmbiguous bool
	// isRepeatable is true for the revoke of one grant, whose second run would end nothing else.
	isRepeatable bool
}

func (c *Client) newOperation(write *pb.Write, id *string) operation {
	if *id != "" {
		return operation{id: id}
	}
	*id = c.mintOperationID()
	return operation{id: id, correctionCount: maxCorrectionCount, isRepeatable: write.GetRevoke() != nil}
}

// correctOperationID handles a refusal of the ID's timestamp and reports whether the
// operation has a new ID. An ID that may have taken effect is not replaced, because the write could then
// run twice. The exception is a repeatable write whose ID a data loss has closed, which must not stay undone.
func (c *Client) correctOperationID(o *operation, err *Error) bool {
	failure := &apierror.Error{Reason: err.Reason, Metadata: err.Metadata}
	clusterTime, hasClusterTime := apierror.FindClusterTime(failure)
	if hasClusterTime {
		c.clusterEpoch.Store(clusterTime.Add(-readClock()).UnixNano())
		c.minOperationTime.Store(0) // The floor may have been lowered.
	}
	minTime, hasMinTime := apierror.FindMinOperationTime(failure)
	if hasMinTime {
		c.minOperationTime.Store(minTime.UnixNano())
	}
	mustRepeat := o.isRepeatable && hasMinTime
	if !hasClusterTime && !hasMinTime || o.correctionCount == 0 || o.isAmbiguous && !mustRepeat {
		return false
	}
	*o.id = c.mintOperationID()
	o.correctionCount--
	return true
}

// getFinalError returns the error to report when the last attempt failed with err.
func (o *operation) getFinalError(err *Error) *Error {
	if !o.isAmbiguous || isConclusiveRefusal(err) {
		return err
	}
	result := newError(
		apierror.OutcomeUnknown,
		"operation %s may have taken effect; retry with the same operation ID (last error: %v)",
		*o.id,
		err,
	)
	result.Metadata = map[string]string{"operation_id": *o.id}
	return result
}

// isConclusiveRefusal reports whether err is the outcome of every attempt with the
// same operation ID, because it follows from the request alone or is recorded under the ID.
func isConclusiveRefusal(err *Error) bool {
	switch err.Reason {
	case ReasonInvalidArgument, ReasonLimitExceeded, ReasonOperationIDInvalid, ReasonOperationIDReused, ReasonPermissionDenied,
		ReasonNotFound, ReasonGrantNotFound, ReasonDelegationWidens, ReasonParentInactive, ReasonAlreadyImported, ReasonSubjectRevoked,
		ReasonFailedPrecondition:
		return true
	default:
		return false
	}
}
