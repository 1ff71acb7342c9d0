package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/wire"
)

// appendQueue merges Raft's storage writes while a sync is running, so that one sync serves them all.
type appendQueue struct {
	// metadata has the latest term, vote and commit index.
	metadata storage.Metadata
	entries  []*raftpb.Entry
	// responses, which include vote requests, may be delivered once everything queued before them is synced and marked.
	responses []*raftpb.Message
	// mustSync is false if only the commit index changed; it is saved with the next entries.
	mustSync bool
}

func (q *appendQueue) addMessage(message *raftpb.Message) {
	if message.Term != nil {
		q.mustSync = q.mustSync || message.GetTerm() != q.metadata.Term || message.GetVote() != q.metadata.Vote
		q.metadata.Term = message.GetTerm()
		q.metadata.Vote = message.GetVote()
		q.metadata.Commit = message.GetCommit()
	}
	if len(message.Entries) > 0 {
		keptCount := len(q.entries)
		for keptCount > 0 && q.entries[keptCount-1].GetIndex() >= message.Entries[0].GetIndex() {
			keptCount--
		}
		q.entries = append(q.entries[:keptCount], message.Entries...)
		q.mustSync = true
	}
	q.responses = append(q.responses, message.Responses...)
}

// startAppend saves the queued writes, unless a save is running.
func (r *Raft) startAppend() {
	if r.diskWork.IsAppending() {
		return
	}
	if r.member.Self.GetRole() == wire.Member_VOTER {
		r.appends.metadata.AwaitsSwap = false
	}
	batch := r.appends
	r.appends = appendQueue{metadata: batch.metadata}
	deliverResponses := func() {
		for _, response := range batch.responses {
			r.sendRaftMessage(response)
		}
	}
	if !batch.mustSync {
		deliverResponses()
		return
	}
	r.diskWork.StartAppend(batch.metadata, batch.entries, func() {
		if r.isStopped {
			return
		}
		if len(batch.entries) > 0 {
			r.replica.ObserveTruncation(batch.entries[0].GetIndex() - 1)
		}
		r.log.dropSaved(batch.entries)
		deliverResponses()
		r.startAppend()
	})
}

// SyncDisk makes the next append sync and mark the disk, even if nothing has changed.
func (r *Raft) SyncDisk() {
	r.appends.mustSync = true
	r.startAppend()
}
