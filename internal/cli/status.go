package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/doctor"
	"polaris.example/grantd/internal/ops/admin"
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
		var reports []admin.StatusReport
		if s.isSingleNode {
			reports = s.cluster.CollectTargetStatuses(ctx)
		} else {
			reports = s.cluster.CollectClusterStatuses(ctx)
		}
		t := s.newTable()
		t.addStatusRows(reports)
		diagnosis := doctor.Diagnose(newDiagnosisInput(reports))
		if s.isSingleNode {
			// One status does not show what the cluster tolerates.
			diagnosis = doctor.Diagnosis{Proofs: diagnosis.Proofs}
		}
		t.addParagraph(diagnosis.DescribeService())
		if err := t.flushRows(); err != nil || slices.ContainsFunc(reports, func(r admin.StatusReport) bool { return r.Err == nil }) {
			return err
		}
		return exitError(exitFailed)
	})
}

func (t *table) addStatusRows(reports []admin.StatusReport) {
	slices.SortFunc(reports, func(a, b admin.StatusReport) int { return strings.Compare(a.GetName(), b.GetName()) })
	t.addRow("NODE", "SITE", "PHASE", "READY", "LEADER", "TERM", "APPLIED", "RELEASED", "LEASE", "UNCERTAINTY", "GRANTS", "FORMAT",
		"ZONE", "PROOF", "CONFIRMERS")
	var notes []string
	for _, report := range reports {
		status := report.Status
		if status == nil {
			t.addRow(report.GetName(), report.Site, "unknown", "no", "", "", "", "", "", "", "", "", "", "", "")
		} else {
			var uncertainty time.Duration
			if interval := status.GetInterval(); interval != nil {
				uncertainty = interval.GetLatest().AsTime().Sub(interval.GetEarliest().AsTime())
			}
			t.addRow(report.GetName(), status.GetSite(), status.GetPhase(), formatBool(status.GetReady()), status.GetLeader(),
				formatIndex(status.GetTerm()), formatIndex(status.GetAppliedIndex()), formatIndex(status.GetReleasedIndex()),
				formatDuration(status.GetLeaseRemaining().AsDuration()), formatDuration(uncertainty), formatGrantCount(status),
				fmt.Sprint(doctor.GetClusterFormat(status)), status.GetProof().GetZone(), doctor.FormatProofKind(status), formatConfirmers(status))
		}
		for _, note := range listStatusNotes(report) {
			notes = append(notes, report.GetName()+": "+note)
		}
	}
	t.addParagraph(notes)
}

func (t *table) addParagraph(lines []string) {
	if len(lines) > 0 {
		t.addRow()
	}
	for _, line := range lines {
		t.addRow(line)
	}
}

// formatConfirmers names the node's confirmers, with the state of each that does not count.
func formatConfirmers(status *pb.GetStatusResponse) string {
	var names []string
	for _, confirmer := range status.GetProof().GetConfirmers() {
		name := confirmer.GetNode()
		if confirmer.GetState() != pb.ConfirmerStatus_LIVE {
			name += "(" + strings.ToLower(confirmer.GetState().String()) + ")"
		}
		names = append(names, name)
	}
	return strings.Join(names, ",")
}

// listStatusNotes returns what an operator needs to know beyond the node's row.
func listStatusNotes(r admin.StatusReport) (notes []string) {
	if r.Err != nil {
		return []string{client.AsError(r.Err).Error()}
	}
	if r.Status.GetError() != nil {
		notes = append(notes, formatError(r.Status.GetError()))
	}
	if r.Status.GetWaitingFor() != "" {
		notes = append(notes, "waiting for: "+r.Status.GetWaitingFor())
	}
	if r.Status.GetOperatorAction() != "" {
		notes = append(notes, "operator action: "+r.Status.GetOperatorAction())
	}
	for _, peer := range r.Status.GetNodes() {
		if index := peer.GetOutcomeMismatchIndex(); index != 0 {
			name := peer.GetNode().GetName()
			notes = append(notes, fmt.Sprintf("%s has derived other results from the same log, at or before index %d", name, index))
		}
	}
	if stores := r.Status.GetRetainedStores(); len(stores) > 0 {
		notes = append(notes, "retained after a divergence: "+strings.Join(stores, ", "))
	}
	if r.Status.GetGrantsSuspended() {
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

func formatGrantCount(status *pb.GetStatusResponse) string {
	if status.GetDetailsWithheld() {
		return ""
	}
	return fmt.Sprint(status.GetGrantCount())
}
