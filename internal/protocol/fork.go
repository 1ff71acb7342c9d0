package protocol

import (
	"polaris.example/grantd/internal/protocol/localdisk"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/wire"
)

// No fault of the model lets two nodes apply different entries at one index. If they do, neither can tell which
// history has the acknowledged writes. Both mark their disks as old and tell the other voters, so that the cluster
// stops until an operator accepts the data loss.

// forkState is what a node knows of a fork of the log. A new Raft ID resets it.
type forkState struct {
	// point has this node's hash at an index where a voter has another; nil without a fork.
	point *wire.Progress
	// raftID is the ID under which this node applied that entry.
	raftID uint64
	// isPending is true until the disk is marked as old.
	isPending bool
}

// getAppliedHash returns 0 if index is not applied, or no longer in the log.
func (d *recoveryDriver) getAppliedHash(index uint64) uint64 {
	if index == d.node.summary.Index {
		return localdisk.TruncateHash(d.node.summary.Hash)
	}
	if index < d.node.summary.Index && !d.diskWork.IsActing() {
		if hash, isRetained := d.disk.GetHash(index); isRetained {
			return localdisk.TruncateHash(hash)
		}
	}
	return 0
}

// detectFork reports whether the sender of envelope has applied another history than this member.
func (m *raftMember) detectFork(from string, envelope *wire.Envelope) bool {
	progress := getProgress(envelope)
	if progress.GetAppliedHash() == 0 {
		return false
	}
	localHash := m.node.driver.getAppliedHash(progress.AppliedIndex)
	if localHash == 0 || localHash == progress.AppliedHash {
		return false
	}
	// A sender outside the membership has a history that a cold start abandoned.
	other := membership.FindMember(m.Membership, envelope.FromRaftId)
	if other == nil {
		return true
	}
	if other.Role == wire.Member_LEARNER {
		// It has acknowledged nothing, so only it must give up its history.
		point := &wire.Progress{AppliedIndex: progress.AppliedIndex, AppliedHash: localHash}
		m.sendTo(from, other.RaftId, &wire.Envelope{Body: &wire.Envelope_Progress{Progress: point}})
		return true
	}
	m.recordFork(from, progress.AppliedIndex)
	return true
}

// recordFork stops this member, because the voter peer has applied another entry at index.
func (m *raftMember) recordFork(peer string, index uint64) {
	m.node.logger.Error("a voter has applied another history", "peer", peer, "index", index)
	point := &wire.Progress{AppliedIndex: index, AppliedHash: m.node.driver.getAppliedHash(index)}
	m.node.driver.fork = forkState{point: point, raftID: m.RaftID, isPending: true}
	m.leases.ReturnLeases()
}

// announceFork repeats this node's hash, so that every voter of the other history stops too.
func (d *recoveryDriver) announceFork() {
	if d.fork.point == nil {
		return
	}
	for _, member := range d.node.summary.Membership.GetMembers() {
		if member.Node != d.node.config.Node {
			body := &wire.Envelope_Progress{Progress: d.fork.point}
			d.node.queueEnvelope(member.Node, &wire.Envelope{FromRaftId: d.fork.raftID, ToRaftId: member.RaftId, Body: body})
		}
	}
}
