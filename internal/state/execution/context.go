package execution

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// Context is what an operation works with: the transaction, the time and the caller of its entry, and its own outcome and audit event.
type Context struct {
	*tables.Transaction
	// Interval is valid only if ClockFailure is nil.
	Interval     model.Interval
	ClockFailure *apierror.Error
	// LatestArrival is that of the current proposal.
	LatestArrival model.Time
	Caller        *wire.Caller
	// ProposalFormat is the latest format of the replica that validated the write.
	ProposalFormat migration.Format
	// AtomicPass is NoAtomicPass outside an atomic write.
	AtomicPass AtomicPass
	// TrialGroupCounts has, by member, the groups that the steps of a TrialPass have added, which the check index lacks.
	TrialGroupCounts map[string]int
	// position counts the entry's writes, and their additional records, from 1. Position 0 stands for the entry itself.
	position int
	// expansionStepCount is the entry's use of MaxExpansionStepCount.
	expansionStepCount int
	// deferredEffects run at the end of the current write, unless it is refused.
	deferredEffects []func()
	// hasRecordedToken is true once a write of the current proposal has recorded the token IDs of Caller.
	hasRecordedToken bool
	writeContext
	// recordEventBytes is the size of the events in the last of records.
	recordEventBytes int
	// records are the entry's so far. call is the current proposal's in the last of them, or nil.
	records []*pb.AuditRecord
	call    *pb.AuditCall

	buffers *Buffers
}

// writeContext is the part of a Context that a derived write replaces.
type writeContext struct {
	Write       *pb.Write
	OperationID keyspace.OperationID
	// Outcome is recorded if the operation succeeds. The operation may add to it.
	Outcome *wire.StoredOutcome
	// Change is audited, also after a refusal. The operation completes it, but
	// only with what the caller may see, and sets its kind if it succeeds.
	Change *pb.Change
	// AdditionalParts are the other parts of the bundle that Change concerns.
	AdditionalParts []*pb.ResourceAccess
	// IsSecurityEvent keeps the write in the security window if it succeeds. The operation may set it.
	IsSecurityEvent bool
	// HasNoEffect is set by a write that succeeds without a change, such as a repeated revocation.
	HasNoEffect bool
}

// NewContext returns the context for the writes of one log entry.
func NewContext(t *tables.Transaction, buffers *Buffers) *Context {
	return &Context{Transaction: t, buffers: buffers}
}

// NewRecoveryContext returns the context of the changes that a recovery makes as caller, without a clock.
func NewRecoveryContext(t *tables.Transaction, caller *wire.Caller) *Context {
	return &Context{Transaction: t, Caller: caller, ClockFailure: access.ErrQuarantined}
}

// BeginProposal precedes the writes of proposal.
func (e *Context) BeginProposal(proposal *wire.Proposal) {
	e.Caller, e.LatestArrival = proposal.GetCaller(), model.Time(proposal.GetLatestArrivalUnixNanos())
	e.ProposalFormat = migration.DecodeFormat(proposal.GetFormat())
	e.call, e.hasRecordedToken = nil, false
}

// GetPosition returns the current position within the log entry.
func (e *Context) GetPosition() int { return e.position }

// AdvancePosition precedes each write, and each additional record of a write.
func (e *Context) AdvancePosition() { e.position++ }

// RunOperation executes op as the current write, stores its outcome and audits it. The outcome is valid until the next call.
func (e *Context) RunOperation(op Operation, kind *writekind.Kind, requestHash []byte) *wire.StoredOutcome {
	e.buffers.outcome = wire.StoredOutcome{Index: e.Summary.Index, FloorUnixNanos: int64(e.Summary.Floor)}
	audited := &e.buffers.writes.AllocateElements(1)[0]
	e.Outcome = &e.buffers.outcome
	e.Change = &audited.change
	e.IsSecurityEvent = kind.Audit == pb.WriteDeclaration_SECURITY
	e.AdditionalParts, e.deferredEffects = nil, nil
	describeRequest(e.Change, op)
	if refusal := op.ExecuteWrite(e); refusal != nil {
		e.Outcome, e.deferredEffects = NewFailedOutcome(refusal), nil
	}
	if !e.hasRecordedToken && len(e.Caller.GetUserIdDigests()) > 0 && e.HasRule(migration.EveryWriteRecordsTokenIDs) {
		e.hasRecordedToken = true
		e.GetPersonWriter().RecordTokenIDsWithinLimit(e.Caller)
	}
	for _, applyEffect := range e.deferredEffects {
		applyEffect()
	}
	e.Outcome.RequestHash = requestHash
	e.Outcomes.PutOutcome(e.OperationID, e.Caller.GetSubject(), e.Outcome)
	e.auditWrite(&audited.event, e.Write)
	return e.Outcome
}

// NewFailedOutcome returns the outcome of a write that failure has stopped.
func NewFailedOutcome(failure *apierror.Error) *wire.StoredOutcome {
	return &wire.StoredOutcome{Error: failure.ToProto()}
}

// NewGrantID returns the ID of the current write's position in the log.
func (e *Context) NewGrantID() model.ID {
	return model.NewID(e.Summary.Index, e.position, e.OperationID)
}

// NewRevocation describes the current write, or returns nil before Format2.
func (e *Context) NewRevocation() *wire.StoredRevocation {
	if !e.HasRule(migration.RevocationsAreDescribed) {
		return nil
	}
	revocation := &wire.StoredRevocation{Revoker: e.Caller.GetSubject(), FloorUnixNanos: int64(e.Summary.Floor)}
	if e.HasRule(migration.RevocationsIdentifyWrite) {
		revocation.Position = uint32(e.position)
	}
	request, _ := writekind.GetRequest(e.Write)
	if explained, hasReason := request.(interface{ GetReason() string }); hasReason {
		revocation.Reason = explained.GetReason()
	}
	return revocation
}

// ParsePattern returns the meaning of a resource in the current write. Version 0.1.0 accepted a "*" as literal,
// and a proposal of it can be sequenced after the format has risen.
func (e *Context) ParsePattern(resource string) model.Pattern {
	if !e.ProposalFormat.HasRule(migration.AsteriskIsWildcard) {
		return model.Pattern{Text: resource}
	}
	return model.NewPattern(resource)
}

// RecordRemoval stores in the outcome the part of a report that cannot be read from a later state.
func (e *Context) RecordRemoval(removal *pb.Removal) {
	if !e.HasRule(migration.RemovalsAreRecorded) {
		return
	}
	if e.Outcome.Result == nil {
		e.Outcome.Result = &pb.WriteResult{}
	}
	e.Outcome.Result.Removal = removal
}

// Authorize is access.Policy.Authorize for the caller of the current write.
func (e *Context) Authorize(verb *access.Verb, resource model.Pattern) *apierror.Error {
	return e.Summary.Access.Authorize(e.Caller, verb, resource)
}

// IsAuthorized is access.Policy.IsAuthorized for the caller of the current write.
func (e *Context) IsAuthorized(verb *access.Verb, resource model.Pattern) bool {
	return e.Summary.Access.IsAuthorized(e.Caller, verb, resource)
}

// AuthorizeForName is Authorize for the stored group or the action set with name.
func (e *Context) AuthorizeForName(verb *access.Verb, name string) *apierror.Error {
	return e.Summary.Access.AuthorizeForName(e.Caller, verb, name)
}
