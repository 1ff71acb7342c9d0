package clock

import (
	"cmp"
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/evidence"
)

const (
	// maxForwardStep and maxBackwardStep are how far a witness may be from the baseline. They admit
	// a leap second, a corrected clock and a short freeze of every machine. The backward limit is
	// lower because a wrong step back prolongs grants, whereas one ahead mostly ends them early.
	maxForwardStep, maxBackwardStep = 5 * time.Second, 2 * time.Second

	// minCorrection is the least step of a refused witness after which it is judged anew.
	minCorrection = maxBackwardStep / 2
)

// stepRefusal is the state of a local witness that has stepped beyond the limits.
type stepRefusal struct {
	isActive bool
	// witnessTime is the last refused interval. A new process has none.
	witnessTime baseline
}

// checkStep returns nil if interval is within the step limits of expected.
func checkStep(interval, expected model.Interval) *apierror.Error {
	switch {
	case interval.Latest < expected.Earliest.Add(-maxBackwardStep):
		return errSteppedBack
	case interval.Earliest > expected.Latest.Add(maxForwardStep):
		return errSteppedForward
	default:
		return nil
	}
}

// checkCorrection returns nil if a refused step has been undone. The drift
// bound widens the baseline expected until it reaches any step, which is no correction.
func (r stepRefusal) checkCorrection(interval, expected model.Interval, now Reading) *apierror.Error {
	center := expected.Earliest.Add(expected.GetWidth() / 2)
	offset := getOffset(interval, model.Interval{Earliest: center, Latest: center})
	switch {
	case !r.isActive,
		r.witnessTime.isSet && getOffset(interval, r.witnessTime.getInterval(now)).Abs() > minCorrection,
		!r.witnessTime.isSet && offset.Abs() < minCorrection,
		checkStep(interval, model.Interval{Earliest: expected.Latest, Latest: expected.Earliest}) == nil:
		return nil
	case offset > 0:
		return errSteppedForward
	default:
		return errSteppedBack
	}
}

// checkContinuity rejects a local interval that stepped away from the baseline. Other
// voters' witnesses confirm nothing, because they may have stepped together with this one.
func (t *Tracker) checkContinuity(interval model.Interval, now Reading) *apierror.Error {
	if !t.baseline.isSet || t.isAccepted(interval, now) {
		return nil
	}
	t.followVoters(interval, now)
	expected := t.baseline.getInterval(now)
	err := cmp.Or(checkStep(interval, expected), t.refusal.checkCorrection(interval, expected, now))
	t.refusal = stepRefusal{isActive: err != nil, witnessTime: newBaseline(interval, now)}
	if err == nil {
		t.confirmedStep = baseline{}
	}
	return err
}

// IsRefusingStep reports whether the local witness contradicted the baseline when it last answered.
func (t *Tracker) IsRefusingStep() bool { return t.refusal.isActive }

// GetTimeAfterForwardStep returns the local witness's latest time, or false unless it was rejected for being too far ahead.
func (t *Tracker) GetTimeAfterForwardStep() (model.Time, bool) {
	return model.Time(t.lastAnswer.GetLatestUnixNanos()), t.localError == errSteppedForward
}

// ExpireAnswer records that the local witness has not answered for the lifetime of an observation, so that it shows no step any more.
func (t *Tracker) ExpireAnswer() {
	if t.localError == errSteppedForward || t.localError == errSteppedBack {
		t.localError = evidence.ErrStale
	}
}
