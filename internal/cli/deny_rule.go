package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/model/apierror"
)

func newDenyRuleCommand() *cobra.Command {
	return newGroupCommand("deny-rule", "Manage the time-limited rules that override grants",
		newDenyRulePutCommand(), newDenyRuleGetCommand(), newDenyRuleListCommand(), newDenyRuleDeleteCommand())
}

func newDenyRulePutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "put NAME ACTIONS PATTERN (--ttl DURATION | --expires-at TIME)",
		Short: "Create or replace a rule that denies actions, whatever the grants allow",
		Long: `Create or replace a rule that denies actions, whatever the grants allow.

The rule ends the sessions that it denies, and changes no grant.
During a clock outage, only a new rule with --expires-at is accepted.`,
		Example: "  grantd deny-rule put freeze deploy 'prod/**' --ttl 3d --except-group on-call",
	}
	request, flags := &pb.PutDenyRuleRequest{}, command.Flags()
	var notBefore timeValue
	flags.StringVar(&request.Name, "name", "", "the `name` of the rule")
	addActionsFlag(command, &request.Actions, "comma-separated `actions`, or * for all; repeatable")
	addActionSetsFlag(command, &request.ActionSets)
	flags.StringVar(&request.Resource, "resource", "", resourcePatternUsage)
	flags.StringArrayVar(&request.ExceptGroups, "except-group", nil, "a stored `group` to whose members the rule does not apply; repeatable")
	end := addEndFlags(command)
	flags.Var(&notBefore, "not-before", "start of the rule, in RFC 3339; default now")
	flags.BoolVar(&request.CreateOnly, "create-only", false, "refuse to replace a rule that has not expired")
	addReasonFlag(command, &request.Reason)
	bindOperands(command, "name", "action|action-set", "resource")
	return newWriteCommand(command, &request.OperationId, func(ctx context.Context, c *client.Client) (*pb.WriteResult, error) {
		request.Ttl, request.ExpiresAt, request.NotBefore = end.ttl.toProto(), end.expiresAt.timestamp, notBefore.timestamp
		if request.Ttl == nil && request.ExpiresAt == nil {
			return nil, errors.New("every deny rule expires: give --ttl or --expires-at")
		}
		return c.PutDenyRule(ctx, request)
	})
}

func newDenyRuleDeleteCommand() *cobra.Command {
	command := &cobra.Command{Use: "delete NAME", Short: "End a rule, so that the grants which it overrode allow again"}
	request := &pb.DeleteDenyRuleRequest{}
	command.Flags().StringVar(&request.Name, "name", "", "the `name` of the rule")
	addReasonFlag(command, &request.Reason)
	bindOperands(command, "name")
	return newWriteCommand(command, &request.OperationId, bindRequest((*client.Client).DeleteDenyRule, request))
}

func newDenyRuleGetCommand() *cobra.Command {
	command := &cobra.Command{Use: "get NAME", Short: "Show one deny rule"}
	request := &pb.ListDenyRulesRequest{}
	command.Flags().StringVar(&request.Name, "name", "", "the `name` of the rule")
	bindOperands(command, "name")
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		response, err := s.client.ListDenyRules(ctx, request)
		if err != nil {
			return err
		}
		if len(response.DenyRules) == 0 || request.Name == "" {
			return client.AsError(apierror.New(apierror.NotFound, "there is no deny rule %q, or it has expired", request.Name))
		}
		return s.printResult(response.DenyRules[0], func(t *table) { t.addDenyRuleFields(response.DenyRules[0]) })
	})
}

func newDenyRuleListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the deny rules that have not expired"}
	bindOperands(command)
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		rules := s.client.ListAllDenyRules(ctx, &pb.ListDenyRulesRequest{PageSize: listPageSize})
		return printItems(s.printer, "deny_rules", rules, (*table).addDenyRuleHeader, (*table).addDenyRuleRow)
	})
}

func (t *table) addDenyRuleHeader() {
	t.addRow("NAME", "ACTIONS", "RESOURCE", "EXCEPT GROUPS", "NOT BEFORE", "EXPIRES AT", "REASON")
}

func (t *table) addDenyRuleRow(rule *pb.DenyRule) {
	t.addRow(rule.GetName(), formatActions(rule.GetActions(), rule.GetActionSets()), rule.GetResource(),
		strings.Join(rule.GetExceptGroups(), ","), formatTimestamp(rule.GetNotBefore()), formatTimestamp(rule.GetExpiresAt()), rule.GetReason())
}

func (t *table) addDenyRuleFields(rule *pb.DenyRule) {
	t.addField("Deny rule", rule.GetName())
	t.addField("Actions", formatActions(rule.GetActions(), rule.GetActionSets()))
	t.addField("Resource", rule.GetResource())
	t.addField("Except groups", strings.Join(rule.GetExceptGroups(), ","))
	t.addField("Not before", formatTimestamp(rule.GetNotBefore()))
	t.addField("Expires at", formatTimestamp(rule.GetExpiresAt()))
	t.addField("Issuer", rule.GetIssuer())
	t.addField("Reason", rule.GetReason())
	t.addField("Changed at index", formatIndex(rule.GetChangedIndex()))
}

// formatRestrictedResource returns the pattern of found, its conditions, and what deny rules exclude from it.
func formatRestrictedResource(found *pb.Access) string {
	parts := []string{found.GetResource() + formatConditions(found.GetConditions()...)}
	for _, exclusion := range found.GetExclusions() {
		text := fmt.Sprintf("except %s on %s", strings.Join(exclusion.GetActions(), ","), exclusion.GetResource())
		if groups := exclusion.GetExceptGroups(); len(groups) > 0 {
			text += ", unless a member of " + strings.Join(groups, " or ")
		}
		parts = append(parts, "("+text+")")
	}
	return strings.Join(parts, " ")
}
