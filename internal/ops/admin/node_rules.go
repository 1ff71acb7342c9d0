package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/ops/deployment"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/recovery"
)

func isServing(status *pb.GetStatusResponse) bool { return status.GetPhase() == recovery.PhaseServing }

// requireCurrentNodeList refuses the status of a replica that does not serve.
// It may list retired keys, which PutNode would admit again.
func requireCurrentNodeList(status *pb.GetStatusResponse) error {
	if !isServing(status) {
		return fmt.Errorf(
			"node %q is in phase %q, so its list of nodes may be outdated: repeat the command, or select another with --node",
			status.GetNode(),
			status.GetPhase(),
		)
	}
	return nil
}

// selectNewestStatus returns the status with the highest applied index among the serving
// nodes, or among all if none serves. statuses must not be empty.
func selectNewestStatus(statuses []*pb.GetStatusResponse) *pb.GetStatusResponse {
	candidates := slices.DeleteFunc(slices.Clone(statuses), func(status *pb.GetStatusResponse) bool { return !isServing(status) })
	if len(candidates) == 0 {
		candidates = statuses
	}
	return slices.MaxFunc(candidates, func(a, b *pb.GetStatusResponse) int { return cmp.Compare(a.GetAppliedIndex(), b.GetAppliedIndex()) })
}

// requireMajorityWithout refuses a change that disconnects a voter unless the
// other voters that answer lease rounds are a majority, which its rejoin needs.
func requireMajorityWithout(node *pb.Node, status *pb.GetStatusResponse) error {
	if !membership.HasVote(status, node) {
		return nil
	}
	var reachable, unreachable []string
	for _, other := range status.GetNodes() {
		switch name := other.GetNode().GetName(); {
		case !membership.HasVote(status, other.GetNode()) || name == node.GetName():
		case other.GetReachable() && !other.GetRepliesMissing():
			reachable = append(reachable, name)
		default:
			unreachable = append(unreachable, name)
		}
	}
	if len(reachable) <= len(unreachable)+1 {
		return fmt.Errorf("voters %q are unreachable, so the cluster would have no majority without %q", unreachable, node.GetName())
	}
	return nil
}

const (
	// stopDetectionTimeout exceeds the time for which a node counts a stopped peer as reachable.
	stopDetectionTimeout      = 3 * time.Second
	stopDetectionPollInterval = 200 * time.Millisecond
)

// requireStoppedMachine fails if the machine of the named voter answers this command, or still answers a node that serves.
func (c *nodeChange) requireStoppedMachine(ctx context.Context) error {
	isOwnStatus := func(status *pb.GetStatusResponse) bool { return status.GetNode() == c.name }
	reachesMachine := func(status *pb.GetStatusResponse) bool {
		return isServing(status) && slices.ContainsFunc(status.GetNodes(), func(node *pb.NodeStatus) bool {
			return node.GetNode().GetName() == c.name && node.GetReachable()
		})
	}
	statuses := c.statuses
	for deadline := time.Now().Add(stopDetectionTimeout); slices.ContainsFunc(statuses, reachesMachine); {
		if slices.ContainsFunc(statuses, isOwnStatus) || time.Now().After(deadline) {
			return fmt.Errorf("voter %q still runs, so it could acknowledge writes that the new machine has not fetched; "+
				"stop it first, or pass --compromised if you cannot", c.name)
		}
		if err := wait.Sleep(ctx, stopDetectionPollInterval); err != nil {
			return err
		}
		statuses = nil
		for _, report := range c.cluster.collectStatuses(ctx, c.responders) {
			statuses = append(statuses, report.Status)
		}
	}
	return nil
}

// IsRotating reports whether the cluster accepts an old and a new key of node.
func IsRotating(node *pb.Node) bool {
	return len(node.GetPeerKeys()) > 1 || len(node.GetWitnessKeys()) > 1
}

// requireFinishedRotation refuses new keys for a node that still has two. A certificate can be renewed at any time.
func requireFinishedRotation(node *pb.Node, next deployment.Rotation) error {
	if next.HasKeys() && IsRotating(node) {
		return fmt.Errorf(
			"node %q has an unfinished rotation: install its keys and run \"node retire-keys\", or run \"node replace\" if they are lost",
			node.GetName(),
		)
	}
	return nil
}
