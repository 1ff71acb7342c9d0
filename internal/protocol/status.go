package protocol

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/check/freshness"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/wire"
)

// GetStatus describes the replica.
func (n *Node) GetStatus() *pb.GetStatusResponse {
	view, now := n.GetView(), n.environment.ReadClocks()
	report := n.addClockFailure(n.driver.addSpaceShortage(n.driver.getReport()))
	status := &pb.GetStatusResponse{
		Node:             n.config.Node,
		Site:             membership.FindNode(n.nodes, n.config.Node).GetSite(),
		ClusterId:        n.config.ClusterID,
		Term:             n.disk.GetMetadata().Term,
		AppliedIndex:     n.summary.Index,
		TimeFloor:        n.summary.Floor.ToProto(),
		Ready:            view.GetFailure() == nil,
		Phase:            report.Phase,
		WaitingFor:       report.WaitingFor,
		OperatorAction:   report.OperatorAction,
		LeaseRemaining:   durationpb.New(max(0, view.GetLeaseRemaining(now))),
		GrantCount:       uint64(n.disk.GetMachine().GetGrantCount()),
		GrantsSuspended:  n.summary.GrantsSuspended,
		LeaseCheckCount:  n.GetCheckCount(freshness.Lease),
		QuorumCheckCount: n.GetCheckCount(freshness.QuorumRound),
		CommitIndex:      n.disk.GetMetadata().Commit,
		HostClockStopped: n.clocks.timebases.IsHostDead(),
		FreezeDetected:   n.clocks.hasFrozen,
		Quarantined:      n.summary.Access.IsQuarantined(),
		RecoverySubject:  report.RecoverySubject,
		DisksUnverified:  report.DisksUnverified,
		ClusterFormat:    uint32(n.summary.GetClusterFormat()),
	}
	status.LastLogIndex, _ = n.disk.GetLogPosition()
	if status.DisksUnverified {
		status.LastLogFloor = n.getLastLogFloor().ToProto()
	}
	status.IndependentCallersIgnored = n.config.HasIndependentCallers && !n.config.canUseCallerClocks()
	status.ConfirmedCheckCount, status.Proof = n.GetCheckCount(freshness.Confirmation), n.getProofStatus(view, now)
	status.Membership = getMembershipStatus(n)
	status.RetainedStores = n.disk.GetRetainedStores()
	status.HistoryId = n.summary.GetHistoryID()
	status.MaxClockUncertainty = durationpb.New(cmp.Or(n.config.MaxUncertainty, clock.DefaultMaxUncertainty))
	if n.diskWork.IsAppending() {
		status.RunningSyncDuration = durationpb.New(time.Duration(n.diskWork.GetAppendDuration()) * TickInterval)
	}
	if !status.Ready {
		status.Error = view.GetFailure().ToProto()
	}
	if interval, failure := view.Estimate.GetInterval(now, 0, n.summary.Floor); failure == nil {
		status.Interval = interval.ToProto()
	}
	if interval, isRecent := n.clocks.tracker.GetWitnessInterval(now); isRecent {
		status.WitnessInterval, status.StepRecoverySubject = interval.ToProto(), n.getStepRecoverySubject()
	}
	if m := n.member; m != nil {
		_, status.Leader = m.getLeader()
		status.RaftId, status.ReleasedIndex = membership.FormatRaftID(m.RaftID), m.leases.GetReleasedIndex()
	}
	record := n.trust.records.GetRecord()
	if record.GetGeneration() > 0 {
		status.TrustRecord = record
	}
	for _, node := range n.nodes {
		peer := n.peers.GetPeer(node.Name)
		nodeStatus := &pb.NodeStatus{
			Node:         node,
			Reachable:    node.Name == n.config.Node || peer.IsReachable(n.tick),
			AppliedIndex: peer.AppliedIndex,
			HoldsLease:   n.member != nil && n.member.leases.IsHonoring(node.Name),

			SupportedFormat: uint32(n.getSupportedFormat(node.Name)),
		}
		n.trust.replacements.DescribeNode(record, nodeStatus)
		isAsked := n.member != nil && node.Voter && node.Name != n.config.Node
		nodeStatus.RepliesMissing = isAsked && nodeStatus.Reachable && !peer.HasRoundTrip(n.tick)
		if n.member != nil {
			nodeStatus.OutcomeMismatchIndex = n.member.divergence.GetMismatchIndex(peer.RaftID)
		}
		if interval, found := n.clocks.tracker.GetNodeInterval(node.Name, now); found {
			nodeStatus.Interval = interval.ToProto()
		}
		status.Nodes = append(status.Nodes, nodeStatus)
	}
	return status
}

// getMembershipStatus returns nil if the applied state has no voters.
func getMembershipStatus(n *Node) *pb.MembershipStatus {
	current := n.summary.Membership
	sets := membership.ListVoterSets(current)
	if sets == nil {
		return nil
	}
	spareCount := membership.CountSpareVoters(current, func(voter *wire.Member) bool {
		peer := n.peers.GetPeer(voter.Node)
		if peer.IsApplyStalled(n.tick) {
			return false
		}
		if voter.Node == n.config.Node {
			return n.member != nil && n.member.RaftID == voter.RaftId
		}
		return peer.RaftID == voter.RaftId && peer.HasRoundTrip(n.tick)
	})
	spareCount = min(spareCount, n.countUsableWitnesses(sets[0].Nodes)-model.MinAgreeingVoterCount)
	return &pb.MembershipStatus{
		Index: current.Index, Voters: sets[0].Nodes, QuorumSize: uint32(model.FaultModel{VoterCount: len(sets[0].Nodes)}.GetQuorumSize()),
		StandbyVoters: membership.ListStandbyNodes(current), Changing: membership.IsJoint(current), ToleratedFailureCount: int32(spareCount),
	}
}

// countUsableWitnesses returns how many of voters have live evidence that is precise enough, and agrees with the decision interval, if any.
// During a step that interval covers two times, so only the largest group that agrees on one time counts.
func (n *Node) countUsableWitnesses(voters []string) int {
	var intervals []model.Interval
	now := n.environment.ReadClocks()
	decided, failure := n.GetView().Estimate.GetInterval(now, 0, n.summary.Floor)
	for _, voter := range voters {
		interval, isLive := n.clocks.tracker.GetNodeInterval(voter, now)
		isPrecise := interval.GetWidth() <= cmp.Or(n.config.MaxUncertainty, clock.DefaultMaxUncertainty)
		if isLive && isPrecise && (failure != nil || interval.Overlaps(decided)) {
			intervals = append(intervals, interval)
		}
	}
	return countAgreeingIntervals(intervals)
}

// countAgreeingIntervals returns the largest number of intervals that have an instant in common.
func countAgreeingIntervals(intervals []model.Interval) (maxCount int) {
	for _, candidate := range intervals {
		count := 0
		for _, other := range intervals {
			if other.Contains(candidate.Earliest) {
				count++
			}
		}
		maxCount = max(maxCount, count)
	}
	return maxCount
}

// getLastLogFloor returns the floor after the last entry of the log, or of its readable part.
func (n *Node) getLastLogFloor() model.Time {
	floor := n.summary.Floor
	raiseFloor := func(record *wire.LogEntry) { floor = max(floor, model.Time(record.GetClock().GetEarliestUnixNanos())) }
	if err := n.disk.ScanLog(n.summary.Index, raiseFloor); err != nil {
		n.logger.Warn("cannot read the unapplied log", "error", err)
	}
	return floor
}
