package protocol

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/recovery"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/wire"
)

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
	if !n.driver.recovery.CanAcceptLoss(local, caller) {
		return apierror.New(apierror.FailedPrecondition, "no cold start is waiting for the acceptance of data loss")
	}
	if !n.driver.isRecoveryCertificate(caller) && !n.summary.IsRestoredBy(caller) {
		return apierror.New(apierror.PermissionDenied,
			"any revocation may be lost, so accepting data loss at node %s requires a new certificate for the subject %q; "+
				"`grantd recover accept-data-loss --output PREFIX` issues one", n.config.Node, n.driver.recovery.GetRecoverySubject())
	}
	n.driver.recovery.AcceptLoss(local, caller)
	n.logger.Warn("data loss accepted", "caller", caller.Subject)
	return nil
}

// AcceptDataLossWithRecord is AcceptDataLoss, and then adopts the trust record of request.
// The recovery certificate may choose that record, because it becomes the cluster's only admin.
func (n *Node) AcceptDataLossWithRecord(caller *wire.Caller, request *pb.AcceptDataLossRequest) *apierror.Error {
	record := request.GetTrustRecord()
	if request.GetClusterId() != n.config.ClusterID || record.GetGeneration() == 0 {
		return n.AcceptDataLoss(caller)
	}
	for _, node := range record.Nodes {
		if failure := state.ValidateWrite(n.trust.newReplacementWrite(&wire.StagedNode{Node: node})); failure != nil {
			return apierror.NewInvalid("trust_record", "has an invalid node: %s", failure.Message)
		}
	}
	failure := n.AcceptDataLoss(caller)
	if failure == nil {
		n.AdoptTrustRecord(record)
	}
	return failure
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
	if !isFenced && !n.driver.recovery.CanConfirmDisks(local) {
		return apierror.New(apierror.FailedPrecondition, "node %s is not waiting for the confirmation of the disks", n.config.Node)
	}
	if !n.driver.isRecoveryCertificate(caller) {
		return apierror.New(apierror.PermissionDenied,
			"any revocation may be lost, so confirming the disks at node %s requires a new certificate for the subject %q; "+
				"`grantd recover confirm-disks` issues one with the CA key in --directory", n.config.Node, n.driver.recovery.GetRecoverySubject())
	}
	if isFenced {
		n.driver.recovery.ConfirmPeers(local)
	} else {
		n.driver.recovery.ConfirmDisks(local)
	}
	n.logger.Warn("disks confirmed", "caller", caller.Subject, "certificate_serial", caller.CertificateSerial)
	return nil
}
