package protocol

import (
	"slices"
	"strings"

	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/peers"
	"polaris.example/grantd/internal/protocol/recovery"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// minPeerFormat is the format of the oldest release whose messages this one accepts.
const minPeerFormat = tables.Format2

const upgradeAction = "Upgrade every node to the second release (commit eba8a79) before any node runs this version."

// admitFormat records the format in a message of node, and reports whether that message may be used.
func (n *Node) admitFormat(node string, format tables.Format) bool {
	peer := n.peers.GetPeer(node)
	if format < minPeerFormat && format != peer.SupportedFormat {
		n.logger.Error("refusing the messages of a peer that runs the first release", "peer", node, "action", upgradeAction)
	}
	peer.SupportedFormat = format
	return format >= minPeerFormat
}

// verifiesDisks reports whether coordinator is known to start cold only from verified disks.
// The second release omits that check while any voter runs the first.
func (n *Node) verifiesDisks(coordinator string) bool {
	mayRunFirstRelease := func(voter string) bool { return n.getSupportedFormat(voter) < minPeerFormat }
	return n.getSupportedFormat(coordinator) > tables.Format2 || !slices.ContainsFunc(membership.ListVoterNames(n.nodes), mayRunFirstRelease)
}

// completeStatus sets has_quorum for the second release, which lacks it. Its current voters distrust no peer, so they can admit a rejoin.
func (n *Node) completeStatus(node string, status *wire.RecoveryStatus) *wire.RecoveryStatus {
	if n.getSupportedFormat(node) == tables.Format2 {
		status.HasQuorum = status.Current
	}
	return status
}

// getFormatReport returns false unless this node lacks a quorum while it refuses the messages of a voter.
func (n *Node) getFormatReport(local recovery.Local) (recovery.Report, bool) {
	refused := slices.DeleteFunc(membership.ListVoterNames(n.nodes), func(voter string) bool {
		return n.getSupportedFormat(voter) != tables.Format1
	})
	if local.HasQuorum || len(refused) == 0 {
		return recovery.Report{}, false
	}
	return recovery.Report{
		Phase:          recovery.PhaseRecovering,
		WaitingFor:     "the upgrade of " + strings.Join(refused, ", ") + ": this version refuses peers of the first release",
		OperatorAction: upgradeAction,
	}, true
}

// getSupportedFormat returns the format in the latest message of node, or 0.
func (n *Node) getSupportedFormat(node string) tables.Format {
	if node == n.config.Node {
		return tables.LatestFormat
	}
	return n.peers.GetPeer(node).SupportedFormat
}

// getFirstVoterFormat is getSupportedFormat for the voter that normally coordinates a cold start.
func (n *Node) getFirstVoterFormat() tables.Format {
	return n.getSupportedFormat(membership.ListVoterNames(n.nodes)[0])
}

// hasFourVoters reports whether three other voters have just answered a lease round, and keep up with the log.
func (n *Node) hasFourVoters() bool {
	const replyTimeout = 250 / clock.MillisecondsPerTick
	otherCount := 0
	for _, voter := range n.links.ListVoters() {
		peer := n.peers.GetPeer(voter)
		if peers.IsRecent(peer.RepliedAt, n.tick, replyTimeout) && peer.AppliedIndex >= n.member.leases.GetDueIndex() {
			otherCount++
		}
	}
	return otherCount >= 3
}

// getFormatChange returns LogEntry.ClusterFormat for the next entry: the newest format that
// every node supports, check replicas included, or 0 if the cluster already has it.
func (n *Node) getFormatChange() uint32 {
	format := tables.LatestFormat
	if n.summary.GetClusterFormat() < format {
		for _, node := range n.nodes {
			format = min(format, n.getSupportedFormat(node.Name))
		}
	}
	// Format 4 starts the sync leases, which three voters cannot restore. A cold start has all five.
	if n.summary.GetClusterFormat() < tables.Format4 && n.member != nil && !n.hasFourVoters() {
		format = min(format, tables.Format3)
	}
	if format <= n.summary.GetClusterFormat() {
		return 0
	}
	return uint32(format)
}

// getVoterFormat returns the newest format that every voter supports.
func (n *Node) getVoterFormat() tables.Format {
	format := tables.LatestFormat
	for _, voter := range membership.ListVoterNames(n.nodes) {
		format = min(format, n.getSupportedFormat(voter))
	}
	return format
}
