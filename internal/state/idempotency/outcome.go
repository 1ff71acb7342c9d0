package idempotency

import (
	"bytes"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// maxOffboardingIDCount exceeds the positions that an offboarding needs as IDs, one for each spelling of its subject.
const maxOffboardingIDCount = 64

// maxPersonSuspensionIDCount is the same for all subjects of one person.
const maxPersonSuspensionIDCount = maxOffboardingIDCount * tables.MaxPersonSubjectCount

// maxWholePersonIDCount is the same with the limits of the rule EverySpellingIsRecorded.
const maxWholePersonIDCount = 8192

// DescribeFailedOutcome marks the error of a recorded outcome. Only those have a request hash.
func DescribeFailedOutcome(outcome *wire.StoredOutcome) *pb.Error {
	failure := apierror.FromProto(outcome.Error)
	failure.IsRecorded = len(outcome.RequestHash) > 0
	return failure.ToProto()
}

// FindOutcome returns nil if the caller has not used the current operation ID.
func FindOutcome(e *execution.Context, requestHash []byte) *wire.StoredOutcome {
	recorded, exists := e.Outcomes.GetHeader(e.OperationID, e.Caller.GetSubject())
	if !exists {
		return nil
	}
	if !bytes.Equal(recorded.RequestHash, requestHash) {
		return execution.NewFailedOutcome(apierror.NewForField(apierror.OperationIDReused, OperationIDField,
			"it was already used for a different request; a retry must repeat the request exactly, and a new request needs a new ID"))
	}
	return e.Outcomes.GetOutcome(e.OperationID, e.Caller.GetSubject())
}

// AdmitOperation decides whether an operation without a recorded outcome may run in this entry.
func AdmitOperation(e *execution.Context, class pb.WriteDeclaration_Class) *apierror.Error {
	suspendsPerson := e.Write.GetSuspendSubject() != nil || e.Write.GetDeprovision() != nil || e.Write.GetLinkSubject() != nil
	if e.GetPosition() > model.MaxPosition ||
		e.HasRule(migration.EverySpellingIsRecorded) && suspendsPerson && e.GetPosition()+maxWholePersonIDCount > model.MaxPosition ||
		e.HasRule(migration.WritesReserveBundlePositions) && e.GetPosition()+entity.MaxBundleSize > model.MaxPosition ||
		e.HasRule(migration.WritesReserveOffboardingPositions) && e.GetPosition()+maxOffboardingIDCount > model.MaxPosition ||
		e.HasRule(migration.PeopleHaveIDs) && e.GetPosition()+maxPersonSuspensionIDCount > model.MaxPosition {
		return apierror.New(apierror.Overloaded, "the log entry has more than %d writes; retry with the same operation_id", model.MaxPosition)
	}
	// The other classes need no clock, so only a start that is certainly in the future refuses them.
	isBeforeStart := e.HasRule(migration.FutureCredentialsAreRefused) && e.ClockFailure == nil &&
		e.Interval.Latest < model.Time(e.Caller.GetNotBeforeUnixNanos())
	if class == pb.WriteDeclaration_TIMED || isBeforeStart {
		if e.ClockFailure != nil {
			return e.ClockFailure
		}
		if failure := e.Summary.Access.Authenticate(e.Caller, e.Interval); failure != nil {
			return failure
		}
	}
	// Without a clock the floor is behind true time, so it shows only that an ID is too old.
	isComparable := e.ClockFailure == nil || e.HasRule(migration.OldIDsAreRefusedWithoutClock) && e.OperationID.GetTime() < e.Summary.Floor
	if isComparable && !isOpenID(e) {
		if failure := checkSkew(e, class); failure != nil {
			return failure
		}
	}
	return checkClosedIDs(e, class)
}
