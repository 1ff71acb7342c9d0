package membership

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/wire"
)

// selectNodes returns the sorted node names of the members that have one of roles.
func selectNodes(current *wire.Membership, roles ...wire.Member_Role) (names []string) {
	for _, member := range current.GetMembers() {
		if slices.Contains(roles, member.Role) {
			names = append(names, member.Node)
		}
	}
	slices.Sort(names)
	return names
}

// ListVoterSets returns the node names in each half of current, starting with the new half. It returns nil without voters.
func ListVoterSets(current *wire.Membership) (sets []*wire.VoterSet) {
	if names := selectNodes(current, newHalfRoles...); names != nil {
		sets = append(sets, &wire.VoterSet{Nodes: names})
	}
	if IsJoint(current) {
		sets = append(sets, &wire.VoterSet{Nodes: selectNodes(current, oldHalfRoles...)})
	}
	return sets
}

// ListStandbyNodes returns the names of the voters that a reduction has removed, or is removing.
func ListStandbyNodes(current *wire.Membership) []string {
	return selectNodes(current, wire.Member_STANDBY, wire.Member_DEMOTING)
}

// CountSpareVoters returns by how many the voters for which isAvailable is true exceed a quorum of current.
// It is negative if they form none.
func CountSpareVoters(current *wire.Membership, isAvailable func(*wire.Member) bool) int {
	countSpares := func(roles []wire.Member_Role) int {
		var faults model.FaultModel
		availableCount := 0
		for _, member := range current.GetMembers() {
			if slices.Contains(roles, member.Role) {
				if faults.VoterCount++; isAvailable(member) {
					availableCount++
				}
			}
		}
		return availableCount - faults.GetQuorumSize()
	}
	if IsJoint(current) {
		return min(countSpares(newHalfRoles), countSpares(oldHalfRoles))
	}
	return countSpares(newHalfRoles)
}

// IsOutsideFiveVoters reports whether five voters other than node decide, at least as one half of current.
// That holds for a check replica until its promotion is complete.
func IsOutsideFiveVoters(current *wire.Membership, node string) bool {
	names := selectNodes(current, oldHalfRoles...)
	return len(names) == model.DefaultVoterCount && !slices.Contains(names, node)
}

// HasVote reports whether node counts in the quorums of the membership in status. A standby does not, nor does a voter whose
// promotion is pending. Version 0.4.0 reports no membership, and counts every voter.
func HasVote(status *pb.GetStatusResponse, node *pb.Node) bool {
	current := status.GetMembership()
	return node.GetVoter() && (current == nil || slices.Contains(current.GetVoters(), node.GetName()))
}
