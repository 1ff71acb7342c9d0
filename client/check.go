package client

import (
	"context"
	"sync"
	"time"
	"unicode/utf8"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
)

// maxQuerySize is well above any valid query. Replicas enforce the exact limits.
const maxQuerySize = 8 << 10

var errNotSent = newError(ReasonUnreachable, "the context ended before the check was sent")

// Query asks whether Subject may perform Action on the exact path Resource.
type Query struct {
	Subject, Action, Resource string
	// Context is what conditions are evaluated on. A session keeps the one that it was opened with.
	Context CheckContext
	// Quorum makes the replica confirm its state with a quorum round instead of a
	// lease. That costs a round trip to another site and needs no timing assumption.
	Quorum bool
}

// Reason explains a [Decision].
type Reason = pb.Reason

// The values of Decision.Reason.
const (
	Allowed           = pb.Reason_ALLOWED
	NoGrant           = pb.Reason_NO_GRANT
	Revoked           = pb.Reason_REVOKED
	Expired           = pb.Reason_EXPIRED
	NotYetValid       = pb.Reason_NOT_YET_VALID
	ValidityUncertain = pb.Reason_VALIDITY_UNCERTAIN
	DeniedByRule      = pb.Reason_DENIED_BY_RULE
	ConditionFailed   = pb.Reason_CONDITION_FAILED
	ContextMissing    = pb.Reason_CONTEXT_MISSING
)

// Decision is the answer to a [Query]. The zero value, returned with every error, denies.
type Decision struct {
	Allowed bool
	Reason  Reason
	// GrantID and ExpiresAt describe the grant that decided the check; zero for NoGrant and DeniedByRule.
	// An allow expires no later than a scheduled deny rule starts.
	GrantID   string
	ExpiresAt time.Time
	// Index is the log index as of which the answer holds.
	Index uint64
	// Earliest and Latest bound the true time of the decision.
	Earliest, Latest time.Time
}

// Check decides a query. An error means "cannot decide" or "invalid query", and
// never a denial. It returns within Config.CheckTimeout.
func (c *Client) Check(ctx context.Context, query Query) (Decision, error) {
	if c.config.UnaryChecks {
		return c.checkUnary(ctx, query)
	}
	if ctx.Err() != nil {
		return Decision{}, wrapContextError(ctx, errNotSent)
	}
	w, startedAt := waiterPool.Get().(*waiter), readClock()
	first := c.startCheck(pendingCheck{query: query, callback: w.callback, abandoned: ctx.Done()}, startedAt)
	select {
	case result := <-w.results:
		waiterPool.Put(w)
		return result.decision, result.err
	case <-ctx.Done():
		// The waiter still gets its result, so it cannot be reused.
		return Decision{}, wrapContextError(ctx, first.newTimeoutError(startedAt, readClock()))
	}
}

// CheckAsync is [Client.Check] without a goroutine per check. It never blocks, and
// calls callback exactly once, possibly before it returns. The callback runs on a
// goroutine that delivers other results, so it must not block either.
func (c *Client) CheckAsync(query Query, callback func(Decision, error)) {
	if c.config.UnaryChecks {
		go func() { callback(c.checkUnary(context.Background(), query)) }()
		return
	}
	c.startCheck(pendingCheck{query: query, callback: callback}, readClock())
}

// CheckAllAsync is [Client.CheckAsync] for each of queries, which it does not retain. They share
// a message where they fit, and callback gets each result with the index of its query, in any order
// and possibly concurrently. Unlike [Client.BatchCheck], it fails each query by itself.
func (c *Client) CheckAllAsync(queries []Query, callback func(index int, decision Decision, err error)) {
	now := readClock()
	stream := c.router.getStream(c.router.selectCheckReplica(now))
	for index, query := range queries {
		check := pendingCheck{query: query, deadline: now + c.config.CheckTimeout}
		check.callback = func(decision Decision, err error) { callback(index, decision, err) }
		if c.config.UnaryChecks || query.validateEncoding() != nil || stream.submitCheck(&check, now, true) != nil {
			c.CheckAsync(query, check.callback)
		}
	}
	stream.flushChecks()
}

// startCheck returns the replica that gets the first attempt.
func (c *Client) startCheck(check pendingCheck, now time.Duration) *replica {
	target := c.router.selectCheckReplica(now)
	if err := check.query.validateEncoding(); err != nil {
		check.callback(Decision{}, err)
		return target
	}
	check.deadline = now + c.config.CheckTimeout
	check.startAttempt(target, now)
	return target
}

// checkUnary calls Check, again if an allow arrives too late.
func (c *Client) checkUnary(ctx context.Context, query Query) (Decision, error) {
	if err := query.validateEncoding(); err != nil {
		return Decision{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, c.config.CheckTimeout)
	defer cancel()
	check := call{method: pb.PermissionService_Check_FullMethodName, request: query.toProto(), hedging: query.getHedgePolicy()}
	for {
		outcome := invokeCall[pb.CheckResponse](ctx, c, check)
		if outcome.err != nil {
			return Decision{}, wrapContextError(ctx, outcome.err)
		}
		if decision := newDecision(outcome.response); !decision.mayHaveExpired(readClock() - outcome.sentAt) {
			return decision, nil
		}
	}
}

// waiter turns a callback into a return value without an allocation per check.
type waiter struct {
	results  chan checkResult
	callback func(Decision, error)
}

type checkResult struct {
	decision Decision
	err      error
}

var waiterPool = sync.Pool{New: func() any {
	results := make(chan checkResult, 1)
	return &waiter{results: results, callback: func(decision Decision, err error) { results <- checkResult{decision, err} }}
}}

// validateEncoding refuses a query that could make a replica reject the whole
// message, and with it the checks of other callers.
func (q *Query) validateEncoding() *Error {
	for _, field := range [...]struct{ name, value string }{{"subject", q.Subject}, {"action", q.Action}, {"resource", q.Resource}} {
		if len(field.value) > maxQuerySize {
			return AsError(apierror.NewForField(ReasonLimitExceeded, field.name,
				"%d bytes exceed the limit of any field, %d bytes", len(field.value), maxQuerySize))
		}
		if !utf8.ValidString(field.value) {
			return newInvalidError(field.name, "%q is not valid UTF-8", field.value)
		}
	}
	return nil
}

func (q *Query) getHedgePolicy() hedgePolicy {
	if q.Quorum {
		return quorumCheckHedging
	}
	return leaseCheckHedging
}

// fillRequest omits the context, which a stream sends as it is encoded.
func (q *Query) fillRequest(request *pb.CheckRequest) {
	request.Subject, request.Action, request.Resource = q.Subject, q.Action, q.Resource
	request.Consistency = pb.Consistency_CONSISTENCY_UNSPECIFIED
	if q.Quorum {
		request.Consistency = pb.Consistency_CONSISTENCY_QUORUM
	}
}

func (q *Query) toProto() *pb.CheckRequest {
	request := new(pb.CheckRequest)
	q.fillRequest(request)
	request.Context = q.Context.ToProto()
	return request
}

// mayHaveExpired reports whether d allows by a grant that can have ended by now, given the time
// that has elapsed since the request was sent. The decision was made after that, so
// true time is at most Latest plus elapsed. Such an allow is not turned into a
// denial but asked again, because another grant may allow the check.
func (d *Decision) mayHaveExpired(elapsed time.Duration) bool {
	return d.Allowed && !d.Latest.Add(elapsed).Before(d.ExpiresAt)
}

func newDecision(response *pb.CheckResponse) Decision {
	decision := Decision{
		Allowed:  response.GetReason() == Allowed,
		Reason:   response.GetReason(),
		GrantID:  response.GetGrantId(),
		Index:    response.GetIndex(),
		Earliest: response.GetInterval().GetEarliest().AsTime(),
		Latest:   response.GetInterval().GetLatest().AsTime(),
	}
	if response.GetExpiresAt() != nil {
		decision.ExpiresAt = response.GetExpiresAt().AsTime()
	}
	return decision
}

func newStreamDecision(result *pb.CheckStreamResult, header *pb.CheckStreamResponse) Decision {
	decision := Decision{
		Allowed:  result.Reason == Allowed,
		Reason:   result.Reason,
		GrantID:  result.GrantId,
		Index:    header.Index,
		Earliest: time.Unix(0, header.EarliestUnixNanos).UTC(),
		Latest:   time.Unix(0, header.LatestUnixNanos).UTC(),
	}
	if result.ExpiresAtUnixNanos != 0 {
		decision.ExpiresAt = time.Unix(0, result.ExpiresAtUnixNanos).UTC()
	}
	return decision
}
