package backup

import (
	"bytes"
	"fmt"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
)

// listNodeRemovals removes each check replica that has a key which the lost history retired, or that it removed.
// Such a voter is reported instead: a restored machine can be running with that key, and the cluster can depend on its vote.
func (r *replay) listNodeRemovals() (removals []*pb.Write) {
	for _, status := range r.status.GetNodes() {
		node := status.GetNode()
		latest, isChanged := r.lost.nodesByName[node.GetName()]
		if !isChanged || r.own.changedNodeNames[node.Name] || !hasRetiredKey(node, latest) {
			continue
		}
		if node.Voter {
			r.failures = append(r.failures, fmt.Errorf(
				`voter %q may have a retired key; run "grantd node replace", or "grantd node rotate" and "grantd node retire-keys"`,
				node.Name))
		} else {
			removals = append(removals, &pb.Write{Operation: &pb.Write_RemoveNode{RemoveNode: &pb.RemoveNodeRequest{Name: node.Name}}})
		}
	}
	return removals
}

func hasRetiredKey(node, latest *pb.Node) bool {
	validKeys := slices.Concat(latest.GetPeerKeys(), latest.GetWitnessKeys())
	return slices.ContainsFunc(slices.Concat(node.PeerKeys, node.WitnessKeys), func(key []byte) bool {
		return !slices.ContainsFunc(validKeys, func(valid []byte) bool { return bytes.Equal(key, valid) })
	})
}
