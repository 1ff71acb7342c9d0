package protocol

import (
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/synclease"
)

// This file gives package synclease its input. Sync leases keep an undetected memory image from undoing a decision.

var errRestoring = apierror.New(apierror.Recovering, "this replica has just returned, and is restoring its sync leases")

// mayResume reports whether the machine can resume from a memory image without a sign of it.
func (c Config) mayResume() bool {
	return c.MayFreeze && !c.HasGenerationCounter && !c.SavedMarkBeyondRestore
}

func (m *raftMember) newSyncLeases() synclease.Guard {
	n := m.node
	config := synclease.GuardConfig{
		Config: synclease.Config{
			RaftID: m.RaftID, Incarnation: m.holderIncarnation, MayResume: n.config.mayResume(), Timebases: &n.clocks.timebases,
		},
		Node: n.config.Node, SavedState: n.links.inheritedSyncLeases, Logger: n.logger,
		ReadLocal: m.getSyncInput, ReadTime: n.links.readMeasuredTime,
	}
	n.links.inheritedSyncLeases = nil
	return n.newSyncGuard(config, n.summary.Membership)
}

func (m *raftMember) getSyncInput() synclease.Local {
	n := m.node
	lastIndex, lastTerm := n.disk.GetLogPosition()
	promised := synclease.Position{Term: n.disk.GetMetadata().Term, Index: lastIndex}
	// lastTerm is 0 if a task has just replaced that entry.
	if lastTerm != 0 && lastTerm < promised.Term {
		promised.Index = 0
	}
	return synclease.Local{
		Now: n.links.readMeasuredTime(), LeaseClock: n.clocks.getLeaseClock(), Membership: n.summary.Membership,
		Applied: synclease.Position{Term: n.summary.Term, Index: n.summary.Index}, Promised: promised,
	}
}

// startSyncRound returns the state that must be saved before the next heartbeats are sent, or nil.
func (m *raftMember) startSyncRound() []byte {
	leaderID, _ := m.getLeader()
	round := synclease.Round{Tick: m.node.tick, CanServe: m.hasQuorum() && m.isServing(), HasLeader: leaderID != 0, Quorum: m.Quorum}
	round.ExtraRoundCount = int(m.node.delays.Cluster.ToTicks() / heartbeatInterval)
	if m.consensus != nil {
		round.Campaign = m.consensus
	}
	if m.isLeader() {
		round.AcknowledgedIndexes, round.ClearedIndexes = m.leadership.consensus.GetAcknowledgedIndexes(), m.leases.GetClearedIndexes()
	}
	m.syncLeases.StartRound(round)
	return m.syncLeases.EncodeState()
}
