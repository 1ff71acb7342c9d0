package protocol

import (
	"polaris.example/grantd/internal/protocol/consensus"
	"polaris.example/grantd/internal/protocol/election"
	"polaris.example/grantd/internal/protocol/recovery"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/wire"
)

// consensusEffects implements consensus.Replica.
type consensusEffects struct {
	node   *Node
	member *raftMember
}

func (e consensusEffects) GetCluster() election.Cluster { return e.node.getCluster() }

func (e consensusEffects) GetReleasedIndex() uint64 { return e.member.leases.GetReleasedIndex() }

func (e consensusEffects) Send(node string, raftID uint64, envelope *wire.Envelope) {
	e.member.sendTo(node, raftID, envelope)
}

func (e consensusEffects) CatchUp(minIndex uint64) { e.node.driver.catchUp(e.member.RaftID, minIndex) }

func (e consensusEffects) ObserveLeader(leader *consensus.Leader) {
	// The origins send their queued proposals again to the next leader.
	if e.member.leadership = nil; leader != nil {
		e.member.leadership = newLeadership(e.member, leader)
	}
}

func (e consensusEffects) ObserveAppended(lastIndex uint64) {
	e.member.leadership.sequencer.ObserveAppended(e.node.tick, lastIndex)
}

func (e consensusEffects) ObserveApplied(applied state.Applied) {
	m := e.member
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
}

func (e consensusEffects) ObserveTruncation(lastKeptIndex uint64) {
	e.member.leases.ObserveTruncation(lastKeptIndex)
}

func (e consensusEffects) ObserveRollback() { e.node.links.ObserveRollback() }

func (e consensusEffects) ObserveConflict(isForeign bool) {
	if e.member.conflictCause = recovery.CauseConflict; isForeign {
		e.member.conflictCause = recovery.CauseForeignEntry
	}
}

func (e consensusEffects) Halt(err error) { e.node.environment.Halt(err) }
