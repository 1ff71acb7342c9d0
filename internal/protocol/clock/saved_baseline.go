package clock

import (
	"time"

	"polaris.example/grantd/internal/wire"
)

// WitnessBoot is the boot of the witness whose page is attached. The zero value means that none is.
type WitnessBoot struct {
	ID uint64
	// CounterOffset is Reading.Counter less the counter in the page.
	CounterOffset time.Duration
	// PreviousID and PreviousCounterOffset are the same for the boot before, if a replica process outlived that. Otherwise PreviousID is 0.
	PreviousID            uint64
	PreviousCounterOffset time.Duration
}

// GetSavedBaseline returns the baseline for TrackerConfig.SavedBaseline of the next process, or nil.
// It is tied to the page's counter, which runs even if the witness signs nothing.
func (t *Tracker) GetSavedBaseline(boot WitnessBoot, now Reading) *wire.SavedBaseline {
	if !t.baseline.isSet || t.local.isProvisional || boot.ID == 0 {
		return nil
	}
	saved := &wire.SavedBaseline{
		BootId: boot.ID, CounterNanos: int64(now.Counter - boot.CounterOffset), HostNanos: int64(now.Host),
		Baseline: t.GetBaseline(now), RefusingStep: t.refusal.isActive, CoveringStep: t.isCoveringStep,
		MinStepOffsetNanos: int64(t.commonStep.lower), MaxStepOffsetNanos: int64(t.commonStep.upper),
	}
	if t.freeze.state == freezeDetected && t.freeze.suspected.isSet {
		saved.SuspectedBaseline = encodeBaseline(t.freeze.suspected.getInterval(now))
	}
	// The quorum interval exposes a falseticker, so the next process need not wait for a baseline.
	if t.hasIsolatedStep {
		saved.RefusingStep, saved.CoveringStep = false, false
	}
	return saved
}

// ObservePeerStep records that the witness of another node has stepped ahead, which can stop its lease replies.
func (t *Tracker) ObservePeerStep() { t.hasIsolatedStep = false }

// updateIsolatedStep keeps its result while too few voters reply, as during a loss of power.
func (t *Tracker) updateIsolatedStep(now Reading) {
	if !t.refusal.isActive && !t.isCoveringStep {
		t.hasIsolatedStep = false
		return
	}
	expected := t.baseline.getInterval(now)
	confirmsBaseline := func(voter *source) bool {
		latest := voter.latest.advanceTo(now)
		return voter.hasEvidence && !voter.hasStep && latest.isLive() && latest.getInterval().Overlaps(expected)
	}
	if t.countVoters(confirmsBaseline) >= quorumSize {
		t.hasIsolatedStep = true
	} else if t.countVoters(func(voter *source) bool { return !voter.hasEvidence || voter.hasStep }) >= maxFalsetickerCount {
		t.hasIsolatedStep = false
	}
}

// LoadBaseline continues the previous process's baseline on both timebases, if the witness or that process has run since.
func (t *Tracker) LoadBaseline(boot WitnessBoot) {
	saved := t.config.SavedBaseline
	if saved.GetBootId() == boot.PreviousID {
		boot = WitnessBoot{ID: boot.PreviousID, CounterOffset: boot.PreviousCounterOffset}
	}
	if !t.baseline.isSet && saved.GetBaseline() != nil && saved.GetBootId() == boot.ID {
		savedAt := Reading{Host: time.Duration(saved.GetHostNanos()), Counter: time.Duration(saved.GetCounterNanos()) + boot.CounterOffset}
		t.baseline = newBaseline(decodeBaseline(saved.GetBaseline()), savedAt)
		t.backwardStep = decodeBackwardStep(saved.GetBaseline().GetBackwardStep(), savedAt)
		if suspected := saved.GetSuspectedBaseline(); suspected != nil {
			t.freeze.suspected, t.freeze.changedAt = newBaseline(decodeBaseline(suspected), savedAt), savedAt
		}
	}
}
