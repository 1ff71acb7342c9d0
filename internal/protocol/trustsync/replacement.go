package trustsync

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/trust"
	"polaris.example/grantd/internal/wire"
)

// StagingSubject is what the signer of a replacement must be permitted to name.
// It is outside the scope of an authority that names only workloads or people.
const StagingSubject = "grantd:stage-node"

// GetNewestPeerKey returns the last peer key of node, or nil.
func GetNewestPeerKey(node *pb.Node) []byte {
	if keys := node.GetPeerKeys(); len(keys) > 0 {
		return keys[len(keys)-1]
	}
	return nil
}

// FormatStageStatement returns what the signature of request covers.
func FormatStageStatement(clusterID string, request *pb.StageNodeRequest) []byte {
	node := request.GetNode()
	statement := fmt.Appendf(nil, "grantd stage node 1\n%q %x\n%q %q %t %q %q %q %x %x", clusterID, request.GetReplacedPeerKey(),
		node.GetName(), node.GetSite(), node.GetVoter(), node.GetPeerAddress(), node.GetGrpcAddress(), node.GetHttpUrl(),
		node.GetPeerKeys(), node.GetWitnessKeys())
	if generation := request.GetExpectedGeneration(); generation > 0 {
		statement = fmt.Appendf(statement, "\n%d", generation)
	}
	return statement
}

// Replacement is a voter's new machine that was named without a quorum. It is pending until a leader commits it.
// To the recovery protocols, the machine is its old name with an empty disk.
type Replacement struct {
	// StagedNode is the first message that named the machine.
	*wire.StagedNode
	// The replacement applies to a machine that has one of replacedKeys, or that was admitted at or before maxGeneration.
	replacedKeys  [][]byte
	maxGeneration uint64
	// IsRefused is set by a leader whose write has failed permanently.
	IsRefused bool
}

func (r *Replacement) replacesKeyOf(node *pb.Node) bool {
	return trust.SharesPeerKey(node, &pb.Node{PeerKeys: r.replacedKeys})
}

func (r *Replacement) isCommitted(record *pb.TrustRecord) bool {
	return trust.SharesPeerKey(r.Node, trust.FindNode(record, r.Node.GetName()))
}

// isPending is false once the name belongs to a machine that the operator did not know of, so that no replacement undoes a later one.
func (r *Replacement) isPending(record *pb.TrustRecord) bool {
	name := r.Node.GetName()
	isKnownMachine := r.maxGeneration > 0 && trust.FindMachine(record, name).GetAdmissionGeneration() <= r.maxGeneration
	return !r.isCommitted(record) && (isKnownMachine || r.replacesKeyOf(trust.FindNode(record, name)))
}

// inheritConditions makes r apply to every machine to which other applies.
func (r *Replacement) inheritConditions(other *Replacement) {
	r.maxGeneration = max(r.maxGeneration, other.maxGeneration)
	for _, key := range other.replacedKeys {
		if !trust.ContainsKey(r.replacedKeys, key) && !trust.ContainsKey(r.Node.GetPeerKeys(), key) {
			r.replacedKeys = append(r.replacedKeys, key)
		}
	}
}

// Replacements holds the latest replacement of each voter. Its zero value is empty.
type Replacements struct{ latest []*Replacement }

// Add merges staged with the replacement that is known for its name, so that all nodes keep the same one. record is the newest known.
// It reports whether staged has named a new machine.
func (s *Replacements) Add(record *pb.TrustRecord, staged *wire.StagedNode) (isNew bool) {
	added := &Replacement{StagedNode: staged}
	added.inheritConditions(&Replacement{replacedKeys: [][]byte{staged.GetReplacedPeerKey()}, maxGeneration: staged.GetExpectedGeneration()})
	index := slices.IndexFunc(s.latest, func(r *Replacement) bool { return r.Node.GetName() == staged.GetNode().GetName() })
	if index < 0 {
		s.latest = append(s.latest, added)
		return true
	}
	switch known := s.latest[index]; {
	case trust.SharesPeerKey(known.Node, added.Node) || known.replacesKeyOf(added.Node):
		known.inheritConditions(added)
		return false
	case added.replacesKeyOf(known.Node):
		// The operator has repeated the command, as after a mistyped address.
		added.inheritConditions(known)
	case known.isPending(record) && (!added.isPending(record) || compareReplacements(known, added) > 0):
		return false
	}
	s.latest[index] = added
	return true
}

// compareReplacements orders two replacements whose operators did not know of each other.
func compareReplacements(a, b *Replacement) int {
	return cmp.Or(cmp.Compare(a.maxGeneration, b.maxGeneration), bytes.Compare(GetNewestPeerKey(a.Node), GetNewestPeerKey(b.Node)))
}

// WouldApply reports whether Add would make staged, whose machine is not known yet, the pending replacement of its name.
func (s *Replacements) WouldApply(record *pb.TrustRecord, staged *wire.StagedNode) bool {
	trial := Replacements{latest: slices.Clone(s.latest)}
	return trial.Add(record, staged) && slices.Contains(trial.ListNodes(record), staged.GetNode())
}

// IsSuperseded reports whether a known replacement has replaced the machine of node.
func (s *Replacements) IsSuperseded(node *pb.Node) bool {
	return slices.ContainsFunc(s.latest, func(r *Replacement) bool { return r.replacesKeyOf(node) })
}

// RemoveCommitted forgets the replacements that applied, the record of the node's own state, contains.
func (s *Replacements) RemoveCommitted(applied *pb.TrustRecord) {
	s.latest = slices.DeleteFunc(s.latest, func(r *Replacement) bool { return r.isCommitted(applied) })
}

// ListPending returns the replacements that apply to record.
func (s *Replacements) ListPending(record *pb.TrustRecord) []*Replacement {
	return slices.DeleteFunc(slices.Clone(s.latest), func(r *Replacement) bool { return !r.isPending(record) })
}

// ListNodes returns the nodes of record, with the entry of each pending replacement instead of the committed one.
func (s *Replacements) ListNodes(record *pb.TrustRecord) []*pb.Node {
	nodes := record.GetNodes()
	for _, pending := range s.ListPending(record) {
		if index := slices.IndexFunc(nodes, func(node *pb.Node) bool { return node.Name == pending.Node.GetName() }); index >= 0 {
			nodes = slices.Clone(nodes)
			nodes[index] = pending.Node
		}
	}
	return nodes
}

// ListMessages returns what another node must Add to learn of the pending replacements: one message for each replaced key.
func (s *Replacements) ListMessages(record *pb.TrustRecord) (messages []*wire.StagedNode) {
	for _, r := range s.ListPending(record) {
		for _, key := range r.replacedKeys {
			messages = append(messages, &wire.StagedNode{
				Node: r.Node, Caller: r.Caller, ServerKeys: r.ServerKeys, ReplacedPeerKey: key, ExpectedGeneration: r.maxGeneration,
			})
		}
	}
	return messages
}

// DescribeNode adds the state of the replacement of status.Node, if there is one.
func (s *Replacements) DescribeNode(record *pb.TrustRecord, status *pb.NodeStatus) {
	for _, r := range s.latest {
		switch name := r.Node.GetName(); {
		case name != status.GetNode().GetName() || r.isCommitted(record):
		case r.isPending(record):
			status.Staged, status.CommittedNode = true, trust.FindNode(record, name)
		default:
			status.RejectedNode = r.Node
		}
	}
}
