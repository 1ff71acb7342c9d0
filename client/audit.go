package client

import (
	"context"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
)

// SetAuditRetention sets how much of the audit log the cluster keeps.
func (c *Client) SetAuditRetention(ctx context.Context, request *pb.SetAuditRetentionRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_SetAuditRetention{SetAuditRetention: request}})
}

var errPartialResponse = newError(ReasonRecovering, "the replica lacks audit records that another may have")

// isLocalGap reports whether another replica may have the records.
func isLocalGap(gap *pb.AuditGap) bool {
	cause := gap.GetCause()
	return cause == pb.AuditGap_FETCHING || cause == pb.AuditGap_CHECK_REPLICA || cause == pb.AuditGap_OVER_BUDGET
}

// QueryAudit returns one page of audit events, newest first. If a replica lacks records that
// another may have, it asks the others. The response's Gaps are what could not be searched.
func (c *Client) QueryAudit(ctx context.Context, request *pb.QueryAuditRequest) (*pb.QueryAuditResponse, error) {
	return invokeRead[pb.QueryAuditResponse](ctx, c, call{
		method: pb.AuditService_QueryAudit_FullMethodName, request: request, hedging: callHedging,
		isPartial: func(response any) bool {
			return slices.ContainsFunc(response.(*pb.QueryAuditResponse).GetGaps(), isLocalGap)
		},
	})
}

// ExportAudit returns one page of audit records, oldest first. It selects a replica as QueryAudit does.
func (c *Client) ExportAudit(ctx context.Context, request *pb.ExportAuditRequest) (*pb.ExportAuditResponse, error) {
	page, err := c.readAuditPage(ctx, request)
	if err != nil && AsError(err).Reason == apierror.CursorExpired {
		// Another voter can have a larger disk budget. With allow_gaps, a response says so and the others are asked.
		other, otherError := c.readAuditPage(ctx, &pb.ExportAuditRequest{StartSequence: request.GetStartSequence(), AllowGaps: true})
		if otherError == nil && other.GetFirstSequence() <= request.GetStartSequence() {
			return other, nil
		}
	}
	return page, err
}

func (c *Client) readAuditPage(ctx context.Context, request *pb.ExportAuditRequest) (*pb.ExportAuditResponse, error) {
	return invokeRead[pb.ExportAuditResponse](ctx, c, call{
		method: pb.AuditService_ExportAudit_FullMethodName, request: request, hedging: callHedging,
		isPartial: func(response any) bool {
			page := response.(*pb.ExportAuditResponse)
			mayHaveSkipped := request.GetStartSequence() == 0 || request.GetAllowGaps() && request.GetStartSequence() < page.GetFirstSequence()
			return mayHaveSkipped && isLocalGap(page.GetGap())
		},
	})
}
