package state

import (
	"bytes"
	"crypto/sha256"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/wire"
)

// requestHashLength suffices because only a caller's own requests are compared.
const requestHashLength = 16

// operationLog runs each operation ID at most once: it admits IDs and finds their recorded outcomes.
type operationLog struct{ *execution }

func newFailedOutcome(failure *apierror.Error) *wire.StoredOutcome {
	return &wire.StoredOutcome{Error: failure.ToProto()}
}

// describeFailedOutcome marks the error of a recorded outcome. Only those have a request hash.
func describeFailedOutcome(outcome *wire.StoredOutcome) *pb.Error {
	failure := apierror.FromProto(outcome.Error)
	failure.IsRecorded = len(outcome.RequestHash) > 0
	return failure.ToProto()
}

// hashRequest ignores the letter case of the operation ID. A Write has no map
// fields, so its encoding is deterministic.
func (l operationLog) hashRequest(write *pb.Write, op operation) []byte {
	encoded := l.encodeValue(write)
	if id, lowercaseID := op.GetOperationId(), strings.ToLower(op.GetOperationId()); id != lowercaseID {
		encoded = bytes.Replace(encoded, []byte(id), []byte(lowercaseID), 1)
	}
	hash := sha256.Sum256(encoded)
	return l.copyBytes(hash[:requestHashLength])
}

// findOutcome returns nil if the caller has not used the current operation ID.
func (l operationLog) findOutcome(requestHash []byte) *wire.StoredOutcome {
	if !l.recentOperations.mayHaveOutcome(l.id) {
		return nil
	}
	recorded := &wire.StoredOutcome{}
	if !l.getValue(newOutcomeKey(l.id, l.caller.GetSubject()), recorded) {
		return nil
	}
	if !bytes.Equal(recorded.RequestHash, requestHash) {
		return newFailedOutcome(apierror.NewForField(apierror.OperationIDReused, operationIDField,
			"it was already used for a different request; a retry must repeat the request exactly, and a new request needs a new ID"))
	}
	return recorded
}

// newResult builds the answer to a first attempt and to a retry alike.
func (l operationLog) newResult(write *pb.Write, outcome *wire.StoredOutcome) *pb.WriteResult {
	if outcome.Error != nil {
		return &pb.WriteResult{Error: describeFailedOutcome(outcome)}
	}
	result := &pb.WriteResult{
		Index:       outcome.Index,
		TimeFloor:   model.Time(outcome.FloorUnixNanos).ToProto(),
		Grant:       outcome.Result.GetGrant(),
		Entitlement: outcome.Result.GetEntitlement(),
		Request:     hideSuspensionReason(outcome.Result.GetRequest()),
		Removal:     outcome.Result.GetRemoval(),
		Membership:  outcome.Result.GetMembership(),
	}
	op := newOperation(write)
	if described, isDescriber := op.(describer); isDescriber {
		described.describeResult(l.execution, result, outcome)
	}
	return result
}

// admitOperation decides whether an operation without a recorded outcome may run in this entry.
func (l operationLog) admitOperation(class pb.WriteDeclaration_Class) *apierror.Error {
	if l.position > model.MaxPosition || l.hasFormat2() && l.position+maxBundleSize > model.MaxPosition {
		return apierror.New(apierror.Overloaded, "the log entry has more than %d writes; retry with the same operation_id", model.MaxPosition)
	}
	if class == pb.WriteDeclaration_TIMED {
		if l.clockFailure != nil {
			return l.clockFailure
		}
		if failure := l.summary.Access.Authenticate(l.caller, l.interval); failure != nil {
			return failure
		}
	}
	if l.clockFailure == nil && !l.isOpenID() {
		if failure := l.checkSkew(class); failure != nil {
			return failure
		}
	}
	return l.checkClosedIDs(class)
}
