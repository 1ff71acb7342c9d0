package state

import (
	"cmp"
	"fmt"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/idempotency"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/state/writes/cluster"
	"polaris.example/grantd/internal/wire"
)

// Entry is a committed log entry.
type Entry struct {
	Index, Term uint64
	Hash        [32]byte
	// Data is nil for Raft's empty entries.
	Data *wire.LogEntry
}

// Applied is the effect of one Apply.
type Applied struct {
	Summary *tables.Summary
	// Results has one element for each proposal, in log order.
	Results []Result
	// Costs covers every write, also those of other replicas' proposals.
	Costs []WriteCost
	// StepCount adds to Costs the work of purging, reclaiming and auditing.
	StepCount int
}

// Result answers one proposal.
type Result struct {
	OriginIncarnation, RequestID uint64
	// Index is that of the proposal's entry. The answer must wait for its release.
	Index uint64
	// Writes is parallel to the proposal's writes. A failure sets WriteResult.Error.
	Writes []*pb.WriteResult
}

// Apply applies the entries that follow the summary's index, without a sync. After an error the Machine applies nothing more.
func (m *Machine) Apply(entries []Entry) (applied Applied, err error) {
	m.applyMutex.Lock()
	defer m.applyMutex.Unlock()
	for m.failure == nil {
		entries = m.applyTransaction(entries, &applied)
		if m.failure == nil && len(entries) == 0 {
			return applied, nil
		}
	}
	return Applied{}, m.failure
}

// EnforceConstraints makes Apply refuse the writes of constraints, as the replica that first applied their entries may have done.
// Only the replay of an archived log may call it, and that must compare the outcome hash afterwards.
func (m *Machine) EnforceConstraints(constraints []idempotency.AmbiguousConstraint) {
	m.applyMutex.Lock()
	defer m.applyMutex.Unlock()
	m.enforcedConstraints = constraints
}

// applyTransaction commits a prefix of entries in one batch, and returns the rest.
// An entry that purges, migrates or raises the cluster format starts a transaction, because those scan the store.
func (m *Machine) applyTransaction(entries []Entry, applied *Applied) []Entry {
	t := m.newTransaction()
	// Reclamation scans the store, so it runs while nothing is uncommitted.
	t.ReclaimEnded(m.options.ReclaimBudget, countWrites(entries))
	if len(entries) > 0 {
		t.PurgeRevoked(countWrites(entries[:1]))
	}
	for len(entries) > 0 {
		if entries[0].Index != t.Summary.Index+1 {
			t.SetError(fmt.Errorf("entry has index %d, expected %d", entries[0].Index, t.Summary.Index+1))
			break
		}
		m.applyEntry(t, entries[0], applied)
		t.FinishEntry()
		entries = entries[1:]
		if t.IsFull() || t.Summary.IsPurgeDue() || t.Summary.IsPersonMigrationDue() ||
			len(entries) > 0 && entries[0].Data.GetClusterFormat() != 0 {
			break
		}
	}
	if err := m.commitTransaction(t); err != nil {
		m.failure = fmt.Errorf("apply after index %d: %w", m.GetSummary().Index, err)
	}
	applied.Summary = t.Summary
	applied.StepCount += t.GetStepCount()
	return entries
}

// NewTransaction invalidates the previous transaction and its executions.
func (m *Machine) newTransaction() *tables.Transaction {
	m.buffers.Reset()
	return m.database.NewTransaction(m.GetSummary())
}

func countWrites(entries []Entry) int {
	writeCount := 0
	for _, entry := range entries {
		for _, proposal := range entry.Data.GetProposals() {
			writeCount += len(proposal.GetWrites())
		}
	}
	return writeCount
}

func (m *Machine) commitTransaction(t *tables.Transaction) error {
	batch, err := t.FinishBatch()
	if err != nil {
		return err
	}
	m.commitMutex.Lock()
	defer m.commitMutex.Unlock()
	if err := batch.Commit(false); err != nil {
		return err
	}
	m.summary.Store(t.Summary)
	return nil
}

// applyEntry adds the entry's results and costs to applied.
func (m *Machine) applyEntry(t *tables.Transaction, entry Entry, applied *Applied) {
	t.BeginEntry(entry.Index, entry.Term, entry.Hash)
	if entry.Data == nil {
		return
	}
	previousFormat, previousFloor := t.Summary.GetClusterFormat(), t.Summary.Floor
	t.Cluster.RaiseClusterFormat(entry.Data.GetClusterFormat())
	t.Quotas.SetCapacity(entry.Data.GetCapacity())
	isFirstStart := t.Summary.Membership.GetIndex() == 0
	if coldStart := entry.Data.GetColdStart(); coldStart != nil {
		cluster.ApplyColdStart(t, coldStart)
	}
	if change := entry.Data.GetMembershipChange(); change != nil && change.GetPreviousIndex() == t.Summary.Membership.GetIndex() {
		t.Cluster.SetMembers(change.GetMembers())
	}
	e := execution.NewContext(t, &m.buffers)
	e.Interval, e.ClockFailure = t.AdvanceFloor(entry.Data)
	e.AuditMembers(entry.Data.GetColdStart(), isFirstStart)
	migrateData(e, previousFormat, previousFloor)

	for _, proposal := range entry.Data.GetProposals() {
		m.applyProposal(e, proposal, applied)
	}
	e.AppendAuditRecords(entry.Data.GetClock().GetEvidence())
}

func (m *Machine) applyProposal(e *execution.Context, proposal *wire.Proposal, applied *Applied) {
	isAwaited := m.options.Incarnation == 0 || m.options.Incarnation == proposal.GetOriginIncarnation()
	result := Result{OriginIncarnation: proposal.GetOriginIncarnation(), RequestID: proposal.GetRequestId(), Index: e.Summary.Index}
	if isAwaited {
		result.Writes = slices.Grow(result.Writes, len(proposal.GetWrites()))
	}
	e.BeginProposal(proposal)
	constraints := proposal.GetOrderConstraints()
	for writeIndex, write := range proposal.GetWrites() {
		var laterIDs []string
		for ; len(constraints) > 0 && int(constraints[0].GetWriteIndex()) == writeIndex; constraints = constraints[1:] {
			laterIDs = append(laterIDs, constraints[0].GetLaterOperationId())
		}
		e.AdvancePosition()
		firstStep := e.GetStepCount()
		outcome := m.applyWrite(e, write, laterIDs)
		applied.recordCost(NewCostKey(e.Caller.GetSubject(), proposal.Writes, writeIndex), e.GetStepCount()-firstStep)
		if isAwaited {
			result.Writes = append(result.Writes, newResult(e, write, outcome))
		}
	}
	if isAwaited {
		applied.Results = append(applied.Results, result)
	}
}

// newResult builds the answer to a first attempt and to a retry alike.
func newResult(e *execution.Context, write *pb.Write, outcome *wire.StoredOutcome) *pb.WriteResult {
	if outcome.Error != nil {
		return &pb.WriteResult{Error: idempotency.DescribeFailedOutcome(outcome)}
	}
	result := &pb.WriteResult{
		Index:       outcome.Index,
		TimeFloor:   model.Time(outcome.FloorUnixNanos).ToProto(),
		Grant:       outcome.Result.GetGrant(),
		Entitlement: outcome.Result.GetEntitlement(),
		Request:     entity.HideSuspensionReason(outcome.Result.GetRequest()),
		Removal:     outcome.Result.GetRemoval(),
		Membership:  outcome.Result.GetMembership(),
		DenyRule:    outcome.Result.GetDenyRule(),
		Results:     outcome.Result.GetResults(),
	}
	op := newOperation(write)
	if described, isDescriber := op.(execution.ResultDescriber); isDescriber {
		described.DescribeResult(e, result, outcome)
	}
	return result
}

// applyWrite returns the recorded outcome of write, executing it if there is
// none. A failure before the execution records nothing and leaves the ID unused.
// The outcome is valid until the next call. laterIDs are the operations that write must not run after.
func (m *Machine) applyWrite(e *execution.Context, write *pb.Write, laterIDs []string) *wire.StoredOutcome {
	e.Write = write
	op, kind := newOperation(write), writekind.GetKind(write)
	var failure *apierror.Error
	e.OperationID, failure = validateOperation(op)
	if failure != nil {
		return execution.NewFailedOutcome(failure)
	}
	if failure = checkProposedFormat(e.Summary, write, e.ProposalFormat); failure != nil {
		return execution.NewFailedOutcome(failure)
	}
	if failure = cmp.Or(
		e.Summary.Access.AuthenticateByFloor(e.Caller, e.Summary.Floor),
		idempotency.CheckRetryWindow(e, kind.Class),
	); failure != nil {
		return execution.NewFailedOutcome(failure)
	}

	fence := takeFence(e)
	requestHash := e.Outcomes.HashRequest(cluster.OmitDerivedFields(e.Write), op.GetOperationId())
	if recorded := idempotency.FindOutcome(e, requestHash); recorded != nil {
		return recorded
	}
	class := kind.Class
	if restriction, isRestriction := op.(execution.Restriction); isRestriction && e.ClockFailure != nil && restriction.NeedsNoClock(e) {
		class = pb.WriteDeclaration_REVOCATION
	}
	if failure = cmp.Or(idempotency.AdmitOperation(e, class), e.CheckExpansionBudget()); failure != nil {
		return execution.NewFailedOutcome(failure)
	}
	if refusal := cmp.Or(checkFence(e, fence), idempotency.CheckBatchOrder(e, laterIDs, m.enforcedConstraints)); refusal != nil {
		// The refusal is recorded, because another copy of write may come without its batch.
		op = refusedOperation{op, refusal}
	}
	return e.RunOperation(op, kind, requestHash)
}

// refusedOperation returns refusal instead of executing its write.
type refusedOperation struct {
	execution.Operation
	refusal *apierror.Error
}

func (o refusedOperation) ExecuteWrite(*execution.Context) *apierror.Error { return o.refusal }
