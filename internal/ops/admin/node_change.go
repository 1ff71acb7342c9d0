package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model/trust"
	"polaris.example/grantd/internal/ops/deployment"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/trustsync"
)

// NodeRequest identifies a change of one node.
type NodeRequest struct {
	Name string
	// OperationID is that of an earlier attempt. If it is empty, the SDK chooses one.
	OperationID string
	// ServerNames and Zone are those of deployment.NodeSpec.
	ServerNames []string
	Zone        string
	// HostClock describes a new machine. It defaults to may-freeze, because other machines' declarations do not hold for it.
	HostClock string
	// IsCompromised lets ReplaceNode replace a voter that still runs.
	IsCompromised bool
}

func (r NodeRequest) newNodeSpec(site, address string) (deployment.NodeSpec, error) {
	spec, err := deployment.NewNodeSpec(r.Name, site, address)
	spec.ServerNames, spec.Zone, spec.HostClock = r.ServerNames, r.Zone, cmp.Or(r.HostClock, config.HostClockMayFreeze)
	return spec, err
}

// NodeResult describes a change that the cluster has accepted.
type NodeResult struct {
	// Write is nil while the change is pending.
	Write       *pb.WriteResult
	OperationID string
	// Host is the machine of an added or replaced node.
	Host string
	// Notes say what the operator must still review or do.
	Notes []string
	// StagedOn names the nodes that keep a replacement, because there is no quorum to commit it.
	StagedOn []string
}

// WriteError is the failure of a change's write. OperationID repeats that write.
type WriteError struct {
	OperationID string
	Err         error
}

func (e *WriteError) Error() string { return e.Err.Error() }
func (e *WriteError) Unwrap() error { return e.Err }

// nodeChange is one change of the cluster's nodes. It keeps the files
// of the deployment directory, if there is one, equal to the cluster's.
type nodeChange struct {
	cluster *Cluster
	name    string
	status  *pb.GetStatusResponse
	nodes   []*pb.Node
	// responders and statuses are those of the nodes that answered. Only beginNodeCreation sets them.
	responders []Target
	statuses   []*pb.GetStatusResponse
	result     NodeResult
	// previous is the committed entry that the change has read. AddNode sets an empty one, which requires that there is none.
	previous *pb.Node
	// record is the newest committed trust record that is known, or nil.
	record *pb.TrustRecord
	// expectedGeneration is that of the record that the first attempt read. It is 0 in a retry
	// that has not saved it, so that the cluster compares the time of the operation ID instead.
	expectedGeneration uint64
	retiredServerKeys  [][]byte
	isHostClockOmitted bool
}

func (c *Cluster) newNodeChange(request NodeRequest, status *pb.GetStatusResponse) *nodeChange {
	change := &nodeChange{cluster: c, name: request.Name, status: status, result: NodeResult{OperationID: request.OperationID}}
	change.isHostClockOmitted = request.HostClock == ""
	if change.record = status.GetTrustRecord(); request.OperationID == "" {
		change.expectedGeneration = change.record.GetGeneration()
	}
	for _, node := range status.GetNodes() {
		change.nodes = append(change.nodes, node.GetNode())
		if node.GetNode().GetName() == request.Name {
			change.previous = membership.GetCommittedNode(node)
		}
	}
	return change
}

// readCurrentStatus returns the first status of any of targets that reflects every acknowledged write.
func (c *Cluster) readCurrentStatus(ctx context.Context, targets []Target) (*pb.GetStatusResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	statuses := make([]*pb.GetStatusResponse, len(targets))
	failures := callEachNode(c.Config, targets, func(index int, node *client.Client) (err error) {
		// GetStatus needs no quorum. It is current only after a linearizable read at the same replica.
		if _, err = node.WhoAmI(ctx); err != nil {
			return err
		}
		if statuses[index], err = node.GetStatus(ctx); err != nil {
			return err
		}
		if err = requireCurrentNodeList(statuses[index]); err == nil {
			cancel()
		}
		return err
	})
	if index := slices.Index(failures, nil); index >= 0 {
		return statuses[index], nil
	}
	return nil, selectConsentError(failures)
}

func (c *Cluster) beginNodeChange(ctx context.Context, request NodeRequest) (*nodeChange, error) {
	status, err := c.readCurrentStatus(ctx, c.Targets)
	if err != nil {
		return nil, err
	}
	change := c.newNodeChange(request, status)
	return change, change.recordNodes()
}

// beginNodeUpdate is beginNodeChange for a node that must exist. It also returns a copy of its entry.
func (c *Cluster) beginNodeUpdate(ctx context.Context, request NodeRequest) (*nodeChange, *pb.Node, error) {
	change, err := c.beginNodeChange(ctx, request)
	if err != nil {
		return nil, nil, err
	}
	node, err := change.findNode()
	return change, node, err
}

// beginNodeCreation is beginNodeChange for a change that writes a node's directory. It asks every node, and needs none to serve.
func (c *Cluster) beginNodeCreation(ctx context.Context, request NodeRequest) (*nodeChange, error) {
	reports := c.CollectClusterStatuses(ctx)
	var responders []Target
	var statuses []*pb.GetStatusResponse
	for _, report := range reports {
		if report.Err == nil {
			responders = append(responders, Target{report.GetName(), report.Endpoint})
			statuses = append(statuses, report.Status)
		}
	}
	if len(statuses) == 0 {
		return nil, reports[0].Err
	}
	if !slices.ContainsFunc(statuses, isServing) {
		return c.beginChangeWithoutQuorum(ctx, request, responders, statuses)
	}
	status, err := c.readCurrentStatus(ctx, responders)
	if err != nil {
		return nil, err
	}
	change := c.newNodeChange(request, status)
	change.responders, change.statuses = responders, statuses
	return change, change.recordNodes()
}

// beginChangeWithoutQuorum uses the newest record of the directory and of statuses, which is parallel to responders.
func (c *Cluster) beginChangeWithoutQuorum(
	ctx context.Context, request NodeRequest, responders []Target, statuses []*pb.GetStatusResponse,
) (*nodeChange, error) {
	// These nodes cannot know that the operator's credential is still valid, so only a new certificate gets their settings.
	err := c.Files.UseTemporaryCredentials(trustsync.StagingSubject, func(credentials config.Credentials) error {
		stager, err := c.copyWithCredentials(credentials)
		if err != nil {
			return err
		}
		for index, report := range stager.collectStatuses(ctx, responders) {
			statuses[index] = cmp.Or(report.Status, statuses[index])
		}
		return nil
	})
	record, recordError := c.Files.LoadTrustRecord()
	if err := cmp.Or(err, recordError); err != nil {
		return nil, err
	}
	for _, status := range statuses {
		if trust.IsNewer(status.GetTrustRecord(), record) {
			record = status.GetTrustRecord()
		}
	}
	change := c.newNodeChange(request, selectNewestStatus(statuses))
	change.responders, change.statuses, change.record = responders, statuses, record
	return change, nil
}

func hasContinuousClock(status *pb.GetStatusResponse) bool {
	settings, err := config.ParseSettings(status.GetSettings())
	return err == nil && settings["host_clock"] == strconv.Quote(config.HostClockContinuous)
}

// adoptSettings gives the template the settings of the running nodes, before the directory of the node spec is written.
func (c *nodeChange) adoptSettings(spec deployment.NodeSpec) (err error) {
	c.result.Host = spec.Host
	if c.result.Notes, err = c.cluster.Files.AdoptSettings(c.name, c.statuses); err != nil {
		return err
	}
	if c.isHostClockOmitted && slices.ContainsFunc(c.statuses, hasContinuousClock) {
		c.result.Notes = append(c.result.Notes,
			`Without --host-clock, config.json has host_clock "may-freeze". Set "continuous" for faster checks if that holds for the new machine.`)
	}
	hasZone := func(status *pb.GetStatusResponse) bool { return status.GetProof().GetZone() != "" }
	if spec.Zone == "" && slices.ContainsFunc(c.statuses, hasZone) {
		c.result.Notes = append(c.result.Notes,
			"Set zone in config.json: without --zone the new machine takes a quorum round for each check, and confirms none.")
	}
	notes, err := c.cluster.Files.AdoptAuthorities(c.statuses)
	c.result.Notes = append(c.result.Notes, notes...)
	return err
}

func (c *nodeChange) recordNodes() error {
	if !c.cluster.Files.HasTemplate() {
		return nil
	}
	if err := c.cluster.Files.RecordNodes(c.status.GetClusterId(), c.nodes, c.record); err != nil {
		return err
	}
	return c.cluster.Files.MarkNodesAdmitted(c.nodes)
}

// findNode returns a copy of the named node's entry.
func (c *nodeChange) findNode() (*pb.Node, error) {
	node := membership.FindNode(c.nodes, c.name)
	if node == nil {
		return nil, fmt.Errorf("the cluster has no node %q", c.name)
	}
	return proto.CloneOf(node), nil
}

// setNode replaces or appends the named node's entry in c.nodes.
func (c *nodeChange) setNode(node *pb.Node) {
	if index := slices.Index(c.nodes, membership.FindNode(c.nodes, c.name)); index >= 0 {
		c.nodes[index] = node
	} else {
		c.nodes = append(c.nodes, node)
	}
}

// putNode replicates node's entry. directory, unless empty, has the node's new files.
func (c *nodeChange) putNode(ctx context.Context, node *pb.Node, directory string) (*NodeResult, error) {
	serverKeys, err := c.newServerKeyChange(directory)
	if err != nil {
		return nil, err
	}
	request := &pb.PutNodeRequest{
		OperationId: c.result.OperationID, Node: node, ExpectedNode: c.previous, ExpectedGeneration: c.expectedGeneration, ServerKeys: serverKeys,
	}
	write, err := c.cluster.Client.PutNode(ctx, request)
	c.result.OperationID = request.GetOperationId()
	if err != nil {
		return nil, &WriteError{c.result.OperationID, err}
	}
	// A retry returns the result of an earlier write, which c.nodes reflects together with all later ones.
	if write.GetIndex() > c.status.GetAppliedIndex() {
		c.setNode(node)
	}
	return c.finishChange(ctx, write)
}

// loadOrWriteFiles returns the entry that writeFiles returns after it has created outputDirectory. A retry of
// the same operation ID gets the entry that is saved there instead, because other keys would make it another request.
func (c *nodeChange) loadOrWriteFiles(
	outputDirectory string, writeFiles func() (*pb.Node, error),
) (node *pb.Node, isRetry bool, err error) {
	saved, err := deployment.LoadSavedNode(outputDirectory, c.result.OperationID, c.name)
	if err != nil {
		return nil, false, err
	}
	if saved != nil {
		c.previous, c.expectedGeneration = cmp.Or(saved.Previous, c.previous), saved.Generation
		return saved.Node, true, nil
	}
	if node, err = writeFiles(); err != nil {
		return nil, false, err
	}
	c.expectedGeneration = c.record.GetGeneration()
	return node, false, c.saveNode(outputDirectory, node)
}

func (c *nodeChange) saveNode(outputDirectory string, node *pb.Node) error {
	return deployment.SaveNode(outputDirectory, &deployment.SavedNode{
		OperationID: c.result.OperationID, Node: node, Previous: c.previous, Generation: c.expectedGeneration, IsStaged: !isServing(c.status),
	})
}

// putNodeWithFiles is putNode for the result of loadOrWriteFiles.
func (c *nodeChange) putNodeWithFiles(
	ctx context.Context,
	outputDirectory string,
	writeFiles func() (*pb.Node, error),
) (*NodeResult, error) {
	node, _, err := c.loadOrWriteFiles(outputDirectory, writeFiles)
	if err != nil {
		return nil, err
	}
	hasOperationID := c.result.OperationID != ""
	result, err := c.putNode(ctx, node, outputDirectory)
	if !hasOperationID {
		// The SDK has chosen one.
		err = errors.Join(err, c.saveNode(outputDirectory, node))
	}
	return result, err
}

func (c *nodeChange) finishChange(ctx context.Context, write *pb.WriteResult) (*NodeResult, error) {
	if hasTrustRecord(c.status) && c.cluster.Files.HasTemplate() {
		ctx, cancel := context.WithTimeout(ctx, c.cluster.getCallTimeout()/2)
		defer cancel()
		// The change can have disconnected the only target. The directory then gets the record from the next command.
		if status, err := c.cluster.readCurrentStatus(ctx, c.cluster.Targets); err == nil {
			c.record = status.GetTrustRecord()
		}
	}
	if err := c.recordNodes(); err != nil {
		return nil, fmt.Errorf("the cluster made the change, but its directory was not updated: %w", err)
	}
	c.result.Write = write
	return &c.result, nil
}
