package membership

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"polaris.example/grantd/internal/wire"
)

// Change is one membership change, as the state machine and as Raft apply it.
type Change struct {
	Record *wire.MembershipChange
	Raft   *raftpb.ConfChangeV2
}

// removed is the role that drops a member in newChange.
const removed = wire.Member_ROLE_UNSPECIFIED

// newChange copies current with the roles that getRole returns.
func newChange(current *wire.Membership, getRole func(*wire.Member) wire.Member_Role, steps ...*raftpb.ConfChangeSingle) Change {
	record := &wire.MembershipChange{PreviousIndex: current.Index}
	for _, member := range current.Members {
		if role := getRole(member); role != removed {
			record.Members = append(record.Members, &wire.Member{RaftId: member.RaftId, Node: member.Node, Role: role})
		}
	}
	return Change{Record: record, Raft: &raftpb.ConfChangeV2{Changes: steps}}
}

func newStep(stepType raftpb.ConfChangeType, raftID uint64) *raftpb.ConfChangeSingle {
	return &raftpb.ConfChangeSingle{Type: stepType.Enum(), NodeId: new(raftID)}
}

// AddLearner adds raftID as a learner of node. current must not be joint.
func AddLearner(current *wire.Membership, node string, raftID uint64) Change {
	change := newChange(current, (*wire.Member).GetRole, newStep(raftpb.ConfChangeAddLearnerNode, raftID))
	change.Record.Members = append(change.Record.Members, &wire.Member{RaftId: raftID, Node: node, Role: wire.Member_LEARNER})
	return change
}

// RemoveLearner drops learner. current must not be joint.
func RemoveLearner(current *wire.Membership, learner *wire.Member) Change {
	getRole := func(member *wire.Member) wire.Member_Role {
		if member == learner {
			return removed
		}
		return member.Role
	}
	return newChange(current, getRole, newStep(raftpb.ConfChangeRemoveNode, learner.RaftId))
}

// EnterSwap starts to replace voter by learner. current must not be joint.
func EnterSwap(current *wire.Membership, voter, learner *wire.Member) Change {
	getRole := func(member *wire.Member) wire.Member_Role {
		switch member {
		case voter:
			return wire.Member_LEAVING
		case learner:
			return wire.Member_ENTERING
		}
		return member.Role
	}
	change := newChange(current, getRole,
		newStep(raftpb.ConfChangeAddNode, learner.RaftId), newStep(raftpb.ConfChangeRemoveNode, voter.RaftId))
	change.Raft.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
	return change
}

// EnterReduction starts to turn voters into standbys. current must not be joint.
func EnterReduction(current *wire.Membership, voters []*wire.Member) Change {
	change := newChange(current, func(member *wire.Member) wire.Member_Role {
		if slices.Contains(voters, member) {
			return wire.Member_DEMOTING
		}
		return member.Role
	})
	for _, voter := range voters {
		change.Raft.Changes = append(change.Raft.Changes, newStep(raftpb.ConfChangeAddLearnerNode, voter.RaftId))
	}
	change.Raft.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
	return change
}

// EnterExpansion starts to make voters of additions, which are standbys or learners of distinct nodes.
// A learner replaces the standby of its node. current must not be joint.
func EnterExpansion(current *wire.Membership, additions []*wire.Member) Change {
	var steps []*raftpb.ConfChangeSingle
	change := newChange(current, func(member *wire.Member) wire.Member_Role {
		switch {
		case slices.Contains(additions, member):
			steps = append(steps, newStep(raftpb.ConfChangeAddNode, member.RaftId))
			return wire.Member_PROMOTING
		case member.Role == wire.Member_STANDBY:
			steps = append(steps, newStep(raftpb.ConfChangeRemoveNode, member.RaftId))
			return removed
		}
		return member.Role
	})
	change.Raft.Changes, change.Raft.Transition = steps, raftpb.ConfChangeTransitionJointExplicit.Enum()
	return change
}

// LeaveJoint completes the change of a joint membership.
func LeaveJoint(current *wire.Membership) Change {
	return newChange(current, func(member *wire.Member) wire.Member_Role {
		switch member.Role {
		case wire.Member_LEAVING:
			return removed
		case wire.Member_ENTERING, wire.Member_PROMOTING:
			return wire.Member_VOTER
		case wire.Member_DEMOTING:
			return wire.Member_STANDBY
		default:
			return member.Role
		}
	})
}
