package clock

import (
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/trust"
)

const (
	// maxAnchorAge bounds how long a stop of the caller's clock can hide a freeze from retained evidence.
	maxAnchorAge = 800 * time.Millisecond
	// A stream keeps earlierAnchorCount replaced anchors, at least anchorSpacing apart.
	earlierAnchorCount = 3
	anchorSpacing      = maxAnchorAge / (earlierAnchorCount + 1)
)

// anchor ties a caller's stamp to the local timebases. The caller read the stamp before
// the replica received it, and so before any lease round after sentRound was sent.
type anchor struct {
	isSet bool
	// isSlow is true if the caller's clock ran at under half the local rate since the previous anchor.
	isSlow     bool
	stamp      time.Duration
	receivedAt Reading
	sentRound  uint64
}

func (a *anchor) isUsable(round uint64) bool { return a.isSet && a.sentRound < round }

// getExcess returns how much more time the caller saw pass between a and stamp than the
// replica saw pass between a and now. It requires stamp >= a.stamp.
func (a *anchor) getExcess(stamp time.Duration, now Reading) time.Duration {
	return addDrift(model.SubtractSaturating(stamp, a.stamp)) - now.MinElapsedSince(a.receivedAt)
}

// isSlowUntil reports whether the caller's clock ran at under half the local rate between a and stamp.
func (a *anchor) isSlowUntil(stamp time.Duration, now Reading) bool {
	return a.isSet && model.SubtractSaturating(stamp, a.stamp) < now.MinElapsedSince(a.receivedAt)/2
}

// Stamp is the caller's monotonic time in one stream message, with the stream's anchors.
// The zero value has no anchor.
type Stamp struct {
	// IsRequired is true if the replica uses its lease only for a stamp with a recent anchor.
	IsRequired bool
	// ExtraDelay and DiscoveryDigest are those of the replica's View. The answer to a heartbeat passes all three fields to the caller.
	ExtraDelay      time.Duration
	DiscoveryDigest trust.DiscoveryDigest

	value time.Duration
	// confirmed precedes a round that is in use. candidate is newer, and waits for one.
	confirmed, candidate anchor
	// earlier holds anchors before confirmed, newest first.
	earlier [earlierAnchorCount]anchor
}

// Unobserved is what a caller's clock reveals about a freeze of the replica's machine.
type Unobserved struct {
	// Duration is the time that the caller saw pass and the local timebases did not.
	Duration time.Duration
	// IsMeasured is false without an anchor, or if the caller's clock is evidently not running.
	IsMeasured bool
	// MaxHidden is what Duration misses if the caller's clock ran during the freeze
	// but stood still for all the rest of the time since the anchor.
	MaxHidden time.Duration
}

// GetUnobserved measures from the newest anchor that was received before usableRound was sent.
// An older one would offset a freeze by whatever time the caller's clock has lost since.
func (s *Stamp) GetUnobserved(now Reading, usableRound uint64) Unobserved {
	origin := &s.confirmed
	if s.candidate.isUsable(usableRound) {
		origin = &s.candidate
	}
	for index := 0; index < len(s.earlier) && !origin.isUsable(usableRound); index++ {
		origin = &s.earlier[index]
	}
	if !origin.isUsable(usableRound) {
		return Unobserved{}
	}
	return Unobserved{
		Duration:   max(0, origin.getExcess(s.value, now)),
		IsMeasured: !origin.isSlow && !origin.isSlowUntil(s.value, now),
		MaxHidden:  now.MinElapsedSince(origin.receivedAt),
	}
}

func (s *Stamp) retainConfirmed() {
	if !s.earlier[0].isSet || s.confirmed.receivedAt.MinElapsedSince(s.earlier[0].receivedAt) >= anchorSpacing {
		copy(s.earlier[1:], s.earlier[:])
		s.earlier[0] = s.confirmed
	}
}

// CallerTimebase follows the monotonic clock of one stream's caller, a third timebase that
// keeps running while the replica's machine is frozen. The zero value is ready for use.
// It is not safe for concurrent use.
type CallerTimebase struct {
	latest Stamp
}

// Observe records the stamp of a message received at now. sentRound is the highest lease
// round sent so far, and usableRound the round that checks currently rely on.
func (c *CallerTimebase) Observe(stamp int64, now Reading, sentRound, usableRound uint64) {
	latest := &c.latest
	if stamp == 0 {
		// The message has no caller_nanos. Beside a frozen local timebase, a constant stamp would count as a running clock.
		*latest = Stamp{}
		return
	}
	if time.Duration(stamp) < latest.value {
		// The caller's clock stepped back, so the anchors would understate its elapsed time.
		*latest = Stamp{}
	}
	latest.value = time.Duration(stamp)

	if latest.candidate.isUsable(usableRound) {
		latest.retainConfirmed()
		latest.confirmed, latest.candidate = latest.candidate, anchor{}
	}
	// Replacing the candidate with one of a later round would postpone its confirmation forever.
	// Within a round, the message that was delayed least yields the least unobserved time.
	if !latest.candidate.isSet || (latest.candidate.sentRound == sentRound && latest.candidate.getExcess(latest.value, now) >= 0) {
		latest.candidate = anchor{
			isSet: true, isSlow: latest.confirmed.isSlowUntil(latest.value, now), stamp: latest.value, receivedAt: now, sentRound: sentRound,
		}
	}
}

// GetStamp returns the stamp of the latest message.
func (c *CallerTimebase) GetStamp() Stamp { return c.latest }
