package consensus

import (
	"bytes"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"polaris.example/grantd/internal/protocol/exchange"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/wire"
)

// Raft takes two entries with one index and one term for equal. A leader that has resumed from a memory image
// can append a second such entry before any counter exposes it, so a follower compares their contents too.

// findConflict returns the index and term of an entry that Raft would wrongly take for that of the sender of message, or zeros.
func (l *unsavedLog) findConflict(message *raftpb.Message, precedingHash uint64) (index, term uint64) {
	localHash := l.getEntryHash(message.GetIndex(), message.GetLogTerm())
	if precedingHash != 0 && localHash != 0 && localHash != precedingHash {
		return message.GetIndex(), message.GetLogTerm()
	}
	for offset, entry := range l.listEntries(message.GetIndex()+1, message.GetIndex()+1+uint64(len(message.Entries))) {
		received := message.Entries[offset]
		if entry.GetTerm() == received.GetTerm() && !bytes.Equal(entry.Data, received.Data) {
			return entry.GetIndex(), entry.GetTerm()
		}
	}
	return 0, 0
}

// refuseConflictingAppend reports whether Raft must not see the append in message. One of the two nodes then rejoins.
func (r *Raft) refuseConflictingAppend(from exchange.Identity, message *raftpb.Message, precedingHash uint64) bool {
	// Raft may hold the entries of an append that arrived since the last Flush.
	r.ProcessReady()
	index, term := r.log.findConflict(message, precedingHash)
	if index == 0 {
		return false
	}
	status := r.raft.BasicStatus()
	if message.GetTerm() < status.GetTerm() {
		return false
	}
	r.logger.Warn("an append has another entry with the same index and term", "from", from.Node, "index", index, "term", term)
	if term == message.GetTerm() || index <= status.GetCommit() {
		r.replica.Send(from.Node, from.RaftID, &wire.Envelope{Body: &wire.Envelope_AppendConflict{AppendConflict: &wire.AppendConflict{}}})
	} else {
		r.recordConflict(term)
	}
	return true
}

// isForeignAcknowledgement reports whether message acknowledges other entries than this log has. hash is the sender's at that index, or 0.
func (r *Raft) isForeignAcknowledgement(message *raftpb.Message, hash uint64) bool {
	// Raft would panic at the next append.
	if message.GetIndex() > r.lastIndex {
		return true
	}
	ownHash := r.log.getEntryHash(message.GetIndex(), r.log.getTerm(message.GetIndex()))
	return hash != 0 && ownHash != 0 && hash != ownHash
}

// getMessageHash returns Envelope.PrecedingHash for message.
func (l *unsavedLog) getMessageHash(message *raftpb.Message) uint64 {
	switch index := message.GetIndex(); {
	case message.GetType() == raftpb.MsgApp || isVoteResponse(message):
		return l.getEntryHash(index, message.GetLogTerm())
	case message.GetType() == raftpb.MsgAppResp && !message.GetReject():
		return l.getEntryHash(index, l.getTerm(index))
	default:
		return 0
	}
}

// recordConflict makes this member rejoin, because its entries of term are not those that the cluster keeps.
func (r *Raft) recordConflict(term uint64) {
	r.replica.ObserveConflict(slices.Contains(r.followedTerms[:], term))
}

func isVoteResponse(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgVoteResp || message.GetType() == raftpb.MsgPreVoteResp
}

// attachCommit names this voter's last committed entry in two fields of a vote that Raft ignores.
func (r *Raft) attachCommit(vote *raftpb.Message) {
	commitIndex := r.raft.BasicStatus().GetCommit()
	vote.Index, vote.LogTerm = new(commitIndex), new(r.log.getTerm(commitIndex))
}

// refuseConflictingVote reports whether this candidate has another version of the committed entry that vote names.
func (r *Raft) refuseConflictingVote(from exchange.Identity, vote *raftpb.Message, hash uint64) bool {
	index, term := r.log.findConflict(vote, hash)
	if index == 0 || membership.FindMember(r.member.Membership, from.RaftID) == nil {
		return false
	}
	// Otherwise the log has forked, which detectFork reports.
	if index > r.raft.BasicStatus().GetCommit() {
		r.logger.Warn("a voter has committed another entry with the same index and term", "from", from.Node, "index", index, "term", term)
		r.recordConflict(term)
	}
	return true
}
