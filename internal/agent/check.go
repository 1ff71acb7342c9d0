package agent

import (
	"context"
	"strings"
	"sync"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/server/admission"
)

// reasonNoScope is why an agent without a LocalDecider forwards a check.
const reasonNoScope = "no_scope"

var errForwardTimeout = apierror.New(apierror.Unreachable, "no replica decided the check before the call's deadline")

// ObserveCaller ignores the stamp, because the SDK sends the agent's own clock, on the caller's machine.
func (*backend) ObserveCaller(*clock.CallerTimebase, int64) clock.Stamp { return clock.Stamp{} }

func (b *backend) TryChecks(batch *protocol.CheckBatch) (isDone bool) {
	validCount := uint64(batch.CountUndecided())
	if b.local == nil {
		b.routes.getForwardCounter(reasonNoScope).Add(validCount)
		return validCount == 0
	}
	b.local.tryChecks(batch.Checks, b.routes.countForward)
	forwardedCount := uint64(batch.CountUndecided())
	b.routes.localCount.Add(validCount - forwardedCount)
	return forwardedCount == 0
}

// WaitForChecks forwards the undecided checks on the SDK's streams. The SDK's CheckTimeout and the deadline of ctx bound the wait.
func (b *backend) WaitForChecks(ctx context.Context, batch *protocol.CheckBatch, resume func()) {
	if byteCount := countUnchargedBytes(batch.Checks); byteCount > admission.MaxSmallBytes {
		go b.reserveAndForward(ctx, batch, byteCount, resume)
		return
	}
	b.forwardBatch(ctx, batch, resume)
}

func (b *backend) forwardBatch(ctx context.Context, batch *protocol.CheckBatch, resume func()) {
	f := &forwardedBatch{backend: b, ctx: ctx, batch: batch, resume: resume, startedAt: time.Now()}
	var queries []client.Query
	for index := range batch.Checks {
		if check := &batch.Checks[index]; !check.Decided {
			f.targets, queries = append(f.targets, check), append(queries, newQuery(check))
		}
	}
	f.remainingCount = len(queries)
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		f.timeout = time.AfterFunc(deadline.Sub(f.startedAt), f.handleTimeout)
	}
	b.client.CheckAllAsync(queries, f.handleResult)
}

// ForwardChecks implements check.Forwarder. The SDK's CheckTimeout bounds the wait.
func (b *backend) ForwardChecks(checks []protocol.Check, onDecided func(index int)) {
	queries := make([]client.Query, len(checks))
	for index := range checks {
		queries[index] = newQuery(&checks[index])
	}
	b.client.CheckAllAsync(queries, func(index int, decision client.Decision, err error) {
		storeResult(&checks[index], &decision, err)
		onDecided(index)
	})
}

// forwardedBatch is one call of WaitForChecks.
type forwardedBatch struct {
	backend   *backend
	ctx       context.Context
	batch     *protocol.CheckBatch
	resume    func()
	startedAt time.Time
	// targets are the forwarded checks of batch.
	targets []*protocol.Check
	// timeout is nil if ctx has no deadline.
	timeout *time.Timer

	// mutex guards remainingCount, and batch while that is positive.
	mutex          sync.Mutex
	remainingCount int
}

func (f *forwardedBatch) handleResult(index int, decision client.Decision, err error) {
	f.mutex.Lock()
	isLast := f.remainingCount == 1
	if f.remainingCount > 0 {
		f.remainingCount--
		storeResult(f.targets[index], &decision, err)
	}
	f.mutex.Unlock()
	if !isLast {
		return
	}
	if f.timeout != nil {
		f.timeout.Stop()
	}
	checks := f.batch.Checks
	if len(checks) == 1 || !hasExpiredAllow(checks, time.Since(f.startedAt)) {
		f.resume()
		return
	}
	go func() {
		f.backend.repeatBatch(f.ctx, checks)
		f.resume()
	}()
}

func (f *forwardedBatch) handleTimeout() {
	f.mutex.Lock()
	isWaiting := f.remainingCount > 0
	f.remainingCount = 0
	f.mutex.Unlock()
	if isWaiting {
		f.batch.Fail(errForwardTimeout)
		f.resume()
	}
}

// hasExpiredAllow reports whether an allow may have expired while it waited for the other checks of its batch.
func hasExpiredAllow(checks []protocol.Check, elapsed time.Duration) bool {
	for index := range checks {
		if check := &checks[index]; check.Decision.Reason == client.Allowed && check.Interval.Latest.Add(elapsed) >= check.Decision.ExpiresAt {
			return true
		}
	}
	return false
}

// repeatBatch decides the allows again with BatchCheck, which returns none that has expired.
func (b *backend) repeatBatch(ctx context.Context, checks []protocol.Check) {
	var allows []*protocol.Check
	var queries []client.Query
	for index := range checks {
		if check := &checks[index]; check.Decision.Reason == client.Allowed {
			allows, queries = append(allows, check), append(queries, newQuery(check))
		}
	}
	decisions, err := b.client.BatchCheck(ctx, queries)
	if err != nil {
		decisions = make([]client.Decision, len(allows))
	}
	for index, check := range allows {
		storeResult(check, &decisions[index], err)
	}
}

// newQuery copies the strings, because a hedge can outlive the request's buffer.
func newQuery(check *protocol.Check) client.Query {
	query := check.Query
	for _, text := range query.ListTexts() {
		*text = strings.Clone(*text)
	}
	return client.Query{Subject: query.Subject, Action: query.Action, Resource: query.Resource, Context: query.Context, Quorum: check.Quorum}
}

func storeResult(check *protocol.Check, decision *client.Decision, err error) {
	result := model.Decision{Reason: decision.Reason}
	if pb.Reason_name[int32(result.Reason)] == "" {
		// A later version has added this kind of denial. The metrics and the JSON responses know only this version's names.
		result.Reason = pb.Reason_NO_GRANT
	}
	if err == nil && decision.GrantID != "" {
		result.ExpiresAt = model.NewTime(decision.ExpiresAt)
		result.GrantID, err = model.ParseID(decision.GrantID)
	}
	if check.Decided, check.Decision, check.Err = true, (model.Decision{}), apierror.From(err); err == nil {
		check.Decision, check.Index = result, decision.Index
		check.Interval = model.Interval{Earliest: model.NewTime(decision.Earliest), Latest: model.NewTime(decision.Latest)}
	}
}
