package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model/trust"
	"polaris.example/grantd/internal/ops/deployment"
)

// AddNode writes the directory of a new check replica at address, and admits it.
func (c *Cluster) AddNode(ctx context.Context, request NodeRequest, site, address string) (*NodeResult, error) {
	change, err := c.beginNodeCreation(ctx, request)
	if err != nil {
		return nil, err
	}
	spec, err := request.newNodeSpec(site, address)
	if err != nil {
		return nil, err
	}
	if !isServing(change.status) {
		return nil, errors.New(`no node is serving; "grantd doctor" names the cause`)
	}
	if err := change.adoptSettings(spec); err != nil {
		return nil, err
	}
	// PutNode would replace the keys of an existing node, unless this retries the change that added it.
	if existing, err := change.findNode(); err == nil {
		entry, err := c.Files.LoadNodeEntry(request.Name)
		if err != nil || request.OperationID == "" || !proto.Equal(existing, entry.ToProto()) {
			return nil, fmt.Errorf("the cluster already has a node %q", request.Name)
		}
		return change.putNode(ctx, existing, "")
	}
	movedDirectory, addError := c.Files.AddPendingCheckReplica(spec, change.status.GetClusterId())
	if movedDirectory != "" {
		note := fmt.Sprintf("The files of an earlier node %s are now in %s, and can be deleted.", request.Name, movedDirectory)
		change.result.Notes = append(change.result.Notes, note)
	}
	if addError != nil && !errors.Is(addError, fs.ErrExist) {
		return nil, addError
	}
	entry, err := c.Files.LoadNodeEntry(request.Name)
	if err != nil {
		return nil, err
	}
	// An existing directory is used only if an earlier attempt of this change wrote it.
	if addError != nil && (entry.Site != site || entry.GRPCAddress != spec.GetEndpoints().GRPCAddress) {
		return nil, addError
	}
	change.previous = &pb.Node{}
	return change.putNode(ctx, entry.ToProto(), c.Files.GetNodeDirectory(request.Name))
}

// RemoveNode removes a check replica.
func (c *Cluster) RemoveNode(ctx context.Context, request NodeRequest) (*NodeResult, error) {
	change, err := c.beginNodeChange(ctx, request)
	if err != nil {
		return nil, err
	}
	if err := change.retireMachineKeys(); err != nil {
		return nil, err
	}
	removal := &pb.RemoveNodeRequest{OperationId: request.OperationID, Name: request.Name, ExpectedGeneration: change.expectedGeneration}
	if removal.ServerKeys, err = change.newServerKeyChange(""); err != nil {
		return nil, err
	}
	write, err := c.Client.RemoveNode(ctx, removal)
	if err != nil {
		return nil, &WriteError{removal.GetOperationId(), err}
	}
	change.result.OperationID = removal.GetOperationId()
	// A retry returns the result of an earlier write, after which the node may have been added again.
	if write.GetIndex() > change.status.GetAppliedIndex() {
		change.nodes = slices.DeleteFunc(change.nodes, func(node *pb.Node) bool { return node.GetName() == request.Name })
	}
	return change.finishChange(ctx, write)
}

// ReplaceNode gives a node's name to a new machine with new keys, whose files it writes
// to outputDirectory. An empty address keeps the old one. It also works without a quorum.
func (c *Cluster) ReplaceNode(ctx context.Context, request NodeRequest, address, outputDirectory string) (*NodeResult, error) {
	change, err := c.beginNodeCreation(ctx, request)
	if err != nil {
		return nil, err
	}
	node, err := change.findNode()
	if err != nil {
		return nil, err
	}
	spec, err := request.newNodeSpec(node.GetSite(), cmp.Or(address, node.GetGrpcAddress()))
	if err != nil {
		return nil, err
	}
	if err := change.adoptSettings(spec); err != nil {
		return nil, err
	}
	saved, err := deployment.LoadSavedNode(outputDirectory, request.OperationID, request.Name)
	if err := cmp.Or(err, change.retireMachineKeys()); err != nil {
		return nil, err
	}
	if saved != nil && saved.IsStaged && trust.SharesPeerKey(saved.Node, change.previous) {
		change.result.Write = &pb.WriteResult{Index: change.status.GetAppliedIndex(), TimeFloor: change.status.GetTimeFloor()}
		return &change.result, nil
	}
	writeFiles := func() (*pb.Node, error) { return c.Files.WriteReplacement(spec, outputDirectory) }
	if !isServing(change.status) {
		return change.stageReplacement(ctx, outputDirectory, writeFiles)
	}
	if err := requireMajorityWithout(node, change.status); err != nil {
		return nil, err
	}
	if saved == nil && node.GetVoter() && !request.IsCompromised {
		if err := change.requireStoppedMachine(ctx); err != nil {
			return nil, err
		}
	}
	return change.putNodeWithFiles(ctx, outputDirectory, writeFiles)
}

// MoveNode changes a node's address, and writes a server certificate for it to outputDirectory.
func (c *Cluster) MoveNode(ctx context.Context, request NodeRequest, address, outputDirectory string) (*NodeResult, error) {
	change, node, err := c.beginNodeUpdate(ctx, request)
	if err != nil {
		return nil, err
	}
	spec, err := request.newNodeSpec(node.GetSite(), address)
	if err != nil {
		return nil, err
	}
	if err := requireMajorityWithout(node, change.status); err != nil {
		return nil, err
	}
	if err := change.retireKeysAtLimit(ctx, node); err != nil {
		return nil, err
	}
	endpoints := spec.GetEndpoints()
	node.GrpcAddress = endpoints.GRPCAddress
	node.HttpUrl = endpoints.HTTPURL
	node.PeerAddress = spec.GetPeerAddress()
	return change.putNodeWithFiles(ctx, outputDirectory, func() (*pb.Node, error) { return node, c.Files.WriteMove(spec, outputDirectory) })
}

// RotateNode writes the secrets that rotation selects to outputDirectory. The cluster accepts the old keys until RetireNodeKeys.
func (c *Cluster) RotateNode(
	ctx context.Context, request NodeRequest, rotation deployment.Rotation, outputDirectory string,
) (*NodeResult, error) {
	change, node, err := c.beginNodeUpdate(ctx, request)
	if err != nil {
		return nil, err
	}
	spec, err := request.newNodeSpec(node.GetSite(), node.GetGrpcAddress())
	if err != nil {
		return nil, err
	}
	if rotation.Certificate {
		if err := change.retireKeysAtLimit(ctx, node); err != nil {
			return nil, err
		}
	}
	return change.putNodeWithFiles(ctx, outputDirectory, func() (*pb.Node, error) {
		// A retry skips this function, so the rotation that its first attempt began does not refuse it.
		if err := requireFinishedRotation(node, rotation); err != nil {
			return nil, err
		}
		return node, c.Files.WriteRotation(node, spec, rotation, outputDirectory)
	})
}

// RetireNodeKeys makes the cluster refuse all but the newest keys of a node.
func (c *Cluster) RetireNodeKeys(ctx context.Context, request NodeRequest) (*NodeResult, error) {
	change, node, err := c.beginNodeUpdate(ctx, request)
	if err != nil {
		return nil, err
	}
	if err := requireMajorityWithout(node, change.status); err != nil {
		return nil, err
	}
	node.PeerKeys = node.PeerKeys[len(node.PeerKeys)-1:]
	node.WitnessKeys = node.WitnessKeys[len(node.WitnessKeys)-1:]
	change.retireEarlierServerKeys(ctx, node)
	return change.putNode(ctx, node, "")
}

// SyncConfigFiles writes the cluster's current nodes into the configuration files at paths.
func (c *Cluster) SyncConfigFiles(ctx context.Context, paths []string) error {
	change, err := c.beginNodeChange(ctx, NodeRequest{})
	if err != nil {
		return err
	}
	for _, path := range paths {
		if err := deployment.RecordNodesInConfig(path, change.status.GetClusterId(), change.nodes, change.record); err != nil {
			return err
		}
		err := config.UpdateFile(path, func(nodeConfig *config.Config) error {
			nodeConfig.NodesAsOf = change.status.GetTimeFloor().AsTime()
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
