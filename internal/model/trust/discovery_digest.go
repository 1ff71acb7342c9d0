package trust

import (
	"crypto/sha256"

	pb "polaris.example/grantd/api/grantdv1"
)

// DiscoveryDigest identifies all that a client takes from a status: the nodes' sites and gRPC addresses, and the retirements.
// It is cryptographic, so that a replaced machine cannot make up a status with the digest of the other nodes.
type DiscoveryDigest [16]byte

// ComputeDiscoveryDigest depends on the order of nodes and of retirements.
func ComputeDiscoveryDigest(nodes []*pb.Node, retirements []*pb.ServerKeyRetirement) DiscoveryDigest {
	content := &pb.TrustRecord{Retirements: retirements}
	for _, node := range nodes {
		content.Nodes = append(content.Nodes, &pb.Node{Site: node.GetSite(), GrpcAddress: node.GetGrpcAddress()})
	}
	encoded, _ := content.MarshalVT() // A message of strings and bytes always encodes.
	sum := sha256.Sum256(encoded)
	return DiscoveryDigest(sum[:len(DiscoveryDigest{})])
}
