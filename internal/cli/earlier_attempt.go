package cli

import (
	"context"
	"strings"
	"time"

	"github.com/google/uuid"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/writekind"
)

// findEarlierAttempt returns the security event of the caller's write with operationID, or nil.
//
// A retry must send the same request as the first attempt. A command that derives its request from
// state that the first attempt has changed therefore takes those parts from the audit log.
func findEarlierAttempt(ctx context.Context, c *client.Client, operationID string) (*pb.AuditEvent, error) {
	id, _ := uuid.Parse(operationID)
	if id.Version() != 7 {
		return nil, nil // The ID is absent, or the cluster will refuse it.
	}
	caller, err := c.WhoAmI(ctx)
	if err != nil {
		return nil, err
	}
	start := time.Unix(id.Time().UnixTime()).Add(-model.RetryWindow)
	query := &pb.QueryAuditRequest{Subject: caller.GetSubject(), StartTime: timestamppb.New(start), SecurityOnly: true, PageSize: listPageSize}
	for hasMore := true; hasMore; hasMore = query.PageToken != "" {
		page, err := c.QueryAudit(ctx, query)
		if err != nil {
			return nil, err
		}
		for _, match := range page.GetMatches() {
			event := match.GetEvent()
			_, auditedID := writekind.GetRequest(event.GetWrite())
			if auditedID != nil && strings.EqualFold(*auditedID, operationID) && event.ErrorReason != client.ReasonOperationIDReused {
				return event, nil
			}
		}
		query.PageToken = page.GetNextPageToken()
	}
	return nil, nil
}
