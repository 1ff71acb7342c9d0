package confirmation

import (
	"slices"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
)

const (
	// A confirmer is late once a request has been unanswered for timeoutMargin plus two of its round trips, or for maxTimeout.
	// These values affect only latency.
	timeoutMargin = 2 * time.Millisecond
	maxTimeout    = 10 * time.Millisecond
	// roundTripWeight is the inverse of the weight of a new sample in the smoothed round trip.
	roundTripWeight = 8
	// maxPendingCount bounds the unanswered requests that are remembered for one confirmer.
	maxPendingCount = 64
	// unreachableTimeout spans three probes, so that the status reports no confirmer as unreachable for one late reply.
	unreachableTimeout = 3*ProbeInterval + maxTimeout
)

// request is one round, as sent to one confirmer.
type request struct {
	round, nonce uint64
	sentAt       time.Duration
}

// Confirmer is what an Asker knows of one other replica, for the lifetime of one connection.
type Confirmer struct {
	// Node and Zone must not be modified.
	Node, Zone string
	// state is not LIVE until the first reply.
	state pb.ConfirmerStatus_State
	// pending holds the unanswered requests in ascending order. requestedRound is the latest round that was sent.
	pending        []request
	requestedRound uint64
	// reply answers answeredRound, and is no refusal unless that is 0.
	reply         Reply
	answeredRound uint64
	roundTrip     time.Duration
	// liveUntil is unreachableTimeout after the last confirmation that arrived in time, or 0.
	liveUntil time.Duration
}

func (c *Confirmer) isLive() bool { return c.state == pb.ConfirmerStatus_LIVE }

// getReportedState returns state for the status, in which a confirmer stays live during a few late replies.
func (c *Confirmer) getReportedState(now time.Duration) pb.ConfirmerStatus_State {
	if c.state == pb.ConfirmerStatus_UNREACHABLE && now < c.liveUntil {
		return pb.ConfirmerStatus_LIVE
	}
	return c.state
}

// isEligible reports whether the zone of c lets its replies count.
func (c *Confirmer) isEligible() bool {
	return c.state != pb.ConfirmerStatus_SAME_ZONE && c.state != pb.ConfirmerStatus_NO_ZONE
}

// getDeadline returns when c becomes late, or false if it cannot.
func (c *Confirmer) getDeadline() (time.Duration, bool) {
	if !c.isLive() || len(c.pending) == 0 {
		return 0, false
	}
	return c.pending[0].sentAt + min(timeoutMargin+2*c.roundTrip, maxTimeout), true
}

func (c *Confirmer) addRequest(sent request) {
	if len(c.pending) == maxPendingCount {
		c.pending = slices.Delete(c.pending, 0, 1)
	}
	c.pending, c.requestedRound = append(c.pending, sent), sent.round
}

// observeReply ignores a reply whose nonce is not that of a pending request. A reply also settles all earlier requests.
func (c *Confirmer) observeReply(now time.Duration, nonce uint64, reply Reply) {
	position := slices.IndexFunc(c.pending, func(sent request) bool { return sent.nonce == nonce })
	if position < 0 {
		return
	}
	answered := c.pending[position]
	c.pending = slices.Delete(c.pending, 0, position+1)
	elapsed := now - answered.sentAt
	if sample := min(elapsed, maxTimeout); c.roundTrip == 0 {
		c.roundTrip = sample
	} else {
		c.roundTrip += (sample - c.roundTrip) / roundTripWeight
	}
	switch {
	case !c.isEligible():
	case reply.IsRefusal():
		c.state, c.liveUntil = pb.ConfirmerStatus_REFUSING, 0
	default:
		c.reply, c.answeredRound, c.state = reply, answered.round, pb.ConfirmerStatus_LIVE
		if elapsed >= maxTimeout {
			c.state = pb.ConfirmerStatus_UNREACHABLE
		} else {
			c.liveUntil = now + unreachableTimeout
		}
	}
}
