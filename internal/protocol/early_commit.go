package protocol

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"polaris.example/grantd/internal/protocol/earlycommit"
	"polaris.example/grantd/internal/wire"
)

// localHeartbeatContext marks a heartbeat by which a follower passes a commit index to its own Raft, and the response to it.
var localHeartbeatContext = []byte("local")

func (l *leadership) sendConditionalCommits() {
	clear(l.syncedIndexes)
	acknowledgements := l.member.consensus.acknowledgements
	l.raft.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		l.syncedIndexes[raftID] = max(progress.Match, acknowledgements.Indexes[raftID])
	})
	log := earlycommit.Log{
		CommitIndex: l.member.consensus.appends.metadata.Commit, AppliedIndex: l.node.summary.Index,
		Quorum: l.member.quorum, SyncedIndexes: l.syncedIndexes, OwnSyncedIndex: l.syncedIndexes[l.member.raftID],
		Endorsements: acknowledgements.Endorsements, HasSyncLeases: l.member.sync.table.HasResumableVoter(),
	}
	term := l.member.consensus.leader.Term
	for _, other := range l.member.membership.Members {
		if other.Role == wire.Member_LEARNER || other == l.member.self {
			continue
		}
		if index := l.earlyCommits.AdvanceCommit(log, other.RaftId); index != 0 {
			commit := &wire.ConditionalCommit{Term: term, Index: index, Hash: l.node.disk.getEntryHash(index, term)}
			l.member.sendTo(other.Node, other.RaftId, &wire.Envelope{Body: &wire.Envelope_ConditionalCommit{ConditionalCommit: commit}})
		}
	}
}

func (m *raftMember) handleConditionalCommit(commit *wire.ConditionalCommit) {
	if m.consensus != nil {
		m.consensus.earlyCommits.AddCommit(commit)
	}
}

// commitEarly raises a follower's commit index as far as its conditional commits allow.
func (m *raftMember) commitEarly() {
	c := m.consensus
	commit := c.earlyCommits.TakeCommit()
	// A leader that has resumed from a memory image can have another entry with the same index and term.
	if commit.GetHash() == 0 || commit.Hash != m.node.disk.getEntryHash(commit.Index, commit.Term) {
		return
	}
	if status := c.raft.BasicStatus(); status.Lead != raft.None && status.GetTerm() == commit.Term {
		m.stepRaft(&raftpb.Message{
			Type: raftpb.MsgHeartbeat.Enum(), From: new(status.Lead), To: new(m.raftID),
			Term: new(commit.Term), Commit: new(commit.Index), Context: localHeartbeatContext,
		})
	}
}

// omitForEarlyCommit reports whether early commits make an outgoing Raft message unnecessary.
func (m *raftMember) omitForEarlyCommit(message *raftpb.Message) bool {
	if m.isLeader() {
		return m.leadership.earlyCommits.OmitMessage(message)
	}
	return message.GetType() == raftpb.MsgHeartbeatResp && len(message.Context) > 0
}
