package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/ops/login"
)

// addSingleActionFlag sends a list such as "get,list" as it is, because an earlier release may have stored such an action.
func addSingleActionFlag(command *cobra.Command, action *string) {
	command.Flags().StringVar(action, "action", "", "one `action`")
	command.PreRun = func(command *cobra.Command, _ []string) {
		if strings.Contains(*action, ",") {
			command.PrintErrf("grantd: warning: %q is read as the name of one action; run the command once for each action\n", *action)
		}
	}
}

func addQueryFlags(command *cobra.Command) *client.Query {
	query, flags := &client.Query{}, command.Flags()
	flags.StringVar(&query.Subject, "subject", "", "the `subject` that acts")
	addSingleActionFlag(command, &query.Action)
	flags.StringVar(&query.Resource, "resource", "", "one exact `path`")
	addContextFlag(command, func(parsed client.CheckContext) { query.Context = parsed })
	flags.BoolVar(&query.Quorum, "quorum", false, "confirm the answer with a quorum round instead of a lease")
	bindOperands(command, "subject", "action", "resource")
	return query
}

func newCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check SUBJECT ACTION RESOURCE",
		Short: "Decide whether a subject may perform an action on a resource",
		Long: `Decide whether a subject may perform an action on a resource.

The exit code is 0 for allow, 1 for deny, and 2 for cannot decide or any other error.`,
		Example: "  grantd check user:alice read reports/q1",
	}
	query := addQueryFlags(command)
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		decision, err := s.client.Check(ctx, *query)
		if err == nil && login.WaitForRefreshes() { // The exit code would otherwise be as old as that wait.
			decision, err = s.client.Check(ctx, *query)
		}
		if err != nil {
			return err
		}
		response := convertDecision(decision)
		if err := s.printResult(response, func(t *table) { t.addDecisionFields(response) }); err != nil || decision.Allowed {
			return err
		}
		return exitError(exitRefused)
	})
}

func convertDecision(decision client.Decision) *pb.CheckResponse {
	response := &pb.CheckResponse{
		Allowed:  decision.Allowed,
		Reason:   decision.Reason,
		GrantId:  decision.GrantID,
		Index:    decision.Index,
		Interval: &pb.Interval{Earliest: timestamppb.New(decision.Earliest), Latest: timestamppb.New(decision.Latest)},
	}
	if !decision.ExpiresAt.IsZero() {
		response.ExpiresAt = timestamppb.New(decision.ExpiresAt)
	}
	return response
}

func (t *table) addDecisionFields(response *pb.CheckResponse) {
	t.addField("Allowed", formatBool(response.GetAllowed()))
	t.addField("Reason", response.GetReason().String())
	t.addField("Grant ID", response.GetGrantId())
	t.addField("Expires at", formatTimestamp(response.GetExpiresAt()))
	t.addField("Index", formatIndex(response.GetIndex()))
	t.addField(
		"Decided between",
		formatTimestamp(response.GetInterval().GetEarliest())+" and "+formatTimestamp(response.GetInterval().GetLatest()),
	)
}

func newExplainCommand() *cobra.Command {
	command := &cobra.Command{Use: "explain SUBJECT ACTION RESOURCE", Short: "Decide a check and show the grants that were considered"}
	query := addQueryFlags(command)
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		response, err := s.client.Explain(ctx, *query)
		if err != nil {
			return err
		}
		return s.printResult(response, func(t *table) {
			t.addDecisionFields(response.GetDecision())
			for _, explained := range response.GetDenyRules() {
				t.addRow()
				t.addRow(fmt.Sprintf("Deny rule %s: %s", explained.GetRule().GetName(), explained.GetExplanation()))
				t.addDenyRuleHeader()
				t.addDenyRuleRow(explained.GetRule())
			}
			for i, candidate := range response.GetCandidates() {
				t.addRow()
				t.addRow(fmt.Sprintf("Candidate %d, %s: %s", i+1, candidate.GetReason(), candidate.GetExplanation()))
				if path := candidate.GetPath(); len(path) > 0 {
					t.addRow("Path: " + query.Subject + " > " + formatPath(path))
				}
				t.addGrantHeader()
				for _, grant := range candidate.GetChain() {
					t.addGrantRow(grant)
				}
			}
			if response.GetTruncated() {
				t.addRow()
				t.addRow("More candidates exist than are listed.")
			}
		})
	})
}
