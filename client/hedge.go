package client

import "time"

const (
	// The delays below suit round trips between sites of up to baseRoundTrip. A replica can add up to maxExtraDelay to that.
	baseRoundTrip, maxExtraDelay = 100 * time.Millisecond, 300 * time.Millisecond
	// slowCheckDelay is the longest that a check normally waits for a concurrent
	// write or a quorum round.
	slowCheckDelay = 150 * time.Millisecond
	// slowCallDelay is longer than a write takes from the farthest site.
	slowCallDelay = 300 * time.Millisecond
	// failedStallDuration is the stall after which a replica counts as failed. It does
	// no work, so moving its requests adds no load and needs no budget. If the next
	// replica stalls too, overload is as likely as failure, so only a target without overdue requests needs none.
	failedStallDuration = 100 * time.Millisecond
	// maxMoveBacklog exceeds the backlog of a replica that is saturated but in control of its queue.
	maxMoveBacklog = 2 * maxQueueDelay
)

// hedgePolicy says when a request is also sent to a second replica.
type hedgePolicy struct {
	// slowDelay is the wait after which the request is hedged even if its replica is healthy.
	slowDelay time.Duration
	// minStall is the shortest stall of its replica for which the request is hedged.
	minStall time.Duration
	// isCheck watches the request on the time scale of a check, and charges
	// a retry after OVERLOADED or on a replica that refuses checks to the budget.
	isCheck bool
	// isHedgedNearby hedges an overdue request at once if a healthy replica is near.
	isHedgedNearby bool
	// isBudgetExempt marks a revocation, which is never held back to spare the cluster.
	isBudgetExempt bool
}

var (
	noHedging          = hedgePolicy{}
	leaseCheckHedging  = hedgePolicy{slowDelay: slowCheckDelay, isCheck: true, isHedgedNearby: true}
	quorumCheckHedging = hedgePolicy{slowDelay: slowCheckDelay, isCheck: true}
	callHedging        = hedgePolicy{slowDelay: slowCallDelay, minStall: failedStallDuration}
	revocationHedging  = hedgePolicy{slowDelay: slowCallDelay, minStall: failedStallDuration, isBudgetExempt: true}
)
