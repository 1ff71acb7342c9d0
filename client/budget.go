package client

import (
	"sync"
	"time"
)

const (
	// reservedHedgeCount takes one check through a site of four silent replicas.
	reservedHedgeCount = 3
	// resultsPerHedge is the number of results that earn one hedge.
	resultsPerHedge = 20
	// reserveRefillInterval is the time in which a client without results regains one reserved hedge.
	reserveRefillInterval = 10 * time.Second
	// surplusLifetime is the time constant with which the hedges beyond the reserve expire.
	surplusLifetime = time.Second
)

// hedgeBudget is a token bucket for hedges, and for retries of checks that are unlikely to succeed. Only results from a replica
// without a backlog fill it, so its limit is a share of a fleet's checks however many clients send them, and is
// nearly zero in an overload. The zero value has its reserve. See journal/decisions/failover-at-peak.md.
type hedgeBudget struct {
	mutex     sync.Mutex
	updatedAt time.Duration
	// surplus is the number of tokens minus reservedHedgeCount.
	surplus float64
}

// countResults takes results that source has just delivered, none of which is OVERLOADED.
func (b *hedgeBudget) countResults(now time.Duration, source *replica, resultCount int) {
	if source.getBacklog() >= maxSpareBacklog {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.advanceTime(now)
	b.surplus += float64(resultCount) / resultsPerHedge
}

// restoreReserve returns up to tokenCount tokens to the reserve.
func (b *hedgeBudget) restoreReserve(tokenCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.surplus = max(b.surplus, min(0, b.surplus+float64(tokenCount)))
}

// admitAttempt reports whether the budget admits another attempt, and counts it if so.
func (b *hedgeBudget) admitAttempt(now time.Duration) bool { return b.takeTokens(now, 1) }

// hasAttempt reports whether admitAttempt would succeed.
func (b *hedgeBudget) hasAttempt(now time.Duration) bool { return b.takeTokens(now, 0) }

// takeTokens removes tokenCount tokens and returns true, unless the bucket has less than one.
func (b *hedgeBudget) takeTokens(now time.Duration, tokenCount float64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.advanceTime(now); reservedHedgeCount+b.surplus < 1 {
		return false
	}
	b.surplus -= tokenCount
	return true
}

func (b *hedgeBudget) advanceTime(now time.Duration) {
	elapsed := max(now-b.updatedAt, 0)
	b.updatedAt += elapsed
	if b.surplus > 0 {
		b.surplus *= max(0, 1-elapsed.Seconds()/surplusLifetime.Seconds())
	} else {
		b.surplus = min(0, b.surplus+elapsed.Seconds()/reserveRefillInterval.Seconds())
	}
}

const (
	budgetWindow = time.Second
	// A window admits minExtraAttemptCount attempts, and one more per requestsPerExtraAttempt requests.
	minExtraAttemptCount    = 4
	requestsPerExtraAttempt = 5
)

// retryBudget bounds the retries of writes and watches that were refused with OVERLOADED. It scales
// with recent traffic and does not accumulate, so that many idle clients cannot save up a burst.
type retryBudget struct {
	mutex                                                 sync.Mutex
	windowStart                                           time.Duration
	previousRequestCount, requestCount, extraAttemptCount int
}

func (b *retryBudget) countRequests(now time.Duration, count int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.advanceWindow(now)
	b.requestCount += count
}

// admitAttempt reports whether the budget admits another attempt, and counts it if so.
func (b *retryBudget) admitAttempt(now time.Duration) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.advanceWindow(now)
	if b.extraAttemptCount >= minExtraAttemptCount+max(b.previousRequestCount, b.requestCount)/requestsPerExtraAttempt {
		return false
	}
	b.extraAttemptCount++
	return true
}

func (b *retryBudget) advanceWindow(now time.Duration) {
	age := now - b.windowStart
	if age < budgetWindow {
		return
	}
	b.previousRequestCount = b.requestCount
	if age >= 2*budgetWindow {
		b.previousRequestCount = 0
	}
	b.windowStart, b.requestCount, b.extraAttemptCount = now, 0, 0
}
