package synclease

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/election"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/wire"
)

// restorationTimeout is the longest that a returning voter refuses calls while its sync leases are restored.
// It outlasts the time for which a new process clears nothing.
const restorationTimeout = 2500 / clock.MillisecondsPerTick

// voter is the Guard of one of five voters. It translates node names and Raft IDs into the voter indexes of its Table.
type voter struct {
	*observer
	config  GuardConfig
	table   *Table
	monitor Monitor
	// state is the result of the latest round. It is nil until the table is needed.
	state *wire.SyncState
	// isWritable is true if the latest round endorsed the writes of a triple.
	isWritable bool
	// blockedAt is the tick of the first of the consecutive rounds that needed a fourth voter, or 0.
	blockedAt clock.Ticks
	// restoringUntil is 0 once the voter may serve, so a cluster whose voters are all ready survives the loss of any two.
	restoringUntil clock.Ticks
	isExcluded     bool
	// confirmedRound identifies the latest statement of an operator.
	confirmedRound uint64
}

func (v *voter) IsActive() bool { return v.table.IsNeeded() }

func (v *voter) HasResumableVoter() bool { return v.table.HasResumableVoter() }

func (v *voter) StartRound(round Round) {
	if !v.IsActive() {
		return
	}
	local := v.config.ReadLocal()
	v.state = v.table.StartRound(local, v.getDemand(round, local.Membership))
	if !v.state.CanVote || !v.table.NeedsFourthVoter(local) {
		v.blockedAt = 0
	} else if v.blockedAt == 0 {
		v.blockedAt = round.Tick
	}
	isWritable := v.GetEndorsements().Write.Triples != 0
	if isWritable && !v.isWritable {
		v.config.Logger.Info("three voters may decide without the other two")
	}
	v.isWritable = isWritable
	v.updateRestoration(round)
	if round.Campaign != nil && v.state.RequestedTriple&^v.state.GrantedTriples != 0 {
		round.Campaign.RepeatVoteRequests()
	}
}

func (v *voter) updateRestoration(round Round) {
	wasExcluded := v.isExcluded
	v.isExcluded = v.table.IsExcluded()
	switch {
	case v.table.IsRestored() || !v.table.HasResumableVoter():
		v.restoringUntil = 0
	case !round.CanServe || v.isExcluded && !wasExcluded:
		v.restoringUntil = round.Tick + restorationTimeout
	}
}

// getDemand must be called once in each round.
func (v *voter) getDemand(round Round, current *wire.Membership) Demand {
	if round.AcknowledgedIndexes == nil {
		return Demand{Responsive: v.advanceCampaign(round.Campaign, current), HasLeader: round.HasLeader}
	}
	var progress [voterCount]Progress
	for index := range progress {
		raftID := v.getVoterRaftID(current, index)
		progress[index] = Progress{
			AcknowledgedIndex: round.AcknowledgedIndexes[raftID], ClearedIndex: round.ClearedIndexes[raftID],
			HasFaultyTimebase: v.table.hasFaultyTimebase(index),
		}
	}
	majority := Progress{
		AcknowledgedIndex: round.Quorum.GetMajorityValue(round.AcknowledgedIndexes),
		ClearedIndex:      round.Quorum.GetMajorityValue(round.ClearedIndexes),
	}
	responsive := v.monitor.ObserveRound(v.table.GetLinkedVoters(), progress, majority)
	if possible, certain := v.table.SelectBetterLinked(responsive); v.monitor.DeferRequest(possible, certain, round.ExtraRoundCount) {
		responsive = 0
	}
	return Demand{Responsive: responsive, IsLeader: true}
}

// getVoterRaftID returns 0 during the swap of the voter voterIndex.
func (v *voter) getVoterRaftID(current *wire.Membership, voterIndex int) uint64 {
	return membership.FindNodeMember(current, v.voterNames[voterIndex], wire.Member_VOTER).GetRaftId()
}

// advanceCampaign returns the voters of a candidate that expects no further vote.
func (v *voter) advanceCampaign(campaign Campaign, current *wire.Membership) (voted Voters) {
	if campaign == nil {
		return 0
	}
	for index := range voterCount {
		if raftID := v.getVoterRaftID(current, index); raftID == v.config.RaftID || campaign.IsVoteHeld(raftID) {
			voted |= 1 << index
		}
	}
	voted &= v.table.GetLinkedVoters()
	if !campaign.AdvanceCampaign(voted.IsTriple()) {
		return 0
	}
	// A voter with four links needs no pin. It may be unable to win, so only the first campaign yields to it.
	_, certain := v.table.SelectBetterLinked(voted)
	for index := range listIndexes(certain) {
		// It would need the vote of this candidate, whose log is longer.
		if Voters(v.table.getRecentState(index).GetLinkedVoters()) != allVoters && campaign.HasShorterLog(v.voterNames[index]) {
			certain &^= 1 << index
		}
	}
	if certain != 0 && campaign.IsFirstCampaign() {
		return 0
	}
	return voted
}

func (v *voter) EncodeState() []byte {
	if !v.IsActive() {
		return nil
	}
	return v.table.Encode(v.config.ReadTime())
}

func (v *voter) ListStates(node string) []*wire.SyncState {
	if voterIndex := v.getVoterIndex(node); v.state != nil && voterIndex >= 0 {
		return append(v.table.ListRelayedStates(voterIndex), v.state)
	}
	return nil
}

func (v *voter) ObserveStates(from string, states []*wire.SyncState) {
	if voterIndex := v.getVoterIndex(from); voterIndex >= 0 {
		for _, state := range states {
			v.table.ObserveState(v.config.ReadLocal(), voterIndex, state)
		}
	}
}

func (v *voter) GetEndorsements() Endorsements {
	var encoded *wire.Endorsement
	if v.IsActive() {
		encoded = v.table.GetEndorsement(v.config.ReadTime())
	}
	return v.DecodeEndorsements(v.node, encoded)
}

// isResumable overrules the messages of a memory image that predates its node's sync leases, and so requires no endorsement itself.
func (v *voter) isResumable(node string) bool { return v.table.MayResume(v.getVoterIndex(node)) }

func (v *voter) DecodeEndorsements(from string, encoded *wire.Endorsement) Endorsements {
	if encoded == nil && v.isResumable(from) {
		encoded = &wire.Endorsement{IsRequired: true}
	}
	return v.observer.DecodeEndorsements(from, encoded)
}

func (v *voter) AttachEndorsement(node string, envelope *wire.Envelope) {
	if !v.IsActive() {
		return
	}
	envelope.Endorsement = v.table.GetEndorsement(v.config.ReadTime())
	envelope.Endorsement.IsRequired = envelope.Endorsement.IsRequired || v.isResumable(node)
	if reply := envelope.GetLeaseReply(); reply != nil {
		reply.BarrierIndex = max(reply.BarrierIndex, v.table.GetReadBarrier())
	}
}

func (v *voter) RequiresEndorsedQuorum(sender Endorsements) bool {
	return sender.Write.IsRequired || v.mayResume
}

func (v *voter) AdmitRequest(from string, sender Endorsements, message *raftpb.Message) bool {
	voterIndex := v.getVoterIndex(from)
	switch kind := message.GetType(); {
	case voterIndex < 0:
		return true
	case kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat:
		return !sender.Write.IsRequired || v.table.CanFollow(v.config.ReadTime(), voterIndex)
	default:
		return kind != raftpb.MsgPreVote || v.table.CanCampaign(voterIndex)
	}
}

func (v *voter) StartTerm() { v.monitor = Monitor{} }

func (v *voter) FilterSuccessors(leader *election.LeaderState) {
	if leader.NeedsPin = v.monitor.HasSuccessor(); !v.HasResumableVoter() {
		return
	}
	if leader.IsStopping || leader.IsSlow || !leader.HasClock || !leader.HasQuorum {
		isSlow := func(candidate *wire.Member) bool { return v.monitor.IsSlow(v.getVoterIndex(candidate.Node)) }
		// With two voters faulty, two candidates remain.
		if responsiveCandidates := slices.DeleteFunc(slices.Clone(leader.Candidates), isSlow); len(responsiveCandidates) >= 2 {
			leader.Candidates = responsiveCandidates
		}
		return
	}
	leader.Candidates = slices.DeleteFunc(leader.Candidates, func(candidate *wire.Member) bool {
		voterIndex := v.getVoterIndex(candidate.Node)
		if leader.NeedsPin {
			return !v.monitor.IsSuccessor(voterIndex)
		}
		return !v.table.CanTakeOver(voterIndex) || v.monitor.IsSlow(voterIndex)
	})
}

func (v *voter) IsRestoring(now clock.Ticks) bool { return now < v.restoringUntil }

func (v *voter) GetBlockedDuration(now clock.Ticks) clock.Ticks {
	if v.blockedAt == 0 {
		return 0
	}
	return now - v.blockedAt
}

func (v *voter) ConfirmContinuity(cluster election.Cluster, sentRound uint64) {
	// Probes repeat each statement for several seconds.
	if sentRound <= v.confirmedRound {
		return
	}
	v.confirmedRound = sentRound
	var reachable Voters
	for index, name := range v.voterNames {
		if name == v.node || cluster.Peers.GetPeer(name).IsReachable(cluster.Now) {
			reachable |= 1 << index
		}
	}
	v.table.ConfirmContinuity(v.config.ReadLocal(), reachable)
}
