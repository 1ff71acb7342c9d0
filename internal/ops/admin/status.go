package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/model/apierror"
)

// Once one node has given its status, the others get the call timeout divided by
// laterStatusDivisor, so that a silent node does not delay the reports for the whole timeout.
const laterStatusDivisor = 4

// StatusReport is one node's status, or the error of its request.
type StatusReport struct {
	Target
	Status *pb.GetStatusResponse
	Err    error
}

// GetName returns the node's name, or its address if the name is unknown.
func (r StatusReport) GetName() string { return cmp.Or(r.Status.GetNode(), r.Name, r.Address) }

// CollectTargetStatuses asks each of the Targets.
func (c *Cluster) CollectTargetStatuses(ctx context.Context) []StatusReport {
	return c.collectStatuses(ctx, c.Targets)
}

// CollectClusterStatuses asks the Targets, and then the other nodes that they name.
// It omits a target that gives no status and has left the cluster, such as a check replica after a restore.
func (c *Cluster) CollectClusterStatuses(ctx context.Context) []StatusReport {
	reports := c.CollectTargetStatuses(ctx)
	ctx, cancel := context.WithTimeout(ctx, c.getCallTimeout()/laterStatusDivisor)
	defer cancel()
	return omitFormerNodes(append(reports, c.collectStatuses(ctx, listUnaskedNodes(reports))...))
}

// omitFormerNodes trusts only the node lists of nodes that serve. Any other may be outdated.
func omitFormerNodes(reports []StatusReport) []StatusReport {
	isListed := make(map[string]bool)
	for _, report := range reports {
		for _, nodeStatus := range report.Status.GetNodes() {
			if report.Status.GetReady() {
				isListed[nodeStatus.GetNode().GetName()] = true
			}
		}
	}
	return slices.DeleteFunc(reports, func(report StatusReport) bool {
		return report.Err != nil && report.Name != "" && len(isListed) > 0 && !isListed[report.Name]
	})
}

// CollectEveryStatus returns the full status of each node that gives it, and an error that names the others.
func (c *Cluster) CollectEveryStatus(ctx context.Context) (statuses []*pb.GetStatusResponse, err error) {
	for _, report := range c.CollectClusterStatuses(ctx) {
		switch {
		case report.Err != nil:
			err = errors.Join(err, fmt.Errorf("node %q gives no status: %w", report.GetName(), report.Err))
		case report.Status.GetDetailsWithheld():
			err = errors.Join(err, fmt.Errorf("node %q gives no full status until it has caught up with a quorum", report.GetName()))
		default:
			statuses = append(statuses, report.Status)
		}
	}
	return statuses, err
}

func (c *Cluster) getCallTimeout() time.Duration {
	return cmp.Or(c.Config.CallTimeout, client.DefaultCallTimeout)
}

func (c *Cluster) collectStatuses(ctx context.Context, targets []Target) []StatusReport {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timeout := c.getCallTimeout() / laterStatusDivisor
	errSilent := apierror.New(apierror.Unreachable, "no answer within %s of another node's; --timeout raises that limit", timeout)
	startTimeout := sync.OnceFunc(func() { time.AfterFunc(timeout, func() { cancel(errSilent) }) })
	reports := make([]StatusReport, len(targets))
	failures := callEachNode(c.Config, targets, func(index int, node *client.Client) (err error) {
		if err = node.ResolveEndpoints(ctx); err == nil {
			reports[index].Status, err = node.GetStatus(ctx)
		}
		if err == nil {
			startTimeout()
		} else if errors.Is(context.Cause(ctx), errSilent) {
			return errSilent
		}
		return err
	})
	for index, err := range failures {
		reports[index].Target, reports[index].Err = targets[index], err
	}
	return reports
}

// listUnaskedNodes returns the members that the reports name and that have no report.
func listUnaskedNodes(reports []StatusReport) (targets []Target) {
	isKnown := make(map[string]bool)
	for _, report := range reports {
		isKnown[report.GetName()], isKnown[report.Address] = true, true
	}
	for _, report := range reports {
		for _, nodeStatus := range report.Status.GetNodes() {
			if node := nodeStatus.GetNode(); !isKnown[node.GetName()] && !isKnown[node.GetGrpcAddress()] {
				isKnown[node.GetName()] = true
				targets = append(targets, Target{node.GetName(), client.Endpoint{Address: node.GetGrpcAddress(), Site: node.GetSite()}})
			}
		}
	}
	return targets
}
