package protocol

import (
	"fmt"

	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/recovery"
)

// phase is the stage of a Node's lifecycle.
//
// Raft and a disk action never use the disk at the same time. Raft therefore stops when an action is queued. When the action
// has completed, the Raft ID on the disk decides whether Raft starts again.
type phase int

const (
	// phaseStarting lasts while the first disk action verifies the disk and replays its log. The Node answers no peer.
	phaseStarting phase = iota
	// phaseRecovering means that the Node has no Raft ID, and waits for a rejoin or a cold start.
	phaseRecovering
	// phaseRunning means that Raft runs.
	phaseRunning
	// phaseInstalling means that the Node keeps its Raft ID and its leases, but Raft is stopped for a disk action.
	phaseInstalling
)

// enterPhase makes every transition of the lifecycle. Node.member is set in phaseRunning and
// phaseInstalling, and its field consensus only in phaseRunning.
func (n *Node) enterPhase(next phase) {
	previous := n.phase
	n.phase = next
	switch hasMember := previous == phaseRunning || previous == phaseInstalling; {
	case next == phaseRecovering && hasMember:
		n.member.leases.ReturnLeases()
		n.member.stopConsensus()
		n.member = nil
	case next == phaseRecovering:
		// Nothing runs that would have to stop.
	case next == phaseRunning && !hasMember:
		n.member, n.links.isDiskProved = newRaftMember(n), true
		n.driver.observeCurrent()
		n.member.startConsensus()
		n.logger.Info("started Raft", "raft_id", membership.FormatRaftID(n.member.RaftID), "applied_index", n.summary.Index)
	case next == phaseRunning && previous == phaseInstalling:
		n.member.startConsensus()
	case next == phaseInstalling && previous == phaseRunning:
		n.member.stopConsensus()
	default:
		n.environment.Halt(fmt.Errorf("invalid transition of the lifecycle from phase %d to phase %d", previous, next))
	}
}

// runDiskAction stops Raft, and runs action in a task. It then applies the committed log, and calls onDurable unless that is nil.
func (n *Node) runDiskAction(action func() error, onDurable func()) {
	if n.phase == phaseRunning {
		n.enterPhase(phaseInstalling)
	}
	n.diskWork.QueueAction(action, func() {
		if onDurable != nil {
			onDurable()
		}
		n.completeDiskAction()
	})
}

func (n *Node) completeDiskAction() {
	if n.phase == phaseStarting {
		n.enterPhase(phaseRecovering)
	}
	hasRaftID := n.disk.GetMetadata().RaftID != 0
	if n.disk.GetMachine().GetSummary().Index > n.summary.Index {
		n.driver.catchUpCount = 0
	}
	n.adoptDiskState()
	switch {
	case !hasRaftID:
	case n.phase == phaseRecovering && n.needsMigration():
		n.logger.Info("the disk has an earlier cluster format; waiting for a cold start to migrate it", "format", n.summary.GetClusterFormat())
		n.driver.Retire(recovery.CauseColdStart)
	default:
		n.enterPhase(phaseRunning)
	}
}

// adoptDiskState reads the applied state after a change of the disk that did not go through Raft.
func (n *Node) adoptDiskState() {
	n.machine = n.disk.GetMachine()
	n.setSummary(n.machine.GetSummary())
	n.loadedIndex = n.summary.Index
}

// BeginStop starts a graceful stop: the replica refuses checks, returns its
// leases and hands over leadership. It keeps voting and granting until it exits.
func (n *Node) BeginStop() {
	n.stopping = true
	if n.member != nil {
		n.member.leases.ReturnLeases()
		if n.member.isLeader() {
			n.member.leadership.evaluateHandover()
		}
	}
}

// CanStop reports whether a graceful stop has nothing left to wait for.
func (n *Node) CanStop() bool {
	return n.forwarder.IsIdle() && n.parent.ledger.IsEmpty() && (n.member == nil || !n.member.isLeader())
}
