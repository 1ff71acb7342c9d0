package consensus

import (
	"polaris.example/grantd/internal/protocol/election"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/wire"
)

// Replica is what Raft needs from the rest of a replica.
type Replica interface {
	// GetCluster returns the present tick, and what the replica knows of the other nodes.
	GetCluster() election.Cluster
	GetReleasedIndex() uint64
	// Send queues envelope for the process of node that has raftID.
	Send(node string, raftID uint64, envelope *wire.Envelope)
	// CatchUp fetches the history through minIndex, which the leader's log no longer has.
	CatchUp(minIndex uint64)
	// ObserveLeader follows each change of the term or the leader. leader is nil unless this replica leads.
	ObserveLeader(leader *Leader)
	// ObserveAppended says that this leader has added entries through lastIndex to its log.
	ObserveAppended(lastIndex uint64)
	// ObserveApplied must call Member.SetApplied.
	ObserveApplied(applied state.Applied)
	// ObserveTruncation says that any entries after lastKeptIndex have been replaced on the disk.
	ObserveTruncation(lastKeptIndex uint64)
	// ObserveRollback says that this replica has forgotten entries that it had acknowledged or appended.
	ObserveRollback()
	// ObserveConflict says that the log has an uncommitted second version of an entry, which only a rejoin removes.
	// isForeign is true if another member is known to have appended it.
	ObserveConflict(isForeign bool)
	// Halt stops the replica.
	Halt(err error)
}

// Member is a replica's Raft ID and its place in the applied membership.
type Member struct {
	RaftID uint64
	// Membership and Quorum are as of AppliedIndex. Self is this replica's entry in Membership, or nil.
	AppliedIndex uint64
	Membership   *wire.Membership
	Quorum       membership.Quorum
	Self         *wire.Member
	// IsOutsideFiveVoters is true for a member that is, or that was until its promotion began, a check replica of five voters.
	IsOutsideFiveVoters bool
}

// SetApplied records the applied state, and reports whether the membership has changed.
func (m *Member) SetApplied(index uint64, current *wire.Membership) (isChanged bool) {
	if m.AppliedIndex = index; m.Membership == current {
		return false
	}
	m.Membership, m.Quorum, m.Self = current, membership.NewQuorum(current), membership.FindMember(current, m.RaftID)
	m.IsOutsideFiveVoters = m.Self != nil && membership.IsOutsideFiveVoters(current, m.Self.Node)
	return true
}

// IsCheckReplica reports whether the replica is a learner whose node is no voter.
func (m *Member) IsCheckReplica(cluster election.Cluster) bool {
	if m.Self.GetRole() != wire.Member_LEARNER {
		return false
	}
	node := membership.FindNode(cluster.Nodes, cluster.Self)
	return node != nil && !node.Voter
}

// FindNodeName returns the node that has raftID, or "". It also searches the peers' latest messages,
// because a replica that lags must be able to answer a leader that is missing from its own membership.
func (m *Member) FindNodeName(cluster election.Cluster, raftID uint64) string {
	if member := membership.FindMember(m.Membership, raftID); member != nil {
		return member.Node
	}
	for _, node := range cluster.Nodes {
		if cluster.Peers.GetPeer(node.Name).RaftID == raftID {
			return node.Name
		}
	}
	return ""
}
