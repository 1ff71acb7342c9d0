package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"polaris.example/grantd/internal/protocol/earlycommit"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/wire"
)

// localHeartbeatContext marks a heartbeat by which a follower passes a commit index to its own Raft, and the response to it.
var localHeartbeatContext = []byte("local")

// sendConditionalCommits requires that this replica leads.
func (r *Raft) sendConditionalCommits() {
	l := r.leader
	clear(l.syncedIndexes)
	acknowledgements := l.acknowledgements
	r.raft.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		l.syncedIndexes[raftID] = max(progress.Match, acknowledgements.Indexes[raftID])
	})
	log := earlycommit.Log{
		CommitIndex: r.appends.metadata.Commit, AppliedIndex: r.member.AppliedIndex,
		Quorum: r.member.Quorum, SyncedIndexes: l.syncedIndexes, OwnSyncedIndex: l.syncedIndexes[r.member.RaftID],
		Endorsements: acknowledgements.Endorsements, HasSyncLeases: r.syncLeases.HasResumableVoter(),
	}
	term := r.knownLeader.Term
	for _, other := range r.member.Membership.Members {
		if other.Role == wire.Member_LEARNER || other == r.member.Self {
			continue
		}
		if index := l.earlyCommits.AdvanceCommit(log, other.RaftId); index != 0 {
			commit := &wire.ConditionalCommit{Term: term, Index: index, Hash: r.disk.GetEntryHash(index, term)}
			r.replica.Send(other.Node, other.RaftId, &wire.Envelope{Body: &wire.Envelope_ConditionalCommit{ConditionalCommit: commit}})
		}
		r.sendPairCommit(log, other)
	}
}

// findPartner returns the other voter in the site of node, or nil if there is none or the membership uses no pair commits.
func (r *Raft) findPartner(node string) *wire.Member {
	if !earlycommit.UsesPairCommits(r.member.Quorum) {
		return nil
	}
	return membership.FindNodeMember(r.member.Membership, membership.FindPartner(r.replica.GetCluster().Nodes, node), wire.Member_VOTER)
}

func (r *Raft) sendPairCommit(log earlycommit.Log, recipient *wire.Member) {
	partner, term := r.findPartner(recipient.Node), r.knownLeader.Term
	if partner == nil {
		return
	}
	if index := r.leader.earlyCommits.AdvancePairCommit(log, recipient.RaftId, partner.RaftId); index != 0 {
		commit := &wire.ConditionalCommit{Term: term, Index: index, Hash: r.disk.GetEntryHash(index, term)}
		body := &wire.Envelope_PairCommit{PairCommit: &wire.PairCommit{Commit: commit, PartnerRaftId: partner.RaftId}}
		r.replica.Send(recipient.Node, recipient.RaftId, &wire.Envelope{Body: body})
	}
}

// copyToPartner sends the partner the position in message, if that is an acknowledgement for a leader in another site.
func (r *Raft) copyToPartner(message *raftpb.Message) {
	if message.GetType() != raftpb.MsgAppResp || message.GetReject() || r.member.Self.GetRole() != wire.Member_VOTER {
		return
	}
	if partner := r.findPartner(r.member.Self.Node); partner != nil && partner.RaftId != message.GetTo() &&
		message.GetIndex() > r.appends.metadata.Commit {
		copied := &wire.PartnerAcknowledgement{Term: message.GetTerm(), Index: message.GetIndex(), Hash: r.log.getMessageHash(message)}
		r.replica.Send(partner.Node, partner.RaftId, &wire.Envelope{Body: &wire.Envelope_PartnerAcknowledgement{PartnerAcknowledgement: copied}})
	}
}

// ObserveApplied commits the entry that the voter raftID has applied at index, if hash shows that this log has the same one.
// A voter that has missed the last commit of a stopped leader would otherwise complete no proof until the election.
func (r *Raft) ObserveApplied(raftID, index, hash uint64) {
	if index <= r.appends.metadata.Commit || hash == 0 || r.leader != nil {
		return
	}
	voter, term := membership.FindMember(r.member.Membership, raftID), r.knownLeader.Term
	if voter != nil && voter.Role != wire.Member_LEARNER && hash == r.disk.GetEntryHash(index, term) {
		r.earlyCommits.AddCommit(&wire.ConditionalCommit{Term: term, Index: index, Hash: hash})
	}
}

// relayCommit passes commit, whose condition holds, to the check replicas that this voter relays for.
func (r *Raft) relayCommit(commit *wire.ConditionalCommit) {
	if !earlycommit.UsesPairCommits(r.member.Quorum) {
		return
	}
	table := r.replica.GetCluster().Peers
	for _, other := range r.member.Membership.Members {
		if other.Role == wire.Member_LEARNER && table.GetPeer(other.Node).RelayRaftID == r.member.RaftID {
			r.replica.Send(other.Node, other.RaftId, &wire.Envelope{Body: &wire.Envelope_ConditionalCommit{ConditionalCommit: commit}})
		}
	}
}

// commitEarly raises a follower's commit index as far as its conditional commits allow.
func (r *Raft) commitEarly() {
	r.earlyCommits.ResolvePairCommits(r.log.getEntryHash)
	commit := r.earlyCommits.TakeCommit()
	// A leader that has resumed from a memory image can have another entry with the same index and term.
	if commit.GetHash() == 0 || commit.Hash != r.disk.GetEntryHash(commit.Index, commit.Term) {
		return
	}
	if status := r.raft.BasicStatus(); status.Lead != raft.None && status.GetTerm() == commit.Term {
		r.stepRaft(&raftpb.Message{
			Type: raftpb.MsgHeartbeat.Enum(), From: new(status.Lead), To: new(r.member.RaftID),
			Term: new(commit.Term), Commit: new(commit.Index), Context: localHeartbeatContext,
		})
		r.relayCommit(commit)
	}
}

// omitForEarlyCommit reports whether early commits make an outgoing Raft message unnecessary.
func (r *Raft) omitForEarlyCommit(message *raftpb.Message) bool {
	if r.leader != nil {
		return r.leader.earlyCommits.OmitMessage(message)
	}
	return message.GetType() == raftpb.MsgHeartbeatResp && len(message.Context) > 0
}
