package execution

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// A derived write is one effect of the current write, such as the suspension that follows from a rename. It is atomic with
// that write, and has its own position and audit event, so watches, searches and the replay after a data loss see an ordinary write.

// MaxExpansionStepCount bounds the groups and entitlements that one log entry visits for its expanding writes.
// The write that crosses it completes, so the entry exceeds it by at most the limits of one user.
const MaxExpansionStepCount = 1000

// CheckExpansionBudget refuses a write whose number of derived writes depends on the state, if the log entry has no budget left.
// No revocation is such a write.
func (e *Context) CheckExpansionBudget() *apierror.Error {
	positionLimit := model.MaxPosition / 2
	if e.HasRule(migration.ExpansionsReservePositions) {
		// The largest expansion adds each subject of a person to model.MaxDirectGroups groups, which alone takes half of the positions.
		positionLimit = model.MaxPosition / 4
	}
	if e.expansionStepCount < MaxExpansionStepCount && e.position < positionLimit || !e.HasRule(migration.DerivedWritesHaveBudget) {
		return nil
	}
	if e.Write.GetPutDirectoryEntry() == nil && e.Write.GetAddDirectoryMember() == nil && e.Write.GetReinstateSubject() == nil &&
		e.Write.GetConfirmPerson() == nil && e.Write.GetAtomicWrite() == nil &&
		(e.Write.GetUpdateEntitlement() == nil || !e.HasRule(migration.EntitlementUpdatesUseBudget)) {
		return nil
	}
	return apierror.New(apierror.Overloaded, "the log entry has reached its limit of derived writes; retry with the same operation_id")
}

// CountExpansionSteps charges stepCount to the budget of the log entry.
func (e *Context) CountExpansionSteps(stepCount int) { e.expansionStepCount += stepCount }

// DeferEffect has RunOperation call applyEffect after the current write has succeeded. A data migration defers nothing.
func (e *Context) DeferEffect(applyEffect func()) {
	e.deferredEffects = append(e.deferredEffects, applyEffect)
}

// RecordDerivedWrite audits as write what applyEffect does. The current write has authorized it.
func (e *Context) RecordDerivedWrite(write *pb.Write, applyEffect func()) {
	_, _ = e.ExecuteDerivedWrite(write, func(*Context) *apierror.Error {
		applyEffect()
		return nil
	})
}

// ExecuteDerivedWrite runs executeWrite as write, with the caller's authority. A refusal has changed nothing, and is not audited.
func (e *Context) ExecuteDerivedWrite(write *pb.Write, executeWrite func(*Context) *apierror.Error) (*pb.WriteResult, *apierror.Error) {
	outer := e.writeContext
	defer func() { e.writeContext = outer }()
	request, operationID := writekind.GetRequest(write)
	_, outerOperationID := writekind.GetRequest(outer.Write)
	*operationID = *outerOperationID
	e.AdvancePosition()
	e.writeContext = writeContext{
		Write: write, OperationID: outer.OperationID, Outcome: &wire.StoredOutcome{}, Change: &pb.Change{},
		IsSecurityEvent: writekind.GetKind(write).Audit == pb.WriteDeclaration_SECURITY,
	}
	describeRequest(e.Change, request)
	if refusal := executeWrite(e); refusal != nil {
		return nil, refusal
	}
	e.auditWrite(&pb.AuditEvent{}, write)
	return e.Outcome.Result, nil
}
