package admission

import (
	"cmp"
	"context"
	"time"

	"polaris.example/grantd/internal/model/apierror"
)

const (
	// For throttlePeriod after a check, the long steps of each caller are limited to minShare.
	throttlePeriod = 250 * time.Millisecond
	// maxLongDebt is how far a caller may run ahead of that share, so an occasional query is not delayed.
	maxLongDebt = 100 * time.Millisecond
	// Callers are ranked by the time of their long steps, which is halved in each longUsageHalfLife. Those above
	// maxRankedUsage are served one whole request at a time, or under overload all their requests would time out together.
	longUsageHalfLife = 250 * time.Millisecond
	maxRankedUsage    = 20 * time.Millisecond
)

// longScheduler runs queries and the steps that cannot be divided, first those of the caller that has used least. They
// hold none of the shortScheduler's processors: the kernel preempts their threads for those.
type longScheduler struct {
	freeCount int
	// freeExpensiveCount starts at one less, so that expensive queries always leave a processor for the others.
	freeExpensiveCount int
	// lastTurn numbers the changes of a longUsage.turn.
	lastTurn uint64
	// period counts the half-lives up to the end of the last step.
	period int64
	// callerLimit is half of all, so that one caller cannot block the others.
	callerLimit    int
	throttledUntil time.Duration
	// accounts holds the accounts that have waiters.
	accounts []*account
}

// longUsage is the long steps of one caller.
type longUsage struct {
	runningCount int
	// waiters is ranked by class and then by request, so a response is encoded before the next query starts.
	waiters  waiterQueue
	throttle throttle
	load     recentLoad
	// turn orders the callers of equal rank. It is renewed when the caller starts another request than that of turnSequence.
	turn, turnSequence uint64
}

func newLongScheduler(coreCount int) longScheduler {
	return longScheduler{freeCount: max(coreCount, 2), freeExpensiveCount: max(coreCount-1, 1), callerLimit: max(coreCount/2, 1)}
}

// ObserveChecks reports checks that took no step. They throttle long steps as the others do.
func (c *Controller) ObserveChecks() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.long.throttledUntil = c.getTime() + throttlePeriod
}

// StartLongStep waits for a processor, for work that can take much longer than timeSlice.
func (r *Request) StartLongStep(ctx context.Context) *apierror.Error {
	r.EndStep()
	if err := getContextError(ctx); err != nil {
		return err
	}
	r.controller.mutex.Lock()
	return r.waitForLongStep(ctx, r.addLongWaiter(false))
}

// ContinueLongStep ends a slice of the present long step, and waits for a processor for the next. After an error r has no step.
func (r *Request) ContinueLongStep(ctx context.Context, isExpensive bool) *apierror.Error {
	if err := getContextError(ctx); err != nil {
		r.EndStep()
		return err
	}
	c := r.controller
	now := c.getTime()
	c.mutex.Lock()
	// The waiter comes first, so that the request competes for the processor that it gives up.
	w := r.addLongWaiter(isExpensive)
	c.endLongStep(r, now, now-r.stepStart)
	r.step = noStep
	return r.waitForLongStep(ctx, w)
}

// addLongWaiter needs the mutex.
func (r *Request) addLongWaiter(isExpensive bool) *waiter {
	w := newWaiter(int64(r.class), r.sequence)
	w.isExpensive = isExpensive
	if len(r.account.long.waiters) == 0 {
		r.controller.long.accounts = append(r.controller.long.accounts, r.account)
	}
	r.account.long.waiters.addWaiter(w)
	return w
}

// waitForLongStep is called with the mutex, and releases it.
func (r *Request) waitForLongStep(ctx context.Context, w *waiter) *apierror.Error {
	c, caller := r.controller, r.account
	c.long.grantProcessors()
	err := c.waitForGrant(ctx, w, func() {
		if caller.long.waiters = removeElement(caller.long.waiters, w); len(caller.long.waiters) == 0 {
			c.long.accounts = removeElement(c.long.accounts, caller)
		}
		// The caller's next waiter may need no expensive processor.
		c.long.grantProcessors()
	})
	if err != nil {
		return err
	}
	r.step, r.stepStart = longStep, c.getTime()
	if w.isExpensive {
		r.step = expensiveStep
	}
	return nil
}

// ChargeTime waits as for a long step, and charges cost for work that can block or that runs elsewhere.
func (r *Request) ChargeTime(ctx context.Context, cost time.Duration) *apierror.Error {
	err := r.StartLongStep(ctx)
	r.endStep(cost)
	return err
}

func (u *longUsage) getNextWaiter() *waiter { return u.waiters[len(u.waiters)-1] }

func (u *longUsage) getRank() time.Duration {
	return min(u.load.usage, maxRankedUsage).Truncate(time.Millisecond)
}

// selectAccount returns the account whose waiter runs next, or nil.
func (s *longScheduler) selectAccount() (best *account) {
	for _, caller := range s.accounts {
		usage := &caller.long
		if usage.throttle.isSuspended || usage.runningCount == s.callerLimit || usage.getNextWaiter().isExpensive && s.freeExpensiveCount == 0 {
			continue
		}
		usage.load.decayTo(s.period)
		if usage.getRank() == 0 {
			return caller
		}
		if best == nil || cmp.Or(cmp.Compare(usage.getRank(), best.long.getRank()), cmp.Compare(usage.turn, best.long.turn)) < 0 {
			best = caller
		}
	}
	return best
}

func (s *longScheduler) grantProcessors() {
	for s.freeCount > 0 {
		caller := s.selectAccount()
		if caller == nil {
			return
		}
		usage, next := &caller.long, caller.long.getNextWaiter()
		s.freeCount--
		if next.isExpensive {
			s.freeExpensiveCount--
		}
		if usage.turnSequence != next.sequence {
			s.lastTurn++
			usage.turn, usage.turnSequence = s.lastTurn, next.sequence
		}
		usage.runningCount++
		usage.waiters.grantNext()
		s.accounts = removeElement(s.accounts, caller)
		if len(usage.waiters) > 0 {
			s.accounts = append(s.accounts, caller)
		}
	}
}

func (c *Controller) endLongStep(r *Request, now, cost time.Duration) {
	usage := &r.account.long
	c.long.freeCount++
	if r.step == expensiveStep {
		c.long.freeExpensiveCount++
	}
	usage.runningCount--
	c.long.period = int64(now / longUsageHalfLife)
	usage.load.decayTo(c.long.period)
	usage.load.usage += cost
	if now < c.long.throttledUntil {
		usage.throttle.addDebt(r.stepStart, cost, minShare*c.coreCount)
		c.updateThrottle(&usage.throttle, r.account, now, maxLongDebt, c.long.grantProcessors)
	}
	c.long.grantProcessors()
}
