package client

import (
	"math/rand/v2"
	"slices"
	"time"

	"polaris.example/grantd/internal/base/wait"
)

// The delay before the replicas are asked again after all of them have failed.
const (
	minRetryDelay = 25 * time.Millisecond
	maxRetryDelay = 200 * time.Millisecond
	// maxOverloadRetryDelay replaces maxRetryDelay while a retry waits for the budget.
	maxOverloadRetryDelay = 600 * time.Millisecond
)

// failover decides which replicas get the attempts at one request, and when. Checks on
// streams, unary calls, watches and backups all use it. It does no I/O and reads no
// clock: each method takes the time. A replica that it returns must get an attempt.
type failover struct {
	router  *router
	hedging hedgePolicy
	// isRepeated asks the replicas again after a delay, instead of once each.
	isRepeated bool

	// outstanding have not answered. tried also holds the replicas that have failed in this pass.
	outstanding, tried []*replica
	retryBackoff       backoff
	// isShed is true if the latest failed attempt was refused with OVERLOADED.
	isShed bool
	// err is the most informative error of the failed attempts.
	err *Error
}

// selectNext returns the replica for the first attempt or for one after a retry delay.
// It returns nil if every replica has an outstanding attempt.
func (f *failover) selectNext(now time.Duration) *replica {
	f.startNextPass(now)
	return f.addAttempt(f.router.selectReplica(now, f.tried))
}

// postponeRetry returns 0 if a request whose retry delay has passed may be sent again, and otherwise a further delay.
func (f *failover) postponeRetry(now time.Duration) time.Duration {
	if !f.isShed || f.hedging.isBudgetExempt || f.router.retryBudget.admitAttempt(now) {
		return 0
	}
	return f.retryBackoff.getNextDelay(minRetryDelay, maxOverloadRetryDelay)
}

// handleSuccess funds the retries of other requests. A successful retry funds
// two, so that the requests that an overload has left waiting drain quickly.
func (f *failover) handleSuccess(now time.Duration) {
	if f.isShed {
		f.router.retryBudget.countRequests(now, 2*requestsPerExtraAttempt)
	} else if f.isRepeated {
		f.router.retryBudget.countRequests(now, 1)
	}
}

// refundHedges takes the first answer, which winner gave after latency. If that shows an idle replica, the
// hedges that led to it have met a freeze and no overload, and the next freeze must find the reserve intact.
func (f *failover) refundHedges(winner *replica, latency time.Duration) {
	hedgeCount := slices.Index(f.tried, winner)
	if hedgeCount > 0 && time.Duration(winner.getQueueingDelay(latency)) < f.router.client.config.HedgeDelay {
		f.router.hedgeBudget.restoreReserve(hedgeCount)
	}
}

// selectHedge returns the replica that should also get an overdue request, which has
// waited for current, or nil if none should yet.
func (f *failover) selectHedge(current *replica, now, waited time.Duration) *replica {
	if f.hedging == noHedging {
		return nil
	}
	f.startNextPass(now)
	hasStopped := f.hedging.isCheck && current.hasStoppedDeciding(now)
	target, stall := f.selectHedgeTarget(now, hasStopped), current.getStall(now)
	if target == nil || !target.isDialed() && !current.isRefusing() && stall < undialedCost {
		return nil
	}
	// A hedge would not overtake the request, and would lengthen the backlog.
	if max(waited, stall) < target.getBacklog()*3/2 && !f.hedging.isBudgetExempt {
		return nil
	}
	isSuspect := stall > f.hedging.minStall || current.isRefusing() || hasStopped
	isDue := waited >= current.scaleDelay(f.hedging.slowDelay) ||
		isSuspect && !target.isRefusing() ||
		f.hedging.isHedgedNearby && target.getCost(now) <= offSiteCost && !f.hasOtherAnsweredSince(current, now-waited)
	if isDue && (f.hedging.isBudgetExempt || f.isMove(current, target, now) || f.router.hedgeBudget.admitAttempt(now)) {
		return f.addAttempt(target)
	}
	return nil
}

// hasOtherAnsweredSince reports whether a replica with an outstanding attempt, other than current, has answered anything since start.
// The request then waits for a write, a quorum round or a processor, as it would at a third replica.
func (f *failover) hasOtherAnsweredSince(current *replica, start time.Duration) bool {
	return slices.ContainsFunc(f.outstanding, func(r *replica) bool { return r != current && r.answeredAt.Load() >= int64(start) })
}

// isMove reports whether a hedge from current to target needs no budget, because it is the only attempt that
// will be worked on. In an overload every replica can seem to have failed, but then no target qualifies.
func (f *failover) isMove(current, target *replica, now time.Duration) bool {
	stall, isDeciding := current.getStall(now), target.overdueSince.Load() == 0 && !target.isRefusing()
	haveAllStalledFor := func(duration time.Duration) bool {
		return !slices.ContainsFunc(f.tried, func(r *replica) bool { return r.getStall(now) < duration })
	}
	switch {
	case target.getStall(now) > 0 || time.Duration(target.lastHeartbeatDelay.Load()) > maxMoveBacklog:
		return false
	case stall == 0:
		return f.hedging.isCheck && (current.hasStoppedDeciding(now) || current.isRefusing()) && isDeciding
	case stall >= failedStallDuration:
		return len(f.tried) == 1 || !target.isDialed() || isDeciding && haveAllStalledFor(failedStallDuration)
	default:
		// The own site has no responsive replica left, and the reserve may have been spent on finding that out.
		return f.hedging.isCheck && current.isLocal.Load() && !target.isLocal.Load() && target.hasSpareCapacity(now) && haveAllStalledFor(1)
	}
}

// selectHedgeTarget returns the best replica that has not been tried. For a check it prefers
// one that is not stalled and, with mustDecide, holds no checks.
func (f *failover) selectHedgeTarget(now time.Duration, mustDecide bool) *replica {
	if f.hedging.isCheck {
		if target := f.router.selectEligibleReplica(now, func(r *replica) bool {
			isWorking := r.isDialed() && !r.isRefusing() && r.getStall(now) == 0 && (!mustDecide || r.overdueSince.Load() == 0)
			return isWorking && !slices.Contains(f.tried, r)
		}); target != nil {
			return target
		}
	}
	return f.router.selectReplica(now, f.tried)
}

// handleFailure returns the replica for an immediate retry, or the delay after which to call
// selectNext. With neither, the request has failed unless an attempt is outstanding.
func (f *failover) handleFailure(failed *replica, err *Error, now time.Duration) (target *replica, retryDelay time.Duration) {
	f.removeAttempt(failed)
	f.err = selectError(f.err, err)
	f.isShed = err.Reason == ReasonOverloaded
	if f.isShed && f.hedging.isCheck {
		failed.observeSaturation(now)
		// This move needs no budget: it prolongs no overload, and the target's own first refusal ends it.
		if target = f.router.selectSpareReplica(now, f.tried); target != nil {
			return f.addAttempt(target), 0
		}
	}
	target = f.router.selectReplica(now, f.tried)
	switch {
	case f.isRepeated && (target == nil || f.isShed):
		return nil, f.retryBackoff.getNextDelay(minRetryDelay, maxRetryDelay)
	case target != nil && f.hedging.isCheck && (f.isShed || target.isRefusing()) && !f.router.hedgeBudget.admitAttempt(now):
		return nil, 0
	default:
		return f.addAttempt(target), 0
	}
}

// startNextPass makes the failed replicas eligible again once a repeated request has tried all.
func (f *failover) startNextPass(now time.Duration) {
	if f.isRepeated && f.router.selectReplica(now, f.tried) == nil {
		f.tried = slices.Clone(f.outstanding)
	}
}

func (f *failover) addAttempt(target *replica) *replica {
	if target != nil {
		f.outstanding, f.tried = append(f.outstanding, target), append(f.tried, target)
	}
	return target
}

func (f *failover) removeAttempt(target *replica) {
	f.outstanding = slices.DeleteFunc(f.outstanding, func(r *replica) bool { return r == target })
}

// backoff is a wait.Backoff with jitter.
type backoff struct{ base wait.Backoff }

func (b *backoff) getNextDelay(minDelay, maxDelay time.Duration) time.Duration {
	return addJitter(b.base.GetNextDelay(minDelay, maxDelay))
}

// addJitter returns between half and one and a half times duration, so that
// clients that failed together do not retry together.
func addJitter(duration time.Duration) time.Duration { return duration/2 + rand.N(duration+1) }
