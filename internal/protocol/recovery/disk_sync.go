package recovery

import (
	"cmp"
	"slices"

	"polaris.example/grantd/internal/wire"
)

// A majority that has Raft IDs can serve after an operator's confirmation. Once it has retired them, it needs all five disks.
// So the coordinator first has every voter sync its disk.

// verifySyncs requests those syncs if they are needed, and reports whether an attempt may start.
func (m *Machine) verifySyncs(statuses []*wire.RecoveryStatus) bool {
	currentCount := 0
	for _, status := range statuses {
		if status.Current {
			currentCount++
		}
	}
	if currentCount <= len(statuses)/2 {
		return true
	}
	state := &m.coordinator
	state.syncSequence = cmp.Or(state.syncSequence, m.sequence)
	isPending := func(status *wire.RecoveryStatus) bool {
		return status.Sequence < state.syncSequence || status.SyncPending
	}
	return !slices.ContainsFunc(statuses, isPending)
}

// advanceSync starts one sync for request, and reports whether it is complete.
func (m *Machine) advanceSync(local Local, request uint64) bool {
	if request == m.syncRequest {
		return !local.IsSyncPending
	}
	if !local.Busy {
		m.syncRequest = request
		m.effects.SyncDisk()
	}
	return false
}
