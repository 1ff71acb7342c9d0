package protocol

import (
	"fmt"
	"slices"
	"strings"

	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/recovery"
	"polaris.example/grantd/internal/state/migration"
)

const upgradeAction = "Stop every node, and start each with this version. " +
	"A rolling upgrade works only from version 0.4.0 or later, in cluster format 4 or later."

// needsMigration reports whether the applied state has a format in which this version does not serve. Such a node
// holds no Raft ID, so it waits for a cold start, whose entry raises the format, or for a peer's newer state.
func (n *Node) needsMigration() bool {
	return n.phase != phaseStarting && n.summary.Index != 0 && n.summary.GetClusterFormat() < migration.MinServingFormat
}

// getMinPeerFormat returns the format that a peer must support for this node to accept its messages.
func (n *Node) getMinPeerFormat() migration.Format {
	if n.needsMigration() {
		// Version 0.4.0 may keep the cluster in the old format.
		return migration.Format5
	}
	return migration.MinServingFormat
}

// admitFormat records the format in a message of node, and reports whether that message may be used.
func (n *Node) admitFormat(node string, format migration.Format) bool {
	peer, isRefused := n.peers.GetPeer(node), format < n.getMinPeerFormat()
	if isRefused && !peer.IsRefused {
		n.logger.Error("refusing the messages of a peer that runs an earlier version",
			"peer", node, "supported_format", format, "required_format", n.getMinPeerFormat(), "action", upgradeAction)
	}
	peer.SupportedFormat, peer.IsRefused = format, isRefused
	return !isRefused
}

// getFormatReport returns false unless this node lacks a quorum while it refuses the messages of a voter.
func (n *Node) getFormatReport(local recovery.Local) (recovery.Report, bool) {
	refused := slices.DeleteFunc(membership.ListVoterNames(n.nodes), func(voter string) bool { return !n.peers.GetPeer(voter).IsRefused })
	if local.HasQuorum || len(refused) == 0 {
		return recovery.Report{}, false
	}
	return recovery.Report{
		Phase: recovery.PhaseRecovering,
		WaitingFor: fmt.Sprintf("the upgrade of %s: this node refuses peers that do not support format %d",
			strings.Join(refused, ", "), n.getMinPeerFormat()),
		OperatorAction: upgradeAction,
	}, true
}

// getSupportedFormat returns the format in the latest message of node, or 0.
func (n *Node) getSupportedFormat(node string) migration.Format {
	if node == n.config.Node {
		return migration.LatestFormat
	}
	return n.peers.GetPeer(node).SupportedFormat
}

// getFormatChange returns LogEntry.ClusterFormat for the next entry: the newest format that
// every node supports, check replicas included, or 0 if the cluster already has it.
func (n *Node) getFormatChange() uint32 {
	current, next := n.summary.GetClusterFormat(), migration.LatestFormat
	if current == next {
		return 0
	}
	for _, node := range n.nodes {
		// The cold start of a new or migrating cluster does not wait for a check replica that is down or refused.
		if supported := n.getSupportedFormat(node.Name); max(current, supported) >= migration.MinServingFormat {
			next = min(next, supported)
		}
	}
	if next <= current {
		return 0
	}
	return uint32(next)
}
