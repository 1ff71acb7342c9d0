package clock

import (
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/evidence"
)

const (
	// acceptanceLifetime is how long an accepted time is in force, from before the leader appended it.
	acceptanceLifetime = 3 * time.Second
	// maxProbeAge is how much of an entry's measured age may precede its append.
	maxProbeAge = 500 * time.Millisecond
)

// AcceptTime admits witnesses near a time that an admin has accepted, in a log entry that did not exist at appendedAfter.
// The first valid estimate near that time replaces the baseline. Without one the acceptance expires, and has changed nothing.
func (t *Tracker) AcceptTime(acceptedTime model.Time, appendedAfter, now Reading) {
	accepted := evidence.GetAcceptedInterval(acceptedTime)
	t.acceptance = newBaseline(accepted.Advance(-min(now.MinElapsedSince(appendedAfter), maxProbeAge), 0), appendedAfter)
}

func (t *Tracker) isAccepted(interval model.Interval, now Reading) bool {
	accepted := t.acceptance
	return accepted.isSet && now.MaxElapsedSince(accepted.reading) < acceptanceLifetime && interval.Overlaps(accepted.getInterval(now)) &&
		!t.HasUnconfirmedStep(now)
}

// appliedAcceptance is when an accepted time last replaced the baseline. The zero value means that none has.
type appliedAcceptance struct {
	isSet     bool
	appliedAt Reading
}

// isSpreading reports whether the other voters' replies can still predate the acceptance.
// After a step back, their baselines and steps would restore the previous time.
func (a appliedAcceptance) isSpreading(now Reading) bool {
	return a.isSet && now.MaxElapsedSince(a.appliedAt) < acceptanceLifetime+evidence.Lifetime
}

// GetWitnessInterval returns the time of the local witness, even if that is refused, or false if it has no recent answer.
func (t *Tracker) GetWitnessInterval(now Reading) (model.Interval, bool) {
	interval := newBaseline(getSignedInterval(t.lastAnswer), t.answeredAt).getInterval(now)
	return interval, t.lastAnswer != nil && now.MaxElapsedSince(t.answeredAt) < evidence.Lifetime
}

// HasUnconfirmedStep reports whether the local witness has stepped ahead as after the resume of
// memory images of most voters. Those would lack later revokes, so no accepted time admits it before ConfirmStep.
func (t *Tracker) HasUnconfirmedStep(now Reading) bool {
	interval, isRecent := t.GetWitnessInterval(now)
	expected := t.baseline.getInterval(now)
	isRefused := t.baseline.isSet && (t.refusal.isActive || checkStep(interval, expected) != nil)
	isConfirmed := t.confirmedStep.isSet && interval.Overlaps(t.confirmedStep.getInterval(now))
	return isRecent && isRefused && !isConfirmed && interval.Earliest.Sub(expected.Earliest) > max(maxForwardStep, t.config.MinImageAge)
}

// ConfirmStep records an operator's statement that no machine has resumed from a memory image. It covers no later step.
func (t *Tracker) ConfirmStep(now Reading) {
	if interval, _ := t.GetWitnessInterval(now); t.HasUnconfirmedStep(now) {
		t.confirmedStep = newBaseline(interval.Advance(-minCorrection, minCorrection), now)
	}
}
