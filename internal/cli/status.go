package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/doctor"
)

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
		var reports []statusReport
		if s.isSingleNode {
			reports = s.collectStatuses(ctx, s.targets)
		} else {
			reports = s.collectClusterStatuses(ctx)
		}
		t := s.newTable()
		t.addStatusRows(reports)
		if err := t.flush(); err != nil || slices.ContainsFunc(reports, func(r statusReport) bool { return r.err == nil }) {
			return err
		}
		return exitError(exitFailed)
	})
}

func (t *table) addStatusRows(reports []statusReport) {
	slices.SortFunc(reports, func(a, b statusReport) int { return strings.Compare(a.getName(), b.getName()) })
	t.addRow("NODE", "SITE", "PHASE", "READY", "LEADER", "TERM", "APPLIED", "RELEASED", "LEASE", "UNCERTAINTY", "GRANTS", "FORMAT")
	var notes []string
	for _, report := range reports {
		status := report.status
		if status == nil {
			t.addRow(report.getName(), report.Site, "unknown", "no", "", "", "", "", "", "", "", "")
		} else {
			var uncertainty time.Duration
			if interval := status.GetInterval(); interval != nil {
				uncertainty = interval.GetLatest().AsTime().Sub(interval.GetEarliest().AsTime())
			}
			t.addRow(report.getName(), status.GetSite(), status.GetPhase(), formatBool(status.GetReady()), status.GetLeader(),
				formatIndex(status.GetTerm()), formatIndex(status.GetAppliedIndex()), formatIndex(status.GetReleasedIndex()),
				formatDuration(status.GetLeaseRemaining().AsDuration()), formatDuration(uncertainty), fmt.Sprint(status.GetGrantCount()),
				fmt.Sprint(doctor.GetClusterFormat(status)))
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
