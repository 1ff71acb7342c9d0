package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
)

// newWriteCommand makes command run one write, whose operation_id field is operationID.
func newWriteCommand(
	command *cobra.Command,
	operationID *string,
	write func(context.Context, *client.Client) (*pb.WriteResult, error),
) *cobra.Command {
	return newSessionWriteCommand(command, operationID, func(ctx context.Context, s *session) (*pb.WriteResult, error) {
		return write(ctx, s.client)
	})
}

// newSessionWriteCommand is newWriteCommand for a write that needs the directory.
func newSessionWriteCommand(command *cobra.Command, operationID *string,
	write func(context.Context, *session) (*pb.WriteResult, error),
) *cobra.Command {
	addOperationIDFlag(command, operationID)
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		result, err := write(ctx, s)
		if err != nil {
			return addRetryHint(err, *operationID)
		}
		err = s.printResult(result, func(t *table) {
			t.addField("Result", result.GetRemoval().GetDescription())
			switch {
			case result.GetRequest() != nil:
				t.addRequestFields(result.GetRequest())
			case result.GetEntitlement() != nil:
				t.addEntitlementFields(result.GetEntitlement())
			case result.GetGrant() != nil:
				t.addGrantFields(result.GetGrant())
			case result.GetDenyRule() != nil:
				t.addDenyRuleFields(result.GetDenyRule())
			case result.GetMembership() != nil:
				t.addMembershipFields(result.GetMembership())
			default:
				t.addField("Applied at index", formatIndex(result.GetIndex()))
			}
			t.addField("Operation ID", *operationID)
		})
		if removal := result.GetRemoval(); err == nil && removal != nil && !removal.GetMatched() {
			return cmp.Or(reportNoMatch(command, removal), requireKnownSubject(ctx, command, s.client))
		} else if len(removal.GetRemainingPath()) > 0 {
			command.PrintErrln("grantd: warning:", escapeText(removal.GetDescription()))
		}
		return err
	})
}

// requiresMatchAnnotation marks a removal that fails if it matches nothing. Other removals
// succeed then, because a grant that expires first must not stop a script that ends access.
const requiresMatchAnnotation = "requires-match"

func reportNoMatch(command *cobra.Command, removal *pb.Removal) error {
	command.PrintErrln("grantd: warning:", escapeText(removal.GetDescription()))
	if _, requiresMatch := command.Annotations[requiresMatchAnnotation]; requiresMatch {
		return exitError(exitRefused)
	}
	return nil
}

func addOperationIDFlag(command *cobra.Command, operationID *string) {
	command.Flags().StringVar(operationID, "operation-id", "", "`UUIDv7` of the write, to retry it safely; default a new one")
}

func addRetryHint(err error, operationID string) error {
	if client.AsError(err).Reason == client.ReasonOutcomeUnknown {
		return fmt.Errorf("%w\nRepeat the command with --operation-id %s", err, operationID)
	}
	return err
}

func addReasonFlag(command *cobra.Command, reason *string) {
	command.Flags().StringVar(reason, "reason", "", "`text` to record with the write")
}

const resourcePatternUsage = "an exact `path`, a/*/c for any one segment, a/b/** for a subtree, or ** for everything"

// grantFlags are the flags that grant and delegate share.
type grantFlags struct {
	operationID, subject, group, resource, condition, reason string
	actions, actionSets                                      []string
	*endFlags
	notBefore       timeValue
	delegationDepth uint32
}

func addGrantFlags(command *cobra.Command) *grantFlags {
	f, flags := &grantFlags{}, command.Flags()
	flags.StringVar(&f.subject, "subject", "", "the `subject` that receives the grant")
	flags.StringVar(&f.group, "group", "", "the `name` of a group that receives the grant, or * for everyone, in place of SUBJECT")
	flags.StringVar(&f.condition, "condition", "", "the `name` of a condition that must hold for the grant and its delegations")
	addActionSetsFlag(command, &f.actionSets)
	addActionsFlag(command, &f.actions, "comma-separated `actions`, or * for all; repeatable")
	flags.StringVar(&f.resource, "resource", "", resourcePatternUsage)
	f.endFlags = addEndFlags(command)
	flags.Var(&f.notBefore, "not-before", "start of the validity, in RFC 3339; default now")
	flags.Uint32Var(&f.delegationDepth, "delegation-depth", 0, "how many further `levels` the grant may be passed on")
	addReasonFlag(command, &f.reason)
	registerCompletion(command, "ttl", cobra.FixedCompletions([]string{"15m", "1h", "12h", "7d"}, cobra.ShellCompDirectiveNoFileComp))
	return f
}

func newGrantCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "grant SUBJECT ACTIONS RESOURCE (--ttl DURATION | --expires-at TIME)",
		Short: "Issue a root grant",
		Example: "  grantd grant user:alice read,write 'reports/**' --ttl 15m --delegation-depth 1\n" +
			"  grantd grant --group sre --action-set viewer 'pods/*/logs' --ttl 30d",
	}
	f := addGrantFlags(command)
	bindOperands(command, "subject|group", "action|action-set", "resource")
	return newWriteCommand(command, &f.operationID, func(ctx context.Context, c *client.Client) (*pb.WriteResult, error) {
		if f.ttl == 0 && f.expiresAt.timestamp == nil {
			return nil, errors.New("every grant expires: give --ttl or --expires-at")
		}
		request := &pb.GrantRequest{
			OperationId: f.operationID, Subject: f.subject, Resource: f.resource, Actions: f.actions, Reason: f.reason,
			Ttl: f.ttl.toProto(), ExpiresAt: f.expiresAt.timestamp, NotBefore: f.notBefore.timestamp, DelegationDepth: f.delegationDepth,
			Group: f.group, ActionSets: f.actionSets, Condition: f.condition,
		}
		defer func() { f.operationID = request.GetOperationId() }()
		return c.Grant(ctx, request)
	})
}

func newDelegateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "delegate PARENT_GRANT_ID SUBJECT ACTIONS RESOURCE",
		Short:   "Pass on a subset of a grant that the caller holds",
		Long:    "Pass on a subset of a grant that the caller holds. Without --ttl or --expires-at it ends with its parent.",
		Example: "  grantd delegate $GRANT_ID user:bob read reports/q1 --cert-file alice.crt --key-file alice.key",
	}
	parent := command.Flags().String("parent", "", "the `ID` of the grant to delegate from")
	f := addGrantFlags(command)
	bindOperands(command, "parent", "subject|group", "action|action-set", "resource")
	return newWriteCommand(command, &f.operationID, func(ctx context.Context, c *client.Client) (*pb.WriteResult, error) {
		request := &pb.DelegateRequest{
			OperationId: f.operationID, Subject: f.subject, Resource: f.resource, Actions: f.actions, Reason: f.reason,
			Ttl: f.ttl.toProto(), ExpiresAt: f.expiresAt.timestamp, NotBefore: f.notBefore.timestamp, DelegationDepth: f.delegationDepth,
			Group: f.group, ActionSets: f.actionSets, Condition: f.condition,
			ParentGrantId: *parent,
		}
		defer func() { f.operationID = request.GetOperationId() }()
		return c.Delegate(ctx, request)
	})
}

// endFlags are --ttl and --expires-at, of which a command needs one.
type endFlags struct {
	ttl       durationValue
	expiresAt timeValue
}

func addEndFlags(command *cobra.Command) *endFlags {
	f := &endFlags{}
	command.Flags().Var(&f.ttl, "ttl", "lifetime, such as 15m or 7d")
	command.Flags().Var(&f.expiresAt, "expires-at", "end of the validity, in RFC 3339")
	return f
}

func newRenewCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "renew (GRANT_ID | MEMBERSHIP_ID) (--ttl DURATION | --expires-at TIME)",
		Short: "Extend a grant or a membership that has not ended",
		Long:  "Extend a grant or a membership that has not ended. It keeps its ID. --ttl counts from now.",
	}
	request := &pb.RenewRequest{}
	id, end := command.Flags().String("id", "", "the `ID` of the grant or the membership"), addEndFlags(command)
	addReasonFlag(command, &request.Reason)
	bindOperands(command, "id")
	return newWriteCommand(command, &request.OperationId, func(ctx context.Context, c *client.Client) (*pb.WriteResult, error) {
		request.GrantId = *id
		request.Ttl = end.ttl.toProto()
		request.ExpiresAt = end.expiresAt.timestamp
		if strings.HasPrefix(strings.ToLower(*id), "m_") {
			request.GrantId, request.MembershipId = "", *id
		}
		return c.Renew(ctx, request)
	})
}

func newRevokeCommand() *cobra.Command {
	command := &cobra.Command{Use: "revoke GRANT_ID", Short: "Revoke a grant and everything delegated from it"}
	request := &pb.RevokeRequest{}
	command.Flags().StringVar(&request.GrantId, "grant-id", "", "the `ID` of the grant")
	addReasonFlag(command, &request.Reason)
	bindOperands(command, "grant-id")
	return newWriteCommand(command, &request.OperationId, func(ctx context.Context, c *client.Client) (*pb.WriteResult, error) {
		return c.Revoke(ctx, request)
	})
}

func newRevokeSubjectCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke-subject SUBJECT",
		Short: "Revoke all of a subject's grants and memberships, and everything delegated from them",
	}
	request := &pb.RevokeSubjectRequest{}
	command.Flags().StringVar(&request.Subject, "subject", "", "the `subject` that loses its grants")
	addUnknownSubjectFlag(command)
	addReasonFlag(command, &request.Reason)
	bindOperands(command, "subject")
	return newWriteCommand(command, &request.OperationId, func(ctx context.Context, c *client.Client) (*pb.WriteResult, error) {
		return c.RevokeSubject(ctx, request)
	})
}

func newOperationIDCommand() *cobra.Command {
	return &cobra.Command{
		Use:               "operation-id",
		Short:             "Print a new operation ID",
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, _ []string) error {
			_, err := fmt.Fprintln(command.OutOrStdout(), client.NewOperationID())
			return err
		},
	}
}
