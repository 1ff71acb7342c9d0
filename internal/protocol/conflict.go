package protocol

import (
	"bytes"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"polaris.example/grantd/internal/protocol/exchange"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/recovery"
	"polaris.example/grantd/internal/wire"
)

// Raft takes two entries with one index and one term for equal. A leader that has resumed from a memory image
// can append a second such entry before any counter exposes it, so a follower compares their contents too.

// getEntryHash returns the log's hash at index, or 0 unless the disk has that entry with term.
func (d markedDisk) getEntryHash(index, term uint64) uint64 {
	hasTerm := func() bool {
		storedTerm, err := d.Term(index)
		return err == nil && storedTerm == term
	}
	if !hasTerm() {
		return 0
	}
	// A concurrent append can replace the entry.
	hash, isRetained := d.GetHash(index)
	if !isRetained || !hasTerm() {
		return 0
	}
	return truncateHash(hash)
}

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
func (m *raftMember) refuseConflictingAppend(from exchange.Identity, message *raftpb.Message, precedingHash uint64) bool {
	// Raft may hold the entries of an append that arrived since the last Flush.
	m.processReady()
	index, term := m.consensus.log.findConflict(message, precedingHash)
	if index == 0 {
		return false
	}
	status := m.consensus.raft.BasicStatus()
	if message.GetTerm() < status.GetTerm() {
		return false
	}
	m.node.logger.Warn("an append has another entry with the same index and term", "from", from.Node, "index", index, "term", term)
	if term == message.GetTerm() || index <= status.GetCommit() {
		m.sendTo(from.Node, from.RaftID, &wire.Envelope{Body: &wire.Envelope_AppendConflict{AppendConflict: &wire.AppendConflict{}}})
	} else {
		m.recordConflict(term)
	}
	return true
}

// isForeignAcknowledgement reports whether message acknowledges other entries than this log has. hash is the sender's at that index, or 0.
func (c *consensus) isForeignAcknowledgement(message *raftpb.Message, hash uint64) bool {
	// Raft would panic at the next append.
	if message.GetIndex() > c.lastIndex {
		return true
	}
	ownHash := c.log.getEntryHash(message.GetIndex(), c.log.getTerm(message.GetIndex()))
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
func (m *raftMember) recordConflict(term uint64) {
	m.conflictCause = recovery.CauseConflict
	if slices.Contains(m.consensus.followedTerms[:], term) {
		m.conflictCause = recovery.CauseForeignEntry
	}
}

func isVoteResponse(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgVoteResp || message.GetType() == raftpb.MsgPreVoteResp
}

// attachCommit names this voter's last committed entry in two fields of a vote that Raft ignores.
func (c *consensus) attachCommit(vote *raftpb.Message) {
	commitIndex := c.raft.BasicStatus().GetCommit()
	vote.Index, vote.LogTerm = new(commitIndex), new(c.log.getTerm(commitIndex))
}

// refuseConflictingVote reports whether this candidate has another version of the committed entry that vote names.
func (m *raftMember) refuseConflictingVote(from exchange.Identity, vote *raftpb.Message, hash uint64) bool {
	index, term := m.consensus.log.findConflict(vote, hash)
	if index == 0 || membership.FindMember(m.membership, from.RaftID) == nil {
		return false
	}
	// Otherwise the log has forked, which detectFork reports.
	if index > m.consensus.raft.BasicStatus().GetCommit() {
		m.node.logger.Warn("a voter has committed another entry with the same index and term", "from", from.Node, "index", index, "term", term)
		m.recordConflict(term)
	}
	return true
}
