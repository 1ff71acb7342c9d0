package doctor

import (
	"fmt"
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/recovery"
)

const nextStepForQuarantine = "With the recovery certificate, run `grantd recover replay-audit FILE`, then `grantd recover accept-grants`."

const nextStepForLinks = "Check the network and the firewall on the peer port, in both directions."

// nextStepForSilentNode starts with a test, because silence does not distinguish a stopped node from a healthy one beyond a partition.
const nextStepForSilentNode = "Run `systemctl status grantd` on each of them. If it runs and is not paused, it is cut off, so leave it " +
	"running, and check the network and the firewall in both directions. If it has stopped, `journalctl -u grantd` shows why."

func (e *examination) examineFailedCalls() {
	for _, observation := range e.Observations {
		node, failure := observation.Node, observation.Err
		hearsNode := func(status *pb.GetStatusResponse) bool { return findPeer(status, node).GetReachable() }
		switch {
		case failure == nil:
		case failure.Reason == apierror.Recovering:
			e.AddFinding(
				Critical,
				"quarantined",
				node,
				"The node refuses this credential: "+failure.Message+".",
				nextStepForQuarantine+formatRunbookReference("Repeat the lost revocations"),
			)
		case failure.Reason != apierror.Unreachable:
			e.AddFinding(
				e.faultSeverity,
				"call_refused",
				node,
				"The node refuses this command: "+failure.Error()+".",
				"Use a valid credential. If this one is wrongly reported as expired, the cluster's time is ahead."+formatRunbookReference(
					"Floor in the future",
				),
			)
		case slices.ContainsFunc(e.statuses, hearsNode):
			e.AddFinding(Warning, "api_unreachable", node, "Other nodes hear from the node, but its API does not answer: "+failure.Message+".",
				"Check the node's gRPC address and server certificate, and the network from this machine.")
		case len(e.statuses) == 0:
			e.AddFinding(Critical, "cluster_unreachable", node, "No node gives its status. The first failure is: "+e.Observations[0].Err.Message+".",
				"Check the addresses, the CA file and the network from this machine, then `systemctl status grantd` on the nodes.")
		case e.ReadyCount == 0:
			e.AddFinding(
				Critical,
				"quorum_lost",
				node,
				"Neither this machine nor any node hears from these nodes, and the others cannot serve without them.",
				"Start or reconnect them. Start a node whose disk is gone with an empty data directory. "+
					"For a machine that is gone, run `grantd node replace`."+formatRunbookReference("Quorum loss"),
			)
		default:
			e.AddFinding(Warning, "node_down", node,
				"The replica is stopped, paused or cut off: neither this machine nor any node hears from it.",
				nextStepForSilentNode+" Replace a node only if its machine is gone."+formatRunbookReference("Replacement"))
		}
	}
}

// examineLinks compares the nodes that answer. Every node exchanges messages with every voter many times a second.
func (e *examination) examineLinks() {
	if slices.ContainsFunc(
		e.statuses,
		func(status *pb.GetStatusResponse) bool { return status.GetClusterId() != e.statuses[0].GetClusterId() },
	) {
		for _, status := range e.statuses {
			e.AddFinding(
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
	for _, status := range e.statuses {
		for _, other := range e.statuses {
			peer, reverse := findPeer(status, other.GetNode()), findPeer(other, status.GetNode())
			isActive := status.GetPhase() != recovery.PhaseStarting && other.GetPhase() != recovery.PhaseStarting
			if isActive && peer.GetNode().GetVoter() && (!peer.GetReachable() || !reverse.GetReachable()) {
				lostByNode[status.GetNode()] = append(lostByNode[status.GetNode()], other.GetNode())
			}
		}
	}
	for _, status := range e.statuses {
		lost := lostByNode[status.GetNode()]
		if slices.ContainsFunc(lost, func(other string) bool { return len(lostByNode[other]) <= len(lost) }) {
			e.AddFinding(
				e.faultSeverity,
				"partition",
				status.GetNode(),
				"These nodes run, but messages between them and "+strings.Join(lost, ", ")+" do not arrive.",
				nextStepForLinks+" A refused key or version is in the logs as \"refused peer connection\".",
			)
		}
	}
}

// examineRecovery covers every node that is not ready and has no finding yet.
func (e *examination) examineRecovery() {
	hasCause := len(e.Findings) > 0
	for _, status := range e.statuses {
		node, isRejoining := status.GetNode(), status.GetPhase() == recovery.PhaseRejoining
		switch {
		case status.GetReady() || e.hasFinding(node):
		case status.GetDisksUnverified():
			e.AddFinding(Critical, "disks_unverified", node, "The node waits for "+status.GetWaitingFor()+".",
				status.GetOperatorAction()+formatRunbookReference("Confirm the disks"))
		case status.GetPhase() == recovery.PhaseColdStart && status.GetOperatorAction() != recovery.NoAction:
			e.AddFinding(
				Critical,
				"data_loss",
				node,
				"The cold start waits for "+status.GetWaitingFor()+".",
				status.GetOperatorAction()+formatRunbookReference("Quorum loss"),
			)
		case hasCause && (e.ReadyCount == 0 || !isRejoining):
		case status.GetPhase() != recovery.PhaseServing:
			e.AddFinding(e.faultSeverity, "recovering", node, "The node waits for "+status.GetWaitingFor()+".", status.GetOperatorAction())
		default:
			e.AddFinding(e.faultSeverity, "not_ready", node, "The node refuses checks: "+status.GetError().GetMessage()+".",
				"Run this command again. If the node is still not ready, check its CPU load and the latency of its disk and network.")
		}
	}
}

func (e *examination) examineSuspension() {
	for _, status := range e.statuses {
		switch {
		case !status.GetReady():
		case status.GetQuarantined():
			e.AddFinding(Critical, "quarantined", status.GetNode(),
				"The cluster was restored, or recovered with data loss. It allows nothing, and accepts only the recovery certificate.",
				nextStepForQuarantine+formatRunbookReference("Repeat the lost revocations"))
		case status.GetGrantsSuspended():
			e.AddFinding(
				Critical,
				"grants_suspended",
				status.GetNode(),
				"The cluster recovered with data loss, so all earlier grants are suspended.",
				"Run `grantd recover replay-audit FILE`, then `grantd recover accept-grants`."+formatRunbookReference("Quorum loss"),
			)
		}
	}
}
