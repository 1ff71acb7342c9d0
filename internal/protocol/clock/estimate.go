package clock

import (
	"math"
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/evidence"
)

const (
	// widthTolerance is the precision that an estimate gives up for a newer round.
	widthTolerance = 50 * time.Millisecond
	// maxSilence is how long the last reply of a voter may delay the round of an estimate, whatever precision
	// it adds. A quorum round waits for that round, and so does a lease that needs the caller's timebase.
	maxSilence = 120 * time.Millisecond
	// preferredAgeLimit leaves evidence out of an estimate shortly before it dies, if the
	// rest suffices. Otherwise one failed node would expire the estimate between two updates.
	preferredAgeLimit = evidence.Lifetime * 3 / 4
)

// Estimate is a decision interval that can be advanced to a later reading without the
// Tracker. It is immutable and safe for concurrent use.
type Estimate struct {
	// err is the reason why there is no interval. If it is set, no other field is.
	err *apierror.Error

	reading Reading
	// As of reading: the hull of the local and the quorum interval, the same with the interval of the witnesses that have no
	// step, that with any baseline that contradicts it, the local upper bound, and the age of the oldest observation counted.
	quorumHull  model.Interval
	witnessed   model.Interval
	hull        model.Interval
	localLatest model.Time
	maxAge      time.Duration

	// round is the oldest round of the remote evidence, and localRound is that of the probe.
	round, localRound uint64
	maxUncertainty    time.Duration
	retained          upperBound
	// hasStep is true if the local witness contradicts the baseline, or those of two other voters.
	hasStep bool
	// isAccepted is true if the local witness is near an accepted time, and isSplit if hull covers two disjoint quorums.
	isAccepted, isSplit bool
}

// GetInterval returns the decision interval at now, which must be read after floor.
// unobserved is time that may have passed without the local timebases showing it.
func (e *Estimate) GetInterval(now Reading, unobserved time.Duration, floor model.Time) (model.Interval, *apierror.Error) {
	if e.err != nil {
		return model.Interval{}, e.err
	}
	maxElapsed := model.AddSaturating(now.MaxElapsedSince(e.reading), max(0, unobserved))
	interval := e.hull.Advance(now.MinElapsedSince(e.reading), maxElapsed)
	switch {
	case model.AddSaturating(e.maxAge, maxElapsed) >= evidence.Lifetime:
		return model.Interval{}, evidence.ErrStale
	case e.localLatest.Add(maxElapsed) < floor:
		return model.Interval{}, evidence.ErrBelowFloor
	case interval.GetWidth() > e.maxUncertainty:
		return model.Interval{}, errUncertain
	}
	interval.Earliest = max(interval.Earliest, floor)
	return interval, nil
}

// GetMaxUncertainty returns the width of the widest interval with which the replica decides.
func (e *Estimate) GetMaxUncertainty() time.Duration { return e.maxUncertainty }

// GetError returns the reason why e has no interval at any time, or nil.
func (e *Estimate) GetError() *apierror.Error { return e.err }

// GetRound returns a lease round such that all remote evidence in e came from that round or a later one,
// and the local witness has answered since that round was closed. An estimate without an interval counts no evidence and returns
// math.MaxUint64, so a check that waits for a round gets the refusal at once.
func (e *Estimate) GetRound() uint64 {
	if e.err != nil {
		return math.MaxUint64
	}
	return min(e.round, e.localRound)
}

// GetEstimate returns the estimate at now. It is never nil. Of the valid estimates that
// count only evidence from some round onward, it selects the newest that is at most
// widthTolerance wider than the one that counts all evidence, or leaves out only silent voters.
func (t *Tracker) GetEstimate(now Reading, floor model.Time) *Estimate {
	t.inheritBaseline(now)
	votes := t.collectVotes(now, preferredAgeLimit)
	result := t.combineAllVotes(votes, now, floor)
	if result.err != nil {
		votes = t.collectVotes(now, evidence.Lifetime)
		result = t.combineAllVotes(votes, now, floor)
	}
	if result.err != nil {
		return &result
	}
	widthLimit := model.AddSaturating(result.hull.GetWidth(), widthTolerance)
	for count := maxFalsetickerCount; count < len(votes) && !result.isSplit; count++ {
		if votes[count].origin.round == votes[count-1].origin.round {
			continue
		}
		isRestSilent := now.MaxElapsedSince(votes[count].origin.latest.reading) > maxSilence
		if newer := t.combineVotes(votes[:count], now, floor); newer.err == nil && (newer.hull.GetWidth() <= widthLimit || isRestSilent) {
			// The newest votes can be those of the witnesses that have not stepped, which would hide the stepped time.
			if result.hasStep {
				newer.quorumHull = result.quorumHull
			}
			result = newer
			break
		}
	}
	t.narrowBaseline(&result)
	t.backwardStep.coverTrueTime(&result)
	if !result.hasStep && result.hull == result.witnessed {
		result.retained = t.findUpperBound(&result)
	}
	return &result
}

// combineVotes returns the estimate from the local evidence and votes, newest round first.
func (t *Tracker) combineVotes(votes []vote, now Reading, floor model.Time) Estimate {
	if t.localError != nil {
		return Estimate{err: t.localError}
	}
	localSample := t.local.latest.advanceTo(now)
	local := t.probe.coverAnswer(localSample.getInterval(), now)
	switch {
	case !localSample.isLive():
		return Estimate{err: evidence.ErrStale}
	case local.Latest < floor:
		return Estimate{err: evidence.ErrBelowFloor}
	}

	result := Estimate{reading: now, localLatest: local.Latest, maxAge: localSample.maxAge, maxUncertainty: t.config.MaxUncertainty}
	result.localRound, result.isAccepted = t.probe.round, t.isAccepted(local, now)
	var bounds, corrected, unstepped quorumBounds
	if t.local.isVoter {
		bounds.addInterval(local)
		corrected.addInterval(local)
		unstepped.addInterval(local)
	}
	for _, remote := range votes {
		bounds.addInterval(remote.interval)
		corrected.addInterval(model.Interval{Earliest: remote.interval.Earliest, Latest: remote.getCorrectedLatest(now)})
		if !remote.origin.hasStep {
			unstepped.addInterval(remote.interval)
		}
		result.maxAge, result.round = max(result.maxAge, remote.maxAge), remote.origin.round
	}
	quorum, hasQuorum := bounds.getInterval()
	result.quorumHull = joinIntervals(local, quorum)
	result.witnessed = result.quorumHull
	// A witness that contradicts its own baseline confirms no other.
	confirmed, isConfirmed := unstepped.getInterval()
	if isConfirmed && t.baseline.isSet {
		// A correct witness can have a step after a short freeze. The baseline then limits what a falseticker adds.
		confirmed = intersectIntervals(confirmed, t.baseline.getInterval(now))
		// An accepted time overrules the witnesses that are too far from it to be covered.
		if widened := joinIntervals(result.quorumHull, confirmed); !result.isAccepted || widened.GetWidth() <= result.maxUncertainty {
			result.witnessed = widened
		}
	}
	result.hull = result.witnessed
	if !result.isAccepted {
		t.coverBaseline(&result, local, !isConfirmed && bounds.count-unstepped.count >= narrowingVoterCount)
		result.hull.Latest = max(result.hull.Latest, corrected.upperBounds[quorumSize-1])
		// During a step back, the corrected bound is that of a voter's baseline, which the witnesses cannot narrow.
		if result.hasStep && t.backwardStep.isCommon && t.backwardStep.size > 0 {
			result.coverInterval(result.hull, t.config.MaxUncertainty)
		}
	}
	switch {
	case t.isAwaitingLostBaseline(local, now):
		return Estimate{err: errBaselineLost}
	case !hasQuorum:
		return Estimate{err: errQuorumMissing}
	case t.isAwaitingBaseline(now):
		return Estimate{err: errBaselineMissing}
	case quorum.GetWidth() < 0 || !local.Overlaps(quorum):
		return Estimate{err: errDisagreement}
	case result.hull.GetWidth() > result.maxUncertainty:
		return Estimate{err: errUncertain}
	}
	return result
}
