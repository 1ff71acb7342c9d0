package console

import (
	"crypto/sha256"
	"maps"
	"time"

	"github.com/google/uuid"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/operationid"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

const (
	operationIDField = "operation_id"
	// operationIDStep must not exceed the skew that the cluster admits, so that a step never yields an ID ahead of the cluster's time.
	operationIDStep = 5 * time.Minute
)

// writeFunc makes one attempt of a write.
type writeFunc func(operationID string) (*pb.WriteResult, error)

func (p *page) newOperationID() string { return operationid.New(p.Now) }

// getOperationTime returns the zero time if operationID is not a UUIDv7.
func getOperationTime(operationID string) time.Time {
	id, err := uuid.Parse(operationID)
	if err != nil || id.Version() != 7 {
		return time.Time{}
	}
	return time.Unix(id.Time().UnixTime())
}

// isInRetryWindow reports whether the cluster still knows the outcome of any attempt with operationID.
func (p *page) isInRetryWindow(operationID string) bool {
	return getOperationTime(operationID).After(p.Now.Add(-model.RetryWindow))
}

// deriveOperationID returns an ID that is later by offset, and is the same on every replica for the same arguments.
func deriveOperationID(operationID string, offset time.Duration) string {
	const prefixBytes = 9 // The timestamp, the version and the variant end within these.
	id := uuid.MustParse(operationid.New(getOperationTime(operationID).Add(offset)))
	digest := sha256.Sum256([]byte(operationID))
	id[6] &= 0xf0
	id[7] = 0
	id[8] &= 0xc0
	copy(id[prefixBytes:], digest[:])
	return id.String()
}

// renewOperationID returns a new ID that the cluster admits, or "" unless failure is about the timestamp of an ID.
func renewOperationID(failure *apierror.Error) string {
	if admitted, isFound := apierror.FindAdmittedTime(failure); isFound {
		return operationid.New(admitted)
	}
	return ""
}

// runWrite calls write with a new ID. No earlier submission has used that ID, so it may be replaced.
// It suits a write that names its target, such as an approval, which has no further effect when it is repeated.
func (p *page) runWrite(write writeFunc) (*pb.WriteResult, error) {
	result, err := write(p.newOperationID())
	if operationID := renewOperationID(apierror.From(err)); operationID != "" {
		return write(operationID)
	}
	return result, err
}

// runFormWrite runs write at most once for all submissions of formID, on any replica.
//
// The cluster looks for a recorded outcome before it checks the skew, and its time does not decrease. An ID that
// it refuses as too old has therefore never run and never will. Every submission then tries the same derived IDs in
// the same order, and so reaches the recorded outcome of an earlier one. RETRY_WINDOW_CLOSED proves no such thing, and is returned.
func runFormWrite(formID string, write writeFunc) (*pb.WriteResult, error) {
	for operationID := formID; ; operationID = deriveOperationID(operationID, operationIDStep) {
		result, err := write(operationID)
		failure := apierror.From(err)
		admitted, isFound := apierror.FindAdmittedTime(failure)
		if !isFound || failure.Reason != apierror.OperationIDSkewed || !getOperationTime(operationID).Before(admitted) {
			return result, err
		}
	}
}

// chooseNextFormID returns the ID of the form that is shown again after a submission of formID has failed.
//
// The browser's history still has formID. It is therefore replaced only once the cluster has an outcome for it, and by an ID
// that is the same for every submission: of all IDs that one form ever had, at most one can still run.
func (p *page) chooseNextFormID(formID string, failure *apierror.Error) string {
	switch renewedID := renewOperationID(failure); {
	case renewedID != "":
		return renewedID
	case getOperationTime(formID).IsZero(), failure.Reason == apierror.OperationIDInvalid:
		return p.newOperationID()
	case failure.Reason == apierror.OperationIDReused, failure.IsRecorded:
		return deriveOperationID(formID, 0)
	default:
		return formID
	}
}

// newUndoneError is the outcome of a form whose recorded write no longer has its effect. A retry
// returns the original success whatever has happened since, so each form compares that with the present state.
func newUndoneError(format string, arguments ...any) *apierror.Error {
	failure := apierror.New(apierror.FailedPrecondition, "Nothing was changed. This form was already sent, and "+format, arguments...)
	failure.IsRecorded = true
	return failure
}

// replaceMessage returns the failure err with a message that is about no single input.
func replaceMessage(err error, message string) *apierror.Error {
	failure := *apierror.From(err)
	failure.Message, failure.Metadata = message, maps.Clone(failure.Metadata)
	delete(failure.Metadata, "field")
	return &failure
}

func isAboutField(err error, field string) bool {
	return err != nil && apierror.From(err).Metadata["field"] == field
}
