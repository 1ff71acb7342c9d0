package protocol

import (
	"fmt"

	"polaris.example/grantd/internal/model/evidence"
	"polaris.example/grantd/internal/protocol/clock"
)

// tickBaseline saves the baseline periodically, and at once after a change of hasFrozen or a restart of the witness.
func (k *timekeeper) tickBaseline(tick clock.Ticks) {
	boot := k.environment.GetWitnessBoot()
	k.tracker.LoadBaseline(boot)
	k.tracker.Tick(k.environment.ReadClocks())
	if tick%compactionInterval == 0 || k.hasFrozen != k.hasSavedFreeze || k.baselineBootID != 0 && boot.ID != k.baselineBootID {
		k.startBaselineSave(boot)
	}
}

// startBaselineSave stores the clock's baseline, so that a restart of all replicas forgets no step of the witnesses.
func (k *timekeeper) startBaselineSave(boot clock.WitnessBoot) {
	saved := k.tracker.GetSavedBaseline(boot, k.environment.ReadClocks())
	if saved == nil || k.isSavingBaseline {
		return
	}
	saved.FreezeDetected = k.hasFrozen
	k.isSavingBaseline, k.hasSavedFreeze = true, k.hasFrozen
	if saved.BootId == boot.ID {
		k.baselineBootID = boot.ID
	}
	k.environment.Run(func() func() {
		err := k.disk.SaveBaseline(saved)
		return func() {
			k.isSavingBaseline = false
			if err != nil {
				k.environment.Halt(fmt.Errorf("save the clock's baseline: %w", err))
			}
		}
	})
}

// publishTimeBounds raises the upper bound by the lifetime of an observation, so that it still holds when a caller reads it.
func (k *timekeeper) publishTimeBounds() {
	bounds, previous := k.tracker.GetTimeBounds(k.environment.ReadClocks()), k.timeBounds.Load()
	bounds.Latest = max(bounds.Latest, k.floor).Add(evidence.Lifetime)
	if previous == nil || bounds.IsConfirmed != previous.IsConfirmed ||
		max(bounds.Earliest.Sub(previous.Earliest).Abs(), bounds.Latest.Sub(previous.Latest).Abs()) > TickInterval {
		k.timeBounds.Store(new(bounds))
	}
}

// expireWitnessAnswer counts ticks, so that a pause of the replica ends no step that the witness still shows.
func (k *timekeeper) expireWitnessAnswer(tick clock.Ticks, sentRound uint64) {
	if tick-k.polledAt >= clock.Ticks(evidence.Lifetime/TickInterval) {
		k.tracker.ExpireAnswer()
		k.updateWitnessAhead(sentRound)
	}
}

func (k *timekeeper) updateWitnessAhead(sentRound uint64) {
	_, isAhead := k.tracker.GetTimeAfterForwardStep()
	k.links.SetWitnessAhead(isAhead, sentRound)
	k.updateStepRecoverySubject()
}
