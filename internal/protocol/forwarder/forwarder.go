// Package forwarder tracks the writes that arrived at a replica. It sends them to the leader,
// takes their results from the replica's own state machine, and acknowledges them at their
// release, so no reply from the leader is needed. It is pure.
package forwarder

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/codes"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

const (
	// writeTimeout bounds a write from its arrival to its release. For a batch that
	// is sequenced in parts, it starts again with each part but the last, also of the caller's earlier batches.
	writeTimeout = 5000 / clock.MillisecondsPerTick
	// resendInterval is how long a write waits for its result or a receipt before it is sent
	// to the same leader again. Operation IDs make duplicates harmless.
	resendInterval = 750 / clock.MillisecondsPerTick
	// A bulk proposal of more than maxSmallWriteCount writes is a batch. Batches wait in the leader's
	// queue for seconds in a bulk load, and each copy costs the leader its decoding.
	maxSmallWriteCount  = 8
	batchResendInterval = 3000 / clock.MillisecondsPerTick
	// offsetBits is the part of a request ID that holds the offset of a write within its call.
	offsetBits = 16
)

// Forwarder holds the pending writes of one replica process.
type Forwarder struct {
	// ExtraDelay is how much longer a receipt from a distant leader may take. The caller updates it.
	ExtraDelay clock.Ticks

	incarnation  uint64
	lastSequence uint64
	// pending is in ascending order of sequence. sequences maps the request IDs in it to theirs.
	pending   []*pendingWrite
	sequences map[uint64]uint64
	// Writes with a sequence up to sentSequence were sent to the leader of sentTerm.
	sentTerm, sentSequence uint64
	// checkedIndex is the released index at the last pass over pending.
	checkedIndex uint64
	// appliedAt is when a proposal of any replica was last applied.
	appliedAt clock.Ticks
}

type pendingWrite struct {
	sequence uint64
	proposal *wire.Proposal
	done     func([]*pb.WriteResult, *apierror.Error)

	progressedAt, sentAt clock.Ticks
	sendCount            int
	results              []*pb.WriteResult
	// missingCount counts the nil results. The others are released at appliedIndex.
	missingCount int
	appliedIndex uint64
}

var (
	errNoLeader = apierror.New(apierror.NoQuorum, "no leader was elected in time; the write was not sent")
	// ErrOutcomeUnknown is the failure of a write that may still take effect.
	ErrOutcomeUnknown = apierror.New(apierror.OutcomeUnknown, "the write was not released in time; retry it with the same operation_id")
	// ErrQueueFull is the refusal of the leader.
	ErrQueueFull = apierror.New(apierror.Overloaded, "the leader's write queue is full; retry with the same operation_id")
)

// New returns the Forwarder of the process with incarnation.
func New(incarnation uint64) *Forwarder {
	return &Forwarder{incarnation: incarnation, sequences: map[uint64]uint64{}}
}

// IsIdle reports whether no write is pending.
func (f *Forwarder) IsIdle() bool { return len(f.pending) == 0 }

// AddWrites starts the writes of one call, between 1 and 2^offsetBits of them. A later call calls done once.
func (f *Forwarder) AddWrites(now clock.Ticks, caller *wire.Caller, writes []*pb.Write, done func([]*pb.WriteResult, *apierror.Error)) {
	requestID := f.addRequestID(caller, writes)
	f.pending = append(f.pending, &pendingWrite{
		sequence: f.lastSequence,
		proposal: &wire.Proposal{
			OriginIncarnation: f.incarnation,
			RequestId:         requestID,
			Caller:            caller,
			Writes:            writes,
			Format:            uint32(migration.LatestFormat),
		},
		done:         done,
		progressedAt: now,
		results:      make([]*pb.WriteResult, len(writes)),
		missingCount: len(writes),
	})
}

// addRequestID assigns the next sequence. The ID also depends on the call, because a memory image repeats the sequences of forgotten calls.
func (f *Forwarder) addRequestID(caller *wire.Caller, writes []*pb.Write) uint64 {
	for {
		f.lastSequence++
		digest := xxhash.NewWithSeed(f.lastSequence)
		// A digest returns no error.
		_, _ = digest.WriteString(caller.GetSubject())
		for _, write := range writes {
			if _, operationID := writekind.GetRequest(write); operationID != nil {
				_, _ = digest.WriteString(*operationID)
			}
		}
		if requestID := digest.Sum64() << offsetBits; f.sequences[requestID] == 0 {
			f.sequences[requestID] = f.lastSequence
			return requestID
		}
	}
}

// findPosition returns the position in pending of the write with requestID.
func (f *Forwarder) findPosition(requestID uint64) (position int, found bool) {
	return f.findSequence(f.sequences[requestID])
}

// findSequence returns the position in pending of the first write whose sequence is at least sequence.
func (f *Forwarder) findSequence(sequence uint64) (position int, exact bool) {
	return slices.BinarySearchFunc(f.pending, sequence, func(write *pendingWrite, target uint64) int {
		return cmp.Compare(write.sequence, target)
	})
}

func (f *Forwarder) removeWrites(isFinished func(*pendingWrite) bool) {
	f.pending = slices.DeleteFunc(f.pending, func(write *pendingWrite) bool {
		if !isFinished(write) {
			return false
		}
		delete(f.sequences, write.proposal.RequestId)
		return true
	})
}

// SendWrites passes to send the writes that the leader of term has not been sent.
func (f *Forwarder) SendWrites(now clock.Ticks, term uint64, send func(*wire.Envelope)) {
	if term != f.sentTerm {
		f.sentTerm, f.sentSequence = term, 0
	}
	start, _ := f.findSequence(f.sentSequence + 1)
	for _, write := range f.pending[start:] {
		write.sendProposal(now, send)
	}
	f.sentSequence = f.lastSequence
}

func (w *pendingWrite) sendProposal(now clock.Ticks, send func(*wire.Envelope)) {
	if w.missingCount > 0 {
		w.sentAt = now
		w.sendCount++
		isUrgent := !w.isBatch() && writekind.AreRevocations(w.proposal.Writes)
		send(&wire.Envelope{Urgent: isUrgent, Body: &wire.Envelope_Proposal{Proposal: w.proposal}})
	}
}

// Tick fails the writes that timed out, and repeats those that may have been lost. send is nil without a leader.
func (f *Forwarder) Tick(now clock.Ticks, send func(*wire.Envelope)) {
	f.removeWrites(func(write *pendingWrite) bool {
		if now-write.progressedAt >= writeTimeout {
			write.reportFailure(errNoLeader, 0)
			return true
		}
		if send != nil && write.sendCount > 0 && now-write.sentAt >= write.getResendInterval()+f.ExtraDelay {
			write.sendProposal(now, send)
		}
		return false
	})
}

// FailWrites fails every pending write.
func (f *Forwarder) FailWrites() {
	for _, write := range f.pending {
		write.reportFailure(errNoLeader, 0)
	}
	f.pending = nil
	clear(f.sequences)
}

func (w *pendingWrite) isBatch() bool {
	return len(w.proposal.Writes) > maxSmallWriteCount && writekind.IsBulk(w.proposal.Writes)
}

func (w *pendingWrite) getResendInterval() clock.Ticks {
	if w.isBatch() {
		return batchResendInterval
	}
	return resendInterval
}

// reportFailure reports failure if no more than refusedCount copies of the write were sent, and otherwise that its outcome is unknown.
func (w *pendingWrite) reportFailure(failure *apierror.Error, refusedCount int) {
	if w.sendCount > refusedCount {
		failure = ErrOutcomeUnknown
	}
	w.done(nil, failure)
}

// reportResults hides the refusals that another copy of the call can overrule: it
// may be sequenced later, or lie in a history that a transfer skipped, and succeed.
func (w *pendingWrite) reportResults() {
	for index, result := range w.results {
		if w.sendCount > 1 && isUnrecorded(result) {
			w.results[index] = &pb.WriteResult{Error: ErrOutcomeUnknown.ToProto()}
		}
	}
	w.done(w.results, nil)
}

// HandleRefusal fails the call for which the leader had no room.
func (f *Forwarder) HandleRefusal(refusal *wire.ProposalRefusal) {
	if position, found := f.findPosition(refusal.RequestId); found && refusal.OriginIncarnation == f.incarnation {
		f.pending[position].reportFailure(ErrQueueFull, 1)
		f.pending = slices.Delete(f.pending, position, position+1)
		delete(f.sequences, refusal.RequestId)
	}
}

// HandleReceipts postpones the next copy of the calls that the leader has. It queues any call of several writes
// behind its caller's batches from all replicas, so that does not time out while other proposals are applied.
func (f *Forwarder) HandleReceipts(now clock.Ticks, receipts []*wire.ProposalReceipt) {
	for _, receipt := range receipts {
		if position, found := f.findPosition(receipt.RequestId); found && receipt.OriginIncarnation == f.incarnation {
			write := f.pending[position]
			write.sentAt = now
			if len(write.proposal.Writes) > 1 && write.missingCount > 0 {
				write.progressedAt = max(write.progressedAt, f.appliedAt)
			}
		}
	}
}

// ObserveAppliedProposal records that a proposal of any replica was applied.
func (f *Forwarder) ObserveAppliedProposal(now clock.Ticks) { f.appliedAt = now }

// RecordResults stores the applied results of this replica's writes.
func (f *Forwarder) RecordResults(now clock.Ticks, results []state.Result) {
	for _, result := range results {
		offset := result.RequestID % (1 << offsetBits)
		position, found := f.findPosition(result.RequestID - offset)
		if !found || result.OriginIncarnation != f.incarnation || f.pending[position].missingCount == 0 {
			continue
		}
		write := f.pending[position]
		write.appliedIndex, write.sentAt = result.Index, now
		if write.results[offset] == nil && len(result.Writes) < write.missingCount {
			write.progressedAt = now
			f.restartLaterBatches(now, position)
		}
		for index, outcome := range result.Writes {
			slot := &write.results[int(offset)+index]
			if *slot == nil {
				write.missingCount--
			}
			if *slot == nil || isUnrecorded(*slot) {
				*slot = outcome
			}
		}
	}
}

// restartLaterBatches restarts the timeouts of the batches that wait in the leader's queue behind the one at position.
func (f *Forwarder) restartLaterBatches(now clock.Ticks, position int) {
	subject := f.pending[position].proposal.Caller.GetSubject()
	for _, later := range f.pending[position+1:] {
		if later.isBatch() && later.missingCount > 0 && later.proposal.Caller.GetSubject() == subject {
			later.progressedAt, later.sentAt = now, now
		}
	}
}

// isUnrecorded reports whether another attempt with the same operation ID can have another outcome.
func isUnrecorded(result *pb.WriteResult) bool {
	failure := apierror.FromProto(result.Error)
	return failure != nil && (failure.IsRetryable() || failure.Reason == apierror.OperationIDSkewed || failure.Code == codes.Unauthenticated)
}

// AcknowledgeWrites completes the writes whose results are all released.
func (f *Forwarder) AcknowledgeWrites(releasedIndex uint64) {
	if releasedIndex == f.checkedIndex {
		return
	}
	f.checkedIndex = releasedIndex
	f.removeWrites(func(write *pendingWrite) bool {
		released := write.missingCount == 0 && write.appliedIndex <= f.checkedIndex
		if released {
			write.reportResults()
		}
		return released
	})
}
