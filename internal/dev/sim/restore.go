package sim

import (
	"slices"
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/recovery"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/storage/memorykv"
)

const (
	// savedMarkInterval is how far a saved mark lags, unless it is beyond restore.
	savedMarkInterval = 250 * time.Millisecond
	// shortFloorAge makes holds of a cold start frequent.
	shortFloorAge    = time.Second
	operatorInterval = 500 * time.Millisecond
)

// savedMark is a machine's mark file.
type savedMark struct {
	recovery.SavedMark
	savedAt time.Duration
}

func (m *machine) saveMark(mark []byte, commit model.LogPosition) {
	if c := m.cluster; c.options.MarkBeyondRestore || c.now-m.savedMark.savedAt >= savedMarkInterval {
		m.savedMark = savedMark{recovery.SavedMark{Mark: mark, Commit: commit, IsLatest: c.options.MarkBeyondRestore}, c.now}
	}
}

// snapshot is a copy of all of a machine's storage.
type snapshot struct {
	volume    *memorykv.Volume
	savedMark savedMark
}

func (m *machine) takeSnapshot() snapshot { return snapshot{m.volume.Clone(), m.savedMark} }

// restoreSnapshot reboots the machine with the data directory of source, and with its saved mark if isWhole is true.
func (m *machine) restoreSnapshot(source snapshot, isWhole bool) {
	if m.replaceDisk(source.volume); isWhole {
		m.savedMark = source.savedMark
	}
	m.bootMachine()
}

// distrustsReboots reports whether three reboots at once can need an operator within one run.
func (c *cluster) distrustsReboots() bool {
	return c.options.MaxFloorAge != 0 || c.options.MayRestoreSnapshots && !c.options.MarkBeyondRestore
}

// runOperator confirms the disks whenever that is true. It ignores a blocked cold start that neither
// distrustsReboots nor an unfinished replacement explains, so that one fails the run.
func (c *cluster) runOperator() {
	c.scheduleEvent(operatorInterval, c.runOperator)
	isReplacement := func(m *machine) bool { return m.process != nil && m.process.disk.GetMetadata().AwaitsSwap }
	if c.hasRestoredMajority || !c.distrustsReboots() && !slices.ContainsFunc(c.machines[:c.options.VoterCount], isReplacement) {
		return
	}
	for _, m := range c.machines[:c.options.VoterCount] {
		// A fenced voter must return without an operator once the faults end.
		if p, status := m.process, m.getStatus(); status.GetDisksUnverified() && status.Phase == recovery.PhaseColdStart && !p.paused {
			p.postEvent(func() { _ = p.node.ConfirmDisks(newCaller(status.RecoverySubject)) }) // The next round repeats it.
		}
	}
}

// restoreMajority copies the storage of at least three members, and later reboots them with those copies, which is outside the
// model. The cluster must notice and wait, so the history stays correct when the current disks are attached again.
func restoreMajority(m *machine, isWhole bool) func() {
	c := m.cluster
	if isWhole && (!c.distrustsReboots() || c.options.MarkBeyondRestore) {
		return nil
	}
	var targets []*machine
	var snapshots []snapshot
	var syncCounts []uint64
	targetCount := maxFaultyCount + 1
	if c.options.VoterCount == model.MaxVoterCount {
		// Two of the targets can be standbys.
		targetCount += maxFaultyCount
	}
	for _, index := range c.random.Perm(c.options.VoterCount)[:targetCount] {
		target := c.machines[index]
		// A disk from within the first boot has no floor to be old by.
		if !target.isReady() || target.getStatus().CommitIndex < firstBootIndex {
			return nil
		}
		targets, snapshots = append(targets, target), append(snapshots, target.takeSnapshot())
		syncCounts = append(syncCounts, storage.GetSyncCount(target.process.disk.GetMetadata().Token))
	}
	restore := func() {
		for index, target := range targets {
			if !slices.Contains(c.machines, target) || recovery.GetMarkedSyncCount(target.savedMark.Mark) <= syncCounts[index] {
				return
			}
		}
		if len(c.staleMachines) == 0 && !slices.ContainsFunc(c.machines, hasLostDisk) {
			c.swapDisksTemporarily(targets, snapshots, isWhole)
		}
	}
	return func() { c.scheduleFaultStep(shortFloorAge+100*time.Millisecond, restore) }
}

func (c *cluster) swapDisksTemporarily(targets []*machine, snapshots []snapshot, isWhole bool) {
	if isWhole {
		c.recordEvent("path: three machines restored")
	} else {
		c.recordEvent("path: three disks restored")
	}
	swapDisks := func() {
		c.hasRestoredMajority = !c.hasRestoredMajority
		for index, target := range targets {
			target.killProcess()
			previous := target.takeSnapshot()
			target.restoreSnapshot(snapshots[index], isWhole)
			snapshots[index] = previous
		}
	}
	swapDisks()
	c.scheduleFaultStep(c.drawDuration(time.Second, maxFaultDuration), swapDisks)
}
