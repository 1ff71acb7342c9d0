package recovery

import (
	"cmp"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/wire"
)

// advanceRejoin takes the next step toward being a member of the running cluster.
func (m *Machine) advanceRejoin(local Local) {
	leader := m.findLeader(membership.ListVoterNames(local.Nodes))
	switch {
	case local.RaftID != 0:
		if leader != nil && isSuperseded(local, leader.Membership) {
			m.effects.Retire(CauseSuperseded)
		} else if local.IsFenced && m.canLeaveFence(local, leader) {
			m.effects.Retire(CauseFenced)
		}
	case m.fetchIfAdmitted(local):
	case leader != nil && (m.candidate.phase == candidateNone || m.candidate.isInColdStart()):
		m.enterPhase(candidateDrawn, nil)
	case leader != nil && m.candidate.phase == candidateDrawn && !m.isAwaitingLinks(local):
		m.enterPhase(candidateJoining, nil)
	}
}

// isSuperseded reports whether the leader's membership has dropped this replica's Raft ID.
// After a cold start with data loss the index can be lower, but no member is shared.
func isSuperseded(local Local, leaderMembership *wire.Membership) bool {
	if membership.FindMember(leaderMembership, local.RaftID) != nil {
		return false
	}
	isShared := func(member *wire.Member) bool { return membership.FindMember(leaderMembership, member.RaftId) != nil }
	return leaderMembership.GetIndex() >= local.Membership.Index || !slices.ContainsFunc(local.Membership.Members, isShared)
}

// fetchIfAdmitted reports whether some membership contains the candidate ID, and fetches its history.
func (m *Machine) fetchIfAdmitted(local Local) bool {
	var sources []string
	// laggingNode is the nearest current voter, if that has yet to apply the admission.
	var nearestSource, laggingNode *pb.Node
	for _, node := range m.effects.ListSources() {
		status := m.getFreshStatus(node.Name)
		if membership.FindMember(status.GetMembership(), m.candidate.raftID) != nil {
			sources, nearestSource = append(sources, node.Name), cmp.Or(nearestSource, node)
		} else if status.GetCurrent() && nearestSource == nil {
			laggingNode = cmp.Or(laggingNode, node)
		}
	}
	if len(sources) == 0 {
		return false
	}
	timeout := 0
	switch {
	case laggingNode == nil:
	case laggingNode.Site == membership.FindNode(local.Nodes, m.node).GetSite():
		timeout = sameSiteTimeout
	case laggingNode.Site != nearestSource.Site && local.Condition == wire.DiskCondition_DISK_EMPTY:
		timeout = nearerSiteTimeout
	}
	if m.candidate.admittedTicks++; m.candidate.admittedTicks > timeout {
		// Each failed fetch moves on to the next source.
		m.effects.Fetch(sources[m.candidate.fetchCount%len(sources)], m.candidate.raftID)
		m.candidate.fetchCount++
	}
	return true
}
