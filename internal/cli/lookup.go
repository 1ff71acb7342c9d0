package cli

import (
	"context"
	"iter"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/model"
)

func newListSubjectsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list-subjects (ACTION | --all-grants) RESOURCE",
		Short:   "List who may perform an action on a resource",
		Example: "  grantd list-subjects write db/orders/42",
	}
	request, flags := &pb.ListSubjectsRequest{PageSize: listPageSize}, command.Flags()
	addSingleActionFlag(command, &request.Action)
	flags.StringVar(&request.Resource, "resource", "", "one exact `path`")
	flags.StringVar(&request.SubjectPrefix, "subject-prefix", "", "only subjects that start with this `text`")
	addAllGrantsFlag(command, &request.AllGrants)
	addContextFlag(command, func(parsed client.CheckContext) { request.Context = parsed.ToProto() })
	at := addAtFlag(command)
	bindLookupOperands(command, "action", "resource")
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		request.At = at.timestamp
		pages := walkLookupPages(ctx, command, s.client.ListSubjects, request, &request.PageToken)
		return printAccesses(s.printer, "subjects", walkAccesses(pages, (*pb.ListSubjectsResponse).GetSubjects), request.AllGrants)
	})
}

func newListResourcesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list-resources SUBJECT (ACTION | --all-grants)",
		Short:   "List the resources on which a subject may perform an action",
		Example: "  grantd list-resources user:alice read --within 'db/**'",
	}
	request, flags := &pb.ListResourcesRequest{PageSize: listPageSize}, command.Flags()
	flags.StringVar(&request.Subject, "subject", "", "the `subject` that acts")
	addSingleActionFlag(command, &request.Action)
	flags.StringVar(&request.Within, "within", "", "only patterns that have a path in common with this `pattern`")
	addAllGrantsFlag(command, &request.AllGrants)
	addContextFlag(command, func(parsed client.CheckContext) { request.Context = parsed.ToProto() })
	at := addAtFlag(command)
	bindLookupOperands(command, "subject", "action")
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		request.At = at.timestamp
		pages := walkLookupPages(ctx, command, s.client.ListResources, request, &request.PageToken)
		return printAccesses(s.printer, "resources", walkAccesses(pages, (*pb.ListResourcesResponse).GetResources), request.AllGrants)
	})
}

func newListActionsCommand() *cobra.Command {
	command := &cobra.Command{Use: "list-actions SUBJECT RESOURCE", Short: "List the actions that a subject may perform on a resource"}
	request, flags := &pb.ListActionsRequest{PageSize: listPageSize}, command.Flags()
	flags.StringVar(&request.Subject, "subject", "", "the `subject` that acts")
	flags.StringVar(&request.Resource, "resource", "", "one exact `path`")
	addContextFlag(command, func(parsed client.CheckContext) { request.Context = parsed.ToProto() })
	bindOperands(command, "subject", "resource")
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		response := &pb.ListActionsResponse{}
		for page, err := range walkLookupPages(ctx, command, s.client.ListActions, request, &request.PageToken) {
			if err != nil {
				return err
			}
			response.Actions, response.ContextMissing = append(response.Actions, page.Actions...), page.ContextMissing
			response.DeniedActions = model.CanonicalizeActions(append(response.DeniedActions, page.DeniedActions...))
		}
		return s.printResult(response, func(t *table) {
			t.addRow("ACTION")
			for _, action := range response.Actions {
				if action == model.AllActions && len(response.DeniedActions) > 0 {
					action += " (except " + strings.Join(response.DeniedActions, ",") + ")"
				}
				t.addRow(action)
			}
		})
	})
}

// bindLookupOperands is bindOperands, except that --all-grants makes the operand "action" optional.
func bindLookupOperands(command *cobra.Command, names ...string) {
	otherNames := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == "action" })
	bindOperands(command, otherNames...)
	bindWithoutAction := command.Args
	bindOperands(command, names...)
	bindWithAction := command.Args
	command.Args = func(command *cobra.Command, arguments []string) error {
		unsetCount := len(slices.DeleteFunc(slices.Clone(otherNames), command.Flags().Changed))
		if command.Flags().Changed("all-grants") && len(arguments) <= unsetCount {
			return bindWithoutAction(command, arguments)
		}
		return bindWithAction(command, arguments)
	}
}

func addAtFlag(command *cobra.Command) *timeValue {
	at := &timeValue{}
	command.Flags().Var(at, "at", "answer as of this past RFC 3339 time")
	return at
}

func addAllGrantsFlag(command *cobra.Command, listsAllGrants *bool) {
	command.Flags().BoolVar(listsAllGrants, "all-grants", false, "list every grant that allows ACTION, or without one any action")
}

func printAccesses(p printer, field string, accesses iter.Seq2[*pb.Access, error], listsAllGrants bool) error {
	header := []string{"SUBJECT", "RESOURCE", "THROUGH", "EXPIRES AT", "GRANT ID"}
	if listsAllGrants {
		header = append(header, "ACTIONS", "ALSO THROUGH")
	}
	return printItems(p, field, accesses, func(t *table) { t.addRow(header...) }, func(t *table, a *pb.Access) {
		cells := []string{
			a.GetSubject(), formatRestrictedResource(a), formatPath(a.GetPath()), formatTimestamp(a.GetExpiresAt()), a.GetGrantId(),
			formatActions(a.GetActions(), nil), strings.Join(a.GetOtherGroups(), ","),
		}
		t.addRow(cells[:len(header)]...)
	})
}

func formatPath(path []*pb.PathLink) string {
	groups := make([]string, len(path))
	for position, link := range path {
		groups[position] = link.GetGroup()
	}
	return strings.Join(groups, " > ")
}
