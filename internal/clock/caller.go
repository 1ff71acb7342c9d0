package clock

import "time"

// anchor ties a caller's stamp to the local timebases. The caller read the stamp before
// the replica received it, and so before any lease round after sentRound was sent.
type anchor struct {
	isSet      bool
	stamp      time.Duration
	receivedAt Reading
	sentRound  uint64
}

func (a anchor) isUsable(round uint64) bool { return a.isSet && a.sentRound < round }

// getExcess returns how much more time the caller saw pass between a and stamp than the
// replica saw pass between a and now. It requires stamp >= a.stamp.
func (a anchor) getExcess(stamp time.Duration, now Reading) time.Duration {
	return addDrift(subtractSaturating(stamp, a.stamp)) - now.MinElapsedSince(a.receivedAt)
}

// isBetterThan reports whether a yields no more unobserved time than the older anchor.
// A message that was delayed in transit makes a poor anchor, and drift degrades an old one.
func (a anchor) isBetterThan(older anchor) bool {
	return !older.isSet || older.getExcess(a.stamp, a.receivedAt) >= 0
}

// Stamp is the caller's monotonic time in one stream message, with the stream's anchors.
// The zero value has no anchor.
type Stamp struct {
	value time.Duration
	// confirmed precedes a round that is in use. candidate waits for one.
	confirmed, candidate anchor
}

// GetUnobserved returns the time that the caller saw pass and the local timebases did not.
// It returns false without an anchor that was received before usableRound was sent.
func (s Stamp) GetUnobserved(now Reading, usableRound uint64) (time.Duration, bool) {
	var excess time.Duration
	found := false
	for _, origin := range [...]*anchor{&s.confirmed, &s.candidate} {
		if !origin.isUsable(usableRound) {
			continue
		}
		if next := origin.getExcess(s.value, now); !found || next < excess {
			excess, found = next, true
		}
	}
	return max(0, excess), found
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
	if time.Duration(stamp) < latest.value {
		// The caller's clock stepped back, so the anchors would understate its elapsed time.
		*latest = Stamp{}
	}
	latest.value = time.Duration(stamp)

	if latest.candidate.isUsable(usableRound) {
		if latest.candidate.isBetterThan(latest.confirmed) {
			latest.confirmed = latest.candidate
		}
		latest.candidate = anchor{}
	}
	// Replacing the candidate with one of a later round would postpone its confirmation forever.
	next := anchor{isSet: true, stamp: latest.value, receivedAt: now, sentRound: sentRound}
	if !latest.candidate.isSet || (latest.candidate.sentRound == sentRound && next.isBetterThan(latest.candidate)) {
		latest.candidate = next
	}
}

// GetStamp returns the stamp of the latest message.
func (c *CallerTimebase) GetStamp() Stamp { return c.latest }
