package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
)

func newRequestCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "request ENTITLEMENT JUSTIFICATION",
		Short: "Request access under an entitlement",
		Long: "Request access under an entitlement. Without --action, --resource and --ttl it asks for all that the entitlement allows.\n" +
			"With --wait the exit status is 0 once checks allow, and 1 if the request ends without access.",
		Example: "  grantd request orders-db 'incident 4711' --action read --ttl 10m --wait",
	}
	request, flags := &pb.RequestAccessRequest{}, command.Flags()
	var ttl durationValue
	addEntitlementFlag(command, &request.Entitlement)
	flags.StringVar(&request.Justification, "justification", "", "`text` for the approvers and the audit log")
	addActionsFlag(command, &request.Actions, "comma-separated `actions`; repeatable")
	flags.StringVar(&request.Resource, "resource", "", "a path or `pattern` within the entitlement's")
	flags.Var(&ttl, "ttl", "lifetime of the grant, from the last approval")
	addWaitFlag(command)
	addOperationIDFlag(command, &request.OperationId)
	bindOperands(command, "entitlement", "justification")
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		request.Ttl = ttl.toProto()
		result, err := s.client.RequestAccess(ctx, request)
		if err != nil {
			return addRetryHint(err, request.OperationId)
		}
		return s.reportRequest(ctx, command, result, request.OperationId)
	})
}

func addWaitFlag(command *cobra.Command) {
	command.Flags().Bool("wait", false, "block until the access works or the request ends")
}

// reportRequest prints a new request, after its decision if command has --wait.
func (s *session) reportRequest(ctx context.Context, command *cobra.Command, result *pb.WriteResult, operationID string) error {
	if shouldWait, _ := command.Flags().GetBool("wait"); shouldWait {
		return s.waitForAccess(ctx, command, result.GetRequest().GetRequestId())
	}
	return s.printResult(result, func(t *table) {
		t.addRequestFields(result.GetRequest())
		t.addField("Operation ID", operationID)
	})
}

// waitForAccess prints the request once it is decided. An interrupt leaves it pending.
func (s *session) waitForAccess(ctx context.Context, command *cobra.Command, requestID string) error {
	command.PrintErrf("Waiting for request %s\n", escapeText(requestID))
	decided, err := s.client.WaitForDecision(ctx, requestID)
	if err == nil {
		err = s.printResult(&pb.GetRequestResponse{Request: decided}, func(t *table) { t.addRequestFields(decided) })
	}
	if err == nil && decided.GetState() != pb.AccessRequest_ACTIVE {
		return exitError(exitRefused)
	}
	return err
}

func newRequestsCommand() *cobra.Command {
	return newGroupCommand("requests", "List, show, extend and repeat access requests",
		newRequestsListCommand(), newRequestsGetCommand(), newRequestsExtendCommand(), newRequestsRepeatCommand())
}

func addRequestIDFlag(command *cobra.Command, requestID *string) {
	command.Flags().StringVar(requestID, "request-id", "", "the `ID` of the request")
	bindOperands(command, "request-id")
}

func newRequestsGetCommand() *cobra.Command {
	command := &cobra.Command{Use: "get REQUEST_ID", Short: "Show one access request"}
	request := &pb.GetRequestRequest{}
	addRequestIDFlag(command, &request.RequestId)
	shouldWait := command.Flags().Bool("wait", false, "block while it is pending, and exit with 1 unless it is then active")
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		if *shouldWait {
			return s.waitForAccess(ctx, command, request.RequestId)
		}
		response, err := s.client.GetRequest(ctx, request)
		if err != nil {
			return err
		}
		return s.printResult(response, func(t *table) { t.addRequestFields(response.GetRequest()) })
	})
}

func newRequestsListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the caller's recent access requests"}
	isApprovable := command.Flags().Bool("approvable", false, "list the pending requests that the caller may approve")
	isAll := command.Flags().Bool("all", false, "list everyone's requests; needs the auditor role")
	subject := command.Flags().String("subject", "", "list for this `subject` in place of the caller; needs the auditor role")
	command.MarkFlagsMutuallyExclusive("approvable", "all")
	bindOperands(command)
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		request, all := &pb.ListRequestsRequest{Subject: *subject, PageSize: listPageSize}, &pb.ListRequestsResponse{}
		if *isApprovable {
			request.Scope = pb.ListRequestsRequest_APPROVABLE
		} else if *isAll {
			request.Scope = pb.ListRequestsRequest_ALL
		}
		for hasMore := true; hasMore; hasMore = request.PageToken != "" {
			page, err := s.client.ListRequests(ctx, request)
			if err != nil {
				return err
			}
			all.Requests, request.PageToken = append(all.Requests, page.GetRequests()...), page.GetNextPageToken()
		}
		return s.printResult(all, func(t *table) {
			t.addRow("REQUEST ID", "STATE", "REQUESTER", "ENTITLEMENT", "ACTIONS", "RESOURCE", "TTL", "JUSTIFICATION")
			for _, r := range all.Requests {
				t.addRow(r.GetRequestId(), r.GetState().String(), r.GetRequester(), r.GetEntitlementName(),
					strings.Join(r.GetActions(), ","), r.GetResource(), r.GetTtl().AsDuration().String(), r.GetJustification())
				for _, part := range r.GetAdditionalResources() {
					t.addRow("", "", "", "", strings.Join(part.GetActions(), ","), part.GetResource(), "", "")
				}
			}
		})
	})
}

func newApproveCommand() *cobra.Command {
	return newReviewCommand("approve", "Approve another subject's access request", (*client.Client).ApproveRequest)
}

func newDenyCommand() *cobra.Command {
	return newReviewCommand("deny", "Deny a pending access request", (*client.Client).DenyRequest)
}

func newCancelCommand() *cobra.Command {
	command := newReviewCommand("cancel", "Withdraw a pending access request, or release its grant early", (*client.Client).CancelRequest)
	command.Aliases = []string{"release"}
	return command
}

func newReviewCommand(
	name, summary string,
	review func(*client.Client, context.Context, *pb.ReviewRequest) (*pb.WriteResult, error),
) *cobra.Command {
	command := &cobra.Command{Use: name + " REQUEST_ID", Short: summary}
	request := &pb.ReviewRequest{}
	addRequestIDFlag(command, &request.RequestId)
	addReasonFlag(command, &request.Reason)
	return newWriteCommand(command, &request.OperationId, func(ctx context.Context, c *client.Client) (*pb.WriteResult, error) {
		return review(c, ctx, request)
	})
}

func formatReview(review *pb.Review) string {
	if review.GetReason() == "" {
		return review.GetSubject()
	}
	return review.GetSubject() + ": " + review.GetReason()
}

func (t *table) addRequestFields(r *pb.AccessRequest) {
	t.addField("Request ID", r.GetRequestId())
	t.addField("State", r.GetState().String())
	t.addField("Requester", r.GetRequester())
	t.addField("Entitlement", r.GetEntitlementName())
	t.addField("Actions", strings.Join(r.GetActions(), ","))
	t.addField("Resource", r.GetResource())
	t.addAdditionalResourceFields(r.GetAdditionalResources())
	t.addField("Through group", r.GetStoredGroup())
	t.addField("Extends", r.GetExtendedRequestId())
	t.addField("Extended by", r.GetExtensionRequestId())
	t.addField("TTL", r.GetTtl().AsDuration().String())
	if end := r.GetMembershipExpiresAt(); end != nil {
		t.addField("Membership ends", formatTimestamp(end))
	}
	t.addField("Justification", r.GetJustification())
	if r.GetBreakGlass() {
		t.addField("Break-glass", formatBool(true))
	}
	if r.GetRequiredApprovals() > 0 {
		t.addField("Approvals", fmt.Sprintf("%d of %d", len(r.GetApprovals()), r.GetRequiredApprovals()))
	}
	for _, approval := range r.GetApprovals() {
		t.addField("Approved by", formatReview(approval))
	}
	t.addField("Closed by", formatReview(r.GetClosure()))
	if r.GetState() == pb.AccessRequest_PENDING {
		t.addField("Approval deadline", formatTimestamp(r.GetApprovalDeadline()))
	}
	t.addField("Notified at", formatTimestamp(r.GetNotifiedAt()))
	t.addField("Grant ID", r.GetGrantId())
	t.addField("Expires at", formatTimestamp(r.GetExpiresAt()))
}
