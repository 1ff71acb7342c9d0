package lease

import "time"

// See journal/decisions/lease-backoff.md.
const (
	initialBackoff = 2 * time.Second
	maxBackoff     = 8 * time.Second
	// backoffResetInterval is how long a node must be healthy for its next stall to cause no back-off.
	backoffResetInterval = 10 * time.Second
	// A node whose back-off was reset before maxResetStallCount of its stalls needs longBackoff after the next.
	// That much health clears the count.
	maxResetStallCount = 4
	longBackoff        = time.Minute
	// lagRecoveryDivisor is how many times slower nodeHealth.lagDuration falls than it rises.
	lagRecoveryDivisor = 10
)

// nodeHealth is what a grantor has observed of one node, over all its incarnations. The node
// is healthy while a lease, if it had one, would neither expire nor be refused for lag.
//
// A node that stalls writes repeatedly gets its next lease only after it has been healthy for
// a back-off, so one that keeps failing gets none. It answers checks by quorum rounds meanwhile.
type nodeHealth struct {
	// requestProgress is lagMeter.progress at the node's last request.
	requestProgress time.Duration
	// lagDuration is a leaky bucket of the log progress during which the node lagged.
	lagDuration  time.Duration
	healthySince time.Duration
	// backoff applies now, and nextBackoff after the next stall.
	backoff, nextBackoff time.Duration
	// resetStallCount is the number of stalls without a nextBackoff since the node was last healthy for longBackoff.
	resetStallCount int
}

// getMaxLagDuration lets a holder that stops applying delay writes for as long as a silent one.
// In a bulk load, peaks of lag are normal and prolong no racing check, so every holder gets the most.
func (r Request) getMaxLagDuration(meter *lagMeter) time.Duration {
	if r.IsBulkLoad {
		return MaxHonoredDuration - meter.getMaxLag()
	}
	return max(r.HonoredDuration-meter.getMaxLag(), 0)
}

// observeRequest reports whether the node has lagged for too long to keep a lease.
func (h *nodeHealth) observeRequest(now time.Duration, meter *lagMeter, request Request) (hasLaggedTooLong bool) {
	elapsed := meter.progress - h.requestProgress
	h.requestProgress = meter.progress
	if meter.isLagging(request.AppliedIndex) {
		maxLagDuration := request.getMaxLagDuration(meter)
		h.lagDuration = min(h.lagDuration+min(elapsed, maxProgressStep), maxLagDuration)
		hasLaggedTooLong = h.lagDuration == maxLagDuration
	} else {
		h.lagDuration = max(h.lagDuration-elapsed/lagRecoveryDivisor, 0)
	}
	if hasLaggedTooLong || elapsed >= request.HonoredDuration {
		h.healthySince = now
	} else if now-h.healthySince >= backoffResetInterval {
		h.backoff, h.nextBackoff = 0, 0
	}
	if now-h.healthySince >= longBackoff {
		h.resetStallCount = 0
	}
	return hasLaggedTooLong
}

func (h *nodeHealth) recordStall(now time.Duration) {
	h.healthySince = now
	if h.nextBackoff == 0 {
		h.resetStallCount++
	}
	h.backoff = h.nextBackoff
	h.nextBackoff = min(max(2*h.backoff, initialBackoff), maxBackoff)
}

func (h *nodeHealth) isBackingOff(now time.Duration) bool {
	return now-h.healthySince < h.backoff || h.resetStallCount > maxResetStallCount
}
