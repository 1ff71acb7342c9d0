package client

import (
	"cmp"
	"sync/atomic"
	"time"
)

// The components of a replica's cost. A request goes to the lowest cost.
const (
	// connectingCost ranks a local replica behind one that has answered.
	connectingCost = time.Millisecond
	// offSiteCost ranks a replica behind the own site however near it is.
	offSiteCost = 2 * time.Millisecond
	// roundTripResolution makes the replicas of one remote site tie and share the load.
	roundTripResolution = 4 * time.Millisecond
	// unmeasuredCost stands in for the round trip to a replica that has never answered.
	unmeasuredCost = 100 * time.Millisecond
	// undialedCost is the stall that justifies a new connection. Were it short, one
	// pause of a replica would make all of its clients start handshakes at once.
	undialedCost = 750 * time.Millisecond
	// refusalCost makes a replica that refuses checks the last resort.
	refusalCost = time.Hour
)

const (
	// initialLatency leaves room for the handshake before a replica's first answer.
	initialLatency = 25 * time.Millisecond
	// maxServiceLatency caps the part of the latency estimate that is not round trip.
	maxServiceLatency = 60 * time.Millisecond
	// maxBacklog caps the estimate of a replica's backlog, and so the delays that follow from it.
	maxBacklog = 250 * time.Millisecond
	// maxSpareBacklog is the backlog from which a replica has no capacity for the checks that another has shed.
	maxSpareBacklog = maxQueueDelay / 3
	// congestionDuration is the mean time for which new checks avoid a slow replica.
	congestionDuration = 2 * time.Second
	// The load of a replica that returns rises linearly for the length of its outage divided by
	// outagePerSlowStart, and for at most maxSlowStartDuration.
	outagePerSlowStart   = 4
	maxSlowStartDuration = 5 * time.Second
)

// health is what the client knows about one replica. Its stream writes it, and
// any goroutine reads it without a lock.
type health struct {
	isLocal atomic.Bool
	// roundTrip tracks the fastest recent answer; 0 until a heartbeat is answered.
	roundTrip atomic.Int64
	// latency is the moving average of the time that a check or an idle heartbeat takes; 0 like roundTrip.
	latency atomic.Int64
	// backlog is how long a message waits in the queues of the replica and of this process. Unlike
	// latency it has no wait for a write or a quorum round, because only heartbeats raise it.
	backlog atomic.Int64
	// lastHeartbeatDelay is the queueing delay of the latest answered heartbeat, or of a faster check since.
	lastHeartbeatDelay atomic.Int64
	// stalledSince is when the replica was sent the oldest request that it should
	// have answered by now; 0 if it is not stalled.
	stalledSince atomic.Int64
	// answeredAt is when the latest result or heartbeat answer arrived, and resultAt when the latest result did.
	answeredAt, resultAt atomic.Int64
	// overdueSince is when the second overdue check since the latest result was queued; 0 without one. Unlike
	// stalledSince, it stays set while the replica answers heartbeats.
	overdueSince atomic.Int64
	// saturatedUntil is throttleDuration after the replica last shed a check or reported its saturation.
	saturatedUntil atomic.Int64
	// congestionDelay is how long the replica last kept this client waiting. It counts until congestedUntil.
	congestionDelay, congestedUntil atomic.Int64
	// extraDelay is by how much the replica says that the longest round trip in its cluster exceeds baseRoundTrip.
	extraDelay atomic.Int64
	// refusal is why the replica cannot decide checks; nil if it can.
	refusal atomic.Pointer[Error]
	// refusingSince is when refusal was last set after being nil.
	refusingSince atomic.Int64
	// returnedAt is when the latest outage ended, and slowStartEnd when the replica gets its full load again.
	returnedAt, slowStartEnd atomic.Int64
}

// scaleDelay converts a delay that suits round trips of up to baseRoundTrip to the distances in the replica's cluster.
func (h *health) scaleDelay(delay time.Duration) time.Duration {
	return delay + min(delay, slowCallDelay)*time.Duration(h.extraDelay.Load())/baseRoundTrip
}

// getCost estimates how long the replica would take over a request. A stall counts
// with its length, so a short one diverts requests to a replica of the same site,
// and only a stall longer than the round trip diverts them to another site.
func (h *health) getCost(now time.Duration) time.Duration {
	cost := h.getStall(now)
	roundTrip := time.Duration(h.roundTrip.Load())
	switch isLocal := h.isLocal.Load(); {
	case isLocal && roundTrip == 0:
		cost += connectingCost
	case roundTrip == 0:
		cost += unmeasuredCost
	case !isLocal:
		cost += offSiteCost + roundTrip.Truncate(roundTripResolution)
	}
	if h.isRefusing() {
		cost += refusalCost
	}
	return cost
}

// isSlowerThan breaks a tie in cost, so it moves requests within a site and never to a farther one.
func (h *health) isSlowerThan(other *health, margin time.Duration) bool {
	if isOverdue := h.overdueSince.Load() != 0; isOverdue != (other.overdueSince.Load() != 0) {
		return isOverdue
	}
	return h.latency.Load() > 2*other.latency.Load()+int64(margin)
}

func (h *health) getStall(now time.Duration) time.Duration {
	since := time.Duration(h.stalledSince.Load())
	if since == 0 {
		return 0
	}
	return max(now-since, 1)
}

// hasStoppedDeciding holds for a replica without a lease that has lost its quorum and does not refuse yet.
func (h *health) hasStoppedDeciding(now time.Duration) bool {
	since := time.Duration(h.overdueSince.Load())
	return since != 0 && now-since >= h.scaleDelay(failedStallDuration)+2*h.getBacklog()
}

// setStallStart replaces stalledSince, and returns its previous value.
func (h *health) setStallStart(now, start time.Duration) (previous time.Duration) {
	previous = time.Duration(h.stalledSince.Swap(int64(start)))
	if start == 0 && previous != 0 {
		h.observeReturn(now, now-previous)
	}
	return previous
}

// observeReturn records the end of a stall or a refusal that has lasted for outage.
func (h *health) observeReturn(now, outage time.Duration) {
	if end := int64(now + min(outage/outagePerSlowStart, maxSlowStartDuration)); outage >= failedStallDuration && end > h.slowStartEnd.Load() {
		h.returnedAt.Store(int64(now))
		h.slowStartEnd.Store(end)
	}
}

func (h *health) hasReturnedAfter(start time.Duration) bool {
	return h.returnedAt.Load() > max(int64(start), 0)
}

// getLoadShare returns the share of its usual first attempts that the replica gets while another can take the rest.
func (h *health) getLoadShare(now time.Duration) float64 {
	end := h.slowStartEnd.Load()
	if int64(now) >= end {
		return 1
	}
	start := h.returnedAt.Load()
	return float64(int64(now)-start) / float64(max(end-start, 1))
}

func (h *health) observeSaturation(now time.Duration) {
	h.saturatedUntil.Store(int64(now + throttleDuration))
}

// observeCongestion has a jitter, so that the clients that have left a replica together do not return together.
func (h *health) observeCongestion(now, delay time.Duration) {
	if delay >= maxSpareBacklog && delay >= h.getCongestionDelay(now) {
		h.congestionDelay.Store(int64(min(delay, maxBacklog)))
		h.congestedUntil.Store(int64(now + addJitter(congestionDuration)))
	}
}

func (h *health) getCongestionDelay(now time.Duration) time.Duration {
	if int64(now) >= h.congestedUntil.Load() {
		return 0
	}
	return time.Duration(h.congestionDelay.Load())
}

// hasSpareCapacity reports whether the replica decides checks without any sign of an overload.
func (h *health) hasSpareCapacity(now time.Duration) bool {
	return int64(now) >= h.saturatedUntil.Load() && h.isMeasured() && h.isResponsive(now) && h.getBacklog() < maxSpareBacklog
}

// isResponsive reports whether the replica shows no sign of a failure.
func (h *health) isResponsive(now time.Duration) bool {
	return !h.isRefusing() && h.getStall(now) == 0 && !h.hasStoppedDeciding(now)
}

func (h *health) isRefusing() bool { return h.refusal.Load() != nil }

func (h *health) isMeasured() bool { return h.roundTrip.Load() != 0 }

// getOverdueDelay returns the age at which an unanswered check is overdue. It
// grows with the latency, so an overloaded or distant replica causes no hedges.
func (h *health) getOverdueDelay(hedgeDelay time.Duration) time.Duration {
	return hedgeDelay + max(cmp.Or(time.Duration(h.latency.Load()), initialLatency), h.getBacklog())*3/2
}

func (h *health) getBacklog() time.Duration { return time.Duration(h.backlog.Load()) }

// getQueueingDelay ignores the round trip within a site, whose estimate grows during a long overload.
func (h *health) getQueueingDelay(latency time.Duration) int64 {
	if !h.isLocal.Load() {
		latency -= time.Duration(h.roundTrip.Load())
	}
	return int64(min(max(latency, 0), maxBacklog))
}

// observeHeartbeat needs two slow heartbeats in a row to raise the backlog, because one can be a pause.
func (h *health) observeHeartbeat(latency time.Duration) {
	h.observeRoundTrip(latency)
	delay := h.getQueueingDelay(latency)
	h.backlog.Store(min(delay, h.lastHeartbeatDelay.Swap(delay)))
}

// limitBacklog takes the latency of a check, which has passed the same queues.
func (h *health) limitBacklog(latency time.Duration) {
	if delay := h.getQueueingDelay(latency); delay < h.lastHeartbeatDelay.Load() {
		h.lastHeartbeatDelay.Store(delay)
		h.backlog.Store(min(delay, h.backlog.Load()))
	}
}

// observeRoundTrip follows a shorter sample at once and a longer one slowly. The
// first sample is often inflated by the handshakes, so the latency falls with it.
func (h *health) observeRoundTrip(sample time.Duration) {
	sample = max(sample, 1)
	switch previous := time.Duration(h.roundTrip.Load()); {
	case previous == 0:
		h.latency.Store(int64(sample))
	case sample < previous:
		h.latency.Store(int64(max(sample, time.Duration(h.latency.Load())-(previous-sample))))
	default:
		sample = min(sample, previous+previous/16)
	}
	h.roundTrip.Store(int64(sample))
}

// observeLatency clamps the sample, so that the rare check that waits for a
// concurrent write barely moves the average.
func (h *health) observeLatency(sample time.Duration) {
	if sample < time.Duration(h.roundTrip.Load()) {
		h.observeRoundTrip(sample)
	}
	previous := time.Duration(h.latency.Load())
	sample = min(sample, 2*previous+time.Millisecond, h.getMaxLatency())
	h.latency.Store(int64(previous + (sample-previous)/8))
}

// raiseLatency takes a latency that consecutive checks have reached. A client with few checks would
// otherwise need a minute to learn that its replica takes quorum rounds, and probe it for each check.
func (h *health) raiseLatency(sample time.Duration) {
	if sample = min(sample, h.getMaxLatency()); int64(sample) > 2*h.latency.Load() {
		h.latency.Store(int64(sample))
	}
}

func (h *health) getMaxLatency() time.Duration {
	return time.Duration(h.roundTrip.Load()) + h.scaleDelay(maxServiceLatency)
}
