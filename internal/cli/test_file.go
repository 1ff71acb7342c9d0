package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"polaris.example/grantd/internal/dev/testserver"
	"polaris.example/grantd/internal/ops/manifest"
)

type assertionFailure struct {
	Line     int    `json:"line"`
	Subject  string `json:"subject"`
	Action   string `json:"action"`
	Resource string `json:"resource"`
	Expected string `json:"expected"`
	Actual   string `json:"actual"`
}

type testReport struct {
	PassedCount int                `json:"passed_count"`
	Failures    []assertionFailure `json:"failures"`
}

func newTestCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "test FILE",
		Short: "Run the assertions in a configuration file, without a cluster",
		Long: `Run the assertions in a configuration file, without a cluster.

It applies the file and its fixtures to a state machine in memory, and then checks each element of its list "tests", such as
  - {subject: "user:alice", action: read, resource: reports/q1, expect: allow}
The exit code is 0 if all hold, 1 if one fails, and 2 for an invalid file or any other error.`,
		Example:           "  grantd test access.yaml",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeConfigurationFile,
	}
	timeFormat := addTimeFormatFlags(command.Flags())
	return newLocalCommand(command, func(output printer, arguments []string) error {
		path := arguments[0]
		file, err := readConfigurationFile(command, path, timeFormat)
		if err != nil {
			return err
		}
		report, err := testConfiguration(command, path, file)
		if err != nil {
			return prefixErrorLines(path, err)
		}
		if output.isJSON {
			err = output.printValue(report, nil)
		} else {
			for _, f := range report.Failures {
				fmt.Fprintln(output.output, escapeText(
					fmt.Sprintf("FAIL %s: line %d: %s %s %s is %s, expected %s", path, f.Line, f.Subject, f.Action, f.Resource, f.Actual, f.Expected)))
			}
			_, err = fmt.Fprintf(output.output, "%d passed, %d failed\n", report.PassedCount, len(report.Failures))
		}
		if err == nil && len(report.Failures) > 0 {
			return exitError(exitRefused)
		}
		return err
	})
}

func testConfiguration(command *cobra.Command, path string, file *manifest.File) (*testReport, error) {
	plan, err := file.PlanWithFixtures(time.Now())
	if err != nil {
		return nil, err
	}
	printWarnings(command, path, plan.Warnings)
	server, err := applyInMemory(command.Context(), plan)
	if err != nil {
		return nil, err
	}
	if len(file.Assertions) == 0 {
		return nil, errors.New(`the configuration is valid, but has no list "tests"`)
	}
	return runAssertions(command.Context(), server, file.Assertions)
}

func runAssertions(ctx context.Context, server *testserver.Server, assertions []manifest.Assertion) (*testReport, error) {
	report, elapsed := &testReport{Failures: []assertionFailure{}}, time.Duration(0)
	slices.SortStableFunc(assertions, func(a, b manifest.Assertion) int { return cmp.Compare(a.Delay, b.Delay) })
	for _, assertion := range assertions {
		if assertion.Delay > elapsed {
			if err := server.AdvanceTime(assertion.Delay - elapsed); err != nil {
				return nil, fmt.Errorf("line %d: after: %w", assertion.Line, err)
			}
			elapsed = assertion.Delay
		}
		request := assertion.Request
		explanation, err := server.Explain(ctx, request)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", assertion.Line, err)
		}
		if reason := explanation.GetDecision().GetReason(); assertion.AcceptsReason(reason) {
			report.PassedCount++
		} else {
			report.Failures = append(report.Failures,
				assertionFailure{assertion.Line, request.Subject, request.Action, request.Resource, assertion.Expected, reason.String()})
		}
	}
	slices.SortFunc(report.Failures, func(a, b assertionFailure) int { return a.Line - b.Line })
	return report, nil
}
