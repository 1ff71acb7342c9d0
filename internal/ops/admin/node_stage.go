package admin

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/protocol/membership"
)

// stageReplacement replaces a voter in a cluster without a quorum. It sends the entry
// that writeFiles returns to each node that answered, and the next leader commits it.
func (c *nodeChange) stageReplacement(
	ctx context.Context,
	outputDirectory string,
	writeFiles func() (*pb.Node, error),
) (*NodeResult, error) {
	// The nodes that answered can have missed changes that the template has.
	templateNodes, err := c.cluster.Files.LoadTemplateNodes()
	if err != nil {
		return nil, err
	}
	if c.result.OperationID == "" {
		c.result.OperationID = client.NewOperationID()
	}
	node, isRetry, err := c.loadOrWriteFiles(outputDirectory, writeFiles)
	if err != nil {
		return nil, err
	}
	// A retry must not replace the machine of a later command.
	replacedKeys := c.previous.GetPeerKeys()
	if !isRetry {
		replacedKeys = slices.Concat(membership.FindNode(c.nodes, c.name).GetPeerKeys(), replacedKeys,
			membership.FindNode(templateNodes, c.name).GetPeerKeys())
	}
	if err := c.sendReplacement(ctx, node, replacedKeys, outputDirectory); err != nil {
		// After a retry, the write of the first attempt can still be committed.
		if !isRetry {
			err = errors.Join(err, os.RemoveAll(outputDirectory))
		}
		return nil, err
	}
	c.nodes = templateNodes
	c.setNode(node)
	if err := c.recordNodes(); err != nil {
		return nil, fmt.Errorf("the change is pending, but the deployment directory was not updated: %w", err)
	}
	return &c.result, nil
}

// sendReplacement sends one request for each of replacedKeys to each responder. It succeeds if one accepts, which tells the others.
func (c *nodeChange) sendReplacement(ctx context.Context, node *pb.Node, replacedKeys [][]byte, outputDirectory string) error {
	serverKeys, err := c.newServerKeyChange(outputDirectory)
	if err != nil {
		return err
	}
	requests := make([]*pb.StageNodeRequest, len(replacedKeys))
	for index, key := range replacedKeys {
		requests[index] = &pb.StageNodeRequest{Node: node, ReplacedPeerKey: key, ExpectedGeneration: c.expectedGeneration, ServerKeys: serverKeys}
		if err := c.cluster.Files.SignReplacement(requests[index]); err != nil {
			return err
		}
	}
	sendRequests := func(_ int, responder *client.Client) error {
		failures := make([]error, len(requests))
		for index, request := range requests {
			failures[index] = responder.StageNode(ctx, request)
		}
		return selectConsentError(failures)
	}
	var failure error
	for index, err := range callEachNode(c.cluster.Config, c.responders, sendRequests) {
		if name := c.responders[index].Name; err == nil {
			c.result.StagedOn = append(c.result.StagedOn, name)
		} else {
			failure = errors.Join(failure, fmt.Errorf("node %q: %w", name, err))
		}
	}
	if len(c.result.StagedOn) == 0 {
		return fmt.Errorf("the cluster has no quorum, and no node accepted the replacement:\n%w", failure)
	}
	return nil
}
