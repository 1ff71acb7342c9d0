package protocol

import (
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"polaris.example/grantd/internal/protocol/earlycommit"
	"polaris.example/grantd/internal/protocol/election"
	"polaris.example/grantd/internal/protocol/exchange"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/relay"
	"polaris.example/grantd/internal/protocol/synclease"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/wire"
)

const (
	maxAppendMessageSize = 1 << 20
	maxProbeSize         = 16 << 10
	maxInflightCount     = 512
	maxInflightSize      = 8 << 20
	// maxApplyQueueSize bounds the committed entries that wait in memory to be applied.
	maxApplyQueueSize = 16 << 20
)

// consensus is one run of Raft. Dropping it loses what is not yet synced, as a crash would.
type consensus struct {
	raft          *raft.RawNode
	leader        election.Leader
	electionTimer election.Timer
	appends       appendQueue
	log           unsavedLog
	applies       applyQueue
	// leaderlessTermCount is the number of terms that this replica has entered since it last knew a leader.
	leaderlessTermCount int
	// followedTerms has the latest terms that another member led. This node is no image that appended in them.
	followedTerms [8]uint64
	// lastIndex is the end of the log, including the entries that are not yet synced.
	lastIndex uint64
	// relayedAppends is empty outside processReady.
	relayedAppends  relay.Appends
	acknowledgement relay.Acknowledgement
	earlyCommits    earlycommit.Follower
	campaign        campaign
	// acknowledgements is that of the latest term that this replica led.
	acknowledgements *synclease.Acknowledgements
}

// raftStorage presents the disk to Raft.
type raftStorage struct {
	*storage.Disk
	confState *raftpb.ConfState
	// appliedIndex can exceed the stored commit index, which is saved only together with entries.
	appliedIndex uint64
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	metadata := s.GetMetadata()
	commitIndex := max(metadata.Commit, s.appliedIndex)
	return &raftpb.HardState{Term: new(metadata.Term), Vote: new(metadata.Vote), Commit: new(commitIndex)}, s.confState, nil
}

// Snapshot names the compaction point and carries no data. A follower that
// receives it does not pass it to Raft, but fetches a transfer from the nearest
// replica, which spares the leader and the links between sites.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	firstIndex, err := s.FirstIndex()
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(firstIndex - 1)}}, err
}

// startConsensus starts Raft from a disk whose committed entries are all applied.
func (m *raftMember) startConsensus() {
	rawNode, err := raft.NewRawNode(&raft.Config{
		ID:            m.raftID,
		ElectionTick:  int(election.RaftTimeout),
		HeartbeatTick: int(heartbeatInterval),
		Storage: raftStorage{
			Disk:         m.node.disk.Disk,
			confState:    membership.GetConfState(m.membership),
			appliedIndex: m.node.summary.Index,
		},
		Applied:                  m.node.summary.Index,
		AsyncStorageWrites:       true,
		MaxSizePerMsg:            maxAppendMessageSize,
		MaxCommittedSizePerReady: maxApplyQueueSize,
		MaxInflightMsgs:          maxInflightCount,
		MaxInflightBytes:         maxInflightSize,
		CheckQuorum:              true,
		PreVote:                  true,
		StepDownOnRemoval:        true,
		// The leader reads the clock for each entry, so only it may propose.
		DisableProposalForwarding: true,
		Logger:                    &raft.DefaultLogger{Logger: slog.NewLogLogger(m.node.logger.Handler(), slog.LevelDebug)},
	})
	if err != nil {
		m.node.environment.Halt(fmt.Errorf("start Raft: %w", err))
		return
	}
	metadata := m.node.disk.GetMetadata()
	lastIndex, _ := m.node.disk.getLogPosition()
	m.consensus = &consensus{
		raft:      rawNode,
		leader:    election.Leader{Term: metadata.Term, HeardAt: m.node.tick},
		appends:   appendQueue{metadata: metadata},
		log:       unsavedLog{disk: m.node.disk},
		lastIndex: lastIndex,
	}
}

func (m *raftMember) stopConsensus() { m.consensus, m.leadership = nil, nil }

func (m *raftMember) handleRaftMessage(from exchange.Identity, encoded []byte, precedingHash uint64) {
	if m.consensus == nil {
		return
	}
	message := &raftpb.Message{}
	if err := proto.Unmarshal(encoded, message); err != nil || message.GetFrom() != from.RaftID {
		m.node.logger.Warn("dropped a malformed Raft message", "from", from.Node, "error", err)
		return
	}
	if !m.admitRequest(from, message) {
		return
	}
	// A leader that asks for a pre-vote has stepped down. Its requests would otherwise hide its loss from a learner.
	if from.RaftID == m.consensus.leader.RaftID && message.GetType() != raftpb.MsgPreVote {
		m.consensus.leader.HeardAt = m.node.tick
	}
	if message.GetType() == raftpb.MsgSnap {
		m.catchUp(message.GetSnapshot().GetMetadata().GetIndex())
		return
	}
	// A heartbeat commits only entries that this Raft ID has acknowledged. Raft panics if they are missing.
	if message.GetType() == raftpb.MsgHeartbeat {
		if lastIndex, _ := m.node.disk.getLogPosition(); message.GetCommit() > lastIndex {
			m.node.logger.Warn("the log lacks acknowledged entries", "last_index", lastIndex, "commit_index", message.GetCommit())
			m.node.links.ObserveRollback()
			return
		}
	}
	if message.GetType() == raftpb.MsgApp && m.refuseConflictingAppend(from, message, precedingHash) {
		return
	}
	if message.GetType() == raftpb.MsgAppResp && m.consensus.isForeignAcknowledgement(message, precedingHash) {
		return
	}
	if isVoteResponse(message) && m.refuseConflictingVote(from, message, precedingHash) {
		return
	}
	m.stepEndorsed(from, message)
}

func (m *raftMember) stepRaft(message *raftpb.Message) {
	// Step fails only for a response from a Raft ID that is no longer a member.
	_ = m.consensus.raft.Step(message)
}

func (m *raftMember) sendRaftMessage(message *raftpb.Message) {
	m.observeOutgoing(message)
	if message.GetTo() == m.raftID {
		m.stepRaft(message)
		return
	}
	m.consensus.earlyCommits.ObserveSent(message)
	if m.omitForEarlyCommit(message) {
		return
	}
	node := m.findNodeName(message.GetTo())
	if node == "" || m.queueForRelay(node, message) || m.isCheckReplica() && m.consensus.acknowledgement.DeferMessage(message) {
		return
	}
	m.shortenProbe(message)
	if isVoteResponse(message) {
		m.consensus.attachCommit(message)
	}
	m.sendRaftEnvelope(node, message)
	if message.GetType() == raftpb.MsgSnap {
		// Raft resumes probing, and repeats the message until the follower has caught up.
		m.consensus.raft.ReportSnapshot(message.GetTo(), raft.SnapshotFinish)
	}
}

// shortenProbe drops the entries of a large append to a follower whose position is unknown.
// Raft repeats that append for each heartbeat, faster than a slow link can carry it.
func (m *raftMember) shortenProbe(message *raftpb.Message) {
	size := 0
	for _, entry := range message.Entries {
		size += len(entry.Data)
	}
	if size <= maxProbeSize {
		return
	}
	m.consensus.raft.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if raftID == message.GetTo() && progress.State == tracker.StateProbe {
			message.Entries = nil
		}
	})
}

func (m *raftMember) sendRaftEnvelope(node string, message *raftpb.Message) {
	// An acknowledgement behind a backlog of proposals would stall the commits that drain the backlog.
	body := &wire.Envelope_Raft{Raft: m.encodeRaftMessage(message)}
	envelope := &wire.Envelope{Urgent: raft.IsResponseMsg(message.GetType()), Body: body}
	envelope.PrecedingHash = m.consensus.log.getMessageHash(message)
	m.sendTo(node, message.GetTo(), envelope)
}

func (m *raftMember) encodeRaftMessage(message *raftpb.Message) []byte {
	encoded, err := proto.Marshal(message)
	if err != nil {
		m.node.environment.Halt(fmt.Errorf("encode Raft message %s: %w", message.GetType(), err))
	}
	return encoded
}

// processReady carries out Raft's output until it has none.
func (m *raftMember) processReady() {
	c := m.consensus
	if c == nil {
		return
	}
	m.commitEarly()
	m.stepLimitedAcknowledgements()
	for c.raft.HasReady() {
		ready := c.raft.Ready()
		if ready.SoftState != nil || ready.GetTerm() > c.leader.Term {
			m.observeLeadership()
		}
		if len(ready.Entries) > 0 {
			c.lastIndex = getLastEntry(ready.Entries).GetIndex()
			c.log.addEntries(ready.Entries)
		}
		if m.isLeader() && len(ready.Entries) > 0 {
			m.leadership.sequencer.ObserveAppended(m.node.tick, getLastEntry(ready.Entries).GetIndex())
			m.leadership.earlyCommits.ObserveAppended(ready.Entries)
		}
		for _, message := range ready.Messages {
			switch {
			case message.GetTo() == raft.LocalAppendThread:
				c.appends.addMessage(message)
			case message.GetTo() == raft.LocalApplyThread:
				c.applies.addMessage(message)
			case message.GetType() == raftpb.MsgVote:
				// Raft defers only the candidate's own vote. Three others would elect it in a term that a crash lets it lead again.
				c.appends.responses = append(c.appends.responses, message)
			default:
				m.sendRaftMessage(message)
			}
		}
		m.startAppend()
	}
	if m.isLeader() {
		m.leadership.sendConditionalCommits()
	}
	m.sendRelayedAppends()
	m.startApply()
}

// observeLeadership follows a change of Raft's term, role or leader.
func (m *raftMember) observeLeadership() {
	c := m.consensus
	status := c.raft.BasicStatus()
	if status.Lead == c.leader.RaftID && status.GetTerm() == c.leader.Term {
		return
	}
	if status.Lead != raft.None {
		c.leaderlessTermCount = 0
	} else if status.GetTerm() != c.leader.Term {
		c.leaderlessTermCount++
	}
	c.leader = election.Leader{RaftID: status.Lead, Term: status.GetTerm(), HeardAt: m.node.tick, HasVoted: status.GetVote() != raft.None}
	// The origins send their proposals again to the next leader.
	m.leadership = nil
	if status.RaftState == raft.StateLeader {
		m.leadership, c.acknowledgements = newLeadership(m), synclease.NewAcknowledgements(c.lastIndex)
	}
	if status.Lead != raft.None && status.Lead != m.raftID {
		c.followedTerms[c.leader.Term%uint64(len(c.followedTerms))] = c.leader.Term
	}
	if status.Lead != raft.None {
		m.node.logger.Info("leader changed", "leader", m.findNodeName(status.Lead), "term", c.leader.Term)
	}
}

func (n *Node) getElectionInput() election.Cluster {
	return election.Cluster{Now: n.tick, Self: n.config.Node, Nodes: n.nodes, Peers: n.peers}
}

// isElectionTickDue slows Raft's election timer, so that it voids no vote that only waits for a slow sync.
func (m *raftMember) isElectionTickDue() bool {
	c := m.consensus
	return c.leader.Term <= m.node.disk.GetMetadata().Term && m.node.tick%election.GetTimeoutFactor(c.leaderlessTermCount) == 0
}

func (m *raftMember) advanceElection() {
	c := m.consensus
	if c == nil || m.isLeader() || !membership.IsGrantor(m.self) {
		return
	}
	_, leader := m.getLeader()
	m.runElectionAction(c.electionTimer.Tick(m.node.getElectionInput(), c.leader, leader))
}

func (m *raftMember) runElectionAction(action election.Action) {
	// No call can fail: each is a local message that Raft accepts in any state.
	switch c := m.consensus; action {
	case election.ForgetLeader:
		_ = c.raft.ForgetLeader()
	case election.Campaign:
		_ = c.raft.Campaign()
	case election.TakeOver:
		m.stepRaft(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(c.leader.RaftID), To: new(m.raftID)})
	}
}
