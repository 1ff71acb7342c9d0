package protocol

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/google/uuid"
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/wire"
)

const (
	// maxStagedVoterCount leaves three voters whose witnesses have committed keys.
	maxStagedVoterCount = model.MaxFaultyVoterCount
	// stagingInterval is how often a leader looks for a replacement to commit.
	stagingInterval = 500 / clock.MillisecondsPerTick
)

// staging holds the replacements of voters that were made without a quorum. They are only in
// memory: recovery statuses spread them, the transport uses them, and the next leader commits them.
// To the recovery protocols such a node is its old name with an empty disk. See journal/decisions/site-replacement.md.
type staging struct {
	nodes membership.StagedNodes
	// active is the part of nodes that applies to the newest node list.
	active []*wire.StagedNode
	// refused holds the replacements whose PutNode failed permanently.
	refused      []*wire.StagedNode
	isCommitting bool
	// minOperationTime is the timestamp that the latest refusal required of an operation ID, or 0.
	minOperationTime model.Time
}

func (s *staging) isActive(name string) bool {
	return slices.ContainsFunc(s.active, func(staged *wire.StagedNode) bool { return staged.GetNode().GetName() == name })
}

// StageNode replaces an unreachable voter. The caller of this method has verified the request's signature.
func (n *Node) StageNode(staged *wire.StagedNode) *apierror.Error {
	if failure := state.ValidateWrite(n.newStagedWrite(staged)); failure != nil {
		return failure
	}
	name, newKey := staged.GetNode().GetName(), membership.GetNewestPeerKey(staged.GetNode())
	current := membership.FindNode(n.nodes, name)
	stagedCount := 0
	for _, node := range n.nodes {
		if node.GetName() == name || n.staging.isActive(node.GetName()) {
			stagedCount++
		}
	}
	switch {
	case proto.Equal(current, staged.GetNode()):
		// A further request names a key that the cluster may have committed without this replica.
		if n.staging.isActive(name) && !bytes.Equal(staged.GetReplacedPeerKey(), newKey) {
			n.adoptStagedNodes(staged)
		}
		return nil
	case !current.GetVoter() || !staged.GetNode().GetVoter():
		return apierror.NewForField(apierror.FailedPrecondition, "node", "%q is not a voter", name)
	case name == n.config.Node || n.peers.GetPeer(name).IsReachable(n.tick):
		return apierror.NewForField(apierror.FailedPrecondition, "node", "%q is running; only a machine that is gone can be replaced", name)
	case n.driver.getRecoveryInput().HasLeader():
		return apierror.New(apierror.FailedPrecondition, "the cluster has a leader, so it can commit the replacement with PutNode")
	case !bytes.Equal(membership.GetNewestPeerKey(current), staged.GetReplacedPeerKey()):
		return apierror.NewForField(apierror.FailedPrecondition, "replaced_peer_key", "is not the key that this replica has for %q", name)
	case n.staging.nodes[string(newKey)] != nil:
		return apierror.NewForField(apierror.FailedPrecondition, "node", "a later replacement of %q has superseded these keys", name)
	case stagedCount > maxStagedVoterCount:
		return apierror.New(apierror.FailedPrecondition,
			"%d voters are already replaced without a quorum; after the loss of more machines, restore a backup", maxStagedVoterCount)
	}
	pendingNodes, err := n.listPendingNodes()
	if err != nil {
		return apierror.New(apierror.Recovering, "read the unapplied log: %v", err)
	}
	n.adoptStagedNodes(staged)
	// The next leader can still commit an earlier change of that node.
	for _, pending := range pendingNodes {
		if key := membership.GetNewestPeerKey(pending); pending.GetName() == name && !bytes.Equal(key, newKey) {
			n.adoptStagedNodes(&wire.StagedNode{Node: staged.GetNode(), ReplacedPeerKey: key, Caller: staged.GetCaller()})
		}
	}
	return nil
}

// listPendingNodes returns the node of each PutNode in the unapplied log.
func (n *Node) listPendingNodes() (nodes []*pb.Node, err error) {
	err = n.disk.ScanLog(n.summary.Index, func(record *wire.LogEntry) {
		for _, proposal := range record.GetProposals() {
			for _, write := range proposal.GetWrites() {
				if node := write.GetPutNode().GetNode(); node != nil {
					nodes = append(nodes, node)
				}
			}
		}
	})
	return nodes, err
}

func (n *Node) adoptStagedNodes(stagedNodes ...*wire.StagedNode) {
	for _, staged := range stagedNodes {
		if n.staging.nodes == nil {
			n.staging.nodes = membership.StagedNodes{}
		}
		if n.staging.nodes.Add(staged) {
			n.logger.Warn("staged the replacement of a voter", "peer", staged.GetNode().GetName(),
				"peer_address", staged.GetNode().GetPeerAddress(), "caller", staged.GetCaller().GetSubject())
			n.updateNodes()
		}
	}
}

// commitStagedNode lets a leader propose one replacement at a time.
func (n *Node) commitStagedNode() {
	s := &n.staging
	if len(s.active) == 0 || s.isCommitting || n.tick%stagingInterval != 0 || n.member == nil {
		return
	}
	if !n.member.isLeader() {
		// A leader sends no probe, and may have been absent when the replacement was staged.
		if send := n.member.getLeaderSender(); send != nil {
			send(
				&wire.Envelope{
					Body: &wire.Envelope_RecoveryStatus{RecoveryStatus: &wire.RecoveryStatus{StagedNodes: s.nodes.ListEquivalents(s.active)}},
				},
			)
		}
		return
	}
	index := slices.IndexFunc(s.active, func(staged *wire.StagedNode) bool {
		return slices.Contains(n.nodes, staged.GetNode()) && !slices.Contains(s.refused, staged)
	})
	if index < 0 {
		return
	}
	staged := s.active[index]
	s.isCommitting = true
	// The credential was valid when the CA signed the request, and the new machines can start much later.
	caller := proto.CloneOf(staged.GetCaller())
	caller.NotAfterUnixNanos = int64(model.MaxTime)
	n.Submit(caller, []*pb.Write{n.newStagedWrite(staged)}, func(results []*pb.WriteResult, failure *apierror.Error) {
		s.isCommitting = false
		if failure != nil {
			return
		}
		refusal := apierror.FromProto(results[0].GetError())
		s.minOperationTime = 0
		if minTime, isFound := apierror.FindMinOperationTime(refusal); isFound {
			s.minOperationTime = model.Time(minTime.UnixNano())
		}
		// The floor can jump past the operation ID when the clocks return, and the next attempt has a new one.
		if refusal != nil && !refusal.IsRetryable() && refusal.Metadata["field"] != "operation_id" {
			s.refused = append(s.refused, staged)
			n.logger.Error("cannot commit the replacement of a voter", "peer", staged.GetNode().GetName(), "error", refusal)
		}
	})
}

// newStagedWrite returns a PutNode with a new operation ID, whose timestamp is the floor unless a data loss has closed that.
func (n *Node) newStagedWrite(staged *wire.StagedNode) *pb.Write {
	const version7, variantRFC4122 = 0x7 << 12, 1 << 63
	var id uuid.UUID
	binary.BigEndian.PutUint64(id[:], uint64(max(n.summary.Floor, n.staging.minOperationTime))/uint64(time.Millisecond)<<16|version7)
	binary.BigEndian.PutUint64(id[8:], n.random.Uint64()>>2|variantRFC4122)
	return &pb.Write{Operation: &pb.Write_PutNode{PutNode: &pb.PutNodeRequest{OperationId: id.String(), Node: staged.GetNode()}}}
}
