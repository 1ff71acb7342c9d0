package protocol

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

// admitLearner takes the next step toward making raftID the only learner of node.
func (l *leadership) admitLearner(node string, raftID uint64) {
	if membership.FindNode(l.node.nodes, node) == nil || membership.IsJoint(l.member.membership) ||
		membership.FindMember(l.member.membership, raftID) != nil {
		return
	}
	if previous := membership.FindNodeMember(l.member.membership, node, wire.Member_LEARNER); previous != nil {
		l.proposeChange(membership.RemoveLearner(l.member.membership, previous))
	} else {
		l.proposeChange(membership.AddLearner(l.member.membership, node, raftID))
	}
}

// advanceMembership completes rejoins, one swap at a time, and drops the learners of removed nodes.
func (l *leadership) advanceMembership() {
	if membership.IsJoint(l.member.membership) {
		// Once the entering entry is released, no holder counts the old membership alone.
		if l.member.leases.GetReleasedIndex() >= l.member.membership.Index {
			l.proposeChange(membership.LeaveSwap(l.member.membership))
		}
		return
	}
	// No release waits for a learner, so the acknowledgements of a distant one never reach the latest released index.
	if l.swapIndex == 0 || l.node.tick-l.swapIndexSetAt >= swapIndexLifetime {
		l.swapIndex, l.swapIndexSetAt = l.member.leases.GetReleasedIndex(), l.node.tick
	}
	for _, member := range l.member.membership.Members {
		if member.Role != wire.Member_LEARNER {
			continue
		}
		voter := membership.FindNodeMember(l.member.membership, member.Node, wire.Member_VOTER)
		switch {
		case membership.FindNode(l.node.nodes, member.Node) == nil:
			l.proposeChange(membership.RemoveLearner(l.member.membership, member))
		case voter != nil && l.isCaughtUp(member.RaftId, l.swapIndex):
			l.proposeChange(membership.EnterSwap(l.member.membership, voter, member))
		}
	}
}

// isCaughtUp reports whether the member with raftID follows the log and has synced index.
func (l *leadership) isCaughtUp(raftID, index uint64) bool {
	caughtUp := false
	l.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == raftID {
			caughtUp = progress.State == tracker.StateReplicate && progress.Match >= index
		}
	})
	return caughtUp
}

func (l *leadership) proposeChange(change membership.Change) {
	if l.changedMembership == l.member.membership && l.node.tick-l.changedAt < changeRetryInterval {
		return
	}
	l.changedMembership, l.changedAt = l.member.membership, l.node.tick
	context, err := (&wire.LogEntry{MembershipChange: change.Record}).MarshalVT()
	if err != nil {
		l.node.environment.Halt(fmt.Errorf("encode a membership change: %w", err))
		return
	}
	change.Raft.Context = context
	// A dropped proposal is repeated after changeRetryInterval.
	_ = l.raft.ProposeConfChange(change.Raft)
}
