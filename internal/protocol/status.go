package protocol

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/check"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/recovery"
	"polaris.example/grantd/internal/wire"
)

// GetStatus describes the replica.
func (n *Node) GetStatus() *pb.GetStatusResponse {
	view, now := n.GetView(), n.environment.ReadClocks()
	report := n.addClockFailure(n.addSpaceShortage(n.driver.getReport()))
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
		LeaseCheckCount:  n.GetCheckCount(check.Lease),
		QuorumCheckCount: n.GetCheckCount(check.QuorumRound),
		CommitIndex:      n.disk.GetMetadata().Commit,
		HostClockStopped: n.timebases.IsHostDead(),
		FreezeDetected:   n.hasFrozen,
		Quarantined:      n.summary.Access.IsQuarantined(),
		RecoverySubject:  report.RecoverySubject,
		DisksUnverified:  report.DisksUnverified,
		ClusterFormat:    uint32(n.summary.GetClusterFormat()),
	}
	status.LastLogIndex, _ = n.disk.getLogPosition()
	if status.DisksUnverified {
		status.LastLogFloor = n.getLastLogFloor().ToProto()
	}
	status.IndependentCallersIgnored = n.config.HasIndependentCallers && !n.config.canUseCallerClocks()
	status.HistoryId = n.summary.GetHistoryID()
	status.MaxClockUncertainty = durationpb.New(cmp.Or(n.config.MaxUncertainty, clock.DefaultMaxUncertainty))
	if n.diskWork.appending {
		status.RunningSyncDuration = durationpb.New(time.Duration(n.tick-n.diskWork.appendStartedAt) * TickInterval)
	}
	if !status.Ready {
		status.Error = view.GetFailure().ToProto()
	}
	if interval, failure := view.Estimate.GetInterval(now, 0, n.summary.Floor); failure == nil {
		status.Interval = interval.ToProto()
	}
	if interval, isRecent := n.tracker.GetWitnessInterval(now); isRecent {
		status.WitnessInterval, status.StepRecoverySubject = interval.ToProto(), n.getStepRecoverySubject()
	}
	if m := n.member; m != nil {
		_, status.Leader = m.getLeader()
		status.RaftId, status.ReleasedIndex = membership.FormatRaftID(m.raftID), m.leases.GetReleasedIndex()
	}
	for _, node := range n.nodes {
		peer := n.peers.GetPeer(node.Name)
		nodeStatus := &pb.NodeStatus{
			Node:         node,
			Reachable:    node.Name == n.config.Node || peer.IsReachable(n.tick),
			AppliedIndex: peer.AppliedIndex,
			Staged:       n.staging.isActive(node.Name),
			HoldsLease:   n.member != nil && n.member.leases.IsHonoring(node.Name),

			SupportedFormat: uint32(n.getSupportedFormat(node.Name)),
		}
		if nodeStatus.Staged {
			nodeStatus.CommittedNode = membership.FindNode(n.summary.Nodes, node.Name)
		}
		isAsked := n.member != nil && node.Voter && node.Name != n.config.Node
		nodeStatus.RepliesMissing = isAsked && nodeStatus.Reachable && !peer.HasRoundTrip(n.tick)
		if interval, found := n.tracker.GetNodeInterval(node.Name, now); found {
			nodeStatus.Interval = interval.ToProto()
		}
		status.Nodes = append(status.Nodes, nodeStatus)
	}
	return status
}

// checkConsent authenticates caller. It refuses at a check replica, which no coordinator asks for a consent.
func (n *Node) checkConsent(caller *wire.Caller) *apierror.Error {
	if failure := n.summary.Access.AuthenticateForRecovery(caller, n.summary.Floor); failure != nil {
		return failure
	}
	if !membership.FindNode(n.nodes, n.config.Node).GetVoter() {
		return apierror.New(apierror.FailedPrecondition, "node %s is a check replica; send the command to a voter", n.config.Node)
	}
	return nil
}

// AcceptDataLoss lets a cold start proceed although three or more disks are old, empty or
// unverified. No role permits it, because the removal of that role may be lost.
func (n *Node) AcceptDataLoss(caller *wire.Caller) *apierror.Error {
	if failure := n.checkConsent(caller); failure != nil {
		return failure
	}
	local := n.driver.getRecoveryInput()
	if !n.recovery.CanAcceptLoss(local, caller) {
		return apierror.New(apierror.FailedPrecondition, "no cold start is waiting for the acceptance of data loss")
	}
	if !n.driver.isRecoveryCertificate(caller) && !n.summary.IsRestoredBy(caller) {
		return apierror.New(apierror.PermissionDenied,
			"any revocation may be lost, so accepting data loss at node %s requires a new certificate for the subject %q; "+
				"`grantd recover accept-data-loss --output PREFIX` issues one", n.config.Node, n.recovery.GetRecoverySubject())
	}
	n.recovery.AcceptLoss(local, caller)
	n.logger.Warn("data loss accepted", "caller", caller.Subject)
	return nil
}

// ConfirmDisks lets a cold start proceed whose disks are unverified, or fenced voters trust each other.
// No role permits it, because a caller whose role was removed would gain most from a false confirmation.
func (n *Node) ConfirmDisks(caller *wire.Caller) *apierror.Error {
	if failure := n.checkConsent(caller); failure != nil || n.confirmStep(caller) {
		return failure
	}
	local := n.driver.getRecoveryInput()
	report := n.driver.getReport()
	isFenced := report.DisksUnverified && report.Phase != recovery.PhaseColdStart
	if !isFenced && !n.recovery.CanConfirmDisks(local) {
		return apierror.New(apierror.FailedPrecondition, "node %s is not waiting for the confirmation of the disks", n.config.Node)
	}
	if !n.driver.isRecoveryCertificate(caller) {
		return apierror.New(apierror.PermissionDenied,
			"any revocation may be lost, so confirming the disks at node %s requires a new certificate for the subject %q; "+
				"`grantd recover confirm-disks` issues one with the CA key in --directory", n.config.Node, n.recovery.GetRecoverySubject())
	}
	if isFenced {
		n.recovery.ConfirmPeers(local)
	} else {
		n.recovery.ConfirmDisks(local)
	}
	n.logger.Warn("disks confirmed", "caller", caller.Subject, "certificate_serial", caller.CertificateSerial)
	return nil
}
