package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/wire"
)

// changeRetryInterval is how long the leader waits for a membership change to
// be applied before it proposes one again. Raft drops some without an error.
const changeRetryInterval = 300 / clock.MillisecondsPerTick

// swapIndexLifetime is how long a learner has to acknowledge one released index. It exceeds a round trip and a sync.
const swapIndexLifetime = 1000 / clock.MillisecondsPerTick

// AdmitLearner takes the next step toward making raftID the only learner of node.
func (l *Leader) AdmitLearner(node string, raftID uint64) {
	if membership.FindNode(l.replica.GetCluster().Nodes, node) == nil || membership.IsJoint(l.member.Membership) ||
		membership.FindMember(l.member.Membership, raftID) != nil {
		return
	}
	if previous := membership.FindNodeMember(l.member.Membership, node, wire.Member_LEARNER); previous != nil {
		l.proposeChange(membership.RemoveLearner(l.member.Membership, previous))
	} else {
		l.proposeChange(membership.AddLearner(l.member.Membership, node, raftID))
	}
}

// AdvanceMembership completes rejoins, one swap at a time, drops the learners of removed nodes, and changes the number of voters.
func (l *Leader) AdvanceMembership() {
	l.observeSilence()
	if membership.IsJoint(l.member.Membership) {
		// Once the entering entry is released, no holder counts the old membership alone.
		if l.replica.GetReleasedIndex() >= l.member.Membership.Index {
			l.proposeChange(membership.LeaveJoint(l.member.Membership))
		}
		return
	}
	// No release waits for a learner, so the acknowledgements of a distant one never reach the latest released index.
	if l.swapIndex == 0 || l.replica.GetCluster().Now-l.swapIndexSetAt >= swapIndexLifetime {
		l.swapIndex, l.swapIndexSetAt = l.replica.GetReleasedIndex(), l.replica.GetCluster().Now
	}
	for _, member := range l.member.Membership.Members {
		if member.Role != wire.Member_LEARNER {
			continue
		}
		voter := membership.FindNodeMember(l.member.Membership, member.Node, wire.Member_VOTER)
		switch {
		case membership.FindNode(l.replica.GetCluster().Nodes, member.Node) == nil:
			l.proposeChange(membership.RemoveLearner(l.member.Membership, member))
		case voter != nil && l.IsCaughtUp(member.RaftId, l.swapIndex):
			l.proposeChange(membership.EnterSwap(l.member.Membership, voter, member))
		}
	}
	l.resizeMembership()
}

// IsCaughtUp reports whether the member with raftID follows the log and has synced index.
func (l *Leader) IsCaughtUp(raftID, index uint64) bool {
	caughtUp := false
	l.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == raftID {
			caughtUp = progress.State == tracker.StateReplicate && progress.Match >= index
		}
	})
	return caughtUp
}

func (l *Leader) proposeChange(change membership.Change) {
	if l.changedMembership == l.member.Membership && l.replica.GetCluster().Now-l.changedAt < changeRetryInterval {
		return
	}
	l.changedMembership, l.changedAt = l.member.Membership, l.replica.GetCluster().Now
	context, err := (&wire.LogEntry{MembershipChange: change.Record}).MarshalVT()
	if err != nil {
		l.replica.Halt(fmt.Errorf("encode a membership change: %w", err))
		return
	}
	change.Raft.Context = context
	// A dropped proposal is repeated after changeRetryInterval.
	_ = l.raft.ProposeConfChange(change.Raft)
}
