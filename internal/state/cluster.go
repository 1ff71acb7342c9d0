package state

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"net"
	"regexp"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/wire"
)

const (
	maxNodeCount     = 256
	maxNodeTextBytes = 512
	// maxKeyCount allows the old and the new key during a rotation.
	maxKeyCount = 2
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// clusterWriter changes the members and the nodes, and records data losses.
type clusterWriter struct{ *transaction }

func (w clusterWriter) applyColdStart(coldStart *wire.ColdStart) {
	if w.summary.Membership.GetIndex() == 0 || coldStart.GetDataLoss() {
		w.summary.historyID = binary.BigEndian.Uint64(w.summary.Hash[:])
	}
	if w.summary.Membership.GetIndex() == 0 {
		w.setNodes(coldStart.GetNodes())
		for _, subject := range coldStart.GetAdmins() {
			w.addRole(access.Principal{Name: subject}, access.RoleAdmin)
		}
	}
	w.setMembers(coldStart.GetMembers())
	if coldStart.GetDataLoss() {
		w.recordDataLoss()
	}
	if caller := coldStart.GetRecoveryCaller(); caller != nil {
		w.startQuarantine(caller)
	}
}

func (w clusterWriter) setMembers(members []*wire.Member) {
	w.summary.Membership = &wire.Membership{Index: w.summary.Index, Members: members}
	w.putValue(membershipKey, w.summary.Membership)
}

func (w clusterWriter) setNodes(nodes []*pb.Node) {
	w.summary.Nodes = nodes
	w.putValue(nodesKey, &wire.StoredNodes{Nodes: nodes})
}

func findNodePosition(nodes []*pb.Node, name string) int {
	return slices.IndexFunc(nodes, func(node *pb.Node) bool { return node.GetName() == name })
}

type putNodeOperation struct{ *pb.PutNodeRequest }

func (o putNodeOperation) validate() *apierror.Error {
	node := o.GetNode()
	return cmp.Or(
		validateName("node.name", node.GetName()),
		validateName("node.site", node.GetSite()),
		validateAddress("node.peer_address", node.GetPeerAddress()),
		validateAddress("node.grpc_address", node.GetGrpcAddress()),
		model.ValidateText("node.http_url", node.GetHttpUrl(), maxNodeTextBytes),
		validateKeys("node.peer_keys", node.GetPeerKeys()),
		validateKeys("node.witness_keys", node.GetWitnessKeys()),
	)
}

func validateName(field, name string) *apierror.Error {
	if !namePattern.MatchString(name) {
		return apierror.NewInvalid(field,
			`%s must have 1 to 63 letters, digits, ".", "_" or "-", and start with a letter or a digit`, model.Quote(name))
	}
	return nil
}

func validateAddress(field, address string) *apierror.Error {
	if host, port, err := net.SplitHostPort(address); err != nil || host == "" || port == "" {
		return apierror.NewInvalid(field, "%s is not of the form host:port", model.Quote(address))
	}
	return model.ValidateText(field, address, maxNodeTextBytes)
}

func validateKeys(field string, keys [][]byte) *apierror.Error {
	if len(keys) == 0 || len(keys) > maxKeyCount {
		return apierror.NewInvalid(field, "has %d keys, expected 1 to %d", len(keys), maxKeyCount)
	}
	for _, key := range keys {
		if len(key) != ed25519.PublicKeySize {
			return apierror.NewInvalid(field, "a key has %d bytes, expected %d", len(key), ed25519.PublicKeySize)
		}
	}
	return nil
}

// execute keeps the set of voters fixed: the quorum sizes and the fault model depend on it.
func (o putNodeOperation) execute(e *execution) *apierror.Error {
	if refusal := e.summary.Access.RequireRole(e.caller, access.RoleAdmin, "change a node"); refusal != nil {
		return refusal
	}
	nodes := slices.Clone(e.summary.Nodes)
	position := findNodePosition(nodes, o.Node.Name)
	if isVoter := position >= 0 && nodes[position].GetVoter(); o.Node.Voter != isVoter {
		return apierror.NewForField(apierror.FailedPrecondition, "node.voter",
			"is %t, expected %t for node %q: the set of voters is fixed", o.Node.Voter, isVoter, o.Node.Name)
	}
	if refusal := checkKeysDistinct(o.Node, nodes); refusal != nil {
		return refusal
	}
	switch {
	case position >= 0:
		nodes[position] = o.Node
	case len(nodes) < maxNodeCount:
		nodes = append(nodes, o.Node)
	default:
		return apierror.NewForField(apierror.LimitExceeded, "node", "the cluster already has the limit of %d nodes", maxNodeCount)
	}
	e.cluster.setNodes(nodes)
	return nil
}

// checkKeysDistinct prevents one key from speaking, or counting in a quorum, as two nodes.
func checkKeysDistinct(node *pb.Node, nodes []*pb.Node) *apierror.Error {
	for _, other := range nodes {
		if other.GetName() == node.GetName() {
			continue
		}
		otherKeys := slices.Concat(other.GetPeerKeys(), other.GetWitnessKeys())
		for _, key := range slices.Concat(node.GetPeerKeys(), node.GetWitnessKeys()) {
			if slices.ContainsFunc(otherKeys, func(otherKey []byte) bool { return bytes.Equal(key, otherKey) }) {
				return apierror.NewForField(apierror.FailedPrecondition, "node", "the key %x already belongs to node %q", key, other.GetName())
			}
		}
	}
	return nil
}

type removeNodeOperation struct{ *pb.RemoveNodeRequest }

func (o removeNodeOperation) validate() *apierror.Error { return validateName("name", o.GetName()) }

func (o removeNodeOperation) execute(e *execution) *apierror.Error {
	if refusal := e.summary.Access.RequireRole(e.caller, access.RoleAdmin, "remove a node"); refusal != nil {
		return refusal
	}
	position := findNodePosition(e.summary.Nodes, o.Name)
	if position < 0 {
		return apierror.NewForField(apierror.NotFound, "name", "there is no node %q", o.Name)
	}
	if e.summary.Nodes[position].GetVoter() {
		return apierror.NewForField(apierror.FailedPrecondition, "name", "node %q is a voter, and the set of voters is fixed", o.Name)
	}
	e.cluster.setNodes(slices.Delete(slices.Clone(e.summary.Nodes), position, position+1))
	return nil
}

func (o removeNodeOperation) describeRemoval(_ *removalReporter, _ *pb.WriteResult) *pb.Removal {
	return describeMatch(&pb.Removal{}, "removed node %q", o.Name)
}
