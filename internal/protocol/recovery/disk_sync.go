package recovery

import (
	"cmp"
	"slices"

	"polaris.example/grantd/internal/wire"
)

// A majority that has Raft IDs can serve after an operator's confirmation. A voter that has retired its ID
// needs the disks of the others instead. So a coordinator and a fenced voter first have them sync.

// syncRound is one request for a sync of every voter's disk. It ends with the first tick that does not need it.
type syncRound struct {
	// sequence is that of its first probes, or 0.
	sequence uint64
	isNeeded bool
}

// hasSynced starts or continues the round, and reports whether the sender of status has completed it.
func (m *Machine) hasSynced(status *wire.RecoveryStatus) bool {
	m.syncRound = syncRound{sequence: cmp.Or(m.syncRound.sequence, m.sequence), isNeeded: true}
	return status.Sequence >= m.syncRound.sequence && !status.SyncPending
}

func (m *Machine) haveAllSynced(statuses []*wire.RecoveryStatus) bool {
	return statuses != nil && !slices.ContainsFunc(statuses, func(status *wire.RecoveryStatus) bool { return !m.hasSynced(status) })
}

// verifySyncs reports whether the disks permit a cold start attempt.
func (m *Machine) verifySyncs(statuses []*wire.RecoveryStatus) bool {
	return !hasWorkingQuorum(statuses) || m.haveAllSynced(statuses)
}

// takeSyncRequest returns the request for the probes of this tick.
func (m *Machine) takeSyncRequest() uint64 {
	if !m.syncRound.isNeeded {
		m.syncRound = syncRound{}
		return 0
	}
	m.syncRound.isNeeded = false
	return m.incarnation ^ m.syncRound.sequence
}

// advanceSync starts one sync for the request of node, and reports whether it is complete.
func (m *Machine) advanceSync(local Local, node string, request uint64) bool {
	if request == m.syncRequests[node] {
		return !local.IsSyncPending
	}
	if !local.Busy {
		m.syncRequests[node] = request
		m.effects.SyncDisk()
	}
	return false
}
