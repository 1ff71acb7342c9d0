package admission

import "time"

// Fair queueing alone keeps the processors fully busy, and most of a check's cost lies outside its
// steps, in the kernel and in TLS. Throttles therefore leave processor time idle for the other callers.
const (
	// minShare is the part of the processors that a throttled caller keeps.
	minShare = 0.25
	// timerResolution is the shortest time for which a timer is set.
	timerResolution = time.Millisecond
)

// throttle limits the rate at which steps use processor time.
type throttle struct {
	// repaidAt is when the permitted rate will have covered the past steps.
	repaidAt time.Duration
	// timer runs while there is a debt, and holds a reference to the account.
	timer       *time.Timer
	isSuspended bool
}

func (t *throttle) addDebt(start, cost time.Duration, coreCount float64) {
	t.repaidAt = max(t.repaidAt, start) + time.Duration(float64(cost)/coreCount)
}

// updateThrottle suspends t while its debt exceeds maxDebt, and keeps caller while
// it has any. It calls onChange, with the mutex, after each change of t.isSuspended.
func (c *Controller) updateThrottle(t *throttle, caller *account, now, maxDebt time.Duration, onChange func()) {
	delay, wasSuspended := t.repaidAt-now, t.isSuspended
	if t.isSuspended = delay > maxDebt+timerResolution; t.isSuspended {
		delay -= maxDebt
	}
	if t.isSuspended != wasSuspended {
		onChange()
	}
	if delay <= timerResolution {
		return
	}
	if t.timer == nil || !t.timer.Stop() {
		caller.referenceCount++
	}
	t.timer = time.AfterFunc(delay, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.updateThrottle(t, caller, c.getTime(), maxDebt, onChange)
		c.releaseAccount(caller)
	})
}

// recentLoad is an exponentially decaying sum of work.
type recentLoad struct {
	period int64
	usage  time.Duration
}

func (l *recentLoad) decayTo(period int64) {
	if shift := period - l.period; shift > 0 {
		*l = recentLoad{period, l.usage >> shift}
	}
}
