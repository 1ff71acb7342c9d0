package protocol

import (
	"slices"
	"time"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/synclease"
	"polaris.example/grantd/internal/wire"
)

// This file connects package synclease, which keeps an undetected memory image from undoing a decision, to the Node.

// restorationTimeout is the longest that a returning voter refuses calls while its sync leases are restored.
// It outlasts the time for which a new process clears nothing.
const restorationTimeout = 2500 / clock.MillisecondsPerTick

var errRestoring = apierror.New(apierror.Recovering, "this replica has just returned, and is restoring its sync leases")

// syncLeases is the part of a raftMember that serves its sync leases.
type syncLeases struct {
	// table is nil at a check replica.
	table      *synclease.Table
	voterNames []string
	// state is that of the latest round; nil unless the table is needed.
	state *wire.SyncState
	// isWritable is true if the latest round endorsed the writes of a triple.
	isWritable bool
	// blockedAt is the first of the consecutive rounds that needed a fourth voter, or 0.
	blockedAt clock.Ticks
	// restoringUntil is 0 once the voter may serve, so a cluster whose voters are all ready survives the loss of any two.
	restoringUntil clock.Ticks
	isExcluded     bool
	// confirmedRound identifies the latest statement of an operator.
	confirmedRound uint64
}

func (n *Node) getMeasuredTime() time.Duration { return n.links.GetMeasuredTime(n.readSample()) }

// mayResume reports whether the machine can resume from a memory image without a sign of it.
func (c Config) mayResume() bool {
	return c.MayFreeze && !c.HasGenerationCounter && !c.SavedMarkBeyondRestore
}

// startSyncLeases creates the table at a voter, unless it exists.
func (m *raftMember) startSyncLeases() {
	n := m.node
	if len(m.sync.voterNames) == 0 {
		m.sync.voterNames = membership.ListVoterNames(n.nodes)
	}
	if m.sync.table != nil || n.config.OmitsSyncLeases != nil && n.config.OmitsSyncLeases(n.summary.Index) {
		return
	}
	voterIndex := slices.Index(m.sync.voterNames, n.config.Node)
	if voterIndex < 0 || len(m.sync.voterNames) != synclease.VoterCount {
		return
	}
	local := m.getSyncInput()
	m.sync.table = synclease.NewTable(synclease.Config{
		VoterIndex: voterIndex, RaftID: m.raftID, Incarnation: m.holderIncarnation, MayResume: n.config.mayResume(), Timebases: &n.timebases,
	}, local)
	m.sync.table.Load(local, n.savedSyncLeases)
	n.savedSyncLeases = nil
}

func (m *raftMember) getSyncInput() synclease.Local {
	n := m.node
	lastIndex, lastTerm := n.disk.getLogPosition()
	promised := synclease.Position{Term: n.disk.GetMetadata().Term, Index: lastIndex}
	// lastTerm is 0 if a task has just replaced that entry.
	if lastTerm != 0 && lastTerm < promised.Term {
		promised.Index = 0
	}
	return synclease.Local{
		Now: n.getMeasuredTime(), LeaseClock: n.getLeaseClock(), Membership: m.membership,
		Applied: synclease.Position{Term: n.summary.Term, Index: n.summary.Index}, Promised: promised,
	}
}

// encodeSyncLeases returns the state for the next process, or nil.
func (n *Node) encodeSyncLeases() []byte {
	if n.member != nil && n.member.sync.table.IsNeeded() {
		return n.member.sync.table.Encode(n.getMeasuredTime())
	}
	// A crash during the replay of the log must not lose a pin.
	return n.savedSyncLeases
}

// startSyncRound must precede the saveLinks before each set of heartbeats.
func (n *Node) startSyncRound() {
	m := n.member
	if m == nil || !m.sync.table.IsNeeded() {
		return
	}
	m.sync.state = m.sync.table.StartRound(m.getSyncInput(), m.getSyncDemand())
	if !m.sync.state.CanVote || !m.sync.table.NeedsFourthVoter() {
		m.sync.blockedAt = 0
	} else if m.sync.blockedAt == 0 {
		m.sync.blockedAt = n.tick
	}
	isWritable := m.getEndorsements().Write.Triples != 0
	if isWritable && !m.sync.isWritable {
		n.logger.Info("three voters may decide without the other two")
	}
	m.sync.isWritable = isWritable
	m.updateRestoration()
	m.repeatVoteRequests()
}

func (m *raftMember) updateRestoration() {
	table, wasExcluded := m.sync.table, m.sync.isExcluded
	m.sync.isExcluded = table.IsExcluded()
	switch {
	case table.IsRestored() || !table.HasResumableVoter():
		m.sync.restoringUntil = 0
	case !m.hasQuorum() || !m.isServing() || m.sync.isExcluded && !wasExcluded:
		m.sync.restoringUntil = m.node.tick + restorationTimeout
	}
}

// listSyncStates returns the states for a heartbeat to node.
func (n *Node) listSyncStates(node string) []*wire.SyncState {
	if m := n.member; m != nil && m.sync.state != nil {
		if voterIndex := slices.Index(m.sync.voterNames, node); voterIndex >= 0 {
			return append(m.sync.table.ListRelayedStates(voterIndex), m.sync.state)
		}
	}
	return nil
}

func (n *Node) observeSyncStates(from string, states []*wire.SyncState) {
	m := n.member
	if m == nil || m.sync.table == nil || !slices.Contains(m.sync.voterNames, from) {
		return
	}
	for _, state := range states {
		m.sync.table.ObserveState(m.getSyncInput(), slices.Index(m.sync.voterNames, from), state)
	}
}

// getEndorsements returns those of a message that is sent now.
func (m *raftMember) getEndorsements() synclease.Endorsements {
	var encoded *wire.Endorsement
	if m.sync.table.IsNeeded() {
		encoded = m.sync.table.GetEndorsement(m.node.getMeasuredTime())
	}
	return m.decodeEndorsement(m.node.config.Node, encoded)
}

// isResumable overrules the messages of an image from before format 4, which requires no endorsement itself.
func (m *raftMember) isResumable(node string) bool {
	return m.sync.table.MayResume(slices.Index(m.sync.voterNames, node))
}

func (m *raftMember) decodeEndorsement(from string, encoded *wire.Endorsement) synclease.Endorsements {
	if encoded == nil && m.isResumable(from) {
		encoded = &wire.Endorsement{IsRequired: true}
	}
	return synclease.NewEndorsements(encoded, slices.Index(m.sync.voterNames, from))
}

func (m *raftMember) attachEndorsement(node string, envelope *wire.Envelope) {
	if !m.sync.table.IsNeeded() {
		return
	}
	envelope.Endorsement = m.sync.table.GetEndorsement(m.node.getMeasuredTime())
	envelope.Endorsement.IsRequired = envelope.Endorsement.IsRequired || m.isResumable(node)
	if reply := envelope.GetLeaseReply(); reply != nil {
		reply.BarrierIndex = max(reply.BarrierIndex, m.sync.table.GetReadBarrier())
	}
}

// needsFourthVoter reports whether interrupted sync leases have kept this voter and two others from a quorum for fenceDelay.
func (n *Node) needsFourthVoter() bool {
	return n.member != nil && n.member.sync.blockedAt != 0 && n.tick-n.member.sync.blockedAt > fenceDelay
}

// confirmSyncLeases passes on each statement of an operator once.
func (n *Node) confirmSyncLeases(sentRound uint64) {
	if m := n.member; m != nil && m.sync.table != nil && sentRound > m.sync.confirmedRound {
		m.sync.confirmedRound = sentRound
		var reachable synclease.Voters
		for index, name := range m.sync.voterNames {
			if name == n.config.Node || n.peers.GetPeer(name).IsReachable(n.tick) {
				reachable |= 1 << index
			}
		}
		m.sync.table.ConfirmContinuity(m.getSyncInput(), reachable)
	}
}
