package clock

import (
	"iter"
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/evidence"
	"polaris.example/grantd/internal/wire"
)

// After a step back of the witnesses, each freeze moves a baseline toward them, exactly as a correction of the witnesses
// would. The baselines alone would thus lose true time. A replica therefore retains the size of the step, and keeps its upper
// bound that far ahead of the local witness. Only a jump that is too large for an undetected freeze counts as a correction,
// and only once every voter has confirmed it: the voters that hear each other can have been frozen together.

// backwardStep is how far true time can be ahead of the local witness. The zero value is no step.
type backwardStep struct {
	// size is the largest distance from the witness to the lower bound of the baseline, less the corrections and plus the jumps back since.
	size time.Duration
	// width is that of the baseline before the step, and so bounds how much larger than size the step is.
	width time.Duration
	// isCommon is true once two other voters have reported a step too. Until then the quorum interval exposes the local witness.
	isCommon bool
	// witnessTime is the witness's last admitted answer.
	witnessTime baseline
	// previousSize is size before the correction at correctedAt, which a voter's baseline can still show to be a freeze.
	previousSize time.Duration
	correctedAt  Reading
	// isCorrectionPending is true until the other voters have confirmed that correction.
	isCorrectionPending bool
	// isBaselineLagging is true if a correction has left the baseline behind the witness by earlier freezes.
	// The baseline then hides a new step back, so the step stays common even if size is 0.
	isBaselineLagging bool
	// lead is how far the witness has jumped ahead beyond a correction. The undoing of that is no step back.
	lead time.Duration
	// remeasuredAt is when the witness last jumped back or ended an outage, or the replica was last isolated, if isRemeasured is true.
	// The baseline can have lost freezes by then, so the other voters' steps count too.
	isRemeasured bool
	remeasuredAt Reading
}

// decodeBackwardStep takes a message that was encoded at or before now.
func decodeBackwardStep(message *wire.BackwardStep, now Reading) backwardStep {
	step := backwardStep{
		size: time.Duration(message.GetSizeNanos()), previousSize: time.Duration(message.GetPreviousSizeNanos()), correctedAt: now,
		width: time.Duration(message.GetWidthNanos()), isCommon: message.GetCommon(), isBaselineLagging: message.GetBaselineLagging(),
	}
	step.isCorrectionPending = step.previousSize > step.size
	if earliest := model.Time(message.GetWitnessEarliestUnixNanos()); earliest != 0 {
		step.witnessTime = newBaseline(model.Interval{Earliest: earliest, Latest: earliest}, now)
	}
	return step
}

// encodeStep returns nil if there is no step.
func (s *backwardStep) encodeStep(now Reading) *wire.BackwardStep {
	previousSize := s.getRecentSize(evidence.Lifetime, now)
	if previousSize == 0 && !s.isBaselineLagging {
		return nil
	}
	message := &wire.BackwardStep{
		SizeNanos: int64(s.size), PreviousSizeNanos: int64(previousSize), WidthNanos: int64(s.width), Common: s.isCommon,
		BaselineLagging: s.isBaselineLagging,
	}
	if s.witnessTime.isSet {
		message.WitnessEarliestUnixNanos = int64(s.witnessTime.getInterval(now).Earliest)
	}
	return message
}

// getRecentSize returns size, or the size before a correction that is pending or younger than maxAge.
func (s *backwardStep) getRecentSize(maxAge time.Duration, now Reading) time.Duration {
	if s.isCorrectionPending || now.MaxElapsedSince(s.correctedAt) < maxAge {
		return max(s.size, s.previousSize)
	}
	return s.size
}

// coverTrueTime raises the upper bound of estimate to the time that the local witness would show without the step.
func (s *backwardStep) coverTrueTime(estimate *Estimate) {
	size := s.getRecentSize(evidence.Lifetime, estimate.reading)
	raise := estimate.localLatest.Add(size + s.width).Sub(estimate.hull.Latest)
	if !s.isCommon || size == 0 || raise <= 0 || estimate.err != nil || estimate.isAccepted {
		return
	}
	estimate.hull.Latest = estimate.hull.Latest.Add(raise)
	// A split estimate already covers the step once, so it refuses until the correction has taken effect.
	if !estimate.isSplit {
		estimate.maxUncertainty += raise
	}
}

// subtractCorrection reduces size by a forward jump of the witness to local. The other voters can refute
// only a jump that exceeds the width of their evidence. It is measured on the slower timebase, so that a fast one hides none.
func (s *backwardStep) subtractCorrection(local, expected model.Interval, now Reading) {
	jump := local.Earliest.Sub(s.witnessTime.getInterval(now).Earliest)
	if s.size == 0 || !s.witnessTime.isSet || jump < min(s.size*3/4, 2*max(expected.GetWidth(), s.width+offsetMargin)) {
		return
	}
	s.isBaselineLagging = s.isBaselineLagging || s.isCommon && local.Earliest.Add(s.size-jump) > expected.Latest
	s.reduceSize(jump, now)
}

// addLead adds the part of a forward jump to local that exceeds size, if that is too large for an undetected freeze.
func (s *backwardStep) addLead(local, expected model.Interval, now Reading) {
	excess := local.Earliest.Sub(s.witnessTime.getInterval(now).Latest) - s.size
	if s.witnessTime.isSet && excess >= max(maxAdoptedWidth, 2*expected.GetWidth()) {
		s.lead += excess
	}
}

func (s *backwardStep) reduceSize(correction time.Duration, now Reading) {
	s.previousSize, s.correctedAt, s.isRemeasured = s.getRecentSize(evidence.Lifetime, now), now, false
	s.isCorrectionPending = true
	if s.size -= correction; s.size <= s.width {
		s.size = 0
	}
}

// confirmCorrection lets a pending correction take effect once no voter can refute it. Only a reply that arrives
// the lifetime of an observation after the correction is known to answer a later round.
func (s *backwardStep) confirmCorrection(local model.Interval, voters sourceList, now Reading) {
	if !s.isCorrectionPending || now.MinElapsedSince(s.correctedAt) < evidence.Lifetime {
		return
	}
	mayRefute := func(voter *source) bool {
		isReplyCurrent := voter.baseline.isRecent(now) && voter.baseline.reading.MinElapsedSince(s.correctedAt) >= evidence.Lifetime
		return !isReplyCurrent || s.isCorrectionMissingAt(voter, local, now)
	}
	s.isCorrectionPending = voters.countVoters(mayRefute) > 0 && !voters.haveEndedBackwardStep(now)
}

// isCorrectionMissingAt reports whether the step of voter is nearer to previousSize than to size.
func (s *backwardStep) isCorrectionMissingAt(voter *source, local model.Interval, now Reading) bool {
	return min(voter.backwardStep.size, voter.getImpliedStep(local, now)) > (s.size+s.previousSize)/2
}

// addBackwardJump adds a jump of the witness back to local to a common step. No freeze feigns such a jump, and no single fast timebase.
func (s *backwardStep) addBackwardJump(local model.Interval, now Reading) {
	jump := s.witnessTime.getInterval(now).Earliest.Sub(local.Latest)
	if !s.witnessTime.isSet || jump > 0 || now.MinElapsedSince(s.witnessTime.reading) >= evidence.Lifetime {
		s.isRemeasured, s.remeasuredAt = true, now
	}
	if !s.witnessTime.isSet || !s.isCommon || jump <= 0 {
		return
	}
	undoneLead := min(s.lead, jump)
	s.lead -= undoneLead
	if s.size > 0 || s.isBaselineLagging {
		s.size += jump - undoneLead
	}
	// If the correction was a freeze, the two steps add up. Each of them is within maxBackwardStep.
	if s.isCorrectionPending {
		s.previousSize = min(s.previousSize+jump, 2*maxBackwardStep)
	}
}

// setWitnessTime keeps the part of the previous lower bound that local allows, so that a slew back adds up to a jump.
func (s *backwardStep) setWitnessTime(local model.Interval, now Reading) {
	if s.witnessTime.isSet && s.isCommon {
		local.Earliest = min(max(local.Earliest, s.witnessTime.getInterval(now).Earliest), local.Latest)
	}
	s.witnessTime = newBaseline(local, now)
}

// exceedsLimit reports whether the steps back sum to more than maxBackwardStep, which a baseline that has lost freezes does not show.
func (s *backwardStep) exceedsLimit() bool { return s.isCommon && s.size > maxBackwardStep }

// followVoterSteps raises size to the distance from local to the true time that another voter's common step implies.
// It does so only after a remeasurement, because a voter whose witness was corrected by a slew still reports its step.
func (s *backwardStep) followVoterSteps(local model.Interval, voters sourceList, now Reading) {
	// Fewer voters refute no correction, and the freeze that feigned one can be older than behindLifetime when they reply again.
	if voters.countVoters(func(voter *source) bool { return voter.baseline.isRecent(now) }) < narrowingVoterCount {
		s.isRemeasured, s.remeasuredAt = true, now
	}
	if !s.isRemeasured || now.MinElapsedSince(s.remeasuredAt) >= behindLifetime || voters.haveEndedBackwardStep(now) {
		return
	}
	for index := range voters {
		voter, other := &voters[index], &voters[index].backwardStep
		if !voter.baseline.isRecent(now) || !other.isCommon || other.size == 0 || !other.witnessTime.isSet {
			continue
		}
		if size, width := voter.getImpliedStep(local, now), max(s.width, other.width); size > max(s.size, width) {
			s.size, s.width, s.isCommon = size, width, true
		}
	}
}

// getImpliedStep returns the size of the voter's step, measured from local instead of from the voter's witness.
func (s *source) getImpliedStep(local model.Interval, now Reading) time.Duration {
	if !s.backwardStep.witnessTime.isSet {
		return s.backwardStep.size
	}
	return s.backwardStep.size + getOffset(s.backwardStep.witnessTime.getInterval(now).Advance(0, s.minRoundTrip), local)
}

// explainsLead reports whether the step can put true time at earliest while the local witness shows witnessed.
func (s *backwardStep) explainsLead(earliest model.Time, witnessed model.Interval, now Reading) bool {
	size := s.getRecentSize(behindLifetime, now)
	return s.isCommon && size > 0 && earliest <= witnessed.Latest.Add(size+s.width)
}

// observeAnswer takes an answer of the local witness that is within the step limits of the baseline expected.
// narrowedWidth is the width that the baseline had when the witnesses last agreed with it.
func (s *backwardStep) observeAnswer(local, expected model.Interval, narrowedWidth time.Duration, voters sourceList, now Reading) {
	s.addLead(local, expected, now)
	s.subtractCorrection(local, expected, now)
	s.addBackwardJump(local, now)
	s.undoRefutedCorrection(local, voters, now)
	s.confirmCorrection(local, voters, now)
	if s.size == 0 && local.Overlaps(expected) {
		s.isBaselineLagging = false
	}
	size := min(expected.Earliest.Sub(local.Latest), maxBackwardStep)
	hasMissedEnd := size <= 0 && (s.size > 0 || s.isBaselineLagging) && voters.haveEndedBackwardStep(now)
	if !s.isCommon || s.getRecentSize(behindLifetime, now) == 0 && !s.isBaselineLagging || hasMissedEnd {
		*s = backwardStep{isRemeasured: s.isRemeasured, remeasuredAt: s.remeasuredAt}
	}
	if width := min(narrowedWidth, maxAdoptedWidth); size > width {
		s.size, s.width = max(s.size, size), max(s.width, width)
	}
	s.setWitnessTime(local, now)
	s.updateCommon(voters, now)
}

// undoRefutedCorrection restores the size if two other voters' witnesses agree with local without having had the recent correction.
// It restores at most the size that they report, because they can have had that correction, and a smaller step since.
func (s *backwardStep) undoRefutedCorrection(local model.Interval, voters sourceList, now Reading) {
	var refutingCount int
	var size, width time.Duration
	for index := range voters {
		voter, other := &voters[index], &voters[index].backwardStep
		// A witness that is below the floor sends no evidence, so the live evidence can predate the voter's step.
		if voter.baseline.isRecent(now) && voter.hasLiveTimeIn(local, now) && s.isCorrectionMissingAt(voter, local, now) {
			refutingCount, size, width = refutingCount+1, max(size, other.size), max(width, other.width)
		}
	}
	if s.getRecentSize(behindLifetime, now) > s.size && refutingCount >= narrowingVoterCount {
		s.size, s.width = min(s.previousSize, size), max(s.width, width)
	}
}

// updateCommon makes the step common if two other voters report one.
func (s *backwardStep) updateCommon(voters sourceList, now Reading) {
	if s.size > 0 && !s.isCommon {
		hasStep := func(voter *source) bool { return voter.baseline.isRecent(now) && voter.backwardStep.size > 0 }
		s.isCommon = voters.countVoters(hasStep) >= narrowingVoterCount
	}
}

// haveEndedBackwardStep reports whether the voters have seen a correction or an acceptance, which this replica can have missed.
func (l sourceList) haveEndedBackwardStep(now Reading) bool {
	isRecent := func(voter *source) bool { return voter.baseline.isRecent(now) && !voter.isProvisional }
	endedCount := l.countVoters(func(voter *source) bool {
		return isRecent(voter) && voter.backwardStep.previousSize == 0 && !voter.backwardStep.isBaselineLagging
	})
	return endedCount >= quorumSize || endedCount >= narrowingVoterCount && endedCount == l.countVoters(isRecent)
}

// adoptLargestStep takes the largest common step of the other voters, when the baseline is replaced by theirs.
// That follows a reboot or a freeze, so this replica can have missed a correction. The next jump counts from that voter's witness.
func (s *backwardStep) adoptLargestStep(voters sourceList, now Reading) {
	if s.witnessTime, s.lead = (baseline{}), 0; s.size > 0 {
		s.reduceSize(s.size, now)
	}
	for index := range voters {
		other := &voters[index].backwardStep
		if !voters[index].baseline.isRecent(now) || !other.isCommon {
			continue
		}
		s.width, s.isCommon, s.isBaselineLagging = max(s.width, other.width), true, s.isBaselineLagging || other.isBaselineLagging
		if other.size > s.size {
			s.size, s.witnessTime = other.size, other.witnessTime
		}
		if other.isCorrectionPending {
			s.previousSize = max(s.getRecentSize(evidence.Lifetime, now), other.previousSize)
			s.correctedAt, s.isCorrectionPending = now, true
		}
	}
}

// findBaselineAhead returns the end of another voter's baseline that repairs a freeze during a step back of the witnesses, or an unset one.
// That is a move away from witnessed. A voter whose two timebases are fast must not cause it, so the replica
// must have seen the step itself, or quorumSize of the baselines others must be ahead of expected.
func (s *backwardStep) findBaselineAhead(others iter.Seq[model.Interval], expected, witnessed model.Interval, now Reading) baseline {
	var ahead quorumBounds
	var target model.Interval
	for other := range others {
		if other.Earliest <= max(expected.Latest, witnessed.Latest) {
			continue
		}
		ahead.addInterval(other)
		if other.Earliest > target.Earliest && s.explainsLead(other.Earliest, witnessed, now) {
			target = other
		}
	}
	if quorum, hasQuorum := ahead.getInterval(); hasQuorum && target.Earliest == 0 {
		target = quorum
	}
	if target = getFacingEnd(target, expected); target.Earliest <= expected.Latest || checkStep(witnessed, target) != nil {
		return baseline{}
	}
	return newBaseline(target, now)
}
