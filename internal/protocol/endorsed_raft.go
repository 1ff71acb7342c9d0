package protocol

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"polaris.example/grantd/internal/protocol/election"
	"polaris.example/grantd/internal/protocol/exchange"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/synclease"
	"polaris.example/grantd/internal/wire"
)

// This file makes Raft count only the quorums that package synclease permits.

// voteRoundCount is how long a candidate waits for a fourth vote before it asks for a pin.
const voteRoundCount = 3

// yieldRoundCount is how long a candidate waits for the campaign of a voter that has refused it.
const yieldRoundCount = 3 * voteRoundCount

// campaign is a candidate's state. A pre-vote needs only the endorsement of reads, so that the election can start before the pin.
type campaign struct {
	preVotes, votes synclease.Votes
	// requests has the vote requests of the latest term.
	requests []*raftpb.Message
	// These are the latest terms in which a voter refused its vote, and in which that ended the campaign.
	refusedTerm, repeatedTerm uint64
	// contestedTerm is the latest term in which this voter refused its own vote.
	contestedTerm uint64
	// stalledRoundCount counts the consecutive rounds with exactly three votes.
	stalledRoundCount int
}

// admitRequest reports whether Raft may see message.
func (m *raftMember) admitRequest(from exchange.Identity, message *raftpb.Message) bool {
	voterIndex := slices.Index(m.sync.voterNames, from.Node)
	switch kind := message.GetType(); {
	case m.sync.table == nil || voterIndex < 0:
		return true
	case kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat:
		return !from.Write.IsRequired || m.sync.table.CanFollow(m.node.getMeasuredTime(), voterIndex)
	default:
		return kind != raftpb.MsgPreVote || m.sync.table.CanCampaign(voterIndex)
	}
}

// selectSuccessors omits the candidates whose election would stall the writes of a healthy leader.
func (m *raftMember) selectSuccessors(leader election.LeaderState) []*wire.Member {
	if !m.sync.table.HasResumableVoter() {
		return leader.Candidates
	}
	if leader.IsStopping || leader.IsSlow || !leader.HasClock || !leader.HasQuorum {
		isSlow := func(candidate *wire.Member) bool {
			return m.leadership.monitor.IsSlow(slices.Index(m.sync.voterNames, candidate.Node))
		}
		// With two voters faulty, two candidates remain.
		if prompt := slices.DeleteFunc(slices.Clone(leader.Candidates), isSlow); len(prompt) >= 2 {
			return prompt
		}
		return leader.Candidates
	}
	return slices.DeleteFunc(leader.Candidates, func(candidate *wire.Member) bool {
		voterIndex := slices.Index(m.sync.voterNames, candidate.Node)
		if leader.NeedsPin {
			return !m.leadership.monitor.IsSuccessor(voterIndex)
		}
		return !m.sync.table.CanTakeOver(voterIndex) || m.leadership.monitor.IsSlow(voterIndex)
	})
}

// stepEndorsed is stepRaft for the message of a peer.
func (m *raftMember) stepEndorsed(from exchange.Identity, message *raftpb.Message) {
	c := m.consensus
	// Whatever Raft counts without delay is among voters that need no endorsement.
	isRequired := from.Write.IsRequired || m.sync.table == nil && from.Write.ResumableVoters != 0 ||
		m.sync.table != nil && m.node.config.mayResume()
	switch kind, term := message.GetType(), message.GetTerm(); {
	case message.GetReject() && kind == raftpb.MsgVoteResp:
		c.campaign.refusedTerm = term
	case message.GetReject():
	case kind == raftpb.MsgAppResp && m.isLeader() && term == c.leader.Term:
		c.acknowledgements.RecordIndex(from.RaftID, message.GetIndex(), from.Write)
		if isRequired && membership.FindMember(m.membership, from.RaftID).GetRole() != wire.Member_LEARNER {
			m.limitAcknowledgement(from.Node, message)
		}
	case kind == raftpb.MsgPreVoteResp && term == c.leader.Term+1:
		if c.campaign.preVotes.AddVote(message, from.Read); isRequired || m.sync.table.IsNeeded() {
			m.stepVotes(&c.campaign.preVotes, m.getEndorsements().Read)
			return
		}
	case kind == raftpb.MsgVoteResp && term == c.leader.Term:
		if c.campaign.votes.AddVote(message, from.Write); isRequired || m.sync.table.IsNeeded() {
			m.stepVotes(&c.campaign.votes, m.getEndorsements().Write)
			return
		}
	}
	m.stepRaft(message)
}

func (m *raftMember) stepVotes(votes *synclease.Votes, endorsement membership.Endorsement) {
	for _, vote := range votes.TakeVotes(m.membership, m.raftID, endorsement) {
		m.stepRaft(vote)
	}
}

// observeOutgoing records the messages that count toward this node's own quorums, and its refusals of a vote.
func (m *raftMember) observeOutgoing(message *raftpb.Message) {
	switch c := m.consensus; {
	case message.GetType() == raftpb.MsgVote:
		isOutdated := func(request *raftpb.Message) bool { return request.GetTerm() != message.GetTerm() }
		c.campaign.requests = append(slices.DeleteFunc(c.campaign.requests, isOutdated), message)
	case message.GetType() == raftpb.MsgVoteResp && message.GetReject():
		c.campaign.contestedTerm = message.GetTerm()
	case message.GetType() == raftpb.MsgAppResp && message.GetTo() == m.raftID && m.isLeader() && message.GetTerm() == c.leader.Term:
		c.acknowledgements.RecordIndex(m.raftID, message.GetIndex(), m.getEndorsements().Write)
	}
}

func (m *raftMember) advanceAcknowledgementLimit() {
	acknowledgements := m.consensus.acknowledgements
	acknowledgements.RecordIndex(m.raftID, acknowledgements.Indexes[m.raftID], m.getEndorsements().Write)
	acknowledgements.AdvanceLimit(m.quorum, m.consensus.appends.metadata.Commit)
}

func (m *raftMember) limitAcknowledgement(node string, message *raftpb.Message) {
	c, index := m.consensus, message.GetIndex()
	m.advanceAcknowledgementLimit()
	message.Index = new(c.acknowledgements.LimitIndex(message.GetFrom()))
	// Raft completes a handover only if it sees the whole log acknowledged.
	if message.GetIndex() < index && index == c.lastIndex && c.raft.BasicStatus().LeadTransferee == message.GetFrom() {
		m.sendRaftEnvelope(node, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: message.To, To: message.From, Term: message.Term})
	}
}

// stepLimitedAcknowledgements shows Raft the acknowledgements that have since become part of a quorum.
func (m *raftMember) stepLimitedAcknowledgements() {
	c := m.consensus
	if !m.isLeader() || !c.acknowledgements.HasLimitedIndex() {
		return
	}
	m.advanceAcknowledgementLimit()
	for _, other := range m.membership.Members {
		if c.acknowledgements.CanRaiseIndex(other.RaftId) {
			m.stepRaft(&raftpb.Message{
				Type: raftpb.MsgAppResp.Enum(), From: new(other.RaftId), To: new(m.raftID),
				Term: new(c.leader.Term), Index: new(c.acknowledgements.LimitIndex(other.RaftId)),
			})
		}
	}
}

func (m *raftMember) isVoteHeld(raftID uint64) bool {
	c := m.consensus
	return c.leader.RaftID == raft.None && c.campaign.votes.IsHeld(raftID, c.leader.Term) &&
		c.raft.BasicStatus().RaftState == raft.StateCandidate
}

// repeatVoteRequests fetches the present endorsements of the held votes. Each request also postpones its recipient's own campaign.
func (m *raftMember) repeatVoteRequests() {
	if m.consensus == nil || m.sync.state.RequestedTriple&^m.sync.state.GrantedTriples == 0 {
		return
	}
	for _, request := range m.consensus.campaign.requests {
		if node := m.findNodeName(request.GetTo()); node != "" && m.isVoteHeld(request.GetTo()) {
			m.sendRaftEnvelope(node, request)
		}
	}
}

// getSyncDemand must be called once in each round.
func (m *raftMember) getSyncDemand() synclease.Demand {
	if leaderID, _ := m.getLeader(); !m.isLeader() {
		return synclease.Demand{Responsive: m.advanceCampaign(), HasLeader: leaderID != 0}
	}
	acknowledged, cleared := m.consensus.acknowledgements.Indexes, m.leases.GetClearedIndexes()
	var progress [synclease.VoterCount]synclease.Progress
	for index := range progress {
		raftID := m.getVoterRaftID(index)
		progress[index] = synclease.Progress{AcknowledgedIndex: acknowledged[raftID], ClearedIndex: cleared[raftID]}
	}
	majority := synclease.Progress{
		AcknowledgedIndex: m.quorum.GetMajorityValue(acknowledged),
		ClearedIndex:      m.quorum.GetMajorityValue(cleared),
	}
	responsive := m.leadership.monitor.ObserveRound(m.sync.table.GetLinkedVoters(), progress, majority)
	if m.leadership.monitor.DeferRequest(m.sync.table.SelectBetterLinked(responsive)) {
		responsive = 0
	}
	return synclease.Demand{Responsive: responsive, IsLeader: true}
}

// getVoterRaftID returns 0 during the swap of the voter voterIndex.
func (m *raftMember) getVoterRaftID(voterIndex int) uint64 {
	return membership.FindNodeMember(m.membership, m.sync.voterNames[voterIndex], wire.Member_VOTER).GetRaftId()
}

// advanceCampaign returns the voters of a candidate that expects no further vote.
func (m *raftMember) advanceCampaign() (voted synclease.Voters) {
	c := m.consensus
	if c == nil {
		return 0
	}
	for index := range synclease.VoterCount {
		if raftID := m.getVoterRaftID(index); raftID == m.raftID || m.isVoteHeld(raftID) {
			voted |= 1 << index
		}
	}
	voted &= m.sync.table.GetLinkedVoters()
	if c.campaign.stalledRoundCount++; !voted.IsTriple() {
		c.campaign.stalledRoundCount = 0
	}
	if c.campaign.stalledRoundCount < voteRoundCount {
		return 0
	}
	// After a split vote, a second campaign gets a fourth vote, and excludes no healthy voter.
	if c.campaign.refusedTerm == c.leader.Term && c.leader.Term > c.campaign.repeatedTerm+1 {
		// Without a known rival, the refusal can be that of a longer log, whose own campaign must not meet this one.
		if c.campaign.contestedTerm != c.leader.Term && c.campaign.stalledRoundCount < yieldRoundCount {
			return 0
		}
		c.campaign.repeatedTerm = c.leader.Term
		m.runElectionAction(election.Campaign)
		return 0
	}
	// A voter with four links needs no pin. It may be unable to win, so only the first campaign yields to it.
	if _, certain := m.sync.table.SelectBetterLinked(voted); certain != 0 && c.leaderlessTermCount <= 1 {
		return 0
	}
	return voted
}
