package protocol

import (
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/peers"
	"polaris.example/grantd/internal/storage"
)

// pinTimeout is how long after its last message a node pins the log. It outlasts any silence that a transfer survives.
const pinTimeout = 5000 / clock.MillisecondsPerTick

// SetDiskTight sets whether the free disk space is near its reserve. No peer pins the log then.
func (n *Node) SetDiskTight(isTight bool) { n.isDiskTight = isTight }

func (n *Node) startCompaction() {
	n.disk.PinLog(findPinnedIndex(n))
	switch n.phase {
	case phaseStarting:
	case phaseRunning:
		// The state machine can be ahead of Raft, which reads the entries that it takes for unapplied before it campaigns.
		n.diskWork.StartCompaction(n.member.consensus.GetAppliedIndex())
	default:
		n.diskWork.StartCompaction(n.summary.Index)
	}
}

// findPinnedIndex returns the lowest applied index that a running peer has reported. A peer that receives or installs an image
// reports nothing newer meanwhile, so the log will continue that image. Each voter pins its log, because any can be the leader by then.
func findPinnedIndex(n *Node) uint64 {
	pinnedIndex := uint64(storage.NoPin)
	if n.isDiskTight || !membership.FindNode(n.nodes, n.config.Node).GetVoter() {
		return pinnedIndex
	}
	for _, node := range n.nodes {
		if peer := n.peers.GetPeer(node.Name); node.Name != n.config.Node && peers.IsRecent(peer.HeardAt, n.tick, pinTimeout) {
			pinnedIndex = min(pinnedIndex, peer.AppliedIndex)
		}
	}
	return pinnedIndex
}
