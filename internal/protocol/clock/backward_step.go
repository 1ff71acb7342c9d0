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
// bound that far ahead of the local witness. Only a jump that is too large for an undetected freeze counts as a correction.

// backwardStep is how far true time can be ahead of the local witness. The zero value is no step.
type backwardStep struct {
	// size is the largest distance from the witness to the lower bound of the baseline, less the corrections since.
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
}

// decodeBackwardStep takes a message that was encoded at or before now.
func decodeBackwardStep(message *wire.BackwardStep, now Reading) backwardStep {
	step := backwardStep{
		size: time.Duration(message.GetSizeNanos()), previousSize: time.Duration(message.GetPreviousSizeNanos()), correctedAt: now,
		width: time.Duration(message.GetWidthNanos()), isCommon: message.GetCommon(),
	}
	if earliest := model.Time(message.GetWitnessEarliestUnixNanos()); earliest != 0 {
		step.witnessTime = newBaseline(model.Interval{Earliest: earliest, Latest: earliest}, now)
	}
	return step
}

// encodeStep returns nil if there is no step.
func (s *backwardStep) encodeStep(now Reading) *wire.BackwardStep {
	previousSize := s.getRecentSize(evidence.Lifetime, now)
	if previousSize == 0 {
		return nil
	}
	message := &wire.BackwardStep{
		SizeNanos: int64(s.size), PreviousSizeNanos: int64(previousSize), WidthNanos: int64(s.width), Common: s.isCommon,
	}
	if s.witnessTime.isSet {
		message.WitnessEarliestUnixNanos = int64(s.witnessTime.getInterval(now).Earliest)
	}
	return message
}

// getRecentSize returns size, or the size before a correction that is younger than maxAge.
func (s *backwardStep) getRecentSize(maxAge time.Duration, now Reading) time.Duration {
	if now.MaxElapsedSince(s.correctedAt) < maxAge {
		return max(s.size, s.previousSize)
	}
	return s.size
}

// coverTrueTime raises the upper bound of estimate to the time that the local witness would show without the step.
// A correction takes effect after the lifetime of an observation, so that the voters that kept running can refute it.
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
func (s *backwardStep) subtractCorrection(local model.Interval, baselineWidth time.Duration, now Reading) {
	jump := local.Earliest.Sub(s.witnessTime.getInterval(now).Earliest)
	if s.size == 0 || !s.witnessTime.isSet || jump < min(s.size*3/4, 2*max(baselineWidth, s.width+offsetMargin)) {
		return
	}
	s.reduceSize(jump, now)
}

func (s *backwardStep) reduceSize(correction time.Duration, now Reading) {
	s.previousSize, s.correctedAt = s.getRecentSize(evidence.Lifetime, now), now
	if s.size -= correction; s.size <= s.width {
		s.size = 0
	}
}

// explainsLead reports whether the step can put true time at earliest while the local witness shows witnessed.
func (s *backwardStep) explainsLead(earliest model.Time, witnessed model.Interval, now Reading) bool {
	size := s.getRecentSize(behindLifetime, now)
	return s.isCommon && size > 0 && earliest <= witnessed.Latest.Add(size+s.width)
}

// observeAnswer takes an answer of the local witness that is within the step limits of the baseline expected.
// narrowedWidth is the width that the baseline had when the witnesses last agreed with it.
func (s *backwardStep) observeAnswer(local, expected model.Interval, narrowedWidth time.Duration, voters sourceList, now Reading) {
	s.subtractCorrection(local, expected.GetWidth(), now)
	if s.isCorrectionRefuted(local, voters, now) {
		s.size = s.previousSize
	}
	size := min(expected.Earliest.Sub(local.Latest), maxBackwardStep)
	if !s.isCommon || s.getRecentSize(behindLifetime, now) == 0 || size <= 0 && s.size > 0 && voters.haveEndedBackwardStep(now) {
		*s = backwardStep{}
	}
	if width := min(narrowedWidth, maxAdoptedWidth); size > width {
		s.size, s.width = max(s.size, size), max(s.width, width)
	}
	s.witnessTime = newBaseline(local, now)
	s.updateCommon(voters, now)
}

// isCorrectionRefuted reports whether two other voters' witnesses agree with local without having had the recent correction.
func (s *backwardStep) isCorrectionRefuted(local model.Interval, voters sourceList, now Reading) bool {
	lacksCorrection := func(voter *source) bool {
		return voter.baseline.isRecent(now) && voter.hasLiveTimeIn(local, now) && voter.backwardStep.size > (s.size+s.previousSize)/2
	}
	return s.getRecentSize(behindLifetime, now) > s.size && voters.countVoters(lacksCorrection) >= narrowingVoterCount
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
	endedCount := l.countVoters(func(voter *source) bool { return isRecent(voter) && voter.backwardStep.previousSize == 0 })
	return endedCount >= quorumSize || endedCount >= narrowingVoterCount && endedCount == l.countVoters(isRecent)
}

// adoptLargestStep takes the largest common step of the other voters, when the baseline is replaced by theirs.
// That follows a reboot or a freeze, so this replica can have missed a correction. The next jump counts from that voter's witness.
func (s *backwardStep) adoptLargestStep(voters sourceList, now Reading) {
	if s.witnessTime = (baseline{}); s.size > 0 {
		s.reduceSize(s.size, now)
	}
	for index := range voters {
		if other := &voters[index].backwardStep; voters[index].baseline.isRecent(now) && other.isCommon && other.size > s.size {
			s.size, s.width, s.isCommon, s.witnessTime = other.size, max(s.width, other.width), true, other.witnessTime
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
