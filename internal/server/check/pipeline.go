// Package check is the one path of a check through a server, for every transport and adapter.
package check

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/server/decisionlog"
	"polaris.example/grantd/internal/server/metrics"
	"polaris.example/grantd/internal/wire"
)

const (
	// SliceCheckCount checks are decided without giving up the processor.
	SliceCheckCount = 64
	// maxUnscheduledCheckCount checks cost less than scheduling them would, unless their caller sends expensive ones.
	maxUnscheduledCheckCount = 16
	// checkBytes is the memory of a decoded check and of its result.
	checkBytes = 320
	// expensiveTimeout limits the expensive checks of one attempt. The check index keeps their version for longer.
	expensiveTimeout = 10 * time.Second
)

var errExpensiveTimeout = apierror.New(apierror.Overloaded,
	"the caller's expensive checks did not finish in its share of the processors within the limit of %s", expensiveTimeout)

// ErrPanicked ends a call that changes nothing after a panic. It is retryable, because the cause can be local to this server.
var ErrPanicked = apierror.New(apierror.Recovering, "an internal error ended the call, and is in the server's log; use another replica")

// Backend decides checks. None of its methods may block.
type Backend interface {
	// TryChecks decides the checks that need no wait, and reports whether all are decided.
	// It keeps no reference to batch or to the strings in it, whose memory is reused.
	TryChecks(batch *protocol.CheckBatch) (isDone bool)
	// WaitForChecks takes a batch that TryChecks has left, and owns it until it calls resume, once and from any
	// goroutine. By then it has decided the checks, or TryChecks can make progress. The end of ctx may fail them.
	WaitForChecks(ctx context.Context, batch *protocol.CheckBatch, resume func())
	// ObserveCaller records the caller's clock in one stream message, and returns the Stamp of its checks.
	ObserveCaller(timebase *clock.CallerTimebase, stamp int64) clock.Stamp
	GetReadiness() *apierror.Error
}

// ReadinessConfirmer is implemented by a Backend whose GetReadiness can be outdated after a freeze of its machine.
type ReadinessConfirmer interface {
	// ConfirmReadiness returns nil if a check that arrives now would be decided. It can block.
	ConfirmReadiness(ctx context.Context) *apierror.Error
}

// Pipeline admits, decides and records checks.
type Pipeline struct {
	Backend   Backend
	Validator authn.Validator
	Admission *admission.Controller
	Metrics   *metrics.Registry
	// DecisionLog is nil unless checks are logged.
	DecisionLog *decisionlog.Log
	// GetShutdownError returns nil until the server is stopping.
	GetShutdownError func() *apierror.Error
	// Logger receives the panics that end a call.
	Logger *slog.Logger
	// hasNewChecks is true if a check was recorded since the last ReportActivity.
	hasNewChecks atomic.Bool
}

// GetReadiness returns nil while the server should receive checks.
func (p *Pipeline) GetReadiness() *apierror.Error {
	return cmp.Or(p.GetShutdownError(), p.Backend.GetReadiness())
}

// ConfirmReadiness is GetReadiness for a probe, which can wait for a ReadinessConfirmer.
func (p *Pipeline) ConfirmReadiness(ctx context.Context) *apierror.Error {
	failure := p.GetReadiness()
	if confirmer, isConfirmer := p.Backend.(ReadinessConfirmer); isConfirmer && failure == nil {
		return confirmer.ConfirmReadiness(ctx)
	}
	return failure
}

// AdmitCaller starts a request of caller, unless its credential is revoked or has expired.
// The result must be finished, also after an error.
func (p *Pipeline) AdmitCaller(ctx context.Context, caller *wire.Caller, class admission.Class) (admission.Request, *apierror.Error) {
	if !p.Validator.IsCredentialValid(caller, 0) {
		if err := p.Validator.AuthenticateCaller(ctx, caller); err != nil {
			return admission.Request{}, err
		}
	}
	return p.Admission.StartRequest(caller.GetSubject(), class)
}

// DecideChecks decides the checks of batch in steps of request, and returns the first
// error of any. After nil, each has a Decision. With allowPending, that may be PENDING.
func (p *Pipeline) DecideChecks(
	ctx context.Context,
	request *admission.Request,
	batch *protocol.CheckBatch,
	allowPending bool,
) *apierror.Error {
	if err := addCheckMemory(request, len(batch.Checks)); err != nil {
		p.logChecks(batch, err)
		return err
	}
	if !p.tryChecks(ctx, request, batch) && (!allowPending || !p.decideUndelayedChecks(ctx, request, batch) || !markPending(batch.Checks)) {
		p.finishChecks(ctx, request, batch)
	}
	for index := range batch.Checks {
		if err := batch.Checks[index].Err; err != nil {
			p.logChecks(batch, err)
			return err
		}
	}
	p.RecordChecks(batch)
	return nil
}

// TryForwardedChecks makes one attempt at the checks that a check process has received. That process waits for them and records them.
// Unless batch.HasExceededBudget, it leaves the expensive ones undecided, so that they do not delay the others.
func (p *Pipeline) TryForwardedChecks(ctx context.Context, batch *protocol.CheckBatch) {
	request, err := p.Admission.StartRequest(batch.Caller.GetSubject(), admission.Check)
	defer request.Finish()
	switch {
	case cmp.Or(err, addCheckMemory(&request, len(batch.Checks))) != nil:
		batch.Fail(errShedCheck)
	case batch.HasExceededBudget:
		p.tryExpensiveChecks(ctx, &request, batch)
	case !p.tryChecks(ctx, &request, batch) && batch.Wait.IsExpensive():
		p.tryEachCheck(ctx, &request, batch)
	}
}

func addCheckMemory(request *admission.Request, checkCount int) *apierror.Error {
	if checkCount == 1 {
		return nil // The charge for the request covers it.
	}
	return request.AddMemory(checkCount * checkBytes)
}

// tryChecks decides the checks that need no wait, a slice at a time, and reports whether all are decided.
func (p *Pipeline) tryChecks(ctx context.Context, request *admission.Request, batch *protocol.CheckBatch) bool {
	// Each slice starts from the same progress. The batch keeps that of the last slice that must wait.
	initial, progress, isDone := *batch, *batch, true
	var err *apierror.Error
	for checks := range slices.Chunk(initial.Checks, SliceCheckCount) {
		if initial.Yield != nil {
			err = request.StartLongStep(ctx)
		} else if len(initial.Checks) > maxUnscheduledCheckCount || request.HasBacklog() {
			err = request.StartStep(ctx)
		}
		if err != nil {
			break
		}
		*batch = initial
		batch.Checks = checks
		if batch.CountUndecided() > 0 && !p.StartChecks(batch) {
			progress, isDone = *batch, false
		}
	}
	*batch = progress
	if batch.Checks = initial.Checks; err != nil {
		return batch.Fail(err)
	}
	return isDone
}

// finishChecks decides the checks that tryChecks left. It holds no processor while it waits, or when it returns.
func (p *Pipeline) finishChecks(ctx context.Context, request *admission.Request, batch *protocol.CheckBatch) {
	defer request.EndStep()
	for isDone := false; !isDone; {
		isDone = p.waitUntilExpensive(ctx, request, batch) || p.tryExpensiveChecks(ctx, request, batch)
	}
}

// waitUntilExpensive alternates waits and attempts until a check exceeds its budget, or all are decided.
func (p *Pipeline) waitUntilExpensive(ctx context.Context, request *admission.Request, batch *protocol.CheckBatch) (isDone bool) {
	for !isDone && !batch.Wait.IsExpensive() {
		p.waitForChecks(ctx, request, batch)
		isDone = p.tryChecks(ctx, request, batch)
	}
	return isDone
}

func (p *Pipeline) waitForChecks(ctx context.Context, request *admission.Request, batch *protocol.CheckBatch) {
	resumed := make(chan struct{}, 1)
	request.EndStep()
	p.Backend.WaitForChecks(ctx, batch, func() { resumed <- struct{}{} })
	<-resumed
}

// tryEachCheck decides the cheap checks of a batch that has exceeded its budget, by giving each a budget of its own.
func (p *Pipeline) tryEachCheck(ctx context.Context, request *admission.Request, batch *protocol.CheckBatch) {
	// The checks of a larger batch are answered together anyway.
	if batch.CountUndecided() == 1 || len(batch.Checks) > SliceCheckCount {
		return
	}
	defer request.EndStep()
	for position := range batch.Checks {
		if batch.Checks[position].Decided {
			continue
		}
		if err := request.StartStep(ctx); err != nil {
			batch.Fail(err)
			return
		}
		single := *batch
		single.Checks = batch.Checks[position : position+1]
		p.StartChecks(&single)
	}
}

// tryExpensiveChecks is tryChecks without a budget. Each slice of a check, also the first, is a long step of its caller.
func (p *Pipeline) tryExpensiveChecks(ctx context.Context, request *admission.Request, batch *protocol.CheckBatch) bool {
	ctx, cancel := context.WithTimeoutCause(ctx, expensiveTimeout, errExpensiveTimeout)
	defer cancel()
	var err *apierror.Error
	batch.HasExceededBudget = true
	batch.Yield = func() bool {
		if err == nil {
			err = request.ContinueLongStep(ctx, true)
		}
		return err == nil
	}
	isDone := p.tryChecks(ctx, request, batch)
	batch.Yield = nil
	if err != nil {
		return batch.Fail(err)
	}
	return isDone
}

// markPending gives the undecided checks the reason PENDING, and reports whether it
// did. It does not if all are undecided, so a client that repeats them makes progress.
func markPending(checks []protocol.Check) bool {
	position := slices.IndexFunc(checks, func(check protocol.Check) bool { return check.Decided })
	if position < 0 {
		return false
	}
	decided := &checks[position]
	for index := range checks {
		// An undecided check can hold a decision that is not released, so nothing of it may remain.
		if check := &checks[index]; !check.Decided {
			*check = protocol.Check{
				Query:    check.Query,
				Decided:  true,
				Decision: model.Decision{Reason: pb.Reason_PENDING},
				Index:    decided.Index,
				Interval: decided.Interval,
			}
		}
	}
	return true
}

// ReportActivity tells the admission control of checks since the last call, because most never reach it.
func (p *Pipeline) ReportActivity() {
	if p.hasNewChecks.Swap(false) {
		p.Admission.ObserveChecks()
	}
}

// RecordChecks counts and logs the checks of batch, which are about to be answered.
func (p *Pipeline) RecordChecks(batch *protocol.CheckBatch) {
	if !p.hasNewChecks.Load() {
		p.hasNewChecks.Store(true)
	}
	p.Metrics.CountChecks(batch.Checks)
	p.logChecks(batch, nil)
}

// logChecks adds the checks of batch to the decision log. callError, unless nil, is the answer to all of them.
func (p *Pipeline) logChecks(batch *protocol.CheckBatch, callError *apierror.Error) {
	if p.DecisionLog == nil {
		return
	}
	p.DecisionLog.AddDecisions(len(batch.Checks), func(position int) decisionlog.Decision {
		check := &batch.Checks[position]
		decision := decisionlog.Decision{Caller: batch.Caller.GetSubject(), Query: check.Query}
		if err := cmp.Or(callError, check.Err); err != nil {
			decision.Reason = err.Reason
		} else {
			decision.Reason, decision.GrantID = pb.Reason_name[int32(check.Decision.Reason)], check.Decision.GrantID
			decision.Index, decision.Interval = check.Index, check.Interval
		}
		if batch.IsReportOnly {
			decision.Reason = ReportOnlyPrefix + decision.Reason
		}
		return decision
	})
}

// ReportOnlyPrefix precedes the reason of an answer that nobody enforces, so that no search for "ALLOWED" as a whole value finds it.
const ReportOnlyPrefix = "REPORT_ONLY_"
