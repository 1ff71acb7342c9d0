package replay

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/model/trust"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/state/migration"
)

// disconnectionDelay outlasts the time for which a status shows a disconnected voter as reachable, and an election.
const disconnectionDelay = 2 * time.Second

func (h *lostHistory) addNodeChange(request *pb.PutNodeRequest) {
	name := request.GetNode().GetName()
	h.earlierNodeKeys = append(h.earlierNodeKeys, slices.Concat(listKeys(h.nodesByName[name]), listKeys(request.GetExpectedNode()))...)
	keepsKeys := request.ExpectedNode != nil && slices.EqualFunc(listKeys(request.Node), listKeys(request.ExpectedNode), bytes.Equal)
	_, wasChanged := h.nodesByName[name]
	h.nodesByName[name], h.keepsNodeKeys[name] = request.GetNode(), keepsKeys && (!wasChanged || h.keepsNodeKeys[name])
}

func (h *ownHistory) addNodeChange(request *pb.PutNodeRequest) {
	if proto.Equal(request.Node, request.ExpectedNode) {
		return // It has changed only server keys.
	}
	h.changedNodeNames[request.GetNode().GetName()] = true
	// Without expected_node, one of two peer keys is the old one of a rotation.
	if request.ExpectedNode != nil || len(request.GetNode().GetPeerKeys()) == 1 {
		h.addedNodeKeys = append(h.addedNodeKeys, slices.DeleteFunc(listKeys(request.Node), newKeyMatcher(listKeys(request.ExpectedNode)))...)
	}
}

// isNewKey reports whether key is newer than the lost history.
func (r *replay) isNewKey(key []byte) bool {
	return newKeyMatcher(r.own.addedNodeKeys)(key) && !newKeyMatcher(r.lost.earlierNodeKeys)(key)
}

// mergeLostChange returns the last lost entry of node, with the addresses and keys that node has got since the loss.
func (r *replay) mergeLostChange(node *pb.Node) *pb.Node {
	latest := r.lost.nodesByName[node.Name]
	merged := proto.CloneOf(latest)
	if r.own.changedNodeNames[node.Name] {
		merged = proto.CloneOf(node)
	}
	selectKeys := func(keys, latestKeys [][]byte) [][]byte {
		if index := slices.IndexFunc(keys, r.isNewKey); index >= 0 {
			return keys[index:]
		}
		return latestKeys
	}
	merged.PeerKeys, merged.WitnessKeys = selectKeys(node.PeerKeys, latest.PeerKeys), selectKeys(node.WitnessKeys, latest.WitnessKeys)
	return merged
}

func listKeys(node *pb.Node) [][]byte {
	return slices.Concat(node.GetPeerKeys(), node.GetWitnessKeys())
}

func newKeyMatcher(keys [][]byte) func([]byte) bool {
	return func(key []byte) bool {
		return slices.ContainsFunc(keys, func(other []byte) bool { return bytes.Equal(key, other) })
	}
}

// listOutdatedKeys returns the keys of node that its last lost change omits.
func (r *replay) listOutdatedKeys(node *pb.Node) [][]byte {
	latest, isChanged := r.lost.nodesByName[node.GetName()]
	if !isChanged {
		return nil
	}
	return slices.DeleteFunc(slices.DeleteFunc(listKeys(node), r.isNewKey), newKeyMatcher(listKeys(latest)))
}

// listNodeRemovals removes each check replica that has a key which the lost history retired, or that it removed.
func (r *replay) listNodeRemovals() (removals []*pb.Write) {
	for _, status := range r.status.GetNodes() {
		if node := status.GetNode(); !node.GetVoter() && len(r.listOutdatedKeys(node)) > 0 {
			removals = append(removals, &pb.Write{Operation: &pb.Write_RemoveNode{RemoveNode: &pb.RemoveNodeRequest{Name: node.Name}}})
		}
	}
	return removals
}

// retireVoterKeys repeats the last lost change of each voter that has a retired key. A restored
// machine can be running with that key, so it changes one at a time, and only if the others are a majority.
func (r *replay) retireVoterKeys(ctx context.Context) error {
	for _, status := range r.status.GetNodes() {
		node := membership.GetCommittedNode(status)
		switch outdatedKeys := r.listOutdatedKeys(node); {
		case !node.GetVoter() || len(outdatedKeys) == 0 || r.lost.keepsNodeKeys[node.Name] && !r.lost.hasDataLoss:
		case !slices.ContainsFunc(outdatedKeys, newKeyMatcher(r.lost.earlierNodeKeys)):
			// A restore can have given the voter keys that are newer than the export.
			r.failures = append(r.failures, fmt.Errorf(
				`voter %q may have a retired key; run "grantd node replace", or "grantd node rotate" and "grantd node retire-keys"`,
				node.Name))
		default:
			if err := r.repeatVoterChange(ctx, r.mergeLostChange(node)); err != nil {
				return err
			}
		}
	}
	return nil
}

// retireServerKeys repeats each lost retirement of server keys, by a put that leaves the entry of a voter as it is.
func (r *replay) retireServerKeys(ctx context.Context) error {
	if !hasFormat(r.status, migration.Format5) {
		return nil
	}
	for _, retirement := range r.lost.retirements {
		status, err := r.cluster.GetStatus(ctx)
		if err != nil {
			return err
		}
		record := status.GetTrustRecord()
		position := slices.IndexFunc(record.GetNodes(), (*pb.Node).GetVoter)
		if position < 0 {
			return errors.New("the cluster's status has no trust record with a voter")
		} else if trust.HasRetirement(record, retirement) {
			continue
		}
		err = r.sendBatch(ctx, []*pb.Write{{Operation: &pb.Write_PutNode{PutNode: &pb.PutNodeRequest{
			Node: record.Nodes[position], ExpectedNode: record.Nodes[position], ExpectedGeneration: record.Generation,
			ServerKeys: &pb.ServerKeyChange{Retirements: []*pb.ServerKeyRetirement{retirement}},
		}}}})
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *replay) repeatVoterChange(ctx context.Context, latest *pb.Node) error {
	status, err := r.cluster.GetStatus(ctx)
	if err != nil {
		return err
	}
	if !hasMajorityWithout(status, latest.Name) {
		r.failures = append(r.failures, fmt.Errorf("voter %q has a retired key, but the others are no majority without it; "+
			"start them with their newest keys", latest.Name))
		return nil
	}
	failureCount := len(r.failures)
	if err := r.sendBatch(ctx, []*pb.Write{{Operation: &pb.Write_PutNode{PutNode: &pb.PutNodeRequest{Node: latest}}}}); err != nil {
		return err
	}
	if len(r.failures) == failureCount {
		r.report.ChangedVoterCount++
	}
	return wait.Sleep(ctx, disconnectionDelay)
}

// hasMajorityWithout counts the other voters that answer lease rounds with clock evidence, which takes both of their keys.
func hasMajorityWithout(status *pb.GetStatusResponse, name string) bool {
	margin := 0
	for _, other := range status.GetNodes() {
		switch {
		case !membership.HasVote(status, other.GetNode()):
		case other.Node.Name != name && other.Reachable && !other.RepliesMissing && other.Interval != nil:
			margin++
		default:
			margin--
		}
	}
	return margin > 0
}
