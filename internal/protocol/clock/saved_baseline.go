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
}

// GetSavedBaseline returns the baseline for TrackerConfig.SavedBaseline of the next process, or nil.
// It is tied to the page's counter, which runs even if the witness signs nothing.
func (t *Tracker) GetSavedBaseline(boot WitnessBoot, now Reading) *wire.SavedBaseline {
	if !t.baseline.isSet || t.local.isProvisional || boot.ID == 0 {
		return nil
	}
	return &wire.SavedBaseline{
		BootId: boot.ID, CounterNanos: int64(now.Counter - boot.CounterOffset), HostNanos: int64(now.Host),
		Baseline: t.GetBaseline(now), RefusingStep: t.refusal.isActive, CoveringStep: t.isCoveringStep,
	}
}

// LoadBaseline continues the previous process's baseline on both timebases, if the witness has run since.
func (t *Tracker) LoadBaseline(boot WitnessBoot) {
	saved := t.config.SavedBaseline
	if !t.baseline.isSet && saved.GetBaseline() != nil && saved.GetBootId() == boot.ID {
		savedAt := Reading{Host: time.Duration(saved.GetHostNanos()), Counter: time.Duration(saved.GetCounterNanos()) + boot.CounterOffset}
		t.baseline = newBaseline(decodeBaseline(saved.GetBaseline()), savedAt)
	}
}
