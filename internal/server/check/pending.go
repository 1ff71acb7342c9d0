package check

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	"polaris.example/grantd/internal/base/panics"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/codec"
)

// Owner is the thread of a connection.
type Owner interface {
	// GetContext returns a context that ends with the connection.
	GetContext() context.Context
	// Post makes the thread call run later. It may be called from any goroutine, and does not block.
	Post(run func())
}

// pendingBatch is checks that wait without a goroutine. It owns their strings.
type pendingBatch struct {
	pipeline *Pipeline
	owner    Owner
	request  admission.Request
	batch    protocol.CheckBatch
	// The checks go to stream under ids as they are decided. Without a stream, onDecided gets all of them on the owner's thread.
	stream    *Stream
	ids       []uint64
	onDecided func(checks []protocol.Check)
	// hasReportedExpensive is true once stream has named the expensive checks.
	hasReportedExpensive bool
	// resume posts retry, which is retryChecks. Both are allocated once.
	resume, retry func()
}

// pendingPool matters under may-freeze, where every check waits. The collections would otherwise delay over 1% of the checks.
var pendingPool sync.Pool

func acquirePendingBatch() *pendingBatch {
	b, isReused := pendingPool.Get().(*pendingBatch)
	if !isReused {
		b = &pendingBatch{}
		b.resume, b.retry = func() { b.owner.Post(b.retry) }, b.retryChecks
	}
	return b
}

func (b *pendingBatch) releaseBatch() {
	b.request.Finish()
	clear(b.batch.Checks)
	*b = pendingBatch{batch: protocol.CheckBatch{Checks: b.batch.Checks[:0]}, ids: b.ids[:0], resume: b.resume, retry: b.retry}
	pendingPool.Put(b)
}

// StartChecks decides the checks of batch that need neither a wait nor much work. It never blocks, and
// takes at most SliceCheckCount. The caller must pass the batch to ContinueChecks unless all are decided.
func (p *Pipeline) StartChecks(batch *protocol.CheckBatch) (isDone bool) {
	defer panics.ContainPanic(p.Logger, func() {
		// The backend may not have confirmed the decisions that it has stored.
		for index := range batch.Checks {
			batch.Checks[index] = protocol.Check{Query: batch.Checks[index].Query, Decided: true, Err: ErrPanicked}
		}
		isDone = true
	})
	return p.Backend.TryChecks(batch)
}

// ContinueChecks copies the undecided checks of batch, and later passes them, decided and recorded, to onDecided on
// the owner's thread, which must not retain them. If the caller has no memory left for them, it returns an error instead. It never blocks.
func (p *Pipeline) ContinueChecks(owner Owner, batch *protocol.CheckBatch, onDecided func([]protocol.Check)) *apierror.Error {
	pending, err := p.newPendingBatch(owner, batch)
	if err == nil {
		pending.onDecided = onDecided
		pending.startWait()
	}
	return err
}

func (p *Pipeline) newPendingBatch(owner Owner, batch *protocol.CheckBatch) (*pendingBatch, *apierror.Error) {
	undecidedCount, textBytes := 0, 0
	for index := range batch.Checks {
		if check := &batch.Checks[index]; !check.Decided {
			undecidedCount++
			textBytes += check.Query.GetTextBytes()
		}
	}
	request, err := p.Admission.StartRequest(batch.Caller.GetSubject(), admission.Check)
	if err = cmp.Or(err, request.AddMemory(undecidedCount*checkBytes+textBytes)); err != nil {
		request.Finish()
		return nil, err
	}
	pending := acquirePendingBatch()
	copies := appendUndecidedChecks(slices.Grow(pending.batch.Checks, undecidedCount), batch.Checks, textBytes)
	// Copying the batch keeps the progress that TryChecks stored in it.
	pending.pipeline, pending.owner, pending.request, pending.batch = p, owner, request, *batch
	pending.batch.Checks = copies
	return pending, nil
}

// appendUndecidedChecks allocates the strings, because a Backend can pass them to an attempt that outlasts the wait.
func appendUndecidedChecks(copies, checks []protocol.Check, textBytes int) []protocol.Check {
	var text strings.Builder
	text.Grow(textBytes)
	for _, check := range checks {
		if check.Decided {
			continue
		}
		for _, field := range check.Query.ListTexts() {
			start := text.Len()
			text.WriteString(*field)
			*field = text.String()[start:]
		}
		copies = append(copies, check)
	}
	return copies
}

func (b *pendingBatch) startWait() {
	ctx, isExpensive := b.owner.GetContext(), b.batch.Wait.IsExpensive()
	switch mustReport := b.stream != nil && !b.hasReportedExpensive; {
	case mustReport && isExpensive && b.batch.CountUndecided() > 1:
		go func() {
			b.pipeline.tryEachCheck(ctx, &b.request, &b.batch)
			b.owner.Post(b.reportExpensiveChecks)
		}()
	case mustReport && (isExpensive || b.batch.HasExceededBudget):
		b.reportExpensiveChecks()
	case isExpensive:
		go func() {
			b.pipeline.finishChecks(ctx, &b.request, &b.batch)
			b.resume()
		}()
	default:
		b.pipeline.Backend.WaitForChecks(ctx, &b.batch, b.resume)
	}
}

// reportExpensiveChecks answers the decided checks, and continues with the others.
func (b *pendingBatch) reportExpensiveChecks() {
	if b.batch.CountUndecided() == 0 {
		b.retryChecks()
		return
	}
	cheap := b.takeDecidedChecks()
	b.stream.owner.SendMessage(codec.AppendExpensiveIDs(nil, b.ids))
	b.stream.answerChecks(cheap)
	b.hasReportedExpensive = true
	b.startWait()
}

// takeDecidedChecks leaves b with the undecided checks and their IDs.
func (b *pendingBatch) takeDecidedChecks() *sliceBuffers {
	decided := &sliceBuffers{batch: protocol.CheckBatch{Caller: b.batch.Caller, Checks: b.batch.Checks}, ids: b.ids}
	b.batch.Checks = slices.DeleteFunc(slices.Clone(b.batch.Checks), func(check protocol.Check) bool { return check.Decided })
	b.ids = decided.moveUndecidedIDs(nil)
	return decided
}

func (b *pendingBatch) retryChecks() {
	if b.batch.CountUndecided() > 0 && !b.pipeline.StartChecks(&b.batch) {
		if b.stream != nil && b.batch.CountUndecided() < len(b.batch.Checks) {
			b.stream.answerChecks(b.takeDecidedChecks())
		}
		b.startWait()
		return
	}
	defer b.releaseBatch()
	// Nobody receives the answers of a canceled owner.
	if !errors.Is(b.owner.GetContext().Err(), context.Canceled) {
		b.pipeline.RecordChecks(&b.batch)
	}
	if b.stream == nil {
		b.onDecided(b.batch.Checks)
		return
	}
	b.stream.pendingCount--
	b.stream.sendResults(b.ids, b.batch.Checks)
}
