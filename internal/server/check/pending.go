package check

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"polaris.example/grantd/internal/base/panics"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/server/admission"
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
	// onDecided runs on the owner's thread.
	onDecided func(checks []protocol.Check)
	// onExpensive, unless nil, runs there at most once before it, with all checks. Then onDecided gets only those that were undecided.
	onExpensive func(checks []protocol.Check)
	// onProgress, unless nil, runs likewise after each attempt that has decided only some checks.
	onProgress func(checks []protocol.Check)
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
// the owner's thread. If the caller has no memory left for them, it returns an error instead. It never blocks.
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
	// Copying the batch keeps the progress that TryChecks stored in it.
	pending := &pendingBatch{pipeline: p, owner: owner, request: request, batch: *batch}
	pending.batch.Checks = copyUndecidedChecks(batch.Checks, undecidedCount, textBytes)
	return pending, nil
}

func copyUndecidedChecks(checks []protocol.Check, undecidedCount, textBytes int) []protocol.Check {
	copies := make([]protocol.Check, 0, undecidedCount)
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
	ctx := b.owner.GetContext()
	if b.onExpensive != nil && b.batch.Wait.IsExpensive() && b.batch.CountUndecided() > 1 {
		go func() {
			b.pipeline.tryEachCheck(ctx, &b.request, &b.batch)
			b.owner.Post(b.reportExpensiveChecks)
		}()
		return
	}
	if b.onExpensive != nil && (b.batch.Wait.IsExpensive() || b.batch.HasExceededBudget) {
		b.reportExpensiveChecks()
		return
	}
	if !b.batch.Wait.IsExpensive() {
		b.pipeline.Backend.WaitForChecks(ctx, &b.batch, func() { b.owner.Post(b.retryChecks) })
		return
	}
	go func() {
		b.pipeline.finishChecks(ctx, &b.request, &b.batch)
		b.owner.Post(b.retryChecks)
	}()
}

// reportExpensiveChecks hands over the decided checks, and continues with the others.
func (b *pendingBatch) reportExpensiveChecks() {
	if b.batch.CountUndecided() == 0 {
		b.retryChecks()
		return
	}
	b.onExpensive(b.retainUndecidedChecks())
	b.onExpensive = nil
	b.startWait()
}

// retainUndecidedChecks returns all checks that the batch had before.
func (b *pendingBatch) retainUndecidedChecks() []protocol.Check {
	checks := b.batch.Checks
	b.batch.Checks = slices.DeleteFunc(slices.Clone(checks), func(check protocol.Check) bool { return check.Decided })
	return checks
}

func (b *pendingBatch) retryChecks() {
	if b.batch.CountUndecided() > 0 && !b.pipeline.StartChecks(&b.batch) {
		if b.onProgress != nil && b.batch.CountUndecided() < len(b.batch.Checks) {
			b.onProgress(b.retainUndecidedChecks())
		}
		b.startWait()
		return
	}
	defer b.request.Finish()
	// Nobody receives the answers of a canceled owner.
	if !errors.Is(b.owner.GetContext().Err(), context.Canceled) {
		b.pipeline.RecordChecks(&b.batch)
	}
	b.onDecided(b.batch.Checks)
}
