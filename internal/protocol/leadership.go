package protocol

import (
	"time"

	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/consensus"
	"polaris.example/grantd/internal/protocol/election"
	"polaris.example/grantd/internal/protocol/peers"
	"polaris.example/grantd/internal/protocol/sequencer"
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
	node      *Node
	member    *raftMember
	consensus *consensus.Leader

	sequencer *sequencer.Sequencer
	handover  *election.Handover
	// scheduledReceipts is in the order of dueAt. dueReceipts waits for the next message to each Raft ID.
	scheduledReceipts []scheduledReceipt
	dueReceipts       map[uint64][]*wire.ProposalReceipt
	// replicas is the buffer of observeProgress.
	replicas []sequencer.Replica
	// appendedAt is the lease clock at the last entry.
	appendedAt time.Duration
}

func newLeadership(member *raftMember, leader *consensus.Leader) *leadership {
	writeSequencer := sequencer.New(member.node.machine.EstimateSteps)
	writeSequencer.SetMemberSearchPredicate(member.node.machine.MaySearchMember)
	return &leadership{
		node: member.node, member: member, consensus: leader,
		sequencer:   writeSequencer,
		handover:    election.NewHandover(member.node.tick, &member.placementBackoff),
		dueReceipts: map[uint64][]*wire.ProposalReceipt{},
	}
}

func (l *leadership) evaluateHandover() {
	if l.consensus.IsHandingOver() {
		return
	}
	leader := election.LeaderState{
		IsStopping: l.node.stopping, HasClock: l.hasClockForWrites(), HasQuorum: l.member.hasQuorum(),
		IsSlow: l.member.leases.IsSlow(), ReleasedIndex: l.member.leases.GetReleasedIndex(),
		IsReductionDue: l.consensus.IsReductionDue(),
	}
	// The acknowledgement of a distant voter can arrive after the release.
	requiredIndex := min(leader.ReleasedIndex, l.member.leases.GetDueIndex())
	for _, other := range l.member.Membership.Members {
		if other.Role == wire.Member_VOTER && other.RaftId != l.member.RaftID && l.consensus.IsCaughtUp(other.RaftId, requiredIndex) {
			leader.Candidates = append(leader.Candidates, other)
			if l.consensus.GetAcknowledgedIndexes()[other.RaftId] > leader.ReleasedIndex {
				leader.UnreleasedHolders = append(leader.UnreleasedHolders, other)
			}
		}
	}
	l.member.syncLeases.FilterSuccessors(&leader)
	if successor, cause := l.handover.SelectSuccessor(l.node.getCluster(), leader); successor != nil {
		l.node.logger.Info("handing over the leadership", "successor", successor.Node, "cause", cause)
		l.consensus.HandOver(successor.RaftId)
	}
}

// observeProgress passes the released index and the applied indexes of the live members to the sequencer.
func (l *leadership) observeProgress() {
	n := l.node
	l.replicas = append(l.replicas[:0], sequencer.Replica{RaftID: l.member.RaftID, AppliedIndex: n.summary.Index})
	for _, other := range l.member.Membership.Members {
		peer := n.peers.GetPeer(other.Node)
		if other != l.member.Self && peer.RaftID == other.RaftId && peers.IsRecent(peer.HeardAt, n.tick, maxPacedSilence) {
			l.replicas = append(l.replicas, sequencer.Replica{RaftID: other.RaftId, AppliedIndex: peer.AppliedIndex})
		}
	}
	l.sequencer.ObserveProgress(n.tick, l.member.leases.GetReleasedIndex(), l.replicas)
}

// appendEntry appends at most one entry, and reports whether it did. It
// reads the clock after all queueing, immediately before the append.
func (l *leadership) appendEntry() bool {
	n := l.node
	l.observeProgress()
	minRound, confirmedTime := l.updateEvidenceRounds()
	if !l.sequencer.IsEntryDue(n.tick) || l.consensus.IsHandingOver() {
		return false
	}
	now := n.clocks.getLeaseClock()
	if !l.sequencer.HasBacklog() && !l.member.leases.HasIntervalPassed(now, l.appendedAt, entryInterval) {
		return false
	}
	entry := &wire.LogEntry{ClusterFormat: n.getFormatChange(), Capacity: getCapacity(n)}
	failure := errTimebasesDead
	if !n.clocks.timebases.IsDead() {
		entry.Clock, failure = n.clocks.tracker.NewRecord(n.environment.ReadClocks(), n.summary.Floor, minRound)
	}
	if failure != nil {
		// Apply still returns the outcomes of retries, and refuses the rest for this reason.
		entry.ClockFailure = failure.Reason
	} else {
		entry.Clock.LatestUnixNanos = max(entry.Clock.LatestUnixNanos, int64(confirmedTime))
	}
	if !l.sequencer.FillEntry(n.tick, entry, n.tick-l.handover.GetClockValidAt() < clockWaitTimeout) {
		return false
	}
	l.sequencer.OmitOldConstraints(entry, n.summary.GetClusterFormat(), n.summary.Floor)
	if err := l.consensus.Propose(entry); err != nil {
		// Raft drops proposals only as this replica stops leading. The origins send them again.
		*l = *newLeadership(l.member, l.consensus)
		return false
	}
	l.appendedAt = now
	return true
}
