package protocol

import (
	"fmt"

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
func (m *raftMember) startApply() {
	c := m.consensus
	if m.node.diskWork.applying || len(c.applies.entries) == 0 {
		return
	}
	batch := c.applies.takeBatch()
	m.node.diskWork.applying = true
	m.node.environment.Run(func() func() {
		applied, err := m.node.disk.Apply(batch)
		return func() {
			m.node.diskWork.applying = false
			if err == nil && m.consensus == c {
				err = m.completeApply(getLastEntry(batch), applied)
			}
			if err != nil {
				m.node.environment.Halt(fmt.Errorf("apply the log through index %d: %w", getLastEntry(batch).GetIndex(), err))
			}
		}
	})
}

func (m *raftMember) completeApply(last *raftpb.Entry, applied state.Applied) error {
	m.observeAcceptedTime(applied.Summary)
	m.node.setSummary(applied.Summary)
	if m.leadership != nil {
		m.leadership.sequencer.ObserveCosts(m.node.tick, applied.Costs)
	}
	m.observeApplied()
	m.node.forwarder.RecordResults(m.node.tick, applied.Results)
	if len(applied.Costs) > 0 {
		m.node.forwarder.ObserveAppliedProposal(m.node.tick)
	}

	c := m.consensus
	if last.GetType() == raftpb.EntryConfChangeV2 && m.membership.Index == last.GetIndex() {
		change := &raftpb.ConfChangeV2{}
		if err := proto.Unmarshal(last.Data, change); err != nil {
			return err
		}
		c.raft.ApplyConfChange(change)
	}
	for len(c.applies.responses) > 0 && getLastEntry(c.applies.responses[0].Entries).GetIndex() <= last.GetIndex() {
		m.stepRaft(c.applies.responses[0])
		c.applies.responses[0] = nil
		c.applies.responses = c.applies.responses[1:]
	}
	return nil
}
