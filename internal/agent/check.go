package agent

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/protocol/clock"
)

// reasonNoScope is why an agent without a LocalDecider forwards a check.
const reasonNoScope = "no_scope"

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

// WaitForChecks forwards the undecided checks on the SDK's streams, whose CheckTimeout bounds the wait.
func (b *backend) WaitForChecks(ctx context.Context, batch *protocol.CheckBatch, resume func()) {
	checks, startedAt := batch.Checks, time.Now()
	var targets []*protocol.Check
	var queries []client.Query
	for index := range checks {
		if check := &checks[index]; !check.Decided {
			targets, queries = append(targets, check), append(queries, newQuery(check))
		}
	}
	var resultCount atomic.Int32
	b.client.CheckAllAsync(queries, func(index int, decision client.Decision, err error) {
		storeResult(targets[index], &decision, err)
		switch {
		case int(resultCount.Add(1)) < len(targets):
		case len(checks) > 1 && hasExpiredAllow(checks, time.Since(startedAt)):
			go func() {
				b.repeatBatch(ctx, checks)
				resume()
			}()
		default:
			resume()
		}
	})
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
	query := &check.Query
	return client.Query{
		Subject: strings.Clone(query.Subject), Action: strings.Clone(query.Action), Resource: strings.Clone(query.Resource), Quorum: check.Quorum,
	}
}

func storeResult(check *protocol.Check, decision *client.Decision, err error) {
	result := model.Decision{Reason: decision.Reason}
	if err == nil && decision.GrantID != "" {
		result.ExpiresAt = model.NewTime(decision.ExpiresAt)
		result.GrantID, err = model.ParseID(decision.GrantID)
	}
	if check.Decided, check.Decision, check.Err = true, (model.Decision{}), apierror.From(err); err == nil {
		check.Decision, check.Index = result, decision.Index
		check.Interval = model.Interval{Earliest: model.NewTime(decision.Earliest), Latest: model.NewTime(decision.Latest)}
	}
}
