package deployment

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/pki"
	"polaris.example/grantd/internal/protocol/trustsync"
)

// HasTemplate reports whether d is the output of Create, and not only a client's copy of the description.
func (d Deployment) HasTemplate() bool {
	_, err := os.Stat(d.joinPath(templateFileName))
	return err == nil
}

// LoadTemplateNodes returns the nodes of the template, which include the pending replacements.
func (d Deployment) LoadTemplateNodes() ([]*pb.Node, error) {
	base, err := d.loadTemplate()
	return base.GetNodes(), err
}

// LoadTrustRecord returns the last committed record that a command has read with this directory, or nil.
func (d Deployment) LoadTrustRecord() (*pb.TrustRecord, error) {
	record, _, err := d.LoadTrustRecordAndClusterID()
	return record, err
}

// LoadTrustRecordAndClusterID is LoadTrustRecord, and also returns the ID of the record's cluster.
func (d Deployment) LoadTrustRecordAndClusterID() (record *pb.TrustRecord, clusterID string, err error) {
	if !d.HasTemplate() {
		return nil, "", nil
	}
	return config.LoadTrustRecord(d.joinPath(templateFileName))
}

// RecordNodes writes the current nodes of the cluster with clusterID into the template and the description.
func (d Deployment) RecordNodes(clusterID string, nodes []*pb.Node, record *pb.TrustRecord) error {
	if err := RecordNodesInConfig(d.joinPath(templateFileName), clusterID, nodes, record); err != nil {
		return err
	}
	var description config.Description
	if err := config.ReadJSON(d.GetDescriptionPath(), &description); err != nil {
		return err
	}
	previous := description.Nodes
	description.Nodes = nil
	for _, node := range nodes {
		endpoints := config.NodeEndpoints{
			Name:        node.GetName(),
			Site:        node.GetSite(),
			GRPCAddress: node.GetGrpcAddress(),
			HTTPURL:     node.GetHttpUrl(),
		}
		// An unchanged element keeps the fields that a dev cluster adds.
		for _, kept := range previous {
			if kept.Name == endpoints.Name && kept.GRPCAddress == endpoints.GRPCAddress {
				endpoints = kept
			}
		}
		description.Nodes = append(description.Nodes, endpoints)
	}
	return config.WriteJSON(d.GetDescriptionPath(), description)
}

// AddNodeToTemplate copies the entry of the node called name from its configuration into the template.
func (d Deployment) AddNodeToTemplate(name string) error {
	entry, err := d.LoadNodeEntry(name)
	if err != nil {
		return err
	}
	return config.UpdateFile(d.joinPath(templateFileName), func(template *config.Config) error {
		template.Nodes = append(slices.DeleteFunc(template.Nodes, func(node config.Node) bool { return node.Name == name }), entry)
		return nil
	})
}

// RecordNodesInConfig replaces the nodes and the trust record in the configuration file at path, which must belong to clusterID.
func RecordNodesInConfig(path, clusterID string, nodes []*pb.Node, record *pb.TrustRecord) error {
	return config.UpdateFile(path, func(nodeConfig *config.Config) error {
		if nodeConfig.ClusterID != clusterID {
			return fmt.Errorf("%s: cluster_id is %q, but the cluster's is %q", path, nodeConfig.ClusterID, clusterID)
		}
		nodeConfig.Nodes = nil
		for _, node := range nodes {
			nodeConfig.Nodes = append(nodeConfig.Nodes, config.NewNode(node))
		}
		if _, found := nodeConfig.FindNode(nodeConfig.Node); !found && nodeConfig.Node != "" {
			return fmt.Errorf("%s: the cluster has no node %q", path, nodeConfig.Node)
		}
		// Until cluster format 5, a node can return to version 0.4.0, which refuses the field.
		if record.GetGeneration() == 0 {
			nodeConfig.TrustRecord = nil
			return nil
		}
		return nodeConfig.SetTrustRecord(record)
	})
}

// WriteReplacement writes to outputDirectory everything that a new machine needs to take
// over the node spec.Name: new keys and an empty data directory. It returns the entry for PutNode.
func (d Deployment) WriteReplacement(spec NodeSpec, outputDirectory string) (*pb.Node, error) {
	base, err := d.loadTemplate()
	if err != nil {
		return nil, err
	}
	previous, _ := base.FindNode(spec.Name)
	base.Nodes = slices.DeleteFunc(base.Nodes, func(node config.Node) bool { return node.Name == spec.Name })
	nodes, err := generateNodes(base, []NodeSpec{spec}, previous.Voter)
	if err != nil {
		return nil, err
	}
	entry, _ := nodes[0].config.FindNode(spec.Name)
	return entry.ToProto(), d.writeNode(outputDirectory, nodes[0])
}

// SignReplacement sets the signature of request with the authority's key.
func (d Deployment) SignReplacement(request *pb.StageNodeRequest) error {
	base, templateError := d.loadTemplate()
	authority, err := d.loadAuthority()
	if err := errors.Join(templateError, err); err != nil {
		return err
	}
	request.Signature, err = authority.SignStatement(trustsync.FormatStageStatement(base.ClusterID, request))
	return err
}

// WriteMove writes to outputDirectory a server certificate for the new address of
// the node spec.Name. It refuses an address that another node uses.
func (d Deployment) WriteMove(spec NodeSpec, outputDirectory string) error {
	base, err := d.loadTemplate()
	if err != nil {
		return err
	}
	base.Node = spec.Name
	spec.SetAddresses(&base)
	if err := base.Validate(); err != nil {
		return err
	}
	return d.WriteRotation(&pb.Node{}, spec, Rotation{Certificate: true}, outputDirectory)
}

// Rotation selects the secrets of a node that WriteRotation renews.
type Rotation struct{ PeerKey, WitnessKey, Certificate bool }

// HasKeys reports whether r renews a key that the cluster lists, which the node uses only after a restart.
func (r Rotation) HasKeys() bool { return r.PeerKey || r.WitnessKey }

// WriteRotation writes the selected files to outputDirectory, under the names that they have in
// a node's directory. It appends the new public keys to those of node. spec names the certificate.
func (d Deployment) WriteRotation(node *pb.Node, spec NodeSpec, rotation Rotation, outputDirectory string) error {
	return createDirectory(outputDirectory, func() error {
		var problems []error
		if rotation.PeerKey {
			problems = append(problems, appendNewKey(&node.PeerKeys, filepath.Join(outputDirectory, peerKeyFileName)))
		}
		if rotation.WitnessKey {
			problems = append(problems, appendNewKey(&node.WitnessKeys, filepath.Join(outputDirectory, witnessKeyFileName)))
		}
		if rotation.Certificate {
			problems = append(problems, d.writeServerCertificate(outputDirectory, spec))
		}
		return errors.Join(problems...)
	})
}

func appendNewKey(publicKeys *[][]byte, path string) error {
	publicKey, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	*publicKeys = append(*publicKeys, publicKey)
	return pki.WriteKey(path, key)
}
