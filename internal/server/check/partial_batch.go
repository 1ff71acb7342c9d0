package check

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/server/admission"
)

// resultGapTimeout ends the wait for forwarded results. A replica sends those that need no wait directly after each other.
const resultGapTimeout = 10 * time.Millisecond

// decideUndelayedChecks decides the checks of batch that a Forwarder answers without a wait, and reports whether there is one.
// Any other Backend has already decided those in TryChecks.
func (p *Pipeline) decideUndelayedChecks(ctx context.Context, request *admission.Request, batch *protocol.CheckBatch) bool {
	forwarder, isForwarder := p.Backend.(Forwarder)
	if !isForwarder || len(batch.Checks) == 1 || batch.CountUndecided() < len(batch.Checks) {
		return batch.CountUndecided() < len(batch.Checks)
	}
	request.EndStep()
	// The copies and their charge outlast the call, until the last result has arrived.
	charge, err := p.Admission.StartRequest(batch.Caller.GetSubject(), admission.Deferred)
	byteCount := len(batch.Checks) * checkBytes
	for index := range batch.Checks {
		byteCount += batch.Checks[index].Query.GetTextBytes()
	}
	if err != nil || charge.AddMemory(byteCount) != nil {
		charge.Finish()
		return false
	}
	forwarded, decidedIndexes, startedAt := slices.Clone(batch.Checks), make(chan int, len(batch.Checks)), time.Now()
	var decidedCount atomic.Int64
	forwarder.ForwardChecks(forwarded, func(index int) {
		if decidedCount.Add(1) == int64(len(forwarded)) {
			charge.Finish()
		}
		decidedIndexes <- index
	})
	indexes := receiveUntilGap(ctx, decidedIndexes, len(forwarded))
	elapsed := time.Since(startedAt)
	for _, index := range indexes {
		// An allow that may have expired during the wait stays undecided.
		check := &forwarded[index]
		if check.Decision.Reason != pb.Reason_ALLOWED || check.Interval.Latest.Add(elapsed) < check.Decision.ExpiresAt {
			batch.Checks[index] = *check
		}
	}
	return batch.CountUndecided() < len(batch.Checks)
}

// receiveUntilGap waits for the first of up to maxCount values as long as ctx lasts, and for each further one for resultGapTimeout.
func receiveUntilGap(ctx context.Context, source <-chan int, maxCount int) (values []int) {
	var gap <-chan time.Time
	timer := time.NewTimer(resultGapTimeout)
	defer timer.Stop()
	for len(values) < maxCount {
		select {
		case value := <-source:
			values, gap = append(values, value), timer.C
			timer.Reset(resultGapTimeout)
		case <-gap:
			return values
		case <-ctx.Done():
			return values
		}
	}
	return values
}
