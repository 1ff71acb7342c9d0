package admin

import (
	"context"
	"errors"
	"fmt"
	"os"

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
	request := &pb.StageNodeRequest{Node: node, ReplacedPeerKey: membership.GetNewestPeerKey(previous)}
	if err := c.cluster.Files.SignReplacement(request); err != nil {
		return nil, errors.Join(err, removeFiles())
	}
	sendRequest := func(_ int, responder *client.Client) error { return responder.StageNode(ctx, request) }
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
