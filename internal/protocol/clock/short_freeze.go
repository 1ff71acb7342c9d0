package clock

import (
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/evidence"
	"polaris.example/grantd/internal/wire"
)

// A freeze that is shorter than a round trip leaves no voter's baseline wholly ahead, so followVoters does not repair it.
// If all machines freeze in turn, such losses would add up to a step. A small step of the witnesses moves the local witness
// in the same way, but only a freeze also lets the timebases of the other voters gain on the local ones.

// minWitnessJump exceeds the drift and the jitter between two polls.
const minWitnessJump = 2 * time.Millisecond

// timeGain is by how much another clock advanced more than both local timebases. The zero value is none.
type timeGain struct {
	duration   time.Duration
	observedAt Reading
}

func (g timeGain) getRecentDuration(now Reading) time.Duration {
	if now.MaxElapsedSince(g.observedAt) >= evidence.Lifetime {
		return 0
	}
	return g.duration
}

// voterProgress holds two clocks of a voter when it answered the round that was sent at roundSentAt.
type voterProgress struct {
	bootID           uint64
	counter          time.Duration
	baselineEarliest model.Time
	roundSentAt      Reading
}

func getCenter(interval model.Interval) model.Time {
	return interval.Earliest.Add(interval.GetWidth() / 2)
}

// addWitnessJump compares next with the previous answer of the local witness, which can be as old as its request at requestedAt.
func (g *timeGain) addWitnessJump(previous *wire.Observation, requestedAt Reading, next sample) {
	expected := getCenter(getSignedInterval(previous)).Add(next.reading.MaxElapsedSince(requestedAt))
	if jump := getCenter(getSignedInterval(next.observation)).Sub(expected); jump > minWitnessJump {
		*g = timeGain{duration: model.AddSaturating(g.getRecentDuration(next.reading), jump), observedAt: next.reading}
	}
}

// observeProgress takes the lower gain of the two clocks: no step of a witness moves
// the counter, and no single fast timebase moves the baseline's lower bound.
func (s *source) observeProgress(roundSentAt, now Reading) {
	if !s.baseline.isSet {
		return
	}
	observation, previous := s.latest.observation, s.progress
	s.progress = voterProgress{
		bootID: observation.GetBootId(), counter: model.AddSaturating(time.Duration(observation.GetCounterNanos()), s.latest.minAge),
		baselineEarliest: s.sentBaseline.Earliest, roundSentAt: roundSentAt,
	}
	elapsed := min(model.SubtractSaturating(s.progress.counter, previous.counter), s.progress.baselineEarliest.Sub(previous.baselineEarliest))
	gain := model.SubtractSaturating(elapsed, roundSentAt.MaxElapsedSince(previous.roundSentAt))
	if previous.bootID == s.progress.bootID && gain > s.gain.getRecentDuration(now)/2 {
		s.gain = timeGain{duration: gain, observedAt: now}
	}
}

// repairShortFreeze raises the baseline's upper bound by a jump of the local witness, once the timebases of two other voters
// have gained a third as much, because jump can span several freezes.
// A delay can feign that gain, so the jump must be below the resolution of estimate, which is valid.
func (t *Tracker) repairShortFreeze(estimate *Estimate) {
	now, witnessed := estimate.reading, estimate.quorumHull
	jump, resolution := t.witnessJump.getRecentDuration(now), 2*witnessed.GetWidth()+offsetMargin
	hasGained := func(voter *source) bool { return voter.gain.getRecentDuration(now) >= jump/3 }
	if !t.baseline.isSet || jump == 0 || jump > resolution || t.countVoters(hasGained) < narrowingVoterCount {
		return
	}
	repaired, local := t.baseline.getInterval(now).Advance(0, jump), t.local.latest.advanceTo(now).getInterval()
	// This also repairs the error of jump, and any earlier freeze whose gain was missed.
	if !t.commonStep.isStep() && getOffset(local, repaired) <= resolution {
		repaired.Latest = max(repaired.Latest, witnessed.Latest)
	}
	raise := repaired.Latest.Sub(t.baseline.getInterval(now).Latest)
	t.baseline, t.witnessJump, t.narrowedWidth = newBaseline(repaired, now), timeGain{}, t.narrowedWidth+raise
	t.coveredStep.offset.upper += raise
}
