package protocol

import (
	"cmp"
	"encoding/binary"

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

func truncateHash(hash [32]byte) uint64 { return binary.BigEndian.Uint64(hash[:]) }

// getAppliedHash returns 0 if index is not applied, or no longer in the log.
func (n *Node) getAppliedHash(index uint64) uint64 {
	if index == n.summary.Index {
		return truncateHash(n.summary.Hash)
	}
	if index < n.summary.Index && !n.diskWork.acting {
		if hash, isRetained := n.disk.GetHash(index); isRetained {
			return truncateHash(hash)
		}
	}
	return 0
}

// detectFork reports whether the sender of envelope has applied another history than this member.
func (m *raftMember) detectFork(from string, envelope *wire.Envelope) bool {
	progress := cmp.Or(envelope.GetProgress(), envelope.GetLeaseRequest().GetProgress(), envelope.GetLeaseReply().GetProgress())
	if progress.GetAppliedHash() == 0 {
		return false
	}
	localHash := m.node.getAppliedHash(progress.AppliedIndex)
	if localHash == 0 || localHash == progress.AppliedHash {
		return false
	}
	// A sender outside the membership has a history that a cold start abandoned.
	other := membership.FindMember(m.membership, envelope.FromRaftId)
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
	point := &wire.Progress{AppliedIndex: index, AppliedHash: m.node.getAppliedHash(index)}
	m.node.fork = forkState{point: point, raftID: m.raftID, isPending: true}
	m.leases.ReturnLeases()
}

// announceFork repeats this node's hash, so that every voter of the other history stops too.
func (n *Node) announceFork() {
	if n.fork.point == nil {
		return
	}
	for _, member := range n.summary.Membership.GetMembers() {
		if member.Node != n.config.Node {
			body := &wire.Envelope_Progress{Progress: n.fork.point}
			n.queueEnvelope(member.Node, &wire.Envelope{FromRaftId: n.fork.raftID, ToRaftId: member.RaftId, Body: body})
		}
	}
}
