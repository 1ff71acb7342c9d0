package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
)

// nodeStatusTimeout keeps one silent node from delaying the table.
const nodeStatusTimeout = time.Second

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the state of every node",
		Long: `Show the state of every node, as each reports it.

With --json, print the status of one replica: the first to answer, or --node.`,
	}
	bindOperands(command)
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		if s.isJSON {
			status, err := s.client.GetStatus(ctx)
			if err != nil {
				return err
			}
			return s.printJSON(status)
		}
		reports := s.collectStatuses(ctx, s.targets)
		if !s.isSingleNode {
			reports = append(reports, s.collectStatuses(ctx, listUnaskedNodes(reports))...)
		}
		t := s.newTable()
		t.addStatusRows(reports)
		if err := t.flush(); err != nil || slices.ContainsFunc(reports, func(r statusReport) bool { return r.err == nil }) {
			return err
		}
		return exitError(exitFailed)
	})
}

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

func (t *table) addStatusRows(reports []statusReport) {
	slices.SortFunc(reports, func(a, b statusReport) int { return strings.Compare(a.getName(), b.getName()) })
	t.addRow("NODE", "SITE", "PHASE", "READY", "LEADER", "TERM", "APPLIED", "RELEASED", "LEASE", "UNCERTAINTY", "GRANTS")
	var notes []string
	for _, report := range reports {
		status := report.status
		if status == nil {
			t.addRow(report.getName(), report.Site, "unknown", "no", "", "", "", "", "", "", "")
		} else {
			var uncertainty time.Duration
			if interval := status.GetInterval(); interval != nil {
				uncertainty = interval.GetLatest().AsTime().Sub(interval.GetEarliest().AsTime())
			}
			t.addRow(report.getName(), status.GetSite(), status.GetPhase(), formatBool(status.GetReady()), status.GetLeader(),
				formatIndex(status.GetTerm()), formatIndex(status.GetAppliedIndex()), formatIndex(status.GetReleasedIndex()),
				formatDuration(status.GetLeaseRemaining().AsDuration()), formatDuration(uncertainty), fmt.Sprint(status.GetGrantCount()))
		}
		for _, note := range report.listNotes() {
			notes = append(notes, report.getName()+": "+note)
		}
	}
	if len(notes) > 0 {
		t.addRow()
	}
	for _, note := range notes {
		t.addRow(note)
	}
}

// listNotes returns what an operator needs to know beyond the node's row.
func (r statusReport) listNotes() (notes []string) {
	if r.err != nil {
		return []string{client.AsError(r.err).Error()}
	}
	if r.status.GetError() != nil {
		notes = append(notes, formatError(r.status.GetError()))
	}
	if r.status.GetWaitingFor() != "" {
		notes = append(notes, "waiting for: "+r.status.GetWaitingFor())
	}
	if r.status.GetOperatorAction() != "" {
		notes = append(notes, "operator action: "+r.status.GetOperatorAction())
	}
	if r.status.GetGrantsSuspended() {
		notes = append(notes, `grants are suspended after a data loss; see "grantd recover accept-grants --help"`)
	}
	return notes
}

func formatDuration(duration time.Duration) string {
	if duration == 0 {
		return ""
	}
	return duration.Round(time.Millisecond).String()
}
