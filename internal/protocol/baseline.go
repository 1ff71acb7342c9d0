package protocol

import (
	"fmt"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/evidence"
	"polaris.example/grantd/internal/protocol/clock"
)

// tickBaseline saves the baseline periodically, and at once after a restart of the witness has invalidated the saved one.
func (n *Node) tickBaseline() {
	boot := n.environment.GetWitnessBoot()
	n.tracker.LoadBaseline(boot)
	n.tracker.LoadLowerBound(n.environment.ReadClocks())
	n.tracker.Tick(n.environment.ReadClocks())
	if n.tick%compactionInterval == 0 || n.baselineBootID != 0 && boot.ID != n.baselineBootID {
		n.startBaselineSave(boot)
	}
}

// startBaselineSave stores the clock's baseline, so that a restart of all replicas forgets no step of the witnesses.
func (n *Node) startBaselineSave(boot clock.WitnessBoot) {
	saved := n.tracker.GetSavedBaseline(boot, n.environment.ReadClocks())
	if saved == nil && n.tick%compactionInterval == 0 {
		// The floor is a stored lower bound too, unless a clock outage has stopped it.
		saved = n.tracker.RenewSavedLowerBound(n.summary.Floor.Add(evidence.Lifetime), n.environment.ReadClocks())
	}
	if saved == nil || n.isSavingBaseline {
		return
	}
	saved.FreezeDetected = n.hasFrozen
	n.tracker.RecordSave(saved)
	n.isSavingBaseline = true
	if saved.BootId == boot.ID {
		n.baselineBootID = boot.ID
	}
	n.environment.Run(func() func() {
		err := n.disk.SaveBaseline(saved)
		return func() {
			n.isSavingBaseline = false
			if err != nil {
				n.environment.Halt(fmt.Errorf("save the clock's baseline: %w", err))
			}
		}
	})
}

// GetTimeLowerBound returns a time that has passed. Unlike the floor, it advances during a clock outage. Any thread may call it.
func (n *Node) GetTimeLowerBound() model.Time { return model.Time(n.timeLowerBound.Load()) }

func (n *Node) publishTimeLowerBound() {
	n.timeLowerBound.Store(int64(max(n.summary.Floor, n.tracker.AdvanceLowerBound(n.environment.ReadClocks()))))
}

// expireWitnessAnswer counts ticks, so that a pause of the replica ends no step that the witness still shows.
func (n *Node) expireWitnessAnswer() {
	if n.tick-n.polledAt >= clock.Ticks(evidence.Lifetime/TickInterval) {
		n.tracker.ExpireAnswer()
		n.updateWitnessAhead()
	}
}

func (n *Node) updateWitnessAhead() {
	_, isAhead := n.tracker.GetTimeAfterForwardStep()
	n.links.SetWitnessAhead(isAhead, n.sentRound)
	n.updateStepRecoverySubject()
}
