package protocol

import (
	"errors"

	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/recovery"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/wire"
)

// catchUp fetches the history through minIndex from the nearest voter that has applied it.
func (m *raftMember) catchUp(minIndex uint64) {
	if m.node.diskWork.fetching || minIndex <= m.node.summary.Index {
		return
	}
	var sources []string
	for _, node := range membership.SortByProximity(m.node.nodes, m.node.config.Node) {
		if peer := m.node.peers.GetPeer(node.Name); peer.IsReachable(m.node.tick) && peer.AppliedIndex >= minIndex {
			sources = append(sources, node.Name)
		}
	}
	if len(sources) > 0 {
		m.node.fetchTransfer(sources[m.node.diskWork.catchUpCount%len(sources)], m.raftID, minIndex)
		m.node.diskWork.catchUpCount++
	}
}

// leaderlessInterval is how often a replica in a joint membership without a leader asks a peer for its history.
const leaderlessInterval = 1000 / clock.MillisecondsPerTick

// catchUpWithoutLeader ends a deadlock of Raft's apply-time membership changes.
// If only the new voter knows that the leave is committed, the others lack a
// majority of the outgoing half, and they deny it their votes if their logs are longer.
func (m *raftMember) catchUpWithoutLeader() {
	if m.consensus == nil || m.isLeader() || !membership.IsJoint(m.membership) {
		return
	}
	// A fetch postpones a cold start, so failing ones must leave gaps.
	if elapsed := m.node.tick - m.consensus.leader.HeardAt; elapsed > 0 && elapsed%leaderlessInterval == 0 {
		m.catchUp(m.node.summary.Index + 1)
	}
}

// noSpaceRetryDelay follows an image that did not fit on the disk. Each attempt makes a healthy voter export its state.
const noSpaceRetryDelay = 10_000 / clock.MillisecondsPerTick

// addSpaceShortage completes report if the replica needs an image that did not fit on its disk.
func (n *Node) addSpaceShortage(report recovery.Report) recovery.Report {
	isRetrying := n.diskWork.fetching || n.tick < n.diskWork.fetchRetryAt+noSpaceRetryDelay
	if n.diskWork.fetchRetryAt == 0 || !isRetrying || n.GetView().GetFailure() == nil {
		return report
	}
	if report.OperatorAction == "" || report.OperatorAction == recovery.NoAction {
		report.WaitingFor, report.OperatorAction = "disk space for a transfer of the state", recovery.FreeSpaceAction
	}
	return report
}

// fetchTransfer downloads the history of source beside the local data, then installs it under raftID.
func (n *Node) fetchTransfer(source string, raftID, minIndex uint64) {
	if n.tick < n.diskWork.fetchRetryAt {
		return
	}
	request := &wire.TransferRequest{AppliedIndex: n.summary.Index, AppliedHash: n.summary.Hash[:], RaftId: raftID, MinIndex: minIndex}
	cause := "catch-up"
	if n.member == nil {
		cause = n.recovery.GetCandidatePurpose()
	}
	n.diskWork.fetching = true
	n.environment.Run(func() func() {
		transfer, err := n.disk.downloadTransfer(source, request)
		return func() {
			n.diskWork.fetching = false
			if n.diskWork.fetchRetryAt = 0; errors.Is(err, kv.ErrNoSpace) {
				n.diskWork.fetchRetryAt = n.tick + noSpaceRetryDelay
			}
			if err != nil {
				n.logger.Warn("transfer failed", "source", source, "error", err)
				return
			}
			n.logger.Info("received a transfer", "source", source, "index", transfer.Index,
				"cause", cause, "content", transfer.GetContent())
			if transfer.IsImage() {
				n.machine = nil // Releases the check index for the new one.
			}
			n.runDiskAction(func() error { return n.disk.installTransfer(transfer, raftID) })
		}
	})
}
