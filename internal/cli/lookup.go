package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	pb "polaris.example/grantd/api/grantdv1"
)

func newListSubjectsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list-subjects ACTION RESOURCE",
		Short:   "List who may perform an action on a resource",
		Example: "  grantd list-subjects write db/orders/42",
	}
	request, flags := &pb.ListSubjectsRequest{PageSize: listPageSize}, command.Flags()
	addSingleActionFlag(command, &request.Action)
	flags.StringVar(&request.Resource, "resource", "", "one exact `path`")
	flags.StringVar(&request.SubjectPrefix, "subject-prefix", "", "only subjects that start with this `text`")
	bindOperands(command, "action", "resource")
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		return printItems(s.printer, "subjects", s.client.ListAllSubjects(ctx, request), (*table).addAccessHeader, (*table).addAccessRow)
	})
}

func newListResourcesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list-resources SUBJECT ACTION",
		Short:   "List the resources on which a subject may perform an action",
		Example: "  grantd list-resources user:alice read --within 'db/**'",
	}
	request, flags := &pb.ListResourcesRequest{PageSize: listPageSize}, command.Flags()
	flags.StringVar(&request.Subject, "subject", "", "the `subject` that acts")
	addSingleActionFlag(command, &request.Action)
	flags.StringVar(&request.Within, "within", "", "only patterns that have a path in common with this `pattern`")
	bindOperands(command, "subject", "action")
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		return printItems(s.printer, "resources", s.client.ListAllResources(ctx, request), (*table).addAccessHeader, (*table).addAccessRow)
	})
}

func newListActionsCommand() *cobra.Command {
	command := &cobra.Command{Use: "list-actions SUBJECT RESOURCE", Short: "List the actions that a subject may perform on a resource"}
	request, flags := &pb.ListActionsRequest{PageSize: listPageSize}, command.Flags()
	flags.StringVar(&request.Subject, "subject", "", "the `subject` that acts")
	flags.StringVar(&request.Resource, "resource", "", "one exact `path`")
	bindOperands(command, "subject", "resource")
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		response := &pb.ListActionsResponse{}
		for action, err := range s.client.ListAllActions(ctx, request) {
			if err != nil {
				return err
			}
			response.Actions = append(response.Actions, action)
		}
		return s.printResult(response, func(t *table) {
			t.addRow("ACTION")
			for _, action := range response.Actions {
				t.addRow(action)
			}
		})
	})
}

func (t *table) addAccessHeader() {
	t.addRow("SUBJECT", "RESOURCE", "THROUGH", "EXPIRES AT", "GRANT ID")
}

func (t *table) addAccessRow(access *pb.Access) {
	t.addRow(
		access.GetSubject(),
		access.GetResource(),
		formatPath(access.GetPath()),
		formatTimestamp(access.GetExpiresAt()),
		access.GetGrantId(),
	)
}

func formatPath(path []*pb.PathLink) string {
	groups := make([]string, len(path))
	for position, link := range path {
		groups[position] = link.GetGroup()
	}
	return strings.Join(groups, " > ")
}
