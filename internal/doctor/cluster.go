package doctor

import (
	"fmt"
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/recovery"
)

const nextStepForQuarantine = "With the recovery certificate, repeat the lost revocations, then run `grantd recover accept-grants`."

const nextStepForLinks = "Check the network and the firewall on the peer port, in both directions."

// nextStepForSilentNode starts with a test, because silence does not distinguish a stopped node from a healthy one beyond a partition.
const nextStepForSilentNode = "Run `systemctl status grantd` on each of them. If it runs and is not paused, it is cut off, so leave it " +
	"running, and check the network and the firewall in both directions. If it has stopped, `journalctl -u grantd` shows why."

func (s *diagnosisState) examineFailedCalls() {
	for _, observation := range s.Observations {
		node, failure := observation.Node, observation.Err
		hearsNode := func(status *pb.GetStatusResponse) bool { return findPeer(status, node).GetReachable() }
		switch {
		case failure == nil:
		case failure.Reason == apierror.Recovering:
			s.AddFinding(
				Critical,
				"quarantined",
				node,
				"The node refuses this credential: "+failure.Message+".",
				nextStepForQuarantine+formatRunbookReference("Repeat the lost revocations"),
			)
		case failure.Reason != apierror.Unreachable && failure.Reason != apierror.DecisionPending:
			s.AddFinding(
				s.faultSeverity,
				"call_refused",
				node,
				"The node refuses this command: "+failure.Error()+".",
				"Use a valid credential. If this one is wrongly reported as expired, the cluster's time is ahead."+formatRunbookReference(
					"Floor in the future",
				),
			)
		case slices.ContainsFunc(s.statuses, hearsNode):
			s.AddFinding(Warning, "api_unreachable", node, "Other nodes hear from the node, but its API does not answer: "+failure.Message+".",
				"Check the node's gRPC address and server certificate, and the network from this machine.")
		case len(s.statuses) == 0:
			s.AddFinding(Critical, "cluster_unreachable", node, "No node gives its status. The first failure is: "+s.Observations[0].Err.Message+".",
				"Check the addresses, the CA file and the network from this machine, then `systemctl status grantd` on the nodes.")
		case s.ReadyCount == 0 && !s.isCheckReplica(node):
			s.AddFinding(
				Critical,
				"quorum_lost",
				node,
				"Neither this machine nor any node hears from these nodes, and the others cannot serve without them.",
				"Start or reconnect them. Start a node whose disk is gone with an empty data directory. "+
					"For a machine that is gone, run `grantd node replace`."+formatRunbookReference("Quorum loss"),
			)
		default:
			s.AddFinding(Warning, "node_down", node,
				"The replica is stopped, paused or cut off: neither this machine nor any node hears from it.",
				nextStepForSilentNode+" Replace a node only if its machine is gone."+formatRunbookReference("Replacement"))
		}
	}
}

func (s *diagnosisState) isCheckReplica(node string) bool {
	return slices.ContainsFunc(s.statuses, func(status *pb.GetStatusResponse) bool {
		peer := findPeer(status, node)
		return peer != nil && !peer.GetNode().GetVoter()
	})
}

// examineLinks compares the nodes that answer. Every node exchanges messages with every voter many times a second.
func (s *diagnosisState) examineLinks() {
	if slices.ContainsFunc(
		s.statuses,
		func(status *pb.GetStatusResponse) bool { return status.GetClusterId() != s.statuses[0].GetClusterId() },
	) {
		for _, status := range s.statuses {
			s.AddFinding(
				Critical,
				"cluster_mismatch",
				status.GetNode(),
				fmt.Sprintf("These nodes belong to cluster %q, and others do not.", status.GetClusterId()),
				"Stop the nodes of the old cluster, and restore them under the new cluster ID."+formatRunbookReference("Restore"),
			)
		}
		return
	}
	// Each node is named with the voters that it has lost, unless they have lost fewer: the smaller side is the one cut off.
	lostByNode := map[string][]string{}
	for _, status := range s.statuses {
		for _, other := range s.statuses {
			peer, reverse := findPeer(status, other.GetNode()), findPeer(other, status.GetNode())
			isActive := status.GetPhase() != recovery.PhaseStarting && other.GetPhase() != recovery.PhaseStarting
			if isActive && peer.GetNode().GetVoter() && (!peer.GetReachable() || !reverse.GetReachable()) {
				lostByNode[status.GetNode()] = append(lostByNode[status.GetNode()], other.GetNode())
			}
		}
	}
	for _, status := range s.statuses {
		lost := lostByNode[status.GetNode()]
		if slices.ContainsFunc(lost, func(other string) bool { return len(lostByNode[other]) <= len(lost) }) {
			s.AddFinding(
				s.faultSeverity,
				"partition",
				status.GetNode(),
				"These nodes run, but messages between them and "+strings.Join(lost, ", ")+" do not arrive.",
				nextStepForLinks+" A refused key or version is in the logs as \"refused peer connection\".",
			)
		}
	}
}

// examineRecovery covers every node that is not ready and has no finding yet.
func (s *diagnosisState) examineRecovery() {
	// Without a ready node, only a check replica is reported as down.
	hasCause := slices.ContainsFunc(s.Findings, func(finding Finding) bool { return finding.Code != "node_down" })
	for _, status := range s.statuses {
		node := status.GetNode()
		switch {
		case status.GetReady() || s.hasFinding(node):
		case status.GetOperatorAction() == recovery.FreeSpaceAction:
			s.AddFinding(s.faultSeverity, "disk_low", node, "The node waits for "+status.GetWaitingFor()+".",
				status.GetOperatorAction()+formatRunbookReference("Low disk space or memory"))
		case status.GetDisksUnverified():
			s.AddFinding(Critical, "disks_unverified", node, "The node waits for "+status.GetWaitingFor()+".",
				status.GetOperatorAction()+formatRunbookReference("Confirm the disks"))
		case status.GetPhase() == recovery.PhaseColdStart && status.GetOperatorAction() != recovery.NoAction:
			s.AddFinding(
				Critical,
				"data_loss",
				node,
				"The cold start waits for "+status.GetWaitingFor()+".",
				status.GetOperatorAction()+formatRunbookReference("Quorum loss"),
			)
		// While any node serves, the cluster has a quorum, so the fault of another node explains nothing.
		case hasCause && s.ReadyCount == 0:
		case status.GetPhase() != recovery.PhaseServing:
			s.AddFinding(s.faultSeverity, "recovering", node, "The node waits for "+status.GetWaitingFor()+".", status.GetOperatorAction())
		default:
			s.AddFinding(s.faultSeverity, "not_ready", node, "The node refuses checks: "+status.GetError().GetMessage()+".",
				"Look again in a few seconds. If the node is still not ready, check its CPU load and the latency of its disk and network.")
		}
	}
}

func (s *diagnosisState) examineSuspension() {
	for _, status := range s.statuses {
		switch {
		case !status.GetReady():
		case status.GetQuarantined():
			s.AddFinding(Critical, "quarantined", status.GetNode(),
				"The cluster was restored, or recovered with data loss. It allows nothing, and accepts only the recovery certificate.",
				nextStepForQuarantine+formatRunbookReference("Repeat the lost revocations"))
		case status.GetGrantsSuspended():
			s.AddFinding(
				Critical,
				"grants_suspended",
				status.GetNode(),
				"The cluster recovered with data loss, so all earlier grants are suspended.",
				"Repeat the lost revocations, then run `grantd recover accept-grants`."+formatRunbookReference("Quorum loss"),
			)
		}
	}
}
