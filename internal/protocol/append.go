package protocol

import (
	"fmt"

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
func (m *raftMember) startAppend() {
	if m.node.diskWork.appending {
		return
	}
	c := m.consensus
	if m.self.GetRole() == wire.Member_VOTER {
		c.appends.metadata.AwaitsSwap = false
	}
	batch := c.appends
	c.appends = appendQueue{metadata: batch.metadata}
	deliverResponses := func() {
		for _, response := range batch.responses {
			m.sendRaftMessage(response)
		}
	}
	if !batch.mustSync {
		deliverResponses()
		return
	}
	m.node.diskWork.appending, m.node.diskWork.appendStartedAt = true, m.node.tick
	m.node.environment.Run(func() func() {
		err := m.node.disk.saveAndMark(batch.metadata, batch.entries)
		return func() {
			m.node.diskWork.appending, m.node.diskWork.syncRequestedAt = false, 0
			if err != nil {
				m.node.environment.Halt(fmt.Errorf("append to the log: %w", err))
			} else if m.consensus == c {
				if len(batch.entries) > 0 {
					m.leases.ObserveTruncation(batch.entries[0].GetIndex() - 1)
				}
				c.log.dropSaved(batch.entries)
				deliverResponses()
				m.startAppend()
			}
		}
	})
}
