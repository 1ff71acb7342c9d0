package protocol

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/google/uuid"
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/trust"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/trustsync"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// This file replaces voters without a quorum. Recovery statuses spread a pending replacement,
// the transport uses it, and the next leader commits it. See journal/decisions/site-replacement.md.

// maxPendingVoterCount leaves three voters whose witnesses have committed keys.
const maxPendingVoterCount = model.MaxFaultyVoterCount

// StageNode replaces an unreachable voter. The caller of this method has verified the request's signature.
func (n *Node) StageNode(staged *wire.StagedNode) *apierror.Error { return n.trust.stageNode(staged) }

func (d *trustDriver) stageNode(staged *wire.StagedNode) *apierror.Error {
	if failure := state.ValidateWrite(d.newReplacementWrite(staged)); failure != nil {
		return failure
	}
	n, record, name := d.node, d.records.GetRecord(), staged.GetNode().GetName()
	current := membership.FindNode(n.nodes, name)
	others := slices.DeleteFunc(d.replacements.ListPending(record), func(r *trustsync.Replacement) bool { return r.Node.Name == name })
	switch {
	case proto.Equal(current, staged.GetNode()):
		// A further request names a key that the cluster may have committed without this replica.
		d.addReplacements(staged)
		return nil
	case !current.GetVoter() || !staged.GetNode().GetVoter():
		return apierror.NewForField(apierror.FailedPrecondition, "node", "%q is not a voter", name)
	case name == n.config.Node || n.peers.GetPeer(name).IsReachable(n.tick):
		return apierror.NewForField(apierror.FailedPrecondition, "node", "%q is running; only a machine that is gone can be replaced", name)
	case n.driver.getRecoveryInput().HasLeader():
		return apierror.New(apierror.FailedPrecondition, "the cluster has a leader, so it can commit the replacement with PutNode")
	case d.replacements.IsSuperseded(staged.GetNode()):
		return apierror.NewForField(apierror.FailedPrecondition, "node", "a later replacement of %q has superseded these keys", name)
	case len(others) >= maxPendingVoterCount:
		return apierror.New(apierror.FailedPrecondition,
			"%d voters are already replaced without a quorum; after the loss of more machines, restore a backup", maxPendingVoterCount)
	case !d.replacements.WouldApply(record, staged):
		return apierror.NewForField(apierror.FailedPrecondition, "replaced_peer_key", "is not the key that this replica has for %q", name)
	}
	// The next leader can still commit an earlier change of that node.
	messages := []*wire.StagedNode{staged}
	err := n.disk.ScanLog(n.summary.Index, func(entry *wire.LogEntry) {
		for _, proposal := range entry.GetProposals() {
			for _, write := range proposal.GetWrites() {
				if node := write.GetPutNode().GetNode(); node.GetName() == name {
					messages = append(messages, &wire.StagedNode{Node: staged.Node, ReplacedPeerKey: trustsync.GetNewestPeerKey(node)})
				}
			}
		}
	})
	if err != nil {
		return apierror.New(apierror.Recovering, "read the unapplied log: %v", err)
	}
	d.addReplacements(messages...)
	return nil
}

func (d *trustDriver) addReplacements(messages ...*wire.StagedNode) {
	for _, staged := range messages {
		if d.replacements.Add(d.records.GetRecord(), staged) {
			d.node.logger.Warn("received the replacement of a voter", "peer", staged.GetNode().GetName(),
				"peer_address", staged.GetNode().GetPeerAddress(), "caller", staged.GetCaller().GetSubject())
		}
		d.updateNodes()
	}
}

// saveReplacements stores the replacements that apply to record, so that they outlast a restart of all nodes.
func (d *trustDriver) saveReplacements(record *pb.TrustRecord) {
	messages := d.replacements.ListMessages(record)
	if !slices.EqualFunc(messages, d.savedMessages, func(x, y *wire.StagedNode) bool { return proto.Equal(x, y) }) {
		d.savedMessages = messages
		d.saveMessages(messages)
	}
}

// commitReplacement lets a leader propose one pending replacement at a time.
func (d *trustDriver) commitReplacement() {
	n := d.node
	if !n.member.isLeader() {
		// A leader sends no probe, and may have been absent when the replacement was staged.
		if messages, send := d.replacements.ListMessages(d.records.GetRecord()), n.member.getLeaderSender(); len(messages) > 0 && send != nil {
			send(newStatusEnvelope(&wire.RecoveryStatus{StagedNodes: messages}))
		}
		return
	}
	pending := slices.DeleteFunc(d.replacements.ListPending(n.summary.Trust), func(r *trustsync.Replacement) bool { return r.IsRefused })
	if len(pending) == 0 || d.isCommitting {
		return
	}
	replacement := pending[0]
	d.isCommitting = true
	// The credential was valid when the CA signed the request, and the new machines can start much later.
	caller := proto.CloneOf(replacement.GetCaller())
	caller.NotAfterUnixNanos = int64(model.MaxTime)
	n.Submit(caller, []*pb.Write{d.newReplacementWrite(replacement.StagedNode)}, func(results []*pb.WriteResult, failure *apierror.Error) {
		d.isCommitting = false
		if failure == nil {
			d.observeResult(replacement, apierror.FromProto(results[0].GetError()))
		}
	})
}

// observeResult takes the outcome of the write of replacement. refusal is nil if it succeeded.
func (d *trustDriver) observeResult(replacement *trustsync.Replacement, refusal *apierror.Error) {
	d.minOperationTime = 0
	if minTime, isFound := apierror.FindMinOperationTime(refusal); isFound {
		d.minOperationTime = model.Time(minTime.UnixNano())
	}
	// The next attempt has new values for these fields.
	renewedFields := []string{"operation_id", "expected_node", "expected_generation"}
	if refusal != nil && !refusal.IsRetryable() && !slices.Contains(renewedFields, refusal.Metadata["field"]) {
		replacement.IsRefused = true
		d.node.logger.Error("cannot commit the replacement of a voter", "peer", replacement.GetNode().GetName(), "error", refusal)
	}
}

// newReplacementWrite returns a PutNode that is conditional on the applied record.
// The timestamp of its operation ID is the floor, unless a data loss has closed that time.
func (d *trustDriver) newReplacementWrite(staged *wire.StagedNode) *pb.Write {
	const version7, variantRFC4122 = 0x7 << 12, 1 << 63
	summary := d.node.summary
	var id uuid.UUID
	binary.BigEndian.PutUint64(id[:], uint64(max(summary.Floor, d.minOperationTime))/uint64(time.Millisecond)<<16|version7)
	binary.BigEndian.PutUint64(id[8:], d.node.random.Uint64()>>2|variantRFC4122)
	request := &pb.PutNodeRequest{
		OperationId: id.String(), Node: staged.GetNode(), ExpectedNode: trust.FindNode(summary.Trust, staged.GetNode().GetName()),
	}
	if summary.HasRule(migration.TrustRecordHasGenerations) {
		request.ExpectedGeneration, request.ServerKeys = summary.Trust.Generation, staged.GetServerKeys()
	}
	return &pb.Write{Operation: &pb.Write_PutNode{PutNode: request}}
}
