package state

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/wire"
)

// A derived write is one effect of the current write, such as the suspension that follows from a rename. It is atomic with
// that write, and has its own position and audit event, so watches, searches and the replay after a data loss see an ordinary write.

// maxExpansionStepCount bounds the groups and entitlements that one log entry visits for its expanding writes.
// The write that crosses it completes, so the entry exceeds it by at most the limits of one user.
const maxExpansionStepCount = 1000

// checkExpansionBudget refuses a write whose number of derived writes depends on the state, if the log entry has no budget left.
// No revocation is such a write.
func (e *execution) checkExpansionBudget() *apierror.Error {
	if e.expansionStepCount < maxExpansionStepCount && e.position < model.MaxPosition/2 || !e.hasFormat3() {
		return nil
	}
	if e.write.GetPutDirectoryEntry() == nil && e.write.GetAddDirectoryMember() == nil && e.write.GetReinstateSubject() == nil {
		return nil
	}
	return apierror.New(apierror.Overloaded, "the log entry has reached its limit of derived writes; retry with the same operation_id")
}

// executeDerivedWrite runs write with the caller's authority. A refusal has changed nothing, and is not audited.
func (e *execution) executeDerivedWrite(write *pb.Write) (*pb.WriteResult, *apierror.Error) {
	return e.runDerivedWrite(write, newOperation(write).execute)
}

// recordDerivedWrite audits as write what applyEffect does. The current write has authorized it.
func (e *execution) recordDerivedWrite(write *pb.Write, applyEffect func()) {
	_, _ = e.runDerivedWrite(write, func(*execution) *apierror.Error {
		applyEffect()
		return nil
	})
}

func (e *execution) runDerivedWrite(write *pb.Write, execute func(*execution) *apierror.Error) (*pb.WriteResult, *apierror.Error) {
	outer := e.writeContext
	defer func() { e.writeContext = outer }()
	_, operationID := writekind.GetRequest(write)
	*operationID = newOperation(outer.write).GetOperationId()
	e.position++
	e.writeContext = writeContext{
		write: write, id: outer.id, outcome: &wire.StoredOutcome{}, change: &pb.Change{},
		isSecurityEvent: writekind.GetKind(write).Audit == pb.WriteDeclaration_SECURITY,
	}
	describeOperation(e.change, newOperation(write))
	if refusal := execute(e); refusal != nil {
		return nil, refusal
	}
	e.auditRecorder.auditWrite(&pb.AuditEvent{}, write)
	return e.outcome.Result, nil
}
