package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
)

var completeRole = cobra.FixedCompletions([]string{
	"admin\troot grants, any revoke and cluster operations",
	"auditor\tread all grants and roles",
	"provisioner\tkeep groups current and suspend subjects, for SCIM",
	"checker\tcheck any subject",
	"issuer\tissue and revoke within scopes",
	"agent\tanswer checks locally within scopes",
}, cobra.ShellCompDirectiveNoFileComp)

func newRoleCommand() *cobra.Command {
	remove := newRoleChangeCommand("remove (SUBJECT | --group GROUP) ROLE", "Take a role from a subject or a group",
		(*client.Client).RemoveRole)
	remove.Annotations = map[string]string{requiresMatchAnnotation: ""}
	return newGroupCommand("role", "Manage the roles of callers",
		newRoleChangeCommand("add (SUBJECT | --group GROUP) ROLE", "Give a role to a subject or a group", (*client.Client).AddRole),
		remove,
		newRoleListCommand(),
	)
}

func newRoleChangeCommand(
	use, summary string,
	change func(*client.Client, context.Context, *pb.RoleRequest) (*pb.WriteResult, error),
) *cobra.Command {
	command := &cobra.Command{Use: use, Short: summary}
	request := &pb.RoleRequest{}
	command.Flags().StringVar(&request.Subject, "subject", "", "the `subject`")
	command.Flags().StringVar(&request.Group, "group", "", "a `group` that credentials name, in place of a subject")
	command.Flags().StringVar(&request.Role, "role", "", "the `role`: admin, checker, auditor, issuer, agent or provisioner")
	registerCompletion(command, "role", completeRole)
	command.Flags().StringArrayVar(&request.Scopes, "scope", nil, "a resource `pattern` to which the role is limited; repeatable")
	var maxTTL durationValue
	if command.Name() == "add" {
		command.Flags().Var(&maxTTL, "max-ttl", "how far ahead the end of an issuer's grants may be")
		command.Flags().StringVar(
			&request.NamePrefix,
			"name-prefix",
			"",
			"the scopes include the groups and action sets that start with this `text`",
		)
		command.Example = "  grantd role add svc:gateway checker\n  grantd role add svc:shop checker --scope 'shop/**'\n" +
			"  grantd role add svc:renewer issuer --scope 'db/orders/**' --max-ttl 12h"
	}
	bindOperands(command, "subject|group", "role")
	return newWriteCommand(command, &request.OperationId, func(ctx context.Context, c *client.Client) (*pb.WriteResult, error) {
		request.MaxTtl = maxTTL.toProto()
		return change(c, ctx, request)
	})
}

func newRoleListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List role bindings"}
	request := &pb.ListRolesRequest{}
	command.Flags().StringVar(&request.Subject, "subject", "", "only the roles of this `subject`")
	bindOperands(command)
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		response, err := s.client.ListRoles(ctx, request)
		if err != nil {
			return err
		}
		return s.printResult(response, func(t *table) {
			t.addRow("SUBJECT", "ROLE", "GROUP", "SCOPES")
			for _, binding := range response.GetBindings() {
				t.addRow(binding.GetSubject(), binding.GetRole(), binding.GetGroup(), formatScopes(binding.GetScopes()))
			}
			for _, binding := range response.GetDormantBindings() {
				t.addRow(binding.GetSubject(), binding.GetRole()+" (dormant)", "", formatScopes(binding.GetScopes()))
			}
		})
	})
}

func formatScopes(scopes []*pb.RoleScope) string {
	texts := make([]string, len(scopes))
	for index, scope := range scopes {
		if texts[index] = scope.GetResource(); scope.GetMaxTtl() != nil {
			texts[index] += " for " + scope.GetMaxTtl().AsDuration().String()
		}
		if scope.GetNamePrefix() != "" {
			texts[index] += " with names " + scope.GetNamePrefix() + "*"
		}
	}
	return strings.Join(texts, ", ")
}
