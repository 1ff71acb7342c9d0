package client

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/peer"
)

// callProbeInterval is how often the replica of a pending call other than a check is probed.
const callProbeInterval = 50 * time.Millisecond

// call is an idempotent gRPC request.
type call struct {
	method  string
	request any
	hedging hedgePolicy
	// isRepeated asks the replicas again until the context ends, instead of once each.
	isRepeated bool
	// isPartial, if set, selects the responses that are returned only if no other replica has a better one.
	isPartial func(response any) bool
	// wasAbandoned, if set, records that an attempt has ended for a better connection. See mayAbandon.
	wasAbandoned *atomic.Bool
}

// mayAbandon reports whether an attempt ends when its connection is replaced. On a slow link, a large call's own bytes make each
// of its connections look silent, so it moves only once. A single revocation is small.
func (c call) mayAbandon() bool {
	return c.wasAbandoned == nil || c.hedging == revocationHedging || !c.wasAbandoned.Load()
}

// callOutcome is the result of an attempt, or of a whole call.
type callOutcome[Response any] struct {
	replica *replica
	sentAt  time.Duration
	// An attempt with a partial response has both response and err.
	response *Response
	err      *Error
	// isAmbiguous is true if an attempt may have had an effect that no answer reported.
	isAmbiguous bool
}

// invokeCall runs a unary call.
func invokeCall[Response any](ctx context.Context, c *Client, request call) callOutcome[Response] {
	request.wasAbandoned = &atomic.Bool{}
	return runAttempts(ctx, c, request, func(ctx context.Context, target *replica) callOutcome[Response] {
		return sendUnaryAttempt[Response](ctx, target, request)
	})
}

func sendUnaryAttempt[Response any](ctx context.Context, target *replica, request call) (outcome callOutcome[Response]) {
	response := new(Response)
	// gRPC fills in the peer if and only if the request got a stream on a connection.
	var remote peer.Peer
	if err := target.invokeMethod(ctx, request, response, &remote); err != nil {
		outcome.err = target.convertError(err)
		outcome.isAmbiguous = remote.Addr != nil && isAmbiguousError(outcome.err)
	} else if outcome.response = response; request.isPartial != nil && request.isPartial(response) {
		outcome.err = errPartialResponse
	}
	return outcome
}

// runAttempts calls sendAttempt for the best replica, and for further ones on errors and
// silence. It returns the first conclusive outcome after all attempts have stopped.
func runAttempts[Response any](
	ctx context.Context, c *Client, request call, sendAttempt func(context.Context, *replica) callOutcome[Response],
) callOutcome[Response] {
	if request.hedging.isCheck || request.isRepeated {
		c.router.requireCallConnections()
	}
	ctx, cancel := context.WithCancel(ctx)
	v := &invocation[Response]{
		failover: failover{router: &c.router, hedging: request.hedging, isRepeated: request.isRepeated},
		ctx:      ctx, sendAttempt: sendAttempt, outcomes: make(chan callOutcome[Response]), timer: time.NewTimer(time.Hour),
		isWrite: request.isRepeated && request.method != "",
	}
	defer v.timer.Stop()
	outcome := v.waitForOutcome()
	cancel()
	for range v.outstanding {
		abandoned := <-v.outcomes
		outcome.isAmbiguous = outcome.isAmbiguous || abandoned.isAmbiguous || abandoned.err == nil
	}
	return outcome
}

// invocation drives a failover with a goroutine for each attempt.
type invocation[Response any] struct {
	failover
	ctx         context.Context
	sendAttempt func(context.Context, *replica) callOutcome[Response]
	outcomes    chan callOutcome[Response]
	timer       *time.Timer
	// isWrite is true for a repeated unary call, and false for a read or the opening of a stream.
	isWrite bool
	// latest is the replica that was asked last. It is nil while timer measures a retry delay.
	latest       *replica
	latestSentAt time.Duration
}

func (v *invocation[Response]) waitForOutcome() callOutcome[Response] {
	var failed callOutcome[Response]
	startedAt := readClock()
	first := v.selectNext(startedAt)
	v.startAttempt(first, startedAt)
	for v.ctx.Err() == nil && (v.isRepeated || len(v.outstanding) > 0) {
		select {
		case outcome := <-v.outcomes:
			v.removeAttempt(outcome.replica)
			outcome.isAmbiguous = outcome.isAmbiguous || failed.isAmbiguous
			if outcome.err == nil || !isFailoverError(outcome.err) {
				now := readClock()
				v.handleSuccess(now)
				v.refundHedges(outcome.replica, now-outcome.sentAt)
				v.router.hedgeBudget.countResults(now, outcome.replica, 1)
				if v.isWrite && outcome.err != nil && outcome.err.Reason == ReasonUnauthenticated {
					return v.waitForOtherAttempts(outcome)
				}
				return outcome
			}
			failed.isAmbiguous, failed.response = outcome.isAmbiguous, cmp.Or(failed.response, outcome.response)
			if getContextError(v.ctx) == nil {
				v.retryAttempt(outcome)
			}
		case <-v.timer.C:
			v.handleTimer()
		case <-v.ctx.Done():
		}
	}
	if failed.response == nil {
		failed.err = cmp.Or(v.err, first.newTimeoutError(startedAt, readClock()))
	}
	return failed
}

// waitForOtherAttempts returns refused unless an outstanding attempt succeeds within Config.CheckTimeout. A write can end the
// caller's own credential. Its hedge then fails to authenticate before the first attempt is acknowledged, and so does every retry.
func (v *invocation[Response]) waitForOtherAttempts(refused callOutcome[Response]) callOutcome[Response] {
	v.timer.Reset(v.router.client.config.CheckTimeout)
	for len(v.outstanding) > 0 {
		select {
		case outcome := <-v.outcomes:
			v.removeAttempt(outcome.replica)
			refused.isAmbiguous = refused.isAmbiguous || outcome.isAmbiguous
			if outcome.err == nil {
				outcome.isAmbiguous = refused.isAmbiguous
				return outcome
			}
		case <-v.timer.C:
			return refused
		}
	}
	return refused
}

func (v *invocation[Response]) retryAttempt(failed callOutcome[Response]) {
	now := readClock()
	if target, retryDelay := v.handleFailure(failed.replica, failed.err, now); target != nil {
		v.startAttempt(target, now)
	} else if retryDelay > 0 {
		v.latest = nil
		v.timer.Reset(retryDelay)
	}
}

func (v *invocation[Response]) handleTimer() {
	now := readClock()
	waited := now - v.latestSentAt
	var target *replica
	if v.latest == nil {
		if delay := v.postponeRetry(now); delay > 0 {
			v.timer.Reset(delay)
			return
		}
		target = v.selectNext(now)
	} else {
		target = v.selectHedge(v.latest, now, waited)
		v.router.getStream(v.latest).probeReplica()
		v.reportOverdueAttempts(waited)
	}
	if target != nil {
		v.startAttempt(target, now)
	} else {
		v.timer.Reset(max(v.getProbeInterval(), waited/8))
	}
}

// reportOverdueAttempts has the connections of the outstanding attempts probed, because a check stream can have another replica.
func (v *invocation[Response]) reportOverdueAttempts(waited time.Duration) {
	if v.hedging != noHedging && waited >= v.latest.scaleDelay(min(v.hedging.slowDelay, slowCallDelay)) {
		for _, target := range v.outstanding {
			sendSignal(target.routeFailures)
		}
	}
}

func (v *invocation[Response]) getProbeInterval() time.Duration {
	if v.hedging.isCheck {
		return v.latest.getOverdueDelay(v.router.client.config.HedgeDelay)
	}
	return callProbeInterval
}

func (v *invocation[Response]) startAttempt(target *replica, now time.Duration) {
	v.latest, v.latestSentAt = target, now
	v.timer.Reset(v.getProbeInterval())
	go func() {
		stream := v.router.getStream(target)
		outcome := callOutcome[Response]{err: target.refusal.Load()}
		if target.connection.Load() != nil {
			outcome = v.sendAttempt(v.ctx, target)
		}
		if outcome.err != nil && isFailoverError(outcome.err) && v.ctx.Err() == nil {
			// The heartbeat tells whether other requests should avoid the replica.
			stream.probeReplica()
		}
		outcome.replica, outcome.sentAt = target, now
		v.outcomes <- outcome
	}()
}

// isAmbiguousError reports whether a write that was sent and failed with err may still take effect.
func isAmbiguousError(err *Error) bool {
	switch err.Reason {
	case ReasonOutcomeUnknown, ReasonUnreachable, ReasonInternal, ReasonClosed:
		return true
	default:
		return false
	}
}

// applyCallTimeout bounds a context that has no deadline by Config.CallTimeout.
func (c *Client) applyCallTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return applyDefaultTimeout(ctx, c.config.CallTimeout)
}

func applyDefaultTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, timeout)
}
