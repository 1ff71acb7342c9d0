package cluster

import (
	"cmp"
	"crypto/ed25519"
	"net"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/trust"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/idempotency"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/removals"
	"polaris.example/grantd/internal/state/validation"
)

const (
	maxNodeCount     = 256
	maxNodeTextBytes = 512
	// maxKeyCount allows the old and the new key during a rotation.
	maxKeyCount = 2
)

func findNodeIndex(nodes []*pb.Node, name string) int {
	return slices.IndexFunc(nodes, func(node *pb.Node) bool { return node.GetName() == name })
}

type putNodeOperation struct{ *pb.PutNodeRequest }

// NewPutNode returns the operation of Write.PutNode.
func NewPutNode(request *pb.PutNodeRequest) execution.Operation {
	return putNodeOperation{request}
}

func (o putNodeOperation) ValidateRequest() *apierror.Error {
	node := o.GetNode()
	return cmp.Or(
		validation.ValidateName("node.name", node.GetName()),
		validation.ValidateName("node.site", node.GetSite()),
		validateAddress("node.peer_address", node.GetPeerAddress()),
		validateAddress("node.grpc_address", node.GetGrpcAddress()),
		model.ValidateText("node.http_url", node.GetHttpUrl(), maxNodeTextBytes),
		validateKeys("node.peer_keys", node.GetPeerKeys()),
		validateKeys("node.witness_keys", node.GetWitnessKeys()),
		trust.ValidateServerKeyChange(o.GetServerKeys()),
	)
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

// ExecuteWrite changes the set of voters only by a promotion: the quorum sizes and the fault model depend on it.
func (o putNodeOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	if refusal := e.Authorize(access.ChangeNode, access.Cluster); refusal != nil {
		return refusal
	}
	nodes := slices.Clone(e.Summary.Nodes)
	position := findNodeIndex(nodes, o.Node.Name)
	present := &pb.Node{}
	if position >= 0 {
		present = nodes[position]
	}
	if refusal := checkVoterChange(e, present, o.Node); refusal != nil {
		return refusal
	}
	if o.ExpectedNode != nil && !proto.Equal(o.ExpectedNode, present) {
		return apierror.NewForField(apierror.FailedPrecondition, expectedNodeField,
			"node %q was added, removed or changed after its entry was read; repeat the change with a new operation ID", o.Node.Name)
	}
	if refusal := cmp.Or(checkUnchanged(e, o, o.Node.Name), checkKeysDistinct(o.Node, nodes)); refusal != nil {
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
	setNodes(e, nodes, o.Node.Name, o.ServerKeys)
	return nil
}

const (
	expectedNodeField       = "expected_node"
	expectedGenerationField = "expected_generation"
)

// nodeRequest is a request that changes one node.
type nodeRequest interface {
	GetOperationId() string
	GetExpectedGeneration() uint64
	GetServerKeys() *pb.ServerKeyChange
}

// checkUnchanged keeps a delayed request from undoing a later change of the node called name.
func checkUnchanged(e *execution.Context, request nodeRequest, name string) *apierror.Error {
	record, expected := e.Summary.Trust, request.GetExpectedGeneration()
	if expected > record.Generation {
		return apierror.NewForField(apierror.FailedPrecondition, expectedGenerationField,
			"is %d, but the trust record has generation %d", expected, record.Generation)
	}
	change := trust.GetLastChange(record, name)
	if change.GetGeneration() <= expected || expected == 0 && followsChange(request.GetOperationId(), change) {
		return nil
	}
	return apierror.NewForField(apierror.FailedPrecondition, expectedGenerationField,
		"the request precedes generation %d of the trust record, which may have added, removed or changed node %q; "+
			"read the record again, and repeat the change with a new operation ID", change.GetGeneration(), name)
}

// followsChange compares the timestamp of the valid operationID, which has whole milliseconds.
func followsChange(operationID string, change *pb.TrustRecord_Revision) bool {
	id, _ := idempotency.ParseOperationID(operationID)
	return id.GetTime().Add(time.Millisecond) > model.TimeFromProto(change.GetTimeFloor())
}

// setNodes stores nodes, and the effect of the change on the server keys of the node called name.
func setNodes(e *execution.Context, nodes []*pb.Node, name string, serverKeys *pb.ServerKeyChange) {
	next := e.Cluster.NewTrustRecord(nodes)
	trust.RetireServerKeys(next, serverKeys.GetRetirements(), e.HasRule(migration.RetirementsAreKept))
	trust.AddServerKey(next, name, serverKeys.GetAddedKey())
	e.Cluster.PutTrustRecord(next)
}

func findFormat5Feature(request nodeRequest) string {
	switch {
	case request.GetExpectedGeneration() != 0:
		return expectedGenerationField
	case request.GetServerKeys() != nil:
		return "server_keys"
	default:
		return ""
	}
}

func (o putNodeOperation) FindFormat5Feature() string { return findFormat5Feature(o) }

func (o removeNodeOperation) FindFormat5Feature() string { return findFormat5Feature(o) }

func (o putNodeOperation) FindFormat4Feature() string {
	if o.GetExpectedNode() != nil {
		return expectedNodeField
	}
	return ""
}

// OmitDerivedFields returns the part of write that a retry must repeat.
// The retry derives the other fields from the trust record that the first attempt has changed.
func OmitDerivedFields(write *pb.Write) *pb.Write {
	if write.GetPutNode() == nil && write.GetRemoveNode() == nil && write.GetRetireAuthority() == nil {
		return write
	}
	write = proto.CloneOf(write)
	switch operation := write.Operation.(type) {
	case *pb.Write_PutNode:
		operation.PutNode.ExpectedNode, operation.PutNode.ExpectedGeneration, operation.PutNode.ServerKeys = nil, 0, nil
	case *pb.Write_RemoveNode:
		operation.RemoveNode.ExpectedGeneration, operation.RemoveNode.ServerKeys = 0, nil
	case *pb.Write_RetireAuthority:
		operation.RetireAuthority.ServerKeys = nil
	}
	return write
}

// checkKeysDistinct prevents one key from speaking, or counting in a quorum, as two nodes.
func checkKeysDistinct(node *pb.Node, nodes []*pb.Node) *apierror.Error {
	for _, other := range nodes {
		if other.GetName() == node.GetName() {
			continue
		}
		otherKeys := slices.Concat(other.GetPeerKeys(), other.GetWitnessKeys())
		for _, key := range slices.Concat(node.GetPeerKeys(), node.GetWitnessKeys()) {
			if trust.ContainsKey(otherKeys, key) {
				return apierror.NewForField(apierror.FailedPrecondition, "node", "the key %x already belongs to node %q", key, other.GetName())
			}
		}
	}
	return nil
}

type removeNodeOperation struct{ *pb.RemoveNodeRequest }

// NewRemoveNode returns the operation of Write.RemoveNode.
func NewRemoveNode(request *pb.RemoveNodeRequest) execution.Operation {
	return removeNodeOperation{request}
}

func (o removeNodeOperation) ValidateRequest() *apierror.Error {
	return cmp.Or(validation.ValidateName("name", o.GetName()), trust.ValidateServerKeyChange(o.GetServerKeys()))
}

func (o removeNodeOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	if refusal := e.Authorize(access.RemoveNode, access.Cluster); refusal != nil {
		return refusal
	}
	position := findNodeIndex(e.Summary.Nodes, o.Name)
	if position < 0 {
		return apierror.NewForField(apierror.NotFound, "name", "there is no node %q", o.Name)
	}
	if e.Summary.Nodes[position].GetVoter() {
		return apierror.NewForField(apierror.FailedPrecondition, "name", "node %q is a voter, and the set of voters is fixed", o.Name)
	}
	if refusal := checkUnchanged(e, o, o.Name); refusal != nil {
		return refusal
	}
	setNodes(e, slices.Delete(slices.Clone(e.Summary.Nodes), position, position+1), o.Name, o.ServerKeys)
	return nil
}

func (o removeNodeOperation) DescribeRemoval(_ *removals.Reporter, _ *pb.WriteResult) *pb.Removal {
	return removals.DescribeMatch(&pb.Removal{}, "removed node %q", o.Name)
}
