package membership

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/wire"
)

// StagingSubject is what the signer of a replacement must be permitted to name.
// It is outside the scope of an authority that names only workloads or people.
const StagingSubject = "grantd:stage-node"

// GetNewestPeerKey returns the key that identifies node's machine to a replacement, or nil.
func GetNewestPeerKey(node *pb.Node) []byte {
	if keys := node.GetPeerKeys(); len(keys) > 0 {
		return keys[len(keys)-1]
	}
	return nil
}

// FormatStageStatement returns what the signature of request covers.
func FormatStageStatement(clusterID string, request *pb.StageNodeRequest) []byte {
	node := request.GetNode()
	return fmt.Appendf(nil, "grantd stage node 1\n%q %x\n%q %q %t %q %q %q %x %x", clusterID, request.GetReplacedPeerKey(), node.GetName(),
		node.GetSite(), node.GetVoter(), node.GetPeerAddress(), node.GetGrpcAddress(), node.GetHttpUrl(),
		node.GetPeerKeys(), node.GetWitnessKeys())
}

// StagedNodes holds replacements by the peer key that each replaces. Each has new keys, so
// it stops applying once it, or any other removal of that peer key, is committed.
type StagedNodes map[string]*wire.StagedNode

// Add reports whether staged is new. Of two replacements of one key, every replica keeps the same.
func (s StagedNodes) Add(staged *wire.StagedNode) bool {
	previous, found := s[string(staged.GetReplacedPeerKey())]
	if found && bytes.Compare(GetNewestPeerKey(previous.GetNode()), GetNewestPeerKey(staged.GetNode())) >= 0 {
		return false
	}
	s[string(staged.GetReplacedPeerKey())] = staged
	return true
}

// Apply returns nodes with their replacements, and the replacements that it used, in
// order. A replacement can itself be replaced, as after a mistyped address.
func (s StagedNodes) Apply(nodes []*pb.Node) (replaced []*pb.Node, used []*wire.StagedNode) {
	if len(s) == 0 {
		return nodes, nil
	}
	replaced = slices.Clone(nodes)
	for index := range replaced {
		for {
			staged := s.findReplacement(replaced[index])
			if staged == nil || slices.Contains(used, staged) {
				break
			}
			replaced[index], used = staged.GetNode(), append(used, staged)
		}
	}
	return replaced, used
}

// findReplacement also matches the older key of a rotation, which the replica that staged it may have missed.
func (s StagedNodes) findReplacement(node *pb.Node) *wire.StagedNode {
	for _, key := range slices.Backward(node.GetPeerKeys()) {
		if staged := s[string(key)]; staged != nil {
			return staged
		}
	}
	return nil
}

// ListEquivalents returns used, and the replacements of other keys by the same machines.
func (s StagedNodes) ListEquivalents(used []*wire.StagedNode) (equivalents []*wire.StagedNode) {
	for _, key := range slices.Sorted(maps.Keys(s)) {
		hasSameMachine := func(other *wire.StagedNode) bool {
			return bytes.Equal(GetNewestPeerKey(other.GetNode()), GetNewestPeerKey(s[key].GetNode()))
		}
		if slices.ContainsFunc(used, hasSameMachine) {
			equivalents = append(equivalents, s[key])
		}
	}
	return equivalents
}

// GetCommittedNode returns the entry that the cluster's state has for the node of status.
func GetCommittedNode(status *pb.NodeStatus) *pb.Node {
	return cmp.Or(status.GetCommittedNode(), status.GetNode())
}
