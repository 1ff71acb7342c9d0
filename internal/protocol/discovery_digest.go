package protocol

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/trust"
)

// discoveryDigestCache spares each View a hash. Records and nodes are replaced, never modified.
type discoveryDigestCache struct {
	record *pb.TrustRecord
	nodes  []*pb.Node
	digest trust.DiscoveryDigest
	// encodedRetirements are those of record.
	encodedRetirements string
}

func (c *discoveryDigestCache) getDigest(record *pb.TrustRecord, nodes []*pb.Node) trust.DiscoveryDigest {
	if record != c.record || !slices.Equal(nodes, c.nodes) {
		retirements := record.GetRetirements()
		*c = discoveryDigestCache{record, nodes, trust.ComputeDiscoveryDigest(nodes, retirements), trust.EncodeLatestRetirements(retirements)}
	}
	return c.digest
}
