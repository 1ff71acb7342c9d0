package replica

import (
	"context"
	"slices"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/protocol/check/freshness"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/forwarder"
	"polaris.example/grantd/internal/replica/waiters"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// readinessTimeout exceeds the age of the last lease at which GetReadiness fails, so load does not make ConfirmReadiness fail sooner.
const readinessTimeout = time.Second

// ObserveCaller records the caller's clock in one stream message, and returns the Stamp of its checks.
func (r *Replica) ObserveCaller(timebase *clock.CallerTimebase, stamp int64) clock.Stamp {
	return r.node.ObserveCaller(timebase, stamp)
}

// TryChecks decides the checks that need no wait, and reports whether all are
// decided. It neither blocks nor allocates.
func (r *Replica) TryChecks(batch *protocol.CheckBatch) bool {
	select {
	case <-r.ctx.Done():
		return batch.Fail(protocol.ErrStopping)
	default:
		return r.node.TryChecks(batch)
	}
}

// WaitForChecks implements check.Backend.
func (r *Replica) WaitForChecks(ctx context.Context, batch *protocol.CheckBatch, resume func()) {
	r.waiters.WaitForChecks(ctx, batch, resume)
}

// Read runs query on linearizable state, and returns once that state is released.
func (r *Replica) Read(ctx context.Context, caller *wire.Caller, query func(*queries.Reader, model.Interval) error) error {
	return r.runRead(ctx, &protocol.Read{Caller: caller, Query: query})
}

// ReadByQuorum is Read with a quorum round as the proof, even if the replica has a lease or confirmers.
func (r *Replica) ReadByQuorum(ctx context.Context, caller *wire.Caller, query func(*queries.Reader, model.Interval) error) error {
	return r.runRead(ctx, &protocol.Read{Caller: caller, Quorum: true, Query: query})
}

func (r *Replica) runRead(ctx context.Context, read *protocol.Read) error {
	if r.node.TryRead(read) {
		return read.Err
	}
	for deadline := time.Now().Add(waiters.Timeout); ; {
		if failure := r.waiters.WaitUntilOver(ctx, &read.Wait, deadline); failure != nil {
			return failure
		}
		if r.node.TryRead(read) {
			return read.Err
		}
	}
}

// requestRound makes the replica send round ahead of its timer, unless that has been sent. It does not block.
func (r *Replica) requestRound(round uint64) {
	if r.node.RequestRound(round) {
		go r.flushNode()
	}
}

// Write runs validated writes in order, and returns their results once they are released.
func (r *Replica) Write(ctx context.Context, caller *wire.Caller, writes []*pb.Write) ([]*pb.WriteResult, error) {
	results, err := r.submitWrites(ctx, caller, writes, nil)
	var refused []*pb.Write
	if err != nil && apierror.From(err).Reason == apierror.ResourcesLow {
		refused = writes
	}
	for index, result := range results {
		if result.GetError().GetReason() == apierror.ResourcesLow {
			refused = append(refused, writes[index])
		}
	}
	if len(refused) == 0 {
		return results, err
	}
	// A shortage must not refuse the retry of a write that has taken effect.
	var retries map[*pb.Write]bool
	readError := r.Read(ctx, caller, func(reader *queries.Reader, _ model.Interval) (err error) {
		retries, err = reader.FindRetries(caller, &pb.BatchWriteRequest{Writes: refused})
		return err
	})
	if readError != nil || !slices.ContainsFunc(refused, func(write *pb.Write) bool { return retries[write] }) {
		return results, err
	}
	if err != nil {
		return r.submitWrites(ctx, caller, writes, retries)
	}
	// The revocations have run, so an earlier write that ran now would be out of order. It keeps its refusal.
	retried := slices.DeleteFunc(refused, func(write *pb.Write) bool { return !retries[write] })
	submitRetries := func() ([]*pb.WriteResult, error) { return r.submitWrites(ctx, caller, retried, retries) }
	return replaceRefusals(writes, results, retried, submitRetries)
}

// replaceRefusals gives retried, a subsequence of writes, the results of submitRetries.
func replaceRefusals(
	writes []*pb.Write, results []*pb.WriteResult, retried []*pb.Write, submitRetries func() ([]*pb.WriteResult, error),
) ([]*pb.WriteResult, error) {
	outcomes, err := submitRetries()
	if err != nil {
		// Any other error would say that no write of the call has taken effect.
		return nil, forwarder.ErrOutcomeUnknown
	}
	for index, write := range writes {
		if len(retried) > 0 && write == retried[0] {
			results[index], outcomes, retried = outcomes[0], outcomes[1:], retried[1:]
		}
	}
	return results, nil
}

func (r *Replica) submitWrites(
	ctx context.Context, caller *wire.Caller, writes []*pb.Write, retries map[*pb.Write]bool,
) ([]*pb.WriteResult, error) {
	var results []*pb.WriteResult
	failures := make(chan *apierror.Error, 1)
	done := func(released []*pb.WriteResult, failure *apierror.Error) {
		results = released
		failures <- failure
	}
	if !r.submitEvent(func() { r.node.SubmitWithRetries(caller, writes, retries, done) }) {
		return nil, protocol.ErrStopping
	}
	select {
	case failure := <-failures:
		if failure != nil {
			return nil, failure
		}
		if machine := r.node.GetView().GetMachine(); machine != nil {
			machine.ReportRemovals(writes, results)
		}
		return results, nil
	case <-ctx.Done():
	case <-r.ctx.Done():
	}
	return nil, forwarder.ErrOutcomeUnknown
}

// GetStatus describes the replica.
func (r *Replica) GetStatus() *pb.GetStatusResponse {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	status := r.node.GetStatus()
	status.AuditArchive, status.Resources = r.archive.GetStatus(), r.resourceStatus.Load()
	status.LogArchive = r.logArchiver.GetStatus()
	if r.checkProcess != nil {
		status.LeaseCheckCount += r.checkProcess.GetCheckCount(freshness.Lease)
		status.ConfirmedCheckCount += r.checkProcess.GetCheckCount(freshness.Confirmation)
		status.QuorumCheckCount += r.checkProcess.GetCheckCount(freshness.QuorumRound)
	}
	status.PeakQuotaUtilization = r.GetSummary().GetPeakQuotaUtilization()
	return status
}

// GetReadiness returns nil if clients should send checks here.
func (r *Replica) GetReadiness() *apierror.Error {
	if r.ctx.Err() != nil {
		return protocol.ErrStopping
	}
	return r.node.GetReadiness()
}

// ConfirmReadiness returns nil once the replica has the proof that a check would need, so it is right after a freeze too.
// It waits for at most readinessTimeout.
func (r *Replica) ConfirmReadiness(ctx context.Context) *apierror.Error {
	var wait protocol.Wait
	for deadline := time.Now().Add(readinessTimeout); r.ctx.Err() == nil; {
		if isDone, failure := r.node.TryReadiness(&wait); isDone {
			return failure
		}
		if failure := r.waiters.WaitUntilOver(ctx, &wait, deadline); failure != nil {
			return failure
		}
	}
	return protocol.ErrStopping
}

// GetSummary returns the applied state, which is not proved current.
func (r *Replica) GetSummary() *tables.Summary { return r.node.GetView().GetSummary() }

// GetTimeBounds returns the bounds by which credentials are judged during a clock outage.
func (r *Replica) GetTimeBounds() model.TimeBounds { return r.node.GetTimeBounds() }

// AcceptDataLoss lets a cold start proceed although three or more disks are old, empty or unverified.
func (r *Replica) AcceptDataLoss(caller *wire.Caller, request *pb.AcceptDataLossRequest) error {
	return r.runRecoveryCall(func(node *protocol.Node, caller *wire.Caller) *apierror.Error {
		return node.AcceptDataLossWithRecord(caller, request)
	}, caller)
}

// ConfirmDisks lets a cold start proceed whose disks are unverified.
func (r *Replica) ConfirmDisks(caller *wire.Caller) error {
	return r.runRecoveryCall((*protocol.Node).ConfirmDisks, caller)
}

func (r *Replica) runRecoveryCall(call func(*protocol.Node, *wire.Caller) *apierror.Error, caller *wire.Caller) error {
	failure := protocol.ErrStopping
	r.runEvent(func() { failure = call(r.node, caller) })
	if failure != nil {
		return failure
	}
	return nil
}

// StageNode replaces an unreachable voter. The caller of this method has verified the request's signature.
func (r *Replica) StageNode(staged *wire.StagedNode) error {
	failure := protocol.ErrStopping
	r.runEvent(func() { failure = r.node.StageNode(staged) })
	if failure != nil {
		return failure
	}
	return r.stagedNodes.writeLatest()
}

// AdoptTrustRecord makes the replica use the committed record if it is the newest that the replica knows.
func (r *Replica) AdoptTrustRecord(record *pb.TrustRecord) {
	r.runEvent(func() { r.node.AdoptTrustRecord(record) })
}
