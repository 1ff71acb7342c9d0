package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"polaris.example/grantd/internal/doctor"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/ops/admin"
)

func newDoctorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "doctor",
		Short: "Name the root cause of each problem, and the next step",
		Long: `Ask every node for its status, and name the root cause of each problem and the next step.

The command changes nothing. It exits with 0 if it finds no problem, and with 1 otherwise.`,
	}
	bindOperands(command)
	agentAddress := command.Flags().String("agent", "", "examine the agent that serves HTTP at `ADDRESS`, instead of the cluster")
	newClientCommand(command, func(ctx context.Context, s *session) error {
		input := newDiagnosisInput(collectLoadedStatuses(ctx, s))
		if tlsConfig := s.cluster.Config.TLSConfig; tlsConfig != nil && len(tlsConfig.Certificates) > 0 {
			input.CredentialExpiresAt = tlsConfig.Certificates[0].Leaf.NotAfter
		}
		return s.printDiagnosis(doctor.Diagnose(input))
	})
	examineCluster := command.RunE
	command.RunE = func(command *cobra.Command, operands []string) error {
		if *agentAddress == "" {
			return examineCluster(command, operands)
		}
		output := printer{output: command.OutOrStdout(), isJSON: command.Flag("json").Value.String() == "true"}
		return diagnoseAgent(command.Context(), output, *agentAddress)
	}
	for _, name := range []string{"directory", "node", "site", "endpoint", "ca-file", "cert-file", "key-file", "token-file", "timeout"} {
		command.MarkFlagsMutuallyExclusive("agent", name)
	}
	return command
}

func newDiagnosisInput(reports []admin.StatusReport) doctor.Input {
	input := doctor.Input{Now: time.Now()}
	for _, report := range reports {
		observation := doctor.Observation{Node: report.GetName(), Status: report.Status}
		if report.Err != nil {
			observation.Err = apierror.From(report.Err)
		}
		input.Observations = append(input.Observations, observation)
	}
	return input
}

// collectLoadedStatuses gives a voter that has just become ready a moment to load its audit archive.
func collectLoadedStatuses(ctx context.Context, s *session) []admin.StatusReport {
	const timeout, pollInterval = 2 * time.Second, 100 * time.Millisecond
	isLoading := func(report admin.StatusReport) bool { return doctor.IsArchiveLoading(report.Status) }
	for deadline := time.Now().Add(timeout); ; time.Sleep(pollInterval) {
		if reports := s.cluster.CollectClusterStatuses(ctx); !slices.ContainsFunc(reports, isLoading) || time.Now().After(deadline) {
			return reports
		}
	}
}

func (p printer) printDiagnosis(diagnosis doctor.Diagnosis) error {
	if err := p.printValue(diagnosis, func(t *table) { t.addDiagnosis(diagnosis) }); err != nil || len(diagnosis.Findings) == 0 {
		return err
	}
	return exitError(exitRefused)
}

func (t *table) addDiagnosis(diagnosis doctor.Diagnosis) {
	summary := fmt.Sprintf("%d of %d nodes can decide checks.", diagnosis.ReadyCount, diagnosis.NodeCount)
	if len(diagnosis.Findings) == 0 {
		summary += " No problem found."
	}
	t.addRow(summary)
	for _, line := range diagnosis.DescribeService() {
		t.addRow(line)
	}
	if diagnosis.ClusterFormat != 0 {
		t.addRow(fmt.Sprintf("The cluster format is %d.", diagnosis.ClusterFormat))
	}
	for _, finding := range diagnosis.Findings {
		t.addRow()
		t.addRow(
			strings.ToUpper(string(finding.Severity)),
			strings.TrimSuffix(fmt.Sprintf("%s: %s", finding.Code, strings.Join(finding.Nodes, ", ")), ": "),
		)
		t.addRow("Cause", finding.Cause)
		t.addRow("Next step", finding.NextStep)
	}
}
