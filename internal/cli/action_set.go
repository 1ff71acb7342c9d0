package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
)

func newActionSetCommand() *cobra.Command {
	remove := newActionSetChangeCommand("remove-actions", "Remove actions from a set", (*client.Client).RemoveActions, &pb.ActionSetRequest{})
	remove.Annotations = map[string]string{requiresMatchAnnotation: ""}
	return newGroupCommand("action-set", "Manage the named sets of actions that grants refer to",
		newActionSetChangeCommand("create", "Create a set, unless it exists", (*client.Client).PutActionSet,
			&pb.ActionSetRequest{CreateOnly: true}),
		newActionSetPutCommand(), remove, newActionSetDeleteCommand(), newActionSetListCommand(),
	)
}

func newActionSetPutCommand() *cobra.Command {
	request := &pb.ActionSetRequest{}
	command := newActionSetChangeCommand("put", "Create a set, or replace its actions in every grant that refers to it",
		(*client.Client).PutActionSet, request)
	command.Flags().Uint64Var(&request.ExpectedChangedIndex, "expected-changed-index", 0,
		"refuse unless the set was last changed at this `index`, which list shows")
	return command
}

func newActionSetChangeCommand(
	name, summary string,
	method writeMethod[*pb.ActionSetRequest],
	request *pb.ActionSetRequest,
) *cobra.Command {
	command := &cobra.Command{Use: name + " NAME ACTIONS", Short: summary, Example: "  grantd action-set " + name + " viewer get,list"}
	command.Flags().StringVar(&request.Name, "name", "", "the `name` of the set")
	addActionsFlag(command, &request.Actions, "comma-separated `actions`; repeatable")
	addReasonFlag(command, &request.Reason)
	bindOperands(command, "name", "action")
	return newWriteCommand(command, &request.OperationId, bindRequest(method, request))
}

func newActionSetDeleteCommand() *cobra.Command {
	command := &cobra.Command{Use: "delete NAME", Short: "Remove all actions from a set; its name cannot be used again"}
	request := &pb.DeleteActionSetRequest{}
	command.Flags().StringVar(&request.Name, "name", "", "the `name` of the set")
	addReasonFlag(command, &request.Reason)
	bindOperands(command, "name")
	return newWriteCommand(command, &request.OperationId, bindRequest((*client.Client).DeleteActionSet, request))
}

func newActionSetListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List action sets"}
	request := &pb.ListActionSetsRequest{PageSize: listPageSize}
	command.Flags().StringVar(&request.Name, "name", "", "only the set with this `name`")
	bindOperands(command)
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		addHeader := func(t *table) { t.addRow("NAME", "ACTIONS", "CHANGED AT INDEX") }
		return printItems(s.printer, "action_sets", s.client.ListAllActionSets(ctx, request), addHeader, func(t *table, set *pb.ActionSet) {
			t.addRow(set.GetName(), strings.Join(set.GetActions(), ","), formatIndex(set.GetChangedIndex()))
		})
	})
}
