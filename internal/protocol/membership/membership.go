// Package membership interprets the mapping from Raft IDs to nodes, and plans
// its changes. It is pure.
//
// A node rejoins in three changes: its new ID is added as a learner; the new ID
// enters and the old one starts leaving (joint consensus); the old ID is
// dropped. Each half of every membership therefore has at most one voter per node.
//
// A reduction turns two of six voters into standbys, an expansion restores both, and a promotion adds a sixth
// voter to five. Each passes through a joint membership too. spec/resize.pml is a model of the first two.
package membership

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"go.etcd.io/raft/v3/quorum"
	"go.etcd.io/raft/v3/raftpb"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/wire"
)

// FindMember returns the member with raftID, or nil.
func FindMember(current *wire.Membership, raftID uint64) *wire.Member {
	for _, member := range current.GetMembers() {
		if member.RaftId == raftID {
			return member
		}
	}
	return nil
}

// FindNodeMember returns the member of node that has role, or nil.
func FindNodeMember(current *wire.Membership, node string, role wire.Member_Role) *wire.Member {
	for _, member := range current.GetMembers() {
		if member.Node == node && member.Role == role {
			return member
		}
	}
	return nil
}

// Format returns the members as text for a log line.
func Format(current *wire.Membership) string {
	var parts []string
	for _, member := range current.GetMembers() {
		parts = append(parts, fmt.Sprintf("%s:%s:%s", member.Node, FormatRaftID(member.RaftId), member.Role))
	}
	return strings.Join(parts, " ")
}

// FormatRaftID returns raftID in hexadecimal, as Raft's own log lines show it.
func FormatRaftID(raftID uint64) string { return strconv.FormatUint(raftID, 16) }

// IsJoint reports whether a change of the voters is in progress.
func IsJoint(current *wire.Membership) bool {
	return len(selectRaftIDs(current, wire.Member_ENTERING, wire.Member_DEMOTING, wire.Member_PROMOTING)) > 0
}

// The roles of the voters in the new and in the old half of a joint membership.
var (
	newHalfRoles = []wire.Member_Role{wire.Member_VOTER, wire.Member_ENTERING, wire.Member_PROMOTING}
	oldHalfRoles = []wire.Member_Role{wire.Member_VOTER, wire.Member_LEAVING, wire.Member_DEMOTING}
)

// IsGrantor reports whether member grants leases and clears entries. An
// entering voter does neither until the swap is complete. A standby does both, but counts in no quorum.
func IsGrantor(member *wire.Member) bool {
	return member != nil && member.Role != wire.Member_LEARNER && member.Role != wire.Member_ENTERING
}

func selectRaftIDs(current *wire.Membership, roles ...wire.Member_Role) []uint64 {
	var raftIDs []uint64
	for _, member := range current.GetMembers() {
		if slices.Contains(roles, member.Role) {
			raftIDs = append(raftIDs, member.RaftId)
		}
	}
	return raftIDs
}

// GetConfState returns the membership in the form that Raft starts from.
func GetConfState(current *wire.Membership) *raftpb.ConfState {
	confState := &raftpb.ConfState{
		Voters:    selectRaftIDs(current, newHalfRoles...),
		Learners:  selectRaftIDs(current, wire.Member_LEARNER, wire.Member_STANDBY),
		AutoLeave: new(false),
	}
	if IsJoint(current) {
		confState.VotersOutgoing = selectRaftIDs(current, oldHalfRoles...)
		confState.LearnersNext = selectRaftIDs(current, wire.Member_DEMOTING)
	}
	return confState
}

// Quorum counts majorities of a membership, in both halves while it is joint.
type Quorum struct {
	halves quorum.JointConfig
}

// NewQuorum returns the quorum of current.
func NewQuorum(current *wire.Membership) Quorum {
	confState := GetConfState(current)
	var result Quorum
	for half, raftIDs := range [][]uint64{confState.Voters, confState.VotersOutgoing} {
		result.halves[half] = quorum.MajorityConfig{}
		for _, raftID := range raftIDs {
			result.halves[half][raftID] = struct{}{}
		}
	}
	return result
}

// GetFaultModel returns the thresholds of the voters that remain once a joint membership ends.
func (q Quorum) GetFaultModel() model.FaultModel {
	return model.FaultModel{VoterCount: len(q.halves[0])}
}

// Values maps Raft IDs to indexes or rounds. A missing ID counts as 0.
type Values map[uint64]uint64

// AckedIndex implements quorum.AckedIndexer.
func (v Values) AckedIndex(raftID uint64) (quorum.Index, bool) {
	return quorum.Index(v[raftID]), true
}

// GetMajorityValue returns the highest value that a majority has reached, or 0 without voters.
func (q Quorum) GetMajorityValue(values Values) uint64 {
	if len(q.halves[0]) == 0 {
		return 0
	}
	return uint64(q.halves.CommittedIndex(values))
}
