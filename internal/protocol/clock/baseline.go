package clock

import (
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/evidence"
	"polaris.example/grantd/internal/wire"
)

// With at most two falsetickers the quorum interval makes this file redundant. It protects
// the floor from a step of many witnesses at once, such as a bad upstream server causes.

const (
	// maxForwardStep and maxBackwardStep are how far a witness may be from the baseline. They admit
	// a leap second, a corrected clock and a short freeze of every machine. The backward limit is
	// lower because a wrong step back prolongs grants, whereas one ahead mostly ends them early.
	maxForwardStep, maxBackwardStep = 5 * time.Second, 2 * time.Second

	// baselineTimeout is how long a replica without a baseline waits for those of
	// the other voters, from the first reply, before it trusts the witnesses alone.
	baselineTimeout = 200 * time.Millisecond
)

// baseline is the time that follows from earlier decision intervals and the timebases alone.
// An estimate only narrows it, so the steps that it admits do not accumulate.
type baseline struct {
	isSet    bool
	interval model.Interval
	reading  Reading
}

// getInterval accepts a now that precedes b.reading, as that of a poll that waited in a queue.
func (b baseline) getInterval(now Reading) model.Interval {
	return b.interval.Advance(now.MinElapsedSince(b.reading)-b.reading.MaxElapsedSince(now), now.MaxElapsedSince(b.reading))
}

// checkStep returns nil if interval is within the step limits of b.
func (b baseline) checkStep(interval model.Interval, now Reading) *apierror.Error {
	switch expected := b.getInterval(now); {
	case interval.Latest < expected.Earliest.Add(-maxBackwardStep):
		return errSteppedBack
	case interval.Earliest > expected.Latest.Add(maxForwardStep):
		return errSteppedForward
	default:
		return nil
	}
}

// checkContinuity rejects a local interval that stepped away from the baseline. A freeze leaves
// the baseline behind, so another voter's replaces it if that admits the interval. Other
// voters' witnesses confirm nothing, because they may have stepped together with this one.
func (t *Tracker) checkContinuity(interval model.Interval, now Reading) *apierror.Error {
	if !t.baseline.isSet {
		return nil
	}
	err := t.baseline.checkStep(interval, now)
	if err == nil {
		return nil
	}
	for index := range t.remotes {
		other := t.remotes[index].baseline
		if other.isSet && now.MaxElapsedSince(other.reading) < evidence.Lifetime && other.checkStep(interval, now) == nil {
			t.baseline = other
			return nil
		}
	}
	if t.acceptedTime != 0 && interval.Overlaps(evidence.GetAcceptedInterval(t.acceptedTime)) {
		t.baseline = baseline{isSet: true, interval: interval, reading: now}
		return nil
	}
	return err
}

// GetTimeAfterForwardStep returns the local witness's latest time, or false unless it was rejected for being too far ahead.
func (t *Tracker) GetTimeAfterForwardStep() (model.Time, bool) {
	return model.Time(t.lastAnswer.GetLatestUnixNanos()), t.localError == errSteppedForward
}

// ObserveReplacement retains the baseline in a heartbeat of node if it admits the local witness's forward step. A frozen
// machine gets no lease reply until it has rejoined, and by then every voter with a correct baseline may have rebooted.
func (t *Tracker) ObserveReplacement(node string, message *wire.Baseline, now Reading) {
	if t.localError != errSteppedForward {
		t.replacement = baseline{}
		return
	}
	if origin := t.findSource(node); origin == nil || !origin.isVoter || message == nil {
		return
	}
	// The candidate is behind by the transit time, which the step limit admits.
	candidate := baseline{isSet: true, interval: decodeBaseline(message), reading: now}
	if candidate.checkStep(getSignedInterval(t.lastAnswer), now) == nil {
		t.replacement = candidate
	}
}

// AdoptReplacement makes the result of ObserveReplacement the baseline, if there is one.
func (t *Tracker) AdoptReplacement() {
	if t.replacement.isSet && t.localError == errSteppedForward {
		t.baseline = t.replacement
	}
	t.replacement = baseline{}
}

// SetAcceptedTime sets the time that an operator last accepted; 0 if none has.
func (t *Tracker) SetAcceptedTime(acceptedTime model.Time) { t.acceptedTime = acceptedTime }

// narrowBaseline intersects the baseline with a valid estimate. After an admitted step the two
// are disjoint, until the drift bound has widened the baseline by the size of the step.
func (t *Tracker) narrowBaseline(hull model.Interval, now Reading) {
	if t.baseline.isSet {
		expected := t.baseline.getInterval(now)
		// An inherited interval of negative width encloses the true one. If it stayed, each inheritance would add a round trip to it.
		if expected.GetWidth() < 0 {
			expected = model.Interval{Earliest: expected.Latest, Latest: expected.Earliest}
		}
		if !hull.Overlaps(expected) {
			return
		}
		hull = model.Interval{Earliest: max(hull.Earliest, expected.Earliest), Latest: min(hull.Latest, expected.Latest)}
	}
	t.baseline = baseline{isSet: true, interval: hull, reading: now}
}

// isAwaitingBaseline reports whether a voter that has not replied yet may still provide a baseline.
func (t *Tracker) isAwaitingBaseline(now Reading) bool {
	if t.baseline.isSet || now.MaxElapsedSince(t.firstReplyAt) >= baselineTimeout {
		return false
	}
	for index := range t.remotes {
		if t.remotes[index].isVoter && !t.remotes[index].hasReplied {
			return true
		}
	}
	return false
}

// GetBaseline returns the baseline for a lease reply, or nil. A replica that refuses has one too.
func (t *Tracker) GetBaseline(now Reading) *wire.Baseline {
	if !t.baseline.isSet {
		return nil
	}
	return encodeBaseline(t.baseline.getInterval(now))
}

// ObserveBaseline records the baseline in node's reply to the lease round sent at roundSentAt.
// A replica without one inherits it, so that a reboot forgets no step. Two voters can have been frozen,
// so it needs quorumSize baselines to choose from, unless it has seen a step itself.
func (t *Tracker) ObserveBaseline(node string, message *wire.Baseline, roundSentAt, now Reading) {
	origin, roundTrip := t.findSource(node), now.MaxElapsedSince(roundSentAt)
	if origin == nil || !origin.isVoter || origin == &t.local || message == nil || roundTrip >= evidence.Lifetime {
		return
	}
	// The unknown transit time narrows the interval, even to a negative width. If it
	// widened it, replicas that copy each other's baselines could drift without limit.
	origin.baseline = baseline{isSet: true, interval: decodeBaseline(message).Advance(roundTrip, 0), reading: now}
	if t.baseline.isSet || !t.wasRefusingStep && t.countRemoteBaselines() < quorumSize {
		return
	}
	t.baseline = origin.baseline
	if t.localError == nil {
		if err := t.checkContinuity(t.local.latest.advanceTo(now).getInterval(), now); err != nil {
			t.local.latest, t.localError = sample{}, err
		}
	}
}

func (t *Tracker) countRemoteBaselines() (count int) {
	for index := range t.remotes {
		if t.remotes[index].baseline.isSet {
			count++
		}
	}
	return count
}

// GetSavedBaseline returns the baseline for TrackerConfig.SavedBaseline of the next process, or nil. It must not be modified.
func (t *Tracker) GetSavedBaseline() *wire.SavedBaseline { return t.savedBaseline }

// loadBaseline continues the previous process's baseline on both timebases, if the witness has run since.
func (t *Tracker) loadBaseline(answer sample) {
	saved := t.config.SavedBaseline
	t.config.SavedBaseline = nil
	if saved.GetBaseline() == nil || saved.GetBootId() != answer.observation.GetBootId() {
		return
	}
	savedAt := Reading{Host: time.Duration(saved.GetHostNanos()), Counter: time.Duration(saved.GetCounterNanos())}
	now := Reading{Host: answer.reading.Host, Counter: time.Duration(answer.observation.GetCounterNanos())}
	maxElapsed := model.AddSaturating(now.MaxElapsedSince(savedAt), answer.maxAge)
	interval := decodeBaseline(saved.GetBaseline()).Advance(now.MinElapsedSince(savedAt), maxElapsed)
	t.baseline = baseline{isSet: true, interval: interval, reading: answer.reading}
}

// saveBaseline ties the baseline to the timebases in answer.
func (t *Tracker) saveBaseline(answer sample, isRefusingStep bool) {
	if t.baseline.isSet {
		t.savedBaseline = &wire.SavedBaseline{
			BootId: answer.observation.GetBootId(), CounterNanos: answer.observation.GetCounterNanos(), HostNanos: int64(answer.reading.Host),
			Baseline: encodeBaseline(t.baseline.getInterval(answer.reading).Advance(-answer.maxAge, 0)), RefusingStep: isRefusingStep,
		}
	}
}

func encodeBaseline(interval model.Interval) *wire.Baseline {
	return &wire.Baseline{EarliestUnixNanos: int64(interval.Earliest), LatestUnixNanos: int64(interval.Latest)}
}

func decodeBaseline(message *wire.Baseline) model.Interval {
	return model.Interval{Earliest: model.Time(message.GetEarliestUnixNanos()), Latest: model.Time(message.GetLatestUnixNanos())}
}
