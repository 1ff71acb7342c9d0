package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"polaris.example/grantd/internal/protocol/earlycommit"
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
	}
}

// commitEarly raises a follower's commit index as far as its conditional commits allow.
func (r *Raft) commitEarly() {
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
	}
}

// omitForEarlyCommit reports whether early commits make an outgoing Raft message unnecessary.
func (r *Raft) omitForEarlyCommit(message *raftpb.Message) bool {
	if r.leader != nil {
		return r.leader.earlyCommits.OmitMessage(message)
	}
	return message.GetType() == raftpb.MsgHeartbeatResp && len(message.Context) > 0
}
