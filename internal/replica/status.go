package replica

import (
	"slices"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/apierror"
	"polaris.example/grantd/internal/membership"
	"polaris.example/grantd/internal/recovery"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/wire"
)

// GetStatus describes the replica.
func (n *Node) GetStatus() *pb.GetStatusResponse {
	view, now := n.GetView(), n.environment.ReadClocks()
	report := n.getReport()
	status := &pb.GetStatusResponse{
		Node:             n.config.Node,
		Site:             membership.FindNode(n.nodes, n.config.Node).GetSite(),
		ClusterId:        n.config.ClusterID,
		Term:             n.disk.GetMetadata().Term,
		AppliedIndex:     n.summary.Index,
		TimeFloor:        n.summary.Floor.ToProto(),
		Ready:            view.getFailure() == nil,
		Phase:            report.Phase,
		WaitingFor:       report.WaitingFor,
		OperatorAction:   report.OperatorAction,
		LeaseRemaining:   durationpb.New(max(0, view.getLeaseRemaining(now))),
		GrantCount:       uint64(n.machine.GetIndex().GetGrantCount()),
		GrantsSuspended:  n.summary.GrantsSuspended,
		LeaseCheckCount:  n.checkCounts.lease.Load(),
		QuorumCheckCount: n.checkCounts.quorum.Load(),
		CommitIndex:      n.disk.GetMetadata().Commit,
		HostClockStopped: n.timebases.IsHostDead(),
		Quarantined:      n.summary.Access.IsQuarantined(),
	}
	if !status.Ready {
		status.Error = view.getFailure().ToProto()
	}
	if interval, failure := view.estimate.GetInterval(now, 0, n.summary.Floor); failure == nil {
		status.Interval = interval.ToProto()
	}
	if t := n.tenure; t != nil {
		_, status.Leader = t.getLeader()
		status.RaftId, status.ReleasedIndex = membership.FormatRaftID(t.raftID), t.leasing.releasedIndex
	}
	for _, node := range n.nodes {
		peer := n.getPeer(node.Name)
		nodeStatus := &pb.NodeStatus{
			Node:         node,
			Reachable:    node.Name == n.config.Node || n.isReachable(peer),
			AppliedIndex: peer.appliedIndex,
			HoldsLease:   n.tenure != nil && n.tenure.grantor.IsHonoring(node.Name),
		}
		if interval, found := n.tracker.GetNodeInterval(node.Name, now); found {
			nodeStatus.Interval = interval.ToProto()
		}
		status.Nodes = append(status.Nodes, nodeStatus)
	}
	return status
}

func (n *Node) getReport() recovery.Report {
	local := n.getRecoveryInput()
	switch t := n.tenure; {
	case !n.started:
		return recovery.Report{Phase: recovery.PhaseStarting, WaitingFor: "the replay of the log", OperatorAction: recovery.NoAction}
	case t == nil:
		return n.recovery.GetReport(local)
	case !t.isServing():
		return recovery.Report{
			Phase:          recovery.PhaseRejoining,
			WaitingFor:     "the leader to swap this node's new Raft ID for its old one, which needs three of the other four voters",
			OperatorAction: "None while three other voters are running; otherwise start or reconnect them.",
		}
	case !t.hasQuorum() && !local.HasLeader:
		return n.recovery.GetReport(local)
	default:
		return recovery.Report{Phase: recovery.PhaseServing}
	}
}

// AcceptDataLoss lets a cold start proceed although three or more disks are old or empty.
func (n *Node) AcceptDataLoss(caller *wire.Caller) *apierror.Error {
	if failure := n.summary.Access.AuthenticateByFloor(caller, n.summary.Floor); failure != nil {
		return failure
	}
	// A replica without state has no roles, so the configuration's admins stand in.
	isFoundingAdmin := n.summary.Index == 0 && slices.Contains(n.config.Admins, caller.Subject)
	if !isFoundingAdmin && !n.summary.Access.HasRole(caller, state.RoleAdmin) {
		return apierror.New(apierror.PermissionDenied, "accepting data loss requires the admin role")
	}
	if !n.recovery.AcceptLoss(n.getRecoveryInput()) {
		return apierror.New(apierror.FailedPrecondition, "no cold start is waiting for the acceptance of data loss")
	}
	n.logger.Warn("data loss accepted", "caller", caller.Subject)
	return nil
}
