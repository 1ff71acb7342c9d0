package cli

import (
	"context"
	"slices"

	"github.com/spf13/cobra"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
)

// writeMethod is a write of the SDK.
type writeMethod[Request any] func(*client.Client, context.Context, Request) (*pb.WriteResult, error)

// bindRequest returns the function that sends request, once the flags have filled it.
func bindRequest[Request any](method writeMethod[Request], request Request) func(context.Context, *client.Client) (*pb.WriteResult, error) {
	return func(ctx context.Context, c *client.Client) (*pb.WriteResult, error) { return method(c, ctx, request) }
}

func newStoredGroupCommand() *cobra.Command {
	removeAdmin := newGroupAdminCommand("remove-admin", "Remove an administrator of a group", (*client.Client).RemoveGroupAdmin)
	removeAdmin.Annotations = map[string]string{requiresMatchAnnotation: ""}
	return newGroupCommand("group", "Manage groups and their members",
		newGroupCreateCommand(), newGroupDeleteCommand(), newGroupListCommand(),
		newAddMemberCommand(), newRemoveMemberCommand(), newMembersCommand(),
		newGroupAdminCommand("add-admin", "Let a caller add and remove the members of a group", (*client.Client).AddGroupAdmin), removeAdmin,
	)
}

func addStoredGroupFlag(command *cobra.Command, group *string) {
	command.Flags().StringVar(group, "group", "", "the `name` of the group")
}

func addMemberFlags(command *cobra.Command, group, subject, memberGroup *string) {
	addStoredGroupFlag(command, group)
	command.Flags().StringVar(subject, "subject", "", "the `subject` that is the member")
	command.Flags().StringVar(memberGroup, "member-group", "", "the `name` of a group that is the member, in place of a subject")
}

func newGroupCreateCommand() *cobra.Command {
	command := &cobra.Command{Use: "create GROUP", Short: "Create an empty group", Example: "  grantd group create sre --admin user:alice"}
	request, flags := &pb.CreateGroupRequest{Admins: &pb.Principals{}}, command.Flags()
	addStoredGroupFlag(command, &request.Group)
	flags.StringVar(&request.Description, "description", "", "`text` that describes the group")
	flags.StringArrayVar(&request.Admins.Subjects, "admin", nil, "a `subject` that may add and remove members; repeatable")
	flags.StringArrayVar(&request.Admins.Groups, "admin-credential-group", nil, "a `group` that the credentials of such callers name")
	addReasonFlag(command, &request.Reason)
	bindOperands(command, "group")
	return newWriteCommand(command, &request.OperationId, bindRequest((*client.Client).CreateGroup, request))
}

func newGroupDeleteCommand() *cobra.Command {
	command := &cobra.Command{Use: "delete GROUP", Short: "End a group's grants and memberships; only apply can use its name again"}
	request := &pb.DeleteGroupRequest{}
	addStoredGroupFlag(command, &request.Group)
	addReasonFlag(command, &request.Reason)
	bindOperands(command, "group")
	return newWriteCommand(command, &request.OperationId, func(ctx context.Context, c *client.Client) (*pb.WriteResult, error) {
		result, err := c.DeleteGroup(ctx, request)
		if err == nil {
			reportEntitlementsOfGroup(ctx, command, c, request.Group)
		}
		return result, err
	})
}

// reportEntitlementsOfGroup names the entitlements that have lost requesters or approvers with a deleted group.
func reportEntitlementsOfGroup(ctx context.Context, command *cobra.Command, c *client.Client, group string) {
	for query, hasMore := (&pb.ListEntitlementsRequest{PageSize: listPageSize}), true; hasMore; hasMore = query.PageToken != "" {
		page, err := c.ListEntitlements(ctx, query)
		if err != nil {
			command.PrintErrln("grantd: warning: cannot list the entitlements that name the group:", escapeText(err.Error()))
			return
		}
		for _, e := range page.GetEntitlements() {
			if slices.Contains(slices.Concat(e.GetRequesters().GetStoredGroups(), e.GetApprovers().GetStoredGroups()), group) {
				command.PrintErrf("grantd: warning: entitlement %q names the deleted group; replace it with `grantd entitlement update`\n", e.GetName())
			}
		}
		query.PageToken = page.GetNextPageToken()
	}
}

func newGroupAdminCommand(name, summary string, method writeMethod[*pb.GroupAdminRequest]) *cobra.Command {
	command := &cobra.Command{Use: name + " GROUP (SUBJECT | --credential-group NAME)", Short: summary}
	request := &pb.GroupAdminRequest{}
	addStoredGroupFlag(command, &request.Group)
	command.Flags().StringVar(&request.Subject, "subject", "", "the administrator's `subject`")
	command.Flags().StringVar(&request.CredentialGroup, "credential-group", "", "a `group` that credentials name, in place of a subject")
	addReasonFlag(command, &request.Reason)
	bindOperands(command, "group", "subject|credential-group")
	return newWriteCommand(command, &request.OperationId, bindRequest(method, request))
}

func newAddMemberCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "add-member GROUP (SUBJECT | --member-group NAME) (--ttl DURATION | --expires-at TIME)",
		Short:   "Put a subject or a group into a group for a limited time",
		Example: "  grantd group add-member on-call user:bob --ttl 12h\n  grantd group add-member engineers --member-group sre --ttl 365d",
	}
	request, notBefore := &pb.AddMemberRequest{}, &timeValue{}
	addMemberFlags(command, &request.Group, &request.Subject, &request.MemberGroup)
	end := addEndFlags(command)
	command.Flags().Var(notBefore, "not-before", "start of the validity, in RFC 3339; default now")
	addReasonFlag(command, &request.Reason)
	bindOperands(command, "group", "subject|member-group")
	return newWriteCommand(command, &request.OperationId, func(ctx context.Context, c *client.Client) (*pb.WriteResult, error) {
		request.Ttl = end.ttl.toProto()
		request.ExpiresAt = end.expiresAt.timestamp
		request.NotBefore = notBefore.timestamp
		result, err := c.AddMember(ctx, request)
		if err == nil {
			reportLongerMemberships(ctx, command, c, result.GetMembership())
		}
		return result, err
	})
}

// reportLongerMemberships names the memberships that keep a member in its group after added has ended.
func reportLongerMemberships(ctx context.Context, command *cobra.Command, c *client.Client, added *pb.Membership) {
	filter := &pb.ListMembershipsRequest{Group: added.GetGroup(), Subject: added.GetSubject(), MemberGroup: added.GetMemberGroup()}
	for other, err := range c.ListAllMemberships(ctx, filter) {
		if err != nil {
			command.PrintErrln("grantd: warning: cannot list the member's other memberships:", escapeText(err.Error()))
			return
		}
		if other.GetExpiresAt().AsTime().After(added.GetExpiresAt().AsTime()) {
			command.PrintErrf(
				"grantd: warning: the member also has membership %s until %s; to shorten that, run `grantd group remove-member` first\n",
				other.GetMembershipId(),
				formatTimestamp(other.GetExpiresAt()),
			)
		}
	}
}

func newRemoveMemberCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove-member GROUP (SUBJECT | --member-group NAME)",
		Short: "End a member's direct memberships of a group, and everything delegated through them",
	}
	request := &pb.RemoveMemberRequest{}
	addMemberFlags(command, &request.Group, &request.Subject, &request.MemberGroup)
	addReasonFlag(command, &request.Reason)
	bindOperands(command, "group", "subject|member-group")
	return newWriteCommand(command, &request.OperationId, bindRequest((*client.Client).RemoveMember, request))
}

func newGroupListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List groups and their administrators"}
	request := &pb.ListGroupsRequest{PageSize: listPageSize}
	addStoredGroupFlag(command, &request.Group)
	command.Flags().StringVar(&request.Administrator, "admin", "", "only groups that this `subject` administers; anyone may give its own")
	bindOperands(command)
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		addHeader := func(t *table) { t.addRow("GROUP", "ADMINISTRATORS", "DESCRIPTION") }
		return printItems(s.printer, "groups", s.client.ListAllGroups(ctx, request), addHeader, func(t *table, group *pb.Group) {
			t.addRow(group.GetName(), formatPrincipals(group.GetAdmins()), group.GetDescription())
		})
	})
}

func newMembersCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "members (GROUP | --subject SUBJECT | --member-group NAME | --added-by SUBJECT)",
		Short: "List the direct memberships of a group or of a member",
	}
	request := &pb.ListMembershipsRequest{PageSize: listPageSize}
	addMemberFlags(command, &request.Group, &request.Subject, &request.MemberGroup)
	command.Flags().BoolVar(&request.IncludeInactive, "include-inactive", false, "also list ended memberships that are still retained")
	command.Flags().BoolVar(&request.IncludeInherited, "include-inherited", false, "also list the memberships of the groups above the member")
	command.Flags().StringVar(&request.MemberContains, "search", "", "only members whose name contains this `text`, in any letter case")
	command.Flags().StringVar(&request.Issuer, "added-by", "", "the `subject` whose additions to list, in all groups")
	bindOperands(command, "group|subject|member-group|added-by")
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		addHeader := func(t *table) { t.addRow("MEMBERSHIP ID", "GROUP", "MEMBER", "EXPIRES AT", "REMOVED") }
		return printItems(s.printer, "memberships", s.client.ListAllMemberships(ctx, request), addHeader, func(t *table, m *pb.Membership) {
			t.addRow(m.GetMembershipId(), m.GetGroup(), formatGrantee(m.GetSubject(), m.GetMemberGroup()),
				formatTimestamp(m.GetExpiresAt()), formatBool(m.GetRevokedIndex() != 0))
		})
	})
}

func (t *table) addMembershipFields(m *pb.Membership) {
	t.addField("Membership ID", m.GetMembershipId())
	t.addField("Group", m.GetGroup())
	t.addField("Member", formatGrantee(m.GetSubject(), m.GetMemberGroup()))
	t.addField("Not before", formatTimestamp(m.GetNotBefore()))
	t.addField("Expires at", formatTimestamp(m.GetExpiresAt()))
	t.addField("Issuer", m.GetIssuer())
	t.addField("Reason", m.GetReason())
}
