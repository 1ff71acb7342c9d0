package protocol

import (
	"slices"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/peers"
	"polaris.example/grantd/internal/protocol/recovery"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/wire"
)

// ListSources returns the other voters, the nearest first.
func (d *recoveryDriver) ListSources() []*pb.Node {
	sources := membership.SortByProximity(d.node.nodes, d.node.config.Node)
	d.node.peers.SortByDistance(sources, membership.FindNode(d.node.nodes, d.node.config.Node).GetSite())
	return sources
}

// measureRoundTrip takes the answer of peer to a recovery probe.
func (d *recoveryDriver) measureRoundTrip(peer *peers.Peer, status *wire.RecoveryStatus) {
	if status.ProberIncarnation == d.node.incarnation && status.Sequence <= d.probeSequence {
		// The recovery machine numbers its ticks, and sends its probes in them.
		sentAt := d.probedAt - clock.Ticks(d.probeSequence-status.Sequence)*recoveryInterval
		peer.ObserveProbeRoundTrip(time.Duration(d.node.tick-sentAt+1) * clock.TickInterval)
	}
}

// maxSourceLag is by how many entries a source may trail another. A voter whose disk hangs would block the transfer, and a replica
// that has just started knows only its applied index. An idle leader appends that many entries in 5 s.
const maxSourceLag = 50

// catchUp fetches the history through minIndex from the nearest voter that has applied it. The replica keeps raftID.
func (d *recoveryDriver) catchUp(raftID, minIndex uint64) {
	if d.diskWork.IsFetching() || minIndex <= d.node.summary.Index {
		return
	}
	var sources []string
	var maxIndex uint64
	for _, node := range d.ListSources() {
		if peer := d.node.peers.GetPeer(node.Name); peer.IsReachable(d.node.tick) && peer.AppliedIndex >= minIndex {
			sources, maxIndex = append(sources, node.Name), max(maxIndex, peer.AppliedIndex)
		}
	}
	sources = slices.DeleteFunc(sources, func(node string) bool { return d.node.peers.GetPeer(node).AppliedIndex+maxSourceLag < maxIndex })
	if len(sources) > 0 {
		d.fetchTransfer(sources[d.catchUpCount%len(sources)], raftID, minIndex)
		d.catchUpCount++
	}
}

// leaderlessInterval is how often a replica in a joint membership without a leader asks a peer for its history.
const leaderlessInterval = 1000 / clock.MillisecondsPerTick

// catchUpWithoutLeader ends a deadlock of Raft's apply-time membership changes.
// If only the new voter knows that the leave is committed, the others lack a
// majority of the outgoing half, and they deny it their votes if their logs are longer.
// A replica that has missed an expansion or a promotion is in a similar position: it may have the longest log
// and be unable to campaign, or wait for sync leases that the other voters have ended.
func (m *raftMember) catchUpWithoutLeader() {
	if m.consensus == nil || m.isLeader() {
		return
	}
	// A fetch postpones a cold start, so failing ones must leave gaps.
	leader, _ := m.consensus.GetLeader()
	if elapsed := m.node.tick - leader.HeardAt; elapsed == 0 || elapsed%leaderlessInterval != 0 {
		return
	}
	if membership.IsJoint(m.Membership) || m.Quorum.GetFaultModel() != model.NewFaultModel(m.node.nodes) {
		m.node.driver.catchUp(m.RaftID, m.node.summary.Index+1)
	}
}

// addSpaceShortage completes report if the replica needs an image that did not fit on its disk.
func (d *recoveryDriver) addSpaceShortage(report recovery.Report) recovery.Report {
	if !d.diskWork.LacksSpace() || d.node.GetView().GetFailure() == nil {
		return report
	}
	if report.OperatorAction == "" || report.OperatorAction == recovery.NoAction {
		report.WaitingFor, report.OperatorAction = "disk space for a transfer of the state", recovery.FreeSpaceAction
	}
	return report
}

// fetchTransfer downloads the history of source beside the local data, then installs it under raftID.
func (d *recoveryDriver) fetchTransfer(source string, raftID, minIndex uint64) {
	request := &wire.TransferRequest{
		AppliedIndex: d.node.summary.Index,
		AppliedHash:  d.node.summary.Hash[:],
		RaftId:       raftID,
		MinIndex:     minIndex,
	}
	cause := "catch-up"
	if d.node.member == nil {
		cause = d.recovery.GetCandidatePurpose()
	}
	d.diskWork.StartFetch(source, request, func(transfer *storage.Transfer, err error) {
		if err != nil {
			d.logger.Warn("transfer failed", "source", source, "error", err)
			return
		}
		d.logger.Info("received a transfer", "source", source, "index", transfer.Index,
			"cause", cause, "content", transfer.GetContent())
		if transfer.IsImage() {
			d.node.machine = nil // Releases the check index for the new one.
		}
		d.node.runDiskAction(func() error { return d.disk.InstallTransfer(transfer, raftID) }, nil)
	})
}
