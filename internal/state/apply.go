package state

import (
	"cmp"
	"fmt"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/evidence"
	"polaris.example/grantd/internal/model/writekind"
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
	Summary *Summary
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
		if entries = m.applyTransaction(entries, &applied); m.failure == nil && len(entries) == 0 {
			return applied, nil
		}
	}
	return Applied{}, m.failure
}

// applyTransaction commits a prefix of entries in one batch, and returns the rest. An entry that purges starts a transaction.
func (m *Machine) applyTransaction(entries []Entry, applied *Applied) []Entry {
	t := m.newTransaction()
	t.costs = applied.Costs
	t.writerStepCount = t.index.GetWriterStepCount()
	// Reclamation scans the store, so it runs while nothing is uncommitted.
	m.reclaimer.reclaimEnded(sweeper{t}, m.options.ReclaimBudget+countWrites(entries))
	m.purged.rotateGenerations(t.summary.Floor)
	if len(entries) > 0 {
		t.purgeRevoked(&m.purged, countWrites(entries[:1]))
	}
	for isFirst := true; len(entries) > 0 && (isFirst || !t.summary.purge.isDue(t.summary.Floor)); isFirst, entries = false, entries[1:] {
		if entries[0].Index != t.summary.Index+1 {
			t.setError(fmt.Errorf("entry has index %d, expected %d", entries[0].Index, t.summary.Index+1))
			break
		}
		applied.Results = t.applyEntry(entries[0], m.options.Incarnation, applied.Results)
		t.index.FinishEntry(t.summary.GetCursor())
	}
	t.putProgress()
	if err := m.commitTransaction(t); err != nil {
		m.failure = fmt.Errorf("apply after index %d: %w", m.GetSummary().Index, err)
	}
	applied.Summary, applied.Costs = t.summary, t.costs
	applied.StepCount += t.getStepCount()
	return entries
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

func (m *Machine) commitTransaction(t *transaction) error {
	if t.err != nil {
		return t.err
	}
	t.fillBatch()
	m.commitMutex.Lock()
	defer m.commitMutex.Unlock()
	if err := t.batch.Commit(false); err != nil {
		return err
	}
	m.summary.Store(t.summary)
	return nil
}

// applyEntry appends to results those of the entry's proposals that come from
// incarnation, or all if it is zero.
func (t *transaction) applyEntry(entry Entry, incarnation uint64, results []Result) []Result {
	t.summary.Index, t.summary.Term, t.summary.Hash = entry.Index, entry.Term, entry.Hash
	if entry.Data == nil {
		return results
	}
	if t.summary.GetClusterFormat() == Format2 && Format(entry.Data.GetClusterFormat()) > Format2 {
		t.scheduleGroupSweep()
	}
	t.summary.clusterFormat = max(t.summary.clusterFormat, entry.Data.GetClusterFormat())
	t.cluster.bindRecoverySubject()
	isFirstStart := t.summary.Membership.GetIndex() == 0
	if coldStart := entry.Data.GetColdStart(); coldStart != nil {
		t.cluster.applyColdStart(coldStart)
	}
	if change := entry.Data.GetMembershipChange(); change != nil && change.GetPreviousIndex() == t.summary.Membership.GetIndex() {
		t.cluster.setMembers(change.GetMembers())
	}
	e := newExecution(t)
	e.interval, e.clockFailure = t.advanceFloor(entry.Data)
	e.auditRecorder.auditMembers(entry.Data.GetColdStart(), isFirstStart)

	for _, proposal := range entry.Data.GetProposals() {
		isAwaited := incarnation == 0 || incarnation == proposal.GetOriginIncarnation()
		result := Result{OriginIncarnation: proposal.GetOriginIncarnation(), RequestID: proposal.GetRequestId(), Index: entry.Index}
		if isAwaited {
			result.Writes = slices.Grow(result.Writes, len(proposal.GetWrites()))
		}
		e.caller, e.call, e.proposalFormat = proposal.GetCaller(), nil, DecodeFormat(proposal.GetFormat())
		for writeIndex, write := range proposal.GetWrites() {
			e.position++
			firstStep := e.getStepCount()
			outcome := e.applyWrite(write)
			e.recordCost(NewCostKey(e.caller.GetSubject(), proposal.Writes, writeIndex), firstStep)
			if isAwaited {
				result.Writes = append(result.Writes, e.operations.newResult(write, outcome))
			}
		}
		if isAwaited {
			results = append(results, result)
		}
	}
	e.auditRecorder.appendAuditRecords(entry.Data.GetClock().GetEvidence())
	return results
}

// advanceFloor returns the entry's decision interval, which starts at the new
// floor, or the reason why the entry has none.
func (t *transaction) advanceFloor(data *wire.LogEntry) (model.Interval, *apierror.Error) {
	if data.GetClock() == nil {
		reason := cmp.Or(data.GetClockFailure(), apierror.ClockEvidenceMissing)
		return model.Interval{}, apierror.New(reason, "the leader had no valid clock evidence; retry with the same operation_id")
	}
	interval, failure := evidence.ValidateRecord(data.GetClock(), t.summary.Floor)
	if failure != nil {
		return model.Interval{}, failure
	}
	t.summary.purge.observeFloor(t.summary.Floor, interval.Earliest)
	t.summary.Floor = max(t.summary.Floor, interval.Earliest)
	interval.Earliest = t.summary.Floor
	t.summary.dataLoss.observeInterval(interval)
	return interval, nil
}

// execution is the context of the write that is being applied.
type execution struct {
	*transaction
	// interval is valid only if clockFailure is nil.
	interval     model.Interval
	clockFailure *apierror.Error
	caller       *wire.Caller
	// proposalFormat is the latest format of the replica that validated the write.
	proposalFormat Format
	// position counts the entry's writes, and their additional records, from 1. Position 0 stands for the entry itself.
	position int
	// expansionStepCount is the entry's use of maxExpansionStepCount.
	expansionStepCount int
	writeContext
	// records are the entry's so far. call is the current proposal's in the last of them, or nil.
	records []*pb.AuditRecord
	call    *pb.AuditCall

	operations    operationLog
	grantWriter   grantWriter
	requestWriter requestWriter
	auditRecorder auditRecorder
}

// writeContext is the part of an execution that a derived write replaces.
type writeContext struct {
	write *pb.Write
	id    operationID
	// outcome is recorded if the operation succeeds. The operation may add to it.
	outcome *wire.StoredOutcome
	// change is audited, also after a refusal. The operation completes it, but
	// only with what the caller may see, and sets its kind if it succeeds.
	change *pb.Change
	// additionalParts are the other parts of the bundle that change concerns.
	additionalParts []*pb.ResourceAccess
	// isSecurityEvent keeps the write in the security window if it succeeds. The operation may set it.
	isSecurityEvent bool
	// hasNoEffect is set by a write that succeeds without a change, such as a repeated revocation.
	hasNoEffect bool
}

func newExecution(t *transaction) *execution {
	e := &execution{transaction: t}
	e.operations, e.grantWriter, e.requestWriter, e.auditRecorder = operationLog{e}, grantWriter{e}, requestWriter{e}, auditRecorder{e}
	return e
}

// applyWrite returns the recorded outcome of write, executing it if there is
// none. A failure before the execution records nothing and leaves the ID unused.
// The outcome is valid until the next call.
func (e *execution) applyWrite(write *pb.Write) *wire.StoredOutcome {
	e.write = write
	op, kind := newOperation(write), writekind.GetKind(write)
	var failure *apierror.Error
	if e.id, failure = validateOperation(op); failure != nil {
		return newFailedOutcome(failure)
	}
	if failure = e.summary.checkProposedFormat(write, e.proposalFormat); failure != nil {
		return newFailedOutcome(failure)
	}
	if failure = cmp.Or(
		e.summary.Access.AuthenticateByFloor(e.caller, e.summary.Floor),
		e.operations.checkRetryWindow(kind.Class),
	); failure != nil {
		return newFailedOutcome(failure)
	}

	requestHash := e.operations.hashRequest(write, op)
	if recorded := e.operations.findOutcome(requestHash); recorded != nil {
		return recorded
	}
	if failure = cmp.Or(e.operations.admitOperation(kind.Class), e.checkExpansionBudget()); failure != nil {
		return newFailedOutcome(failure)
	}

	e.currentOutcome = wire.StoredOutcome{Index: e.summary.Index, FloorUnixNanos: int64(e.summary.Floor)}
	audited := &e.writes.allocateElements(1)[0]
	e.outcome, e.change, e.isSecurityEvent = &e.currentOutcome, &audited.change, kind.Audit == pb.WriteDeclaration_SECURITY
	e.additionalParts = nil
	describeOperation(e.change, op)
	if refusal := op.execute(e); refusal != nil {
		e.outcome = newFailedOutcome(refusal)
	}
	e.outcome.RequestHash = requestHash
	e.putOutcome(e.id, e.caller.GetSubject(), e.outcome)
	e.auditRecorder.auditWrite(&audited.event, write)
	return e.outcome
}

// newGrantID returns the ID of the current write's position in the log.
func (e *execution) newGrantID() model.ID { return model.NewID(e.summary.Index, e.position, e.id) }
