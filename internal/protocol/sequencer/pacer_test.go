package sequencer

import (
	"testing"

	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/wire"
)

func TestStallBarelyRaisesTheBaseDelay(t *testing.T) {
	const idleDelay clock.Ticks = 3
	p := newPacer()
	for range 400 {
		p.updateBaseDelay(pacedEntry{}, idleDelay)
	}
	for range 20 {
		p.updateBaseDelay(pacedEntry{totalWeight: minWindowWeight}, 2*maxBaseDelay)
	}
	if p.baseDelay > float64(idleDelay+1) {
		t.Errorf("base delay = %.1f ticks after a stall, expected at most %d", p.baseDelay, idleDelay+1)
	}
}

func TestFastEntryWithAQueueLowersTheBaseDelay(t *testing.T) {
	const loadedDelay clock.Ticks = 4
	p := newPacer()
	p.updateBaseDelay(pacedEntry{}, maxBaseDelay)
	for range 40 {
		p.updateBaseDelay(pacedEntry{totalWeight: initialWindowWeight}, loadedDelay)
	}
	if p.baseDelay > float64(loadedDelay+1) {
		t.Errorf("base delay = %.1f ticks, expected at most %d", p.baseDelay, loadedDelay+1)
	}
}

func TestWindowGrowsIfEachEntryIsAppliedBeforeTheNext(t *testing.T) {
	s := New(estimateNoSteps)
	s.AdmitProposal(newProposal("loader", 1, grantWrite, 30_000))
	for index := uint64(1); index <= 20; index++ {
		now := clock.Ticks(index)
		s.FillEntry(now, &wire.LogEntry{Clock: &wire.ClockRecord{}}, true)
		s.ObserveAppended(now, index)
		s.ObserveProgress(now, index, nil)
	}
	if expected := minEntriesPerWindow * maxEntryWeight; int(s.pacer.window) < expected {
		t.Errorf("window = %.0f, expected at least %d", s.pacer.window, expected)
	}
}
