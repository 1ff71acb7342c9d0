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

// getSharedLatest returns the bound for a lease reply.
func (t *Tracker) getSharedLatest(now Reading) model.Time {
	latest := t.sharedBound.getLatest(now)
	if t.sharedBound.mayFollowFreeze(now) {
		return latest
	}
	return min(latest, t.baseline.getInterval(now).Latest)
}

// observeSharedLatest takes the bound in a reply or a heartbeat of origin. followVoters repairs a longer freeze.
func (t *Tracker) observeSharedLatest(origin *source, message *wire.Baseline, now Reading) {
	shared, latest := &t.sharedBound, model.Time(message.GetSharedLatestUnixNanos())
	isNear := origin.minRoundTrip > 0 && origin.minRoundTrip <= maxSharingRoundTrip
	if !isNear || latest == 0 || !t.baseline.isSet || !decodeBaseline(message).Overlaps(t.baseline.getInterval(now).Advance(0, maxAdoptedWidth)) {
		return
	}
	own := shared.getLatest(now)
	if latest.Sub(own) >= minFreezeJump {
		shared.hasTrailed, shared.trailedAt = true, now
	}
	// Otherwise each freeze would lose the transit time. No delay feigns the lead, and only two voters that both trail can gain by this.
	if shared.hasTrailed && now.MaxElapsedSince(shared.trailedAt) < evidence.Lifetime {
		latest = latest.Add(origin.minRoundTrip / 2)
	}
	shared.setLatest(max(own, latest), now)
}

// repairShortFreeze takes an answer of the local witness that is within the step limits. After a jump
// of that witness, it raises the baseline to the shared bound. Otherwise it lowers that bound to the baseline.
func (t *Tracker) repairShortFreeze(local model.Interval, now Reading) {
	if !t.baseline.isSet {
		return
	}
	shared, expected := &t.sharedBound, t.baseline.getInterval(now)
	if shared.witnessTime.isSet && local.Earliest.Sub(shared.witnessTime.getInterval(now).Earliest) >= minFreezeJump {
		shared.hasJumped, shared.jumpedAt = true, now
	}
	shared.witnessTime = newBaseline(local, now)
	if !t.commonStep.isStep() {
		shared.stepFreeAt = now
	}
	if shared.latest == 0 {
		shared.setLatest(min(expected.Latest, local.Latest.Add(offsetMargin)), now)
	}
	limit := expected.Latest
	if shared.mayFollowFreeze(now) {
		limit = max(limit, local.Latest.Add(max(t.narrowedWidth, offsetMargin)))
	}
	shared.setLatest(min(max(shared.getLatest(now), expected.Earliest), limit), now)
	if shared.latest > expected.Latest {
		t.baseline = newBaseline(model.Interval{Earliest: expected.Earliest, Latest: shared.latest}, now)
	}
}
