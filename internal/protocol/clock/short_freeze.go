package clock

import (
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/evidence"
	"polaris.example/grantd/internal/wire"
)

// A freeze below a round trip between sites leaves no baseline wholly ahead. The voters of one site repair it from a shared
// upper bound instead. That bound advances on the slower timebase, and a copy adds nothing for its transit except after
// a proven loss. Its maximum over a site thus never gains more than the drift bound, whatever the witnesses, the delays or one timebase do.

const (
	// maxSharingRoundTrip admits only the voters of the same site, whose baselines are equally wide.
	maxSharingRoundTrip = 5 * time.Millisecond
	// minFreezeJump is the least jump of the local witness that is not taken for jitter.
	minFreezeJump = 2 * time.Millisecond
)

// sharedBound is an upper bound of the baseline that a short freeze of one machine does not lower.
type sharedBound struct {
	// latest is the bound at reading, or 0.
	latest  model.Time
	reading Reading
	// witnessTime is the local witness's last admitted answer, and jumpedAt is when that last jumped ahead, if hasJumped is true.
	witnessTime baseline
	hasJumped   bool
	jumpedAt    Reading
	// stepFreeAt is the last answer of the witness at which the replica covered no common step.
	stepFreeAt Reading
	// trailedAt is when another voter's bound was last ahead by minFreezeJump, if hasTrailed is true.
	hasTrailed bool
	trailedAt  Reading
}

func (b *sharedBound) getLatest(now Reading) model.Time {
	if b.latest == 0 {
		return 0
	}
	return b.latest.Add(addDrift(min(now.getElapsed(b.reading))))
}

func (b *sharedBound) setLatest(latest model.Time, now Reading) { b.latest, b.reading = latest, now }

// mayFollowFreeze reports whether evidence from before a freeze can still be live, and so lower the baseline again.
// It is false once a common step has lasted, because jitter would otherwise let the drift bound carry the baseline up to that step.
func (b *sharedBound) mayFollowFreeze(now Reading) bool {
	return b.hasJumped && now.MaxElapsedSince(b.jumpedAt) < evidence.Lifetime && now.MaxElapsedSince(b.stepFreeAt) < evidence.Lifetime
}

// getSentLatest returns the bound for a message with the baseline own.
func (b *sharedBound) getSentLatest(own baseline, now Reading) model.Time {
	if b.mayFollowFreeze(now) {
		return b.getLatest(now)
	}
	return min(b.getLatest(now), own.getInterval(now).Latest)
}

// observeMessage takes the bound in a reply or a heartbeat of a voter whose shortest round trip is minRoundTrip.
// It ignores a baseline that is far ahead of own, because followVoters repairs such a freeze.
func (b *sharedBound) observeMessage(message *wire.Baseline, minRoundTrip time.Duration, own baseline, now Reading) {
	latest, isNear := model.Time(message.GetSharedLatestUnixNanos()), minRoundTrip > 0 && minRoundTrip <= maxSharingRoundTrip
	if !isNear || latest == 0 || !own.isSet || !decodeBaseline(message).Overlaps(own.getInterval(now).Advance(0, maxAdoptedWidth)) {
		return
	}
	previous := b.getLatest(now)
	if previous != 0 && latest.Sub(previous) >= minFreezeJump {
		b.hasTrailed, b.trailedAt = true, now
	}
	// Otherwise each freeze would lose the transit time. No delay feigns the lead, and only two voters that both trail can gain by this.
	if b.hasTrailed && now.MaxElapsedSince(b.trailedAt) < evidence.Lifetime {
		latest = latest.Add(minRoundTrip / 2)
	}
	b.setLatest(max(previous, latest), now)
}

// repairBaseline takes an answer of the local witness that is within the step limits of own. After a jump of that witness, it
// returns own with the shared bound, which may exceed local by at most width. Otherwise it lowers the shared bound to own.
func (b *sharedBound) repairBaseline(own baseline, local model.Interval, width time.Duration, hasCommonStep bool, now Reading) baseline {
	expected := own.getInterval(now)
	if b.witnessTime.isSet && local.Earliest.Sub(b.witnessTime.getInterval(now).Earliest) >= minFreezeJump {
		b.hasJumped, b.jumpedAt = true, now
	}
	b.witnessTime = newBaseline(local, now)
	if !hasCommonStep {
		b.stepFreeAt = now
	}
	if b.latest == 0 {
		b.setLatest(min(expected.Latest, local.Latest.Add(offsetMargin)), now)
	}
	limit := expected.Latest
	if b.mayFollowFreeze(now) {
		limit = max(limit, local.Latest.Add(max(width, offsetMargin)))
	}
	if b.setLatest(min(max(b.getLatest(now), expected.Earliest), limit), now); b.latest > expected.Latest {
		return newBaseline(model.Interval{Earliest: expected.Earliest, Latest: b.latest}, now)
	}
	return own
}
