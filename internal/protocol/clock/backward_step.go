package clock

import (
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

func decodeBackwardStep(message *wire.BackwardStep) backwardStep {
	return backwardStep{
		size: time.Duration(message.GetSizeNanos()), previousSize: time.Duration(message.GetPreviousSizeNanos()),
		width: time.Duration(message.GetWidthNanos()), isCommon: message.GetCommon(),
	}
}

// encodeStep returns nil if there is no step.
func (s *backwardStep) encodeStep(now Reading) *wire.BackwardStep {
	previousSize := s.getRecentSize(evidence.Lifetime, now)
	if previousSize == 0 {
		return nil
	}
	return &wire.BackwardStep{SizeNanos: int64(s.size), PreviousSizeNanos: int64(previousSize), WidthNanos: int64(s.width), Common: s.isCommon}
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

// updateBackwardStep takes an answer of the local witness that is within the step limits.
func (t *Tracker) updateBackwardStep(local model.Interval, now Reading) {
	if !t.baseline.isSet {
		return
	}
	step, expected := &t.backwardStep, t.baseline.getInterval(now)
	step.subtractCorrection(local, expected.GetWidth(), now)
	if t.isCorrectionRefuted(local, now) {
		step.size = step.previousSize
	}
	size := min(expected.Earliest.Sub(local.Latest), maxBackwardStep)
	if !step.isCommon || step.getRecentSize(behindLifetime, now) == 0 || size <= 0 && step.size > 0 && t.haveVotersEndedBackwardStep(now) {
		*step = backwardStep{}
	}
	if width := min(t.narrowedWidth, maxAdoptedWidth); size > width {
		step.size, step.width = max(step.size, size), max(step.width, width)
	}
	step.witnessTime = newBaseline(local, now)
	t.confirmBackwardStep(now)
}

// isCorrectionRefuted reports whether two other voters' witnesses agree with local without having had the recent correction.
func (t *Tracker) isCorrectionRefuted(local model.Interval, now Reading) bool {
	step := &t.backwardStep
	lacksCorrection := func(voter *source) bool {
		return voter.baseline.isRecent(now) && voter.hasLiveTimeIn(local, now) && voter.backwardStep.size > (step.size+step.previousSize)/2
	}
	return step.getRecentSize(behindLifetime, now) > step.size && t.countVoters(lacksCorrection) >= narrowingVoterCount
}

// confirmBackwardStep makes the step common if two other voters report one.
func (t *Tracker) confirmBackwardStep(now Reading) {
	if step := &t.backwardStep; step.size > 0 && !step.isCommon {
		step.isCommon = t.countVoters(func(voter *source) bool {
			return voter.baseline.isRecent(now) && voter.backwardStep.size > 0
		}) >= narrowingVoterCount
	}
}

// haveVotersEndedBackwardStep reports whether the other voters have seen a correction or an acceptance that this replica has missed.
func (t *Tracker) haveVotersEndedBackwardStep(now Reading) bool {
	isRecent := func(voter *source) bool { return voter.baseline.isRecent(now) && !voter.isProvisional }
	endedCount := t.countVoters(func(voter *source) bool { return isRecent(voter) && voter.backwardStep.previousSize == 0 })
	return endedCount >= quorumSize || endedCount >= narrowingVoterCount && endedCount == t.countVoters(isRecent)
}

// adoptBackwardStep takes the largest common step of the other voters, when the baseline is replaced by theirs.
// That follows a reboot or a freeze, so this replica can have missed a correction, and the witness's next jump is none.
func (t *Tracker) adoptBackwardStep(now Reading) {
	step := &t.backwardStep
	if step.witnessTime = (baseline{}); step.size > 0 {
		step.reduceSize(step.size, now)
	}
	for index := range t.remotes {
		voter := &t.remotes[index]
		if other := &voter.backwardStep; voter.baseline.isRecent(now) && other.isCommon && other.size > step.size {
			step.size, step.width, step.isCommon = other.size, max(step.width, other.width), true
		}
	}
}
