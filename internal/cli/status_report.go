package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
)

// nodeStatusTimeout keeps one silent node from delaying the table.
const nodeStatusTimeout = time.Second

// statusReport is one node's status, or why there is none.
type statusReport struct {
	target
	status *pb.GetStatusResponse
	err    error
}

func (r statusReport) getName() string { return cmp.Or(r.status.GetNode(), r.name, r.Address) }

func (s *session) collectStatuses(ctx context.Context, targets []target) []statusReport {
	ctx, cancel := context.WithTimeout(ctx, min(nodeStatusTimeout, s.config.CallTimeout))
	defer cancel()
	reports := make([]statusReport, len(targets))
	for i, err := range s.callEachNode(targets, func(i int, c *client.Client) (err error) {
		reports[i].status, err = c.GetStatus(ctx)
		return err
	}) {
		reports[i].target, reports[i].err = targets[i], err
	}
	return reports
}

// collectClusterStatuses asks the session's targets, and then the other nodes that they name.
func (s *session) collectClusterStatuses(ctx context.Context) []statusReport {
	reports := s.collectStatuses(ctx, s.targets)
	return append(reports, s.collectStatuses(ctx, listUnaskedNodes(reports))...)
}

// callEachNode runs call concurrently with a client for each target alone.
func (s *session) callEachNode(targets []target, call func(index int, c *client.Client) error) []error {
	failures := make([]error, len(targets))
	var calls sync.WaitGroup
	for i, selected := range targets {
		calls.Go(func() {
			c, err := s.newClient(selected)
			if err == nil {
				defer c.Close()
				err = call(i, c)
			}
			failures[i] = err
		})
	}
	calls.Wait()
	return failures
}

// listUnaskedNodes returns the members that the reports name and that have no report.
func listUnaskedNodes(reports []statusReport) (targets []target) {
	isKnown := make(map[string]bool)
	for _, report := range reports {
		isKnown[report.getName()], isKnown[report.Address] = true, true
	}
	for _, report := range reports {
		for _, nodeStatus := range report.status.GetNodes() {
			if node := nodeStatus.GetNode(); !isKnown[node.GetName()] && !isKnown[node.GetGrpcAddress()] {
				isKnown[node.GetName()] = true
				targets = append(targets, target{node.GetName(), client.Endpoint{Address: node.GetGrpcAddress(), Site: node.GetSite()}})
			}
		}
	}
	return targets
}

// collectEveryStatus returns the status of each node that answers, and an error that names the others.
func (s *session) collectEveryStatus(ctx context.Context) (statuses []*pb.GetStatusResponse, err error) {
	for _, report := range s.collectClusterStatuses(ctx) {
		if report.err != nil {
			err = errors.Join(err, fmt.Errorf("node %q gives no status: %w", report.getName(), report.err))
		} else {
			statuses = append(statuses, report.status)
		}
	}
	return statuses, err
}
