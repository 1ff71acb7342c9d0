package protocol

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/wire"
)

// directory is the list of nodes, with their addresses and keys, as of a log index.
//
// A replica that missed a change of address or key cannot reach the leader that it
// would learn the change from. So recovery statuses carry the sender's directory,
// and one known voter is enough to find the rest.
type directory struct {
	nodes []*pb.Node
	// index is 0 for the configuration's nodes.
	index uint64
	// term is that of the entry at index.
	term uint64
}

// isNewerThan compares terms first, because a history that a data loss abandoned can have a higher index.
func (d directory) isNewerThan(other directory) bool {
	if d.term != other.term {
		return d.term > other.term
	}
	return d.index > other.index
}

// getStoredDirectory returns the directory that this replica knows without its peers.
func (n *Node) getStoredDirectory() directory {
	// The directory on a disk that is known to be old may name retired keys and addresses.
	if len(n.summary.Nodes) == 0 || (n.member == nil && n.disk.GetMetadata().Condition != wire.DiskCondition_DISK_INTACT) {
		return directory{nodes: n.config.Nodes}
	}
	return directory{nodes: n.summary.Nodes, index: n.summary.Index, term: n.summary.Term}
}

// attachDirectory adds the stored directory to status, unless it is only the configuration's.
func (n *Node) attachDirectory(status *wire.RecoveryStatus) {
	if stored := n.getStoredDirectory(); stored.index > 0 {
		status.Nodes, status.NodesIndex, status.NodesTerm = stored.nodes, stored.index, stored.term
	}
	status.StagedNodes = n.staging.active
}

// observeDirectory adopts the directory in status if it is the newest so far. A current
// replica trusts only another: after a data loss, a higher index can be of the lost history.
func (n *Node) observeDirectory(status *wire.RecoveryStatus) {
	n.adoptStagedNodes(status.StagedNodes...)
	received := directory{nodes: status.Nodes, index: status.NodesIndex, term: status.NodesTerm}
	if status.ProberIncarnation == n.incarnation && received.isNewerThan(n.peerDirectory) && (status.Current || n.member == nil) {
		n.peerDirectory = received
		n.updateNodes()
	}
}

// updateNodes passes the newest known directory to the clock tracker, the links and the transport.
func (n *Node) updateNodes() {
	newest := n.getStoredDirectory()
	if n.peerDirectory.isNewerThan(newest) {
		newest = n.peerDirectory
	}
	var nodes []*pb.Node
	nodes, n.staging.active = n.staging.nodes.Apply(newest.nodes)
	if !slices.Equal(nodes, n.nodes) {
		n.nodes = nodes
		// The audit log must record a witness's key before any of its evidence.
		n.tracker.SetNodes(newest.nodes)
		n.links.SetNodes(n.nodes)
		n.environment.SetNodes(n.nodes)
		n.estimate = nil
	}
}
