package protocol

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/wire"
)

// nodeList is the cluster's nodes, with their addresses and keys, as of a log index.
//
// A replica that missed a change of address or key cannot reach the leader that it
// would learn the change from. So recovery statuses carry the sender's node list,
// and one known voter is enough to find the rest.
type nodeList struct {
	nodes []*pb.Node
	// index is 0 for the configuration's nodes.
	index uint64
	// term is that of the entry at index.
	term  uint64
	floor model.Time
}

// isNewerThan compares terms first, because a history that a data loss abandoned can have a higher index.
func (d nodeList) isNewerThan(other nodeList) bool {
	if d.term != other.term {
		return d.term > other.term
	}
	return d.index > other.index
}

// getStoredNodeList returns the node list that this replica knows without its peers.
func (n *Node) getStoredNodeList() nodeList {
	// The node list on a disk that is known to be old may name retired keys and addresses.
	isOutdated := n.member == nil &&
		(n.summary.Floor.ToTime().Before(n.config.NodesAsOf) || n.disk.GetMetadata().Condition != wire.DiskCondition_DISK_INTACT)
	if len(n.summary.Nodes) == 0 || isOutdated {
		return nodeList{nodes: n.config.Nodes, floor: max(0, model.NewTime(n.config.NodesAsOf))}
	}
	return nodeList{nodes: n.summary.Nodes, index: n.summary.Index, term: n.summary.Term, floor: n.summary.Floor}
}

// attachNodeList adds the stored node list to status, unless it is only the configuration's.
func (n *Node) attachNodeList(status *wire.RecoveryStatus) {
	if stored := n.getStoredNodeList(); stored.index > 0 {
		status.Nodes = stored.nodes
		status.NodesIndex = stored.index
		status.NodesTerm = stored.term
	}
	if n.summary.Floor.ToTime().Before(n.config.NodesAsOf) {
		status.SyncedNodes = &wire.SyncedNodes{Nodes: n.config.Nodes, FloorUnixNanos: int64(model.NewTime(n.config.NodesAsOf))}
	}
	status.StagedNodes = n.staging.nodes.ListEquivalents(n.staging.active)
}

// observeNodeList adopts the node list in status if it is the newest so far. A current
// replica trusts only another: after a data loss, a higher index can be of the lost history.
func (n *Node) observeNodeList(from string, status *wire.RecoveryStatus) {
	n.adoptStagedNodes(status.StagedNodes...)
	if status.SyncedNodes.GetFloorUnixNanos() > n.syncedNodes.GetFloorUnixNanos() {
		n.syncedNodes = status.SyncedNodes
		n.updateNodes()
	}
	// A cold start can commit a change of its founder that the machine has not undergone. This replica must still fetch from it.
	if n.member == nil && status.Current && status.NodesIndex == status.Membership.GetIndex() &&
		!proto.Equal(membership.FindNode(status.Nodes, from), membership.FindNode(n.nodes, from)) {
		return
	}
	received := nodeList{nodes: status.Nodes, index: status.NodesIndex, term: status.NodesTerm}
	received.floor = model.Time(status.Evidence.GetFloorUnixNanos())
	if status.ProberIncarnation == n.incarnation && received.isNewerThan(n.peerNodeList) && (status.Current || n.member == nil) {
		n.peerNodeList = received
		n.updateNodes()
	}
}

// updateNodes passes the newest known node list to the clock tracker, the links and the transport.
func (n *Node) updateNodes() {
	newest := n.getStoredNodeList()
	if n.peerNodeList.isNewerThan(newest) {
		newest = n.peerNodeList
	}
	if n.member == nil && model.Time(n.syncedNodes.GetFloorUnixNanos()) > newest.floor {
		newest = nodeList{nodes: n.syncedNodes.Nodes}
	}
	// A resumed member's disk can lack the keys of every voter that it could catch up from.
	if m := n.member; m != nil && !m.hasCaughtUp && newest.floor.ToTime().Before(n.config.NodesAsOf) {
		m.hasCaughtUp = m.leases.GetConfirmedRound() > 0 && n.summary.Index >= m.leases.GetReadIndex()
		if !m.hasCaughtUp {
			newest = nodeList{nodes: n.mergeConfiguredNodes(newest.nodes)}
		}
	}
	var nodes []*pb.Node
	nodes, n.staging.active = n.staging.nodes.Apply(newest.nodes)
	if !slices.Equal(nodes, n.nodes) {
		n.discardRepliesOfChangedNodes(nodes)
		n.nodes = nodes
		// The audit log must record a witness's key before any of its evidence.
		n.clocks.tracker.SetNodes(newest.nodes)
		n.links.SetNodes(n.nodes)
		n.environment.SetNodes(n.nodes)
		n.clocks.invalidateEstimate()
	}
}

// mergeConfiguredNodes returns Config.Nodes with the keys of stored too, because the configuration omits the former keys of a rotation.
func (n *Node) mergeConfiguredNodes(stored []*pb.Node) []*pb.Node {
	merged := make([]*pb.Node, len(n.config.Nodes))
	for index, configured := range n.config.Nodes {
		node, storedNode := proto.CloneOf(configured), membership.FindNode(stored, configured.Name)
		node.PeerKeys = mergeKeys(storedNode.GetPeerKeys(), node.PeerKeys)
		node.WitnessKeys = mergeKeys(storedNode.GetWitnessKeys(), node.WitnessKeys)
		// updateNodes compares the entries by pointer.
		if current := membership.FindNode(n.nodes, node.Name); proto.Equal(current, node) {
			node = current
		}
		merged[index] = node
	}
	return merged
}

// mergeKeys returns each key of older and newer once, with those of newer last.
func mergeKeys(older, newer [][]byte) [][]byte {
	isInNewer := func(key []byte) bool {
		return slices.ContainsFunc(newer, func(other []byte) bool { return bytes.Equal(key, other) })
	}
	return append(slices.DeleteFunc(slices.Clone(older), isInNewer), newer...)
}

// discardRepliesOfChangedNodes keeps the last replies of a replaced or moved machine from counting for its entry in nodes.
func (n *Node) discardRepliesOfChangedNodes(nodes []*pb.Node) {
	for _, previous := range n.nodes {
		node := membership.FindNode(nodes, previous.Name)
		isPreviousKey := func(key []byte) bool { return bytes.Equal(key, membership.GetNewestPeerKey(previous)) }
		isReplaced := len(previous.PeerKeys) > 0 && !slices.ContainsFunc(node.GetPeerKeys(), isPreviousKey)
		if isReplaced || node.GetPeerAddress() != previous.PeerAddress {
			peer := n.peers.GetPeer(previous.Name)
			peer.RepliedAt, peer.MinRound = 0, n.sentRound+1
		}
	}
}
