package consensus

import (
	"cmp"
	"slices"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/election"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/wire"
)

// This file decides when a cluster of six voters changes the size of its membership. Its timing affects no answer.
// A reduction always removes two voters, because two quorums of five can share a single voter.
// See journal/decisions/six-voters.md.

// reductionDelay follows the second without a reply after which each voter reports a link as missing.
const reductionDelay = 1000 / clock.MillisecondsPerTick

func (l *Leader) hasSixVoterNodes() bool {
	return model.NewFaultModel(l.replica.GetCluster().Nodes).VoterCount == model.MaxVoterCount
}

// isResponsive reports whether member sends lease rounds under its Raft ID, and receives this leader's replies.
func (l *Leader) isResponsive(member *wire.Member) bool {
	cluster := l.replica.GetCluster()
	peer := cluster.Peers.GetPeer(member.Node)
	return peer.RaftID == member.RaftId && peer.HasRecentRequest(cluster.Now) && !slices.Contains(peer.UnlinkedVoters, cluster.Self)
}

// isReady reports whether member can take part in the next commit.
func (l *Leader) isReady(member *wire.Member) bool {
	return l.isResponsive(member) && l.IsCaughtUp(member.RaftId, l.swapIndex)
}

// canJoin reports whether every quorum may depend on addition, which has no vote yet. A release then waits for its apply.
func (l *Leader) canJoin(addition *wire.Member) bool {
	return l.isReady(addition) && l.replica.GetCluster().Peers.GetPeer(addition.Node).AppliedIndex >= l.swapIndex
}

// keepsMembersServing reports whether each voter that has a quorum now would reach a quorum of all voters after the expansion by additions.
// A fenced standby, which is about to give up its Raft ID, reports the members that it ignores as unlinked.
func (l *Leader) keepsMembersServing(additions []*wire.Member) bool {
	cluster, members := l.replica.GetCluster(), l.member.Membership.Members
	for _, voter := range members {
		peer := cluster.Peers.GetPeer(voter.Node)
		if voter.Role != wire.Member_VOTER || !l.isResponsive(voter) || !election.HasReportedQuorum(peer) {
			continue
		}
		linkedCount := 0
		for _, other := range members {
			// A learner answers no round, so only its own report shows the link.
			isLinkedAddition := slices.Contains(additions, other) && l.canJoin(other) &&
				!slices.Contains(cluster.Peers.GetPeer(other.Node).UnlinkedVoters, voter.Node)
			if isLinkedAddition || other.Role == wire.Member_VOTER && !slices.Contains(peer.UnlinkedVoters, other.Node) {
				linkedCount++
			}
		}
		if !model.NewFaultModel(cluster.Nodes).IsQuorum(linkedCount) {
			return false
		}
	}
	return true
}

// observeSilence records which voters answer no responsive voter. The leader's own links do not suffice:
// a leader with two broken links would remove two healthy voters, and the rest would depend on that leader.
// A responsive voter that applies nothing, as with a hung disk, counts as silent too, because it helps to release no write.
func (l *Leader) observeSilence() {
	if !l.hasSixVoterNodes() {
		return
	}
	cluster := l.replica.GetCluster()
	silent := cluster.ListUnlinkedVoters()
	for _, member := range l.member.Membership.Members {
		silent = slices.DeleteFunc(silent, func(node string) bool {
			hearsNode := membership.IsGrantor(member) && !slices.Contains(cluster.Peers.GetPeer(member.Node).UnlinkedVoters, node)
			return (hearsNode || member.Node == node) && l.isResponsive(member)
		})
	}
	for _, member := range l.member.Membership.Members {
		isLinkedVoter := member.Role == wire.Member_VOTER && member.Node != cluster.Self && l.isResponsive(member)
		if isLinkedVoter && cluster.Peers.GetPeer(member.Node).IsApplyStalled(cluster.Now) {
			silent = append(silent, member.Node)
		}
	}
	previous := l.silentSince
	if l.silentSince = nil; len(silent) > 0 {
		l.silentSince = map[string]clock.Ticks{}
	}
	for _, node := range silent {
		if l.silentSince[node] = previous[node]; previous[node] == 0 {
			l.silentSince[node] = cluster.Now
		}
	}
}

// IsReductionDue reports whether two voters of a membership of six are silent.
func (l *Leader) IsReductionDue() bool {
	return len(l.silentSince) == model.MaxFaultyVoterCount && l.member.Quorum.GetFaultModel().VoterCount == model.MaxVoterCount
}

// resizeMembership starts a reduction, an expansion or a promotion if one is due. The membership must not be joint.
func (l *Leader) resizeMembership() {
	if !l.hasSixVoterNodes() {
		return
	}
	if l.member.Quorum.GetFaultModel().VoterCount == model.MaxVoterCount {
		l.reduceMembership()
	} else {
		l.expandMembership()
	}
}

func (l *Leader) reduceMembership() {
	current := l.member.Membership
	var silent []*wire.Member
	for _, member := range current.Members {
		since, isSilent := l.silentSince[member.Node]
		if isSilent && member.Role == wire.Member_VOTER && l.replica.GetCluster().Now-since >= reductionDelay {
			silent = append(silent, member)
		}
	}
	if len(silent) != model.MaxFaultyVoterCount {
		l.reductionIndex = 0
		return
	}
	// Without four working disks, the entry would commit only when the silent voters return, and remove them just then.
	if l.reductionIndex == 0 {
		l.reductionIndex = l.getLastIndex()
	}
	hasSynced := func(member *wire.Member) bool {
		return l.isResponsive(member) && l.IsCaughtUp(member.RaftId, l.reductionIndex)
	}
	if membership.CountSpareVoters(current, hasSynced) >= 0 {
		l.reductionIndex = 0
		l.proposeChange(membership.EnterReduction(current, silent))
	}
}

// expandMembership adds all voter nodes that lack a vote, once one of them can join.
func (l *Leader) expandMembership() {
	current := l.member.Membership
	var additions []*wire.Member
	for _, node := range membership.ListVoterNames(l.replica.GetCluster().Nodes) {
		if membership.FindNodeMember(current, node, wire.Member_VOTER) != nil {
			continue
		}
		addition := membership.FindNodeMember(current, node, wire.Member_LEARNER)
		if addition == nil || !l.isReady(addition) {
			addition = membership.FindNodeMember(current, node, wire.Member_STANDBY)
		}
		if addition == nil {
			return
		}
		additions = append(additions, addition)
	}
	if l.member.Quorum.GetFaultModel().VoterCount == model.DefaultVoterCount && !l.advancePromotion(additions[0]) {
		return
	}
	hasReadyQuorum := membership.CountSpareVoters(current, l.isReady) >= 0
	if slices.ContainsFunc(additions, l.canJoin) && hasReadyQuorum && l.keepsMembersServing(additions) {
		l.proposeChange(membership.EnterExpansion(current, additions))
	}
}

// promotionDelay exceeds the second after which a node reports a link as missing, by the delay of that report.
const promotionDelay = 1500 / clock.MillisecondsPerTick

// advancePromotion reports whether all five voters have answered learner since they have known its node as a voter. A voter ignores
// a new voter until a quorum has restored its trust, and after the loss of a site the joint membership would have no quorum for that.
func (l *Leader) advancePromotion(learner *wire.Member) bool {
	cluster := l.replica.GetCluster()
	l.promotionIndex = cmp.Or(l.promotionIndex, l.member.AppliedIndex)
	isUnprepared := func(member *wire.Member) bool {
		return member.Role == wire.Member_VOTER && (!l.isReady(member) || cluster.Peers.GetPeer(member.Node).AppliedIndex < l.promotionIndex)
	}
	if slices.ContainsFunc(l.member.Membership.Members, isUnprepared) {
		return false
	}
	l.promotionKnownAt = cmp.Or(l.promotionKnownAt, cluster.Now)
	peer := cluster.Peers.GetPeer(learner.Node)
	return peer.RequestedAt > l.promotionKnownAt+promotionDelay && len(peer.UnlinkedVoters) == 0
}
