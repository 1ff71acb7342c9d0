package consensus

import (
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/earlycommit"
	"polaris.example/grantd/internal/protocol/election"
	"polaris.example/grantd/internal/protocol/localdisk"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/relay"
	"polaris.example/grantd/internal/protocol/synclease"
	"polaris.example/grantd/internal/storage"
)

const (
	maxAppendMessageSize = 1 << 20
	maxInflightCount     = 512
	maxInflightSize      = 8 << 20
	// maxApplyQueueSize bounds the committed entries that wait in memory to be applied.
	maxApplyQueueSize = 16 << 20
)

// HeartbeatInterval is the interval between the heartbeats of a leader.
const HeartbeatInterval = 50 / clock.MillisecondsPerTick

// Config is what a Raft starts from.
type Config struct {
	Member *Member
	// Disk must have applied all of its committed entries.
	Disk       localdisk.Disk
	DiskWork   *localdisk.Scheduler
	SyncLeases synclease.Guard
	Replica    Replica
	Logger     *slog.Logger
}

// Raft is one run of Raft on a disk.
type Raft struct {
	member     *Member
	disk       localdisk.Disk
	diskWork   *localdisk.Scheduler
	syncLeases synclease.Guard
	replica    Replica
	logger     *slog.Logger

	raft      *raft.RawNode
	isStopped bool
	appends   appendQueue
	log       unsavedLog
	applies   applyQueue
	// lastIndex is the end of the log, including the entries that are not yet synced.
	lastIndex uint64

	// knownLeader has the current term and its leader. leader is nil unless that is this replica.
	knownLeader   election.Leader
	leader        *Leader
	electionTimer election.Timer
	campaign      campaign
	// leaderlessTermCount is the number of terms that this replica has entered since it last knew a leader.
	leaderlessTermCount int
	// followedTerms has the latest terms that another member led. No memory image of this node has appended entries in them.
	followedTerms [8]uint64

	// relayedAppends is empty outside ProcessReady.
	relayedAppends  relay.Appends
	acknowledgement relay.Acknowledgement
	earlyCommits    earlycommit.Follower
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

// Start starts Raft as a follower.
func Start(config Config) (*Raft, error) {
	rawNode, err := raft.NewRawNode(&raft.Config{
		ID:            config.Member.RaftID,
		ElectionTick:  int(election.RaftTimeout),
		HeartbeatTick: int(HeartbeatInterval),
		Storage: raftStorage{
			Disk:         config.Disk.Disk,
			confState:    membership.GetConfState(config.Member.Membership),
			appliedIndex: config.Member.AppliedIndex,
		},
		Applied:                  config.Member.AppliedIndex,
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
		Logger:                    &raft.DefaultLogger{Logger: slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug)},
	})
	if err != nil {
		return nil, fmt.Errorf("start Raft: %w", err)
	}
	metadata := config.Disk.GetMetadata()
	lastIndex, _ := config.Disk.GetLogPosition()
	return &Raft{
		member: config.Member, disk: config.Disk, diskWork: config.DiskWork,
		syncLeases: config.SyncLeases, replica: config.Replica, logger: config.Logger,

		raft:        rawNode,
		knownLeader: election.Leader{Term: metadata.Term, HeardAt: config.Replica.GetCluster().Now},
		appends:     appendQueue{metadata: metadata},
		log:         unsavedLog{disk: config.Disk},
		lastIndex:   lastIndex,
	}, nil
}

// Stop ends the run. What is not yet synced is lost, as in a crash. No other method may be called afterwards.
func (r *Raft) Stop() { r.isStopped = true }

// GetLastIndex returns the end of the log, including the entries that are not yet synced.
func (r *Raft) GetLastIndex() uint64 { return r.lastIndex }

// GetAppliedIndex returns the index through which Raft no longer reads the log. The state machine can be ahead of it.
func (r *Raft) GetAppliedIndex() uint64 { return r.raft.BasicStatus().Applied }

// ProcessReady carries out Raft's output until it has none.
func (r *Raft) ProcessReady() {
	r.commitEarly()
	r.stepLimitedAcknowledgements()
	for r.raft.HasReady() {
		ready := r.raft.Ready()
		if ready.SoftState != nil || ready.GetTerm() > r.knownLeader.Term {
			r.observeLeadership()
		}
		if len(ready.Entries) > 0 {
			r.lastIndex = getLastEntry(ready.Entries).GetIndex()
			r.log.addEntries(ready.Entries)
		}
		if r.leader != nil && len(ready.Entries) > 0 {
			r.replica.ObserveAppended(r.lastIndex)
			r.leader.earlyCommits.ObserveAppended(ready.Entries)
		}
		for _, message := range ready.Messages {
			switch {
			case message.GetTo() == raft.LocalAppendThread:
				r.appends.addMessage(message)
			case message.GetTo() == raft.LocalApplyThread:
				r.applies.addMessage(message)
			case message.GetType() == raftpb.MsgVote:
				// Raft defers only the candidate's own vote. Three others would elect it in a term that a crash lets it lead again.
				r.appends.responses = append(r.appends.responses, message)
			default:
				r.sendRaftMessage(message)
			}
		}
		r.startAppend()
	}
	if r.leader != nil {
		r.sendConditionalCommits()
	}
	r.sendRelayedAppends()
	r.startApply()
}
