package client

import (
	"context"

	pb "polaris.example/grantd/api/grantdv1"
)

// SetAuditRetention sets how much of the audit log the cluster keeps.
func (c *Client) SetAuditRetention(ctx context.Context, request *pb.SetAuditRetentionRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, pb.AuditService_SetAuditRetention_FullMethodName, request, &request.OperationId, callHedging)
}

// QueryAudit returns one page of audit events, newest first.
func (c *Client) QueryAudit(ctx context.Context, request *pb.QueryAuditRequest) (*pb.QueryAuditResponse, error) {
	return callEachOnce[pb.QueryAuditResponse](ctx, c, pb.AuditService_QueryAudit_FullMethodName, request)
}

// ExportAudit returns one page of audit records, oldest first.
func (c *Client) ExportAudit(ctx context.Context, request *pb.ExportAuditRequest) (*pb.ExportAuditResponse, error) {
	return callEachOnce[pb.ExportAuditResponse](ctx, c, pb.AuditService_ExportAudit_FullMethodName, request)
}
