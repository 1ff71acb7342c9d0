package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

func newConditionCommand() *cobra.Command {
	return newGroupCommand("condition", "Manage the named conditions that restrict grants",
		newConditionPutCommand(), newConditionGetCommand(), newConditionListCommand(), newConditionDeleteCommand())
}

func bindConditionName(command *cobra.Command, name *string) {
	command.Flags().StringVar(name, "name", "", "the `name` of the condition")
	bindOperands(command, "name")
}

func newConditionPutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "put NAME [--expression CEL] [--require-group GROUP]",
		Short: "Create a condition, or replace it in every grant that names it",
		Example: `  grantd condition put mfa --expression 'context.mfa == true'
  grantd condition put office --expression 'cidr("10.0.0.0/8").containsIP(context.ip)'
  grantd condition put recent-mfa --expression 'now.isWithin(duration("15m"), context.mfa_at)'
  grantd condition put trained --require-group security-training`,
	}
	request, flags := &pb.PutConditionRequest{}, command.Flags()
	flags.StringVar(&request.Expression, "expression", "", "an expression in `CEL` over context and now, which must be true")
	flags.StringArrayVar(&request.RequiredGroups, "require-group", nil, "a stored `group` that the checked subject must be in; repeatable")
	addReasonFlag(command, &request.Reason)
	bindConditionName(command, &request.Name)
	return newWriteCommand(command, &request.OperationId, bindRequest((*client.Client).PutCondition, request))
}

func newConditionDeleteCommand() *cobra.Command {
	command := &cobra.Command{Use: "delete NAME", Short: "Delete a condition; its grants allow nothing until it is put again"}
	request := &pb.DeleteConditionRequest{}
	addReasonFlag(command, &request.Reason)
	bindConditionName(command, &request.Name)
	return newWriteCommand(command, &request.OperationId, bindRequest((*client.Client).DeleteCondition, request))
}

func newConditionGetCommand() *cobra.Command {
	command := &cobra.Command{Use: "get NAME", Short: "Show one condition"}
	request := &pb.ListConditionsRequest{}
	bindConditionName(command, &request.Name)
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		response, err := s.client.ListConditions(ctx, request)
		if err != nil {
			return err
		}
		if len(response.Conditions) == 0 || request.Name == "" {
			return client.AsError(apierror.New(apierror.NotFound, "there is no condition %q", request.Name))
		}
		found := response.Conditions[0]
		return s.printResult(found, func(t *table) {
			t.addField("Condition", found.GetName())
			t.addField("Expression", found.GetExpression())
			t.addField("Required groups", strings.Join(found.GetRequiredGroups(), ","))
			t.addField("Deleted groups", strings.Join(found.GetDeletedGroups(), ","))
			t.addField("Issuer", found.GetIssuer())
			t.addField("Changed at index", formatIndex(found.GetChangedIndex()))
		})
	})
}

func newConditionListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List conditions"}
	bindOperands(command)
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		all := s.client.ListAllConditions(ctx, &pb.ListConditionsRequest{PageSize: listPageSize})
		addHeader := func(t *table) { t.addRow("NAME", "REQUIRED GROUPS", "EXPRESSION") }
		return printItems(s.printer, "conditions", all, addHeader, func(t *table, found *pb.Condition) {
			t.addRow(found.GetName(), strings.Join(found.GetRequiredGroups(), ","), found.GetExpression())
		})
	})
}

// addContextFlag passes the value of --context to setContext.
func addContextFlag(command *cobra.Command, setContext func(client.CheckContext)) {
	command.Flags().Func("context", "an object in `JSON` on which conditions are evaluated", func(text string) error {
		parsed, failure := model.ParseContext([]byte(text))
		if failure != nil {
			return failure
		}
		setContext(parsed)
		return nil
	})
}

// formatConditions returns a suffix for the resource of an access with these conditions. It ignores empty names.
func formatConditions(names ...string) string {
	if listed := strings.Fields(strings.Join(names, " ")); len(listed) > 0 {
		return " (if " + strings.Join(listed, ",") + ")"
	}
	return ""
}
