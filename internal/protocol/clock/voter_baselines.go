package clock

import (
	"iter"
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/evidence"
	"polaris.example/grantd/internal/wire"
)

// A faulty timebase or a long time without an estimate widens a baseline, and a freeze leaves it behind. None of
// these puts its lower bound ahead of true time. So one voter proves a freeze, and only by its lower bound.

const (
	// baselineTimeout is how long a replica without a baseline waits for those of
	// the other voters, from the first reply, before it trusts the witnesses alone.
	baselineTimeout = 200 * time.Millisecond
	// maxAdoptedWidth is how much of another baseline's width a move takes over, apart from the drift across the move.
	maxAdoptedWidth = 500 * time.Millisecond
	// narrowingVoterCount is the number of other voters that must imply a lower bound before it narrows the baseline.
	narrowingVoterCount = quorumSize - 1
)

// ObserveBaseline records the baseline in node's reply to the lease round sent at roundSentAt.
func (t *Tracker) ObserveBaseline(node string, message *wire.Baseline, roundSentAt, now Reading) {
	origin, roundTrip := t.findSource(node), now.MaxElapsedSince(roundSentAt)
	if origin == nil || !origin.isVoter || origin == &t.local {
		return
	}
	if origin.lacksBaseline = message == nil; origin.lacksBaseline {
		origin.baseline, origin.isProvisional = baseline{}, false
		return
	}
	origin.sentBaseline = decodeBaseline(message)
	t.compareBaseline(message, now)
	if roundTrip >= evidence.Lifetime {
		return
	}
	origin.baseline, origin.isProvisional = newBaseline(origin.sentBaseline.Advance(0, roundTrip), now), message.GetProvisional()
	origin.backwardStep = decodeBackwardStep(message.GetBackwardStep(), now)
	t.backwardStep.updateCommon(t.remotes, now)
	if origin.minRoundTrip == 0 || roundTrip < origin.minRoundTrip {
		origin.minRoundTrip = max(roundTrip, time.Nanosecond)
	}
	t.sharedBound.observeMessage(message, origin.minRoundTrip, t.baseline, now)
	if t.baseline.isSet {
		t.narrowToVoters(t.baseline.getInterval(now), now)
	}
}

// iterateVoterBaselines yields the baselines in the other voters' recent replies, as of now. A provisional one adds no evidence.
func (t *Tracker) iterateVoterBaselines(now Reading) iter.Seq[model.Interval] {
	return func(yield func(model.Interval) bool) {
		for index := range t.remotes {
			other := &t.remotes[index].baseline
			if other.isRecent(now) && !t.remotes[index].isProvisional && !yield(other.getInterval(now)) {
				return
			}
		}
	}
}

// narrowToVoters sets the baseline to the part of interval that the other voters' baselines allow, and tests the local witness against it.
func (t *Tracker) narrowToVoters(interval model.Interval, now Reading) {
	// Two voters can have been frozen, so the upper bound takes one more.
	if bounds := t.collectOverlappingBounds(interval, now); bounds.count >= narrowingVoterCount {
		interval.Earliest = max(interval.Earliest, bounds.lowerBounds[narrowingVoterCount-1])
	}
	t.baseline = newBaseline(t.lowerUpperBound(interval, quorumSize, now), now)
	if local := t.local.latest.advanceTo(now); local.isLive() {
		if err := t.checkContinuity(local.getInterval(), now); err != nil {
			t.local.latest, t.localError = sample{}, err
		}
	}
}

// lowerUpperBound returns interval with the upper bound that voterCount overlapping baselines imply, if that is lower.
// An interval that has hardly widened hides no step, and keeps its bound, because those voters can have had a short freeze.
func (t *Tracker) lowerUpperBound(interval model.Interval, voterCount int, now Reading) model.Interval {
	if interval.GetWidth()-t.narrowedWidth <= offsetMargin {
		return interval
	}
	if bounds := t.collectOverlappingBounds(interval, now); bounds.count >= voterCount {
		interval.Latest = min(interval.Latest, bounds.upperBounds[voterCount-1])
	}
	return interval
}

func (t *Tracker) collectOverlappingBounds(interval model.Interval, now Reading) (bounds quorumBounds) {
	for other := range t.iterateVoterBaselines(now) {
		if other.Overlaps(interval) {
			bounds.addInterval(other)
		}
	}
	return bounds
}

// followVoters moves the baseline toward the local witness, if other voters' baselines contradict it too.
// A move back takes quorumSize of them, because two can have been frozen.
func (t *Tracker) followVoters(witnessed model.Interval, now Reading) {
	if !t.appliedAcceptance.isSpreading(now) {
		t.replaceBaseline(t.backwardStep.findBaselineAhead(t.iterateVoterBaselines(now), t.baseline.getInterval(now), witnessed, now))
	}
	expected := t.baseline.getInterval(now)
	if witnessed.Overlaps(expected) {
		return
	}
	var behind quorumBounds
	for other := range t.iterateVoterBaselines(now) {
		if offset := getOffset(other, expected); offset > 0 {
			t.replaceBaseline(t.getMovedBaseline(other, witnessed, now))
		} else if offset < 0 {
			behind.addInterval(other)
		}
	}
	// During a step back, the voters that are behind can all have been frozen. A replica that was absent knows of that step only from them.
	hasPendingCorrection := func(voter *source) bool {
		return voter.baseline.isRecent(now) && voter.backwardStep.isCorrectionPending
	}
	hasMissedCorrection := !t.backwardStep.isCorrectionPending && t.countVoters(hasPendingCorrection) > 0
	isStepCovered := (t.backwardStep.isCommon && t.backwardStep.size > 0 || hasMissedCorrection) && !t.remotes.haveEndedBackwardStep(now)
	if target, hasQuorum := behind.getInterval(); hasQuorum && !isStepCovered {
		t.replaceBaseline(t.getMovedBaseline(target, witnessed, now))
	}
}

// getFacingEnd returns the end of target that faces expected.
func getFacingEnd(target, expected model.Interval) model.Interval {
	offset := getOffset(target, expected)
	width := maxAdoptedWidth + 2*(offset.Abs()/driftDivisor)
	if offset > 0 {
		target.Latest = min(target.Latest, target.Earliest.Add(width))
	} else {
		target.Earliest = max(target.Earliest, target.Latest.Add(-width))
	}
	return target
}

// getMovedBaseline returns the end of target that faces the baseline. The result
// is not set unless it admits witnessed, and is nearer to that than the baseline is.
func (t *Tracker) getMovedBaseline(target, witnessed model.Interval, now Reading) baseline {
	expected := t.baseline.getInterval(now)
	offset := getOffset(target, expected)
	target = getFacingEnd(target, expected)
	if offset == 0 || checkStep(witnessed, target) != nil || getOffset(witnessed, target).Abs() >= getOffset(witnessed, expected).Abs() {
		return baseline{}
	}
	return newBaseline(target, now)
}

func (t *Tracker) replaceBaseline(next baseline) {
	if next.isSet {
		if next.interval.Earliest > t.baseline.getInterval(next.reading).Latest {
			t.backwardStep.adoptLargestStep(t.remotes, next.reading)
		}
		t.baseline, t.refusal, t.maxWitnessLead, t.tickedTime = next, stepRefusal{}, 0, 0
		t.coveredStep, t.commonStep = coveredStep{}, stepOffset{}
	}
}

// ObserveReplacement retains the baseline in a heartbeat of node if it admits the local witness's forward step. A frozen
// machine gets no lease reply until it has rejoined, and by then every voter with a correct baseline may have rebooted.
func (t *Tracker) ObserveReplacement(node string, message *wire.Baseline, now Reading) {
	if t.localError != errSteppedForward {
		t.replacement = baseline{}
	}
	origin := t.findSource(node)
	if origin == nil || !origin.isVoter || message == nil {
		return
	}
	t.sharedBound.observeMessage(message, origin.minRoundTrip, t.baseline, now)
	t.compareBaseline(message, now)
	if t.localError != errSteppedForward {
		return
	}
	// The transit time is unknown.
	target := decodeBaseline(message).Advance(0, maxAdoptedWidth)
	if candidate := t.getMovedBaseline(target, getSignedInterval(t.lastAnswer), now); candidate.isSet {
		t.replacement = candidate
	}
}

// AdoptReplacement makes the result of ObserveReplacement the baseline, if there is one.
func (t *Tracker) AdoptReplacement() {
	if t.localError == errSteppedForward {
		t.replaceBaseline(t.replacement)
	}
	t.replacement = baseline{}
}

// isAwaitingBaseline reports whether a voter that has not replied yet may still provide a baseline.
func (t *Tracker) isAwaitingBaseline(now Reading) bool {
	if t.baseline.isSet || t.hasReply && now.MaxElapsedSince(t.firstReplyAt) >= baselineTimeout+t.ExtraDelay {
		return false
	}
	return t.countVoters(func(voter *source) bool { return !voter.hasReplied }) > 0
}

// isAwaitingLostBaseline reports whether a voter may still have the baseline that showed the previous process a step.
// That wait has no timeout. An accepted time near local, the interval of the local witness, ends it.
func (t *Tracker) isAwaitingLostBaseline(local model.Interval, now Reading) bool {
	return !t.baseline.isSet && (t.refusal.isActive || t.isCoveringStep) && !t.isAccepted(local, now) &&
		t.countVoters(func(voter *source) bool { return !voter.lacksBaseline && !voter.isProvisional }) > 0
}

func (t *Tracker) countVoters(matches func(*source) bool) int { return t.remotes.countVoters(matches) }

func (l sourceList) countVoters(matches func(*source) bool) (count int) {
	for index := range l {
		if l[index].isVoter && matches(&l[index]) {
			count++
		}
	}
	return count
}

// inheritBaseline gives a replica without a baseline that of the other voters, so that a reboot forgets no step. Two can
// have been frozen, so fewer than quorumSize count only if the replica has seen a step itself.
// Otherwise they give a provisional baseline, which is discarded if all but two voters turn out to have rebooted.
func (t *Tracker) inheritBaseline(now Reading) {
	if t.baseline.isSet && !t.local.isProvisional {
		return
	}
	count, hull := 0, model.Interval{Earliest: model.MaxTime}
	for other := range t.iterateVoterBaselines(now) {
		count++
		hull = model.Interval{Earliest: min(hull.Earliest, other.Earliest), Latest: max(hull.Latest, other.Latest)}
	}
	switch {
	case t.local.isProvisional:
		local := t.local.latest.advanceTo(now)
		isWitnessed := local.isLive() && local.getInterval().Overlaps(t.baseline.getInterval(now))
		t.local.isProvisional = count < quorumSize && !isWitnessed
		if t.local.isProvisional && t.haveMostVotersRebooted() {
			t.discardBaseline()
		}
	case count >= quorumSize || count > 0 && !t.isAwaitingBaseline(now) && (t.refusal.isActive || t.isCoveringStep):
		t.backwardStep.adoptLargestStep(t.remotes, now)
		t.narrowToVoters(hull, now)
	case count > 0 && !t.hasDiscardedBaseline && !t.isAwaitingBaseline(now) && !t.haveMostVotersRebooted():
		t.local.isProvisional = true
		t.backwardStep.adoptLargestStep(t.remotes, now)
		t.narrowToVoters(hull, now)
	}
}

// haveMostVotersRebooted reports whether fewer than quorumSize voters can still have a baseline, because the others have lost theirs
// without having seen a step, as this replica has. A voter that has seen one inherits a baseline before it sends evidence.
func (t *Tracker) haveMostVotersRebooted() bool {
	hasRebooted := func(voter *source) bool { return voter.isProvisional || voter.hasEvidence && voter.lacksBaseline }
	return t.countVoters(func(voter *source) bool { return !hasRebooted(voter) }) < quorumSize
}

func (t *Tracker) discardBaseline() {
	t.baseline, t.refusal, t.maxWitnessLead, t.tickedTime = baseline{}, stepRefusal{}, 0, 0
	t.coveredStep, t.isCoveringStep, t.local.isProvisional = coveredStep{}, false, false
	t.commonStep, t.backwardStep, t.hasDiscardedBaseline = stepOffset{}, backwardStep{}, true
	// The step was one from the discarded baseline, so no heartbeat may provide a replacement for that.
	t.ExpireAnswer()
}
