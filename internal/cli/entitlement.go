package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/duration"
)

func newEntitlementCommand() *cobra.Command {
	return newGroupCommand("entitlement", "Manage who may request which access",
		newEntitlementCreateCommand(), newEntitlementUpdateCommand(), newEntitlementRevokeCommand(), newEntitlementListCommand())
}

func newEntitlementCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create NAME ACTIONS RESOURCE",
		Short: "Let subjects or groups request access",
		Example: "  grantd entitlement create orders-db read,write 'db/orders/**' --requester-group engineers --approver-group dba\n" +
			"  grantd entitlement create prod login 'ssh/prod/**' --add-resource connect=db/orders --requester-stored-group sre " +
			"--approver user:bob\n" +
			"  grantd entitlement create emergency '*' 'db/**' --requester-group on-call --break-glass",
	}
	definition := &pb.Entitlement{Requesters: &pb.Principals{}, Approvers: &pb.Principals{}}
	request, flags := &pb.CreateEntitlementRequest{Entitlement: definition}, command.Flags()
	flags.StringVar(&definition.Name, "name", "", "the `name` by which it is requested")
	settings := addEntitlementSettingFlags(command, definition, 1)
	addActionSetsFlag(command, &definition.ActionSets)
	for _, list := range listPrincipalFlags(definition) {
		flags.StringArrayVar(list.names, list.flagName, nil, list.usage+"; repeatable")
	}
	addReasonFlag(command, &request.Reason)
	bindOperands(command, "name", "action|action-set", "resource")
	return newWriteCommand(command, &request.OperationId, func(ctx context.Context, c *client.Client) (*pb.WriteResult, error) {
		if definition.BreakGlass && !flags.Changed("approvals") {
			definition.RequiredApprovals = 0
		}
		if definition.RequiredApprovals > 0 && formatPrincipals(definition.Approvers) == "" {
			return nil, errors.New("give --approver or --approver-group, or else --approvals 0 or --break-glass")
		}
		if err := settings.applyTo(definition); err != nil {
			return nil, err
		}
		request.GrantsAtOnce = flags.Changed("approvals")
		return c.CreateEntitlement(ctx, request)
	})
}

// noRequirement is the value of a flag that removes a requirement.
const noRequirement = "none"

// entitlementSettings has the flags of create and update that need a conversion.
type entitlementSettings struct {
	maxTTL, approvalTimeout durationValue
	addedResources          []string
	// These are nil unless their flags are given.
	maxSignInAge  *time.Duration
	ticketPattern *string
	delegates     []string
}

// addEntitlementSettingFlags binds the flags that need no conversion to definition.
func addEntitlementSettingFlags(command *cobra.Command, definition *pb.Entitlement, defaultApprovals uint32) *entitlementSettings {
	settings, flags := &entitlementSettings{}, command.Flags()
	addActionsFlag(command, &definition.Actions, "comma-separated `actions`, or * for all; repeatable")
	flags.StringVar(&definition.Resource, "resource", "", resourcePatternUsage)
	flags.StringArrayVar(&settings.addedResources, "add-resource", nil, "`ACTIONS=RESOURCE` that the same request also covers; repeatable")
	flags.Uint32Var(&definition.RequiredApprovals, "approvals", defaultApprovals,
		"the `count` of approvals that a request needs; 0 grants it at once")
	flags.BoolVar(&definition.BreakGlass, "break-glass", false, "grant requests at once, and flag them in the audit log")
	flags.Var(&settings.maxTTL, "max-ttl", "the longest lifetime of a grant; 15m for a new entitlement")
	flags.Var(&settings.approvalTimeout, "approval-timeout", "how long a request waits for approvals; 1h for a new entitlement")
	flags.Func("max-sign-in-age", "a request needs a sign-in within this `duration`, or none", func(text string) (err error) {
		if settings.maxSignInAge = new(time.Duration); text != noRequirement {
			*settings.maxSignInAge, err = duration.Parse(text)
		}
		return err
	})
	flags.Func("ticket-pattern", "a justification must contain a match of this `regexp`, or none", func(text string) error {
		if settings.ticketPattern = new(""); text != noRequirement {
			settings.ticketPattern = &text
		}
		return nil
	})
	flags.StringArrayVar(&settings.delegates, "delegate", nil,
		"a `subject`, or a prefix and *, to which granted access may be delegated, or none; repeatable, and replaces the list")
	flags.StringVar(&definition.Description, "description", "", "`text` that requesters see")
	return settings
}

func (s *entitlementSettings) applyTo(definition *pb.Entitlement) error {
	definition.MaxTtl = cmp.Or(s.maxTTL.toProto(), definition.MaxTtl)
	definition.ApprovalTimeout = cmp.Or(s.approvalTimeout.toProto(), definition.ApprovalTimeout)
	if s.ticketPattern != nil {
		definition.TicketPattern = *s.ticketPattern
	}
	if slices.Equal(s.delegates, []string{noRequirement}) {
		definition.Delegates = nil
	} else if s.delegates != nil {
		definition.Delegates = s.delegates
	}
	if s.maxSignInAge != nil {
		definition.MaxSignInAge = (*durationValue)(s.maxSignInAge).toProto()
	}
	for _, text := range s.addedResources {
		actions, resource, hasSeparator := strings.Cut(text, "=")
		if !hasSeparator {
			return fmt.Errorf("--add-resource is %q, expected ACTIONS=RESOURCE such as read,write=db/orders", text)
		}
		part := &pb.ResourceAccess{Resource: resource}
		for action := range strings.SplitSeq(actions, ",") {
			part.Actions = append(part.Actions, strings.TrimSpace(action))
		}
		definition.AdditionalResources = append(definition.AdditionalResources, part)
	}
	return nil
}

// principalFlag names one of the lists of an entitlement's requesters and approvers.
type principalFlag struct {
	flagName, usage string
	names           *[]string
}

func listPrincipalFlags(definition *pb.Entitlement) []principalFlag {
	requesters, approvers := definition.Requesters, definition.Approvers
	return []principalFlag{
		{"requester", "a `subject` that may request it", &requesters.Subjects},
		{"requester-group", "a `group` of credentials whose members may request it", &requesters.Groups},
		{"requester-stored-group", "a stored `group` whose members may request it, and lose it when they leave", &requesters.StoredGroups},
		{"approver", "a `subject` that may approve", &approvers.Subjects},
		{"approver-group", "a `group` of credentials whose members may approve", &approvers.Groups},
		{"approver-stored-group", "a stored `group` whose members may approve", &approvers.StoredGroups},
	}
}

func newEntitlementRevokeCommand() *cobra.Command {
	command := &cobra.Command{Use: "revoke ENTITLEMENT", Short: "End an entitlement, its pending requests and its grants"}
	request := &pb.RevokeEntitlementRequest{}
	addEntitlementFlag(command, &request.Entitlement)
	addReasonFlag(command, &request.Reason)
	bindOperands(command, "entitlement")
	return newWriteCommand(command, &request.OperationId, func(ctx context.Context, c *client.Client) (*pb.WriteResult, error) {
		return c.RevokeEntitlement(ctx, request)
	})
}

func addEntitlementFlag(command *cobra.Command, reference *string) {
	command.Flags().StringVar(reference, "entitlement", "", "the entitlement's `name` or ID")
}

func newEntitlementListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the entitlements that the caller may request or approve, or all for an auditor"}
	isRequestable := command.Flags().Bool("requestable", false, "only those that the caller may request")
	isApprovable := command.Flags().Bool("approvable", false, "only those whose requests the caller may approve")
	subject := command.Flags().String("subject", "", "apply --requestable or --approvable to this `subject`; needs the auditor role")
	command.MarkFlagsMutuallyExclusive("requestable", "approvable")
	bindOperands(command)
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		request, all := &pb.ListEntitlementsRequest{Subject: *subject, PageSize: listPageSize}, &pb.ListEntitlementsResponse{}
		if *isRequestable {
			request.Scope = pb.ListEntitlementsRequest_REQUESTABLE
		} else if *isApprovable {
			request.Scope = pb.ListEntitlementsRequest_APPROVABLE
		}
		for hasMore := true; hasMore; hasMore = request.PageToken != "" {
			page, err := s.client.ListEntitlements(ctx, request)
			if err != nil {
				return err
			}
			all.Entitlements, request.PageToken = append(all.Entitlements, page.GetEntitlements()...), page.GetNextPageToken()
		}
		return s.printResult(all, func(t *table) {
			t.addRow("NAME", "ACTIONS", "RESOURCE", "MAX TTL", "REQUESTERS", "APPROVAL")
			for _, e := range all.Entitlements {
				t.addRow(e.GetName(), formatActions(e.GetActions(), e.GetActionSets()), e.GetResource(), e.GetMaxTtl().AsDuration().String(),
					formatPrincipals(e.GetRequesters()), formatApprovalRule(e))
				for _, part := range e.GetAdditionalResources() {
					t.addRow("", strings.Join(part.GetActions(), ","), part.GetResource(), "", "", "")
				}
			}
		})
	})
}

func formatPrincipals(principals *pb.Principals) string {
	names := slices.Clone(principals.GetSubjects())
	for _, group := range principals.GetGroups() {
		names = append(names, "group "+group)
	}
	for _, group := range principals.GetStoredGroups() {
		names = append(names, "stored group "+group)
	}
	return strings.Join(names, ", ")
}

func formatApprovalRule(e *pb.Entitlement) string {
	switch {
	case e.GetBreakGlass():
		return "break-glass"
	case e.GetRequiredApprovals() == 0:
		return "none"
	default:
		return fmt.Sprintf(
			"%d from %s within %s",
			e.GetRequiredApprovals(),
			formatPrincipals(e.GetApprovers()),
			e.GetApprovalTimeout().AsDuration(),
		)
	}
}

func (t *table) addEntitlementFields(e *pb.Entitlement) {
	t.addField("Entitlement ID", e.GetEntitlementId())
	t.addField("Name", e.GetName())
	t.addField("Description", e.GetDescription())
	t.addField("Ticket pattern", e.GetTicketPattern())
	t.addField("Delegates", strings.Join(e.GetDelegates(), ", "))
	if e.GetMaxSignInAge() != nil {
		t.addField("Max sign-in age", e.GetMaxSignInAge().AsDuration().String())
	}
	t.addField("Actions", formatActions(e.GetActions(), e.GetActionSets()))
	t.addField("Resource", e.GetResource())
	t.addAdditionalResourceFields(e.GetAdditionalResources())
	t.addField("Max TTL", e.GetMaxTtl().AsDuration().String())
	t.addField("Requesters", formatPrincipals(e.GetRequesters()))
	t.addField("Approval", formatApprovalRule(e))
	t.addField("Author", e.GetAuthor().GetSubject())
	t.addField("Author's credential ends", formatTimestamp(e.GetAuthor().GetCredentialExpiresAt()))
}

func (t *table) addAdditionalResourceFields(parts []*pb.ResourceAccess) {
	for _, part := range parts {
		t.addField("Also", strings.Join(part.GetActions(), ",")+" on "+part.GetResource())
	}
}
