package consensus

import (
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"polaris.example/grantd/internal/state"
)

// maxApplyBatchSize keeps progress reports frequent while a backlog is applied.
const maxApplyBatchSize = 128 << 10

// applyQueue holds committed entries, which are all synced and marked.
type applyQueue struct {
	entries []*raftpb.Entry
	// responses are in log order. Each is due once its last entry is applied.
	responses []*raftpb.Message
}

func (q *applyQueue) addMessage(message *raftpb.Message) {
	q.entries = append(q.entries, message.Entries...)
	q.responses = append(q.responses, message.Responses...)
}

// takeBatch removes the next entries. A membership change ends a batch, so that
// the resulting summary shows whether the state machine accepted it.
func (q *applyQueue) takeBatch() []*raftpb.Entry {
	count, size := 0, 0
	for _, entry := range q.entries {
		count++
		size += len(entry.Data)
		if size >= maxApplyBatchSize || entry.GetType() == raftpb.EntryConfChangeV2 {
			break
		}
	}
	batch := q.entries[:count:count]
	q.entries = q.entries[count:]
	if len(q.entries) == 0 {
		q.entries = nil
	}
	return batch
}

func getLastEntry(entries []*raftpb.Entry) *raftpb.Entry { return entries[len(entries)-1] }

// startApply applies the next batch, unless one is being applied.
func (r *Raft) startApply() {
	if r.diskWork.IsApplying() || len(r.applies.entries) == 0 {
		return
	}
	batch := r.applies.takeBatch()
	r.diskWork.StartApply(batch, func(applied state.Applied) error { return r.completeApply(getLastEntry(batch), applied) })
}

func (r *Raft) completeApply(last *raftpb.Entry, applied state.Applied) error {
	if r.isStopped {
		return nil
	}
	r.replica.ObserveApplied(applied)
	if last.GetType() == raftpb.EntryConfChangeV2 && r.member.Membership.Index == last.GetIndex() {
		change := &raftpb.ConfChangeV2{}
		if err := proto.Unmarshal(last.Data, change); err != nil {
			return err
		}
		r.raft.ApplyConfChange(change)
	}
	for len(r.applies.responses) > 0 && getLastEntry(r.applies.responses[0].Entries).GetIndex() <= last.GetIndex() {
		r.stepRaft(r.applies.responses[0])
		r.applies.responses[0] = nil
		r.applies.responses = r.applies.responses[1:]
	}
	return nil
}
