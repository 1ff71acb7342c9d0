package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/wait"
)

const promotionPollInterval = 100 * time.Millisecond

// PromoteNode makes a check replica the sixth voter, and waits until it counts in quorums.
func (c *Cluster) PromoteNode(ctx context.Context, request NodeRequest) (*NodeResult, error) {
	change, node, err := c.beginNodeUpdate(ctx, request)
	if err != nil {
		return nil, err
	}
	switch {
	case !node.Voter:
		err = c.requirePromotionParticipants(ctx, node, change.status)
	case request.OperationID == "" && isPromoted(node.Name, change.status):
		err = fmt.Errorf("node %q is already a voter", node.Name)
	}
	if err != nil {
		return nil, err
	}
	node.Voter = true
	result, err := change.putNode(ctx, node, "")
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, c.getCallTimeout())
	defer cancel()
	for {
		if status, err := c.readCurrentStatus(ctx, c.Targets); err == nil && isPromoted(node.Name, status) {
			return result, nil
		}
		if err := wait.Sleep(ctx, promotionPollInterval); err != nil {
			return nil, fmt.Errorf("the promotion of %q is committed, and completes by itself once that node and all five voters run: %w",
				node.Name, err)
		}
	}
}

// isPromoted reports whether the membership in status includes the node called name as a voter or a standby.
func isPromoted(name string, status *pb.GetStatusResponse) bool {
	current := status.GetMembership()
	return slices.Contains(current.GetVoters(), name) && !current.GetChanging() || slices.Contains(current.GetStandbyVoters(), name)
}

// requirePromotionParticipants refuses a promotion that could not complete now. From its commit on, a cold start needs node too.
func (c *Cluster) requirePromotionParticipants(ctx context.Context, node *pb.Node, status *pb.GetStatusResponse) error {
	if !hasTrustRecord(status) {
		return fmt.Errorf("the cluster has format %d, but a promotion needs format 5: upgrade every node first", status.GetClusterFormat())
	}
	// status can be that of another check replica, which has no link to node.
	isReady := map[string]bool{}
	for _, report := range c.CollectClusterStatuses(ctx) {
		isReady[report.GetName()] = report.Status.GetReady()
	}
	var unready []string
	for _, other := range status.GetNodes() {
		if name := other.GetNode().GetName(); (other.GetNode().GetVoter() || name == node.Name) && !isReady[name] {
			unready = append(unready, name)
		}
	}
	if unready != nil {
		return fmt.Errorf("a promotion needs %q and every voter, but %q are not ready", node.Name, unready)
	}
	return nil
}
