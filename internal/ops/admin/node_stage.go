package admin

import (
	"context"
	"errors"
	"fmt"
	"os"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/protocol/membership"
)

// stageReplacement replaces the voter previous in a cluster without a quorum. It sends
// the entry that writeFiles returns to each node that answered, and the nodes do the rest.
func (c *nodeChange) stageReplacement(
	ctx context.Context, previous *pb.Node, outputDirectory string, writeFiles func() (*pb.Node, error),
) (*NodeResult, error) {
	node, isRetry, err := c.loadOrWriteFiles(outputDirectory, writeFiles)
	if err != nil {
		return nil, err
	}
	removeFiles := func() error {
		// The write of the first attempt can still be committed.
		if isRetry {
			return nil
		}
		return os.RemoveAll(outputDirectory)
	}
	// The nodes that answered can have missed changes that the template has.
	if c.nodes, err = c.cluster.Files.LoadTemplateNodes(); err != nil {
		return nil, errors.Join(err, removeFiles())
	}
	requests, err := c.signStageRequests(previous, node, isRetry)
	if err != nil {
		return nil, errors.Join(err, removeFiles())
	}
	sendRequest := func(_ int, responder *client.Client) error {
		for _, request := range requests {
			if err := responder.StageNode(ctx, request); err != nil {
				return err
			}
		}
		return nil
	}
	var failure error
	for index, err := range callEachNode(c.cluster.Config, c.responders, sendRequest) {
		if name := c.responders[index].Name; err == nil {
			c.result.StagedOn = append(c.result.StagedOn, name)
		} else {
			failure = errors.Join(failure, fmt.Errorf("node %q: %w", name, err))
		}
	}
	// One node suffices, because it tells the others. A repeated change supersedes an attempt whose outcome is unknown.
	if len(c.result.StagedOn) == 0 {
		failure = fmt.Errorf("the cluster has no quorum, and no node accepted the replacement:\n%w", failure)
		return nil, errors.Join(failure, removeFiles())
	}
	c.setNode(node)
	return c.finishChange(&pb.WriteResult{})
}

// signStageRequests returns a request that replaces previous by node, and one for each other key that the cluster may have for it.
func (c *nodeChange) signStageRequests(previous, node *pb.Node, isRetry bool) (requests []*pb.StageNodeRequest, err error) {
	recorded, otherKeys := membership.FindNode(c.nodes, c.name), c.previous.GetPeerKeys()
	// A retry must not replace the machine of a later command.
	if !isRetry || proto.Equal(recorded, node) {
		if otherKeys, err = c.cluster.Files.RecordReplacedKeys(recorded); err != nil {
			return nil, err
		}
	}
	for _, key := range append([][]byte{membership.GetNewestPeerKey(previous)}, otherKeys...) {
		request := &pb.StageNodeRequest{Node: node, ReplacedPeerKey: key}
		if err := c.cluster.Files.SignReplacement(request); err != nil {
			return nil, err
		}
		requests = append(requests, request)
	}
	return requests, nil
}
