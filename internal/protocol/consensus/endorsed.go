package consensus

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
	// refusedTerm is the latest term in which a voter refused its vote, and repeatedTerm the latest in which that caused a second campaign.
	refusedTerm, repeatedTerm uint64
	// contestedTerm is the latest term in which this voter refused its own vote.
	contestedTerm uint64
	// stalledRoundCount counts the consecutive rounds with exactly three votes.
	stalledRoundCount int
}

// stepEndorsed is stepRaft for the message of a peer.
func (r *Raft) stepEndorsed(from exchange.Identity, message *raftpb.Message) {
	// Whatever Raft counts without delay is among voters that need no endorsement.
	isRequired := r.syncLeases.RequiresEndorsedQuorum(from.Endorsements)
	switch kind, term := message.GetType(), message.GetTerm(); {
	case message.GetReject() && kind == raftpb.MsgVoteResp:
		r.campaign.refusedTerm = term
	case message.GetReject():
	case kind == raftpb.MsgAppResp && r.leader != nil && term == r.knownLeader.Term:
		r.leader.acknowledgements.RecordIndex(from.RaftID, message.GetIndex(), from.Write)
		if isRequired && membership.FindMember(r.member.Membership, from.RaftID).GetRole() != wire.Member_LEARNER {
			r.limitAcknowledgement(from.Node, message)
		}
	case kind == raftpb.MsgPreVoteResp && term == r.knownLeader.Term+1:
		if r.campaign.preVotes.AddVote(message, from.Read); isRequired || r.syncLeases.IsActive() {
			r.stepVotes(&r.campaign.preVotes, r.syncLeases.GetEndorsements().Read)
			return
		}
	case kind == raftpb.MsgVoteResp && term == r.knownLeader.Term:
		if r.campaign.votes.AddVote(message, from.Write); isRequired || r.syncLeases.IsActive() {
			r.stepVotes(&r.campaign.votes, r.syncLeases.GetEndorsements().Write)
			return
		}
	}
	r.stepRaft(message)
}

func (r *Raft) stepVotes(votes *synclease.Votes, endorsement membership.Endorsement) {
	for _, vote := range votes.TakeVotes(r.member.Membership, r.member.RaftID, endorsement) {
		r.stepRaft(vote)
	}
}

// observeOutgoing records the messages that count toward this node's own quorums, and its refusals of a vote.
func (r *Raft) observeOutgoing(message *raftpb.Message) {
	switch {
	case message.GetType() == raftpb.MsgVote:
		isOutdated := func(request *raftpb.Message) bool { return request.GetTerm() != message.GetTerm() }
		r.campaign.requests = append(slices.DeleteFunc(r.campaign.requests, isOutdated), message)
	case message.GetType() == raftpb.MsgVoteResp && message.GetReject():
		r.campaign.contestedTerm = message.GetTerm()
	case message.GetType() == raftpb.MsgAppResp && message.GetTo() == r.member.RaftID &&
		r.leader != nil && message.GetTerm() == r.knownLeader.Term:
		r.leader.acknowledgements.RecordIndex(r.member.RaftID, message.GetIndex(), r.syncLeases.GetEndorsements().Write)
	}
}

func (r *Raft) advanceAcknowledgementLimit() {
	acknowledgements := r.leader.acknowledgements
	acknowledgements.RecordIndex(r.member.RaftID, acknowledgements.Indexes[r.member.RaftID], r.syncLeases.GetEndorsements().Write)
	acknowledgements.AdvanceLimit(r.member.Quorum, r.appends.metadata.Commit)
}

func (r *Raft) limitAcknowledgement(node string, message *raftpb.Message) {
	index := message.GetIndex()
	r.advanceAcknowledgementLimit()
	message.Index = new(r.leader.acknowledgements.LimitIndex(message.GetFrom()))
	// Raft completes a handover only if it sees the whole log acknowledged.
	if message.GetIndex() < index && index == r.lastIndex && r.raft.BasicStatus().LeadTransferee == message.GetFrom() {
		r.sendRaftEnvelope(node, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: message.To, To: message.From, Term: message.Term})
	}
}

// stepLimitedAcknowledgements shows Raft the acknowledgements that have since become part of a quorum.
func (r *Raft) stepLimitedAcknowledgements() {
	if r.leader == nil || !r.leader.acknowledgements.HasLimitedIndex() {
		return
	}
	r.advanceAcknowledgementLimit()
	for _, other := range r.member.Membership.Members {
		if r.leader.acknowledgements.CanRaiseIndex(other.RaftId) {
			r.stepRaft(&raftpb.Message{
				Type: raftpb.MsgAppResp.Enum(), From: new(other.RaftId), To: new(r.member.RaftID),
				Term: new(r.knownLeader.Term), Index: new(r.leader.acknowledgements.LimitIndex(other.RaftId)),
			})
		}
	}
}

// IsVoteHeld implements synclease.Campaign.
func (r *Raft) IsVoteHeld(raftID uint64) bool {
	return r.knownLeader.RaftID == raft.None && r.campaign.votes.IsHeld(raftID, r.knownLeader.Term) &&
		r.raft.BasicStatus().RaftState == raft.StateCandidate
}

// RepeatVoteRequests implements synclease.Campaign. Each request also postpones its recipient's own campaign.
func (r *Raft) RepeatVoteRequests() {
	for _, request := range r.campaign.requests {
		if node := r.findNodeName(request.GetTo()); node != "" && r.IsVoteHeld(request.GetTo()) {
			r.sendRaftEnvelope(node, request)
		}
	}
}

// AdvanceCampaign implements synclease.Campaign.
func (r *Raft) AdvanceCampaign(hasBareMajority bool) bool {
	if r.campaign.stalledRoundCount++; !hasBareMajority {
		r.campaign.stalledRoundCount = 0
	}
	if r.campaign.stalledRoundCount < voteRoundCount {
		return false
	}
	term := r.knownLeader.Term
	if r.campaign.refusedTerm != term || term <= r.campaign.repeatedTerm+1 {
		return true
	}
	// After a split vote, a second campaign gets a fourth vote, and excludes no healthy voter. If this voter knows
	// no other candidate, the refusal can come from a voter with a longer log, whose own campaign must finish first.
	if r.campaign.contestedTerm == term || r.campaign.stalledRoundCount >= yieldRoundCount {
		r.campaign.repeatedTerm = term
		r.runElectionAction(election.Campaign)
	}
	return false
}

// IsFirstCampaign implements synclease.Campaign.
func (r *Raft) IsFirstCampaign() bool { return r.leaderlessTermCount <= 1 }

// HasShorterLog implements synclease.Campaign.
func (r *Raft) HasShorterLog(node string) bool {
	lastIndex, isKnown := r.electionTimer.GetCandidateIndex(r.replica.GetCluster(), node, r.knownLeader.Term)
	return isKnown && lastIndex < r.lastIndex
}
