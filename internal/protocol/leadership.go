package protocol

import (
	"math"
	"time"

	"go.etcd.io/raft/v3"

	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/earlycommit"
	"polaris.example/grantd/internal/protocol/election"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/peers"
	"polaris.example/grantd/internal/protocol/sequencer"
	"polaris.example/grantd/internal/protocol/synclease"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/wire"
)

// clockWaitTimeout is how long writes that need a clock wait for one, or for a handover.
const clockWaitTimeout = election.ClocklessTimeout + 250/clock.MillisecondsPerTick

// entryInterval separates two entries, unless writes are backlogged. An entry costs each
// replica a sync and a dozen messages, however few writes it has. See journal/measurements/protocol-cpu.md.
const entryInterval = 24 * time.Millisecond

// maxPacedSilence is the silence after which bulk writes no longer wait for a replica.
const maxPacedSilence = 500 / clock.MillisecondsPerTick

// leadership connects Raft to the components that exist for one term as leader.
type leadership struct {
	node   *Node
	member *raftMember
	raft   *raft.RawNode

	sequencer    *sequencer.Sequencer
	handover     *election.Handover
	earlyCommits earlycommit.Leader
	monitor      synclease.Monitor
	// scheduledReceipts is in the order of dueAt. dueReceipts waits for the next message to each Raft ID.
	scheduledReceipts []scheduledReceipt
	dueReceipts       map[uint64][]*wire.ProposalReceipt
	// syncedIndexes is the buffer of sendConditionalCommits.
	syncedIndexes membership.Values
	// replicas is the buffer of observeProgress.
	replicas []sequencer.Replica
	// appendedAt is the lease clock at the last entry.
	appendedAt time.Duration
	// changedMembership is the base of the membership change proposed at changedAt.
	changedMembership *wire.Membership
	changedAt         clock.Ticks
	// swapIndex is the released index as of swapIndexSetAt. A learner must have synced it to replace a voter.
	swapIndex      uint64
	swapIndexSetAt clock.Ticks
}

func newLeadership(member *raftMember) *leadership {
	writeSequencer := sequencer.New(member.node.machine.EstimateSteps)
	writeSequencer.SetMemberSearchPredicate(member.node.machine.MaySearchMember)
	return &leadership{
		node: member.node, member: member, raft: member.consensus.raft,
		sequencer: writeSequencer,
		handover:  election.NewHandover(member.node.tick), syncedIndexes: membership.Values{},
		dueReceipts: map[uint64][]*wire.ProposalReceipt{},
	}
}

func (l *leadership) isHandingOver() bool { return l.raft.BasicStatus().LeadTransferee != raft.None }

func (l *leadership) evaluateHandover() {
	if l.isHandingOver() {
		return
	}
	leader := election.LeaderState{
		IsStopping: l.node.stopping, HasClock: l.node.getClockFailure() == nil, HasQuorum: l.member.hasQuorum(),
		IsSlow: l.member.leases.IsSlow(), ReleasedIndex: l.member.leases.GetReleasedIndex(), NeedsPin: l.monitor.HasSuccessor(),
	}
	// The acknowledgement of a distant voter can arrive after the release.
	requiredIndex := min(leader.ReleasedIndex, l.member.leases.GetDueIndex())
	for _, other := range l.member.membership.Members {
		if other.Role == wire.Member_VOTER && other.RaftId != l.member.raftID && l.isCaughtUp(other.RaftId, requiredIndex) {
			leader.Candidates = append(leader.Candidates, other)
		}
	}
	leader.Candidates = l.member.selectSuccessors(leader)
	if successor, cause := l.handover.SelectSuccessor(l.node.getElectionInput(), leader); successor != nil {
		l.node.logger.Info("handing over the leadership", "successor", successor.Node, "cause", cause)
		l.raft.TransferLeader(successor.RaftId)
	}
}

// observeProgress passes the released index and the applied indexes of the live members to the sequencer.
func (l *leadership) observeProgress() {
	n := l.node
	l.replicas = append(l.replicas[:0], sequencer.Replica{RaftID: l.member.raftID, AppliedIndex: n.summary.Index})
	for _, other := range l.member.membership.Members {
		peer := n.peers.GetPeer(other.Node)
		if other != l.member.self && peer.RaftID == other.RaftId && peers.IsRecent(peer.HeardAt, n.tick, maxPacedSilence) {
			l.replicas = append(l.replicas, sequencer.Replica{RaftID: other.RaftId, AppliedIndex: peer.AppliedIndex})
		}
	}
	l.sequencer.ObserveProgress(n.tick, l.member.leases.GetReleasedIndex(), l.replicas)
}

// updateEvidenceRound tells the sequencer which writes the clock evidence postdates, and returns that evidence's oldest round.
func (l *leadership) updateEvidenceRound() (minRound uint64) {
	if !l.node.mayFreeze() {
		l.sequencer.SetEvidenceRound(math.MaxUint64)
		return 0
	}
	minRound = l.node.getEstimate().GetRound()
	l.sequencer.SetEvidenceRound(minRound)
	return minRound
}

// appendEntry appends at most one entry, and reports whether it did. It
// reads the clock after all queueing, immediately before the append.
func (l *leadership) appendEntry() bool {
	n := l.node
	l.observeProgress()
	minRound := l.updateEvidenceRound()
	if !l.sequencer.IsEntryDue(n.tick) || l.isHandingOver() {
		return false
	}
	now := n.getLeaseClock()
	if !l.sequencer.HasBacklog() && !l.member.leases.HasIntervalPassed(now, l.appendedAt, entryInterval) {
		return false
	}
	entry := &wire.LogEntry{ClusterFormat: n.getFormatChange()}
	failure := errTimebasesDead
	if !n.timebases.IsDead() {
		entry.Clock, failure = n.tracker.NewRecord(n.environment.ReadClocks(), n.summary.Floor, minRound)
	}
	if failure != nil {
		// Apply still returns the outcomes of retries, and refuses the rest for this reason.
		entry.ClockFailure = failure.Reason
	}
	if !l.sequencer.FillEntry(n.tick, entry, n.tick-l.handover.GetClockValidAt() < clockWaitTimeout) {
		return false
	}
	if err := l.raft.Propose(storage.EncodeEntryData(entry)); err != nil {
		// Raft drops proposals only as this replica stops leading. The origins send them again.
		*l = *newLeadership(l.member)
		return false
	}
	l.appendedAt = now
	return true
}
