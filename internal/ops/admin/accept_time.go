package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/evidence"
)

const (
	acceptedTimeTimeout      = 5 * time.Second
	acceptedTimePollInterval = 100 * time.Millisecond
)

// AcceptTime confirms a large step of the witnesses. It fails unless a node then has the time of request.
func (c *Cluster) AcceptTime(ctx context.Context, request *pb.AcceptTimeRequest) (*pb.WriteResult, error) {
	result, err := c.Client.AcceptTime(ctx, request)
	if err != nil && client.AsError(err).Reason == client.ReasonOutcomeUnknown {
		// Without a clock the write is slow enough to be hedged, and the SDK then replaces no refused operation ID.
		request.OperationId = ""
		result, err = c.Client.AcceptTime(ctx, request)
	}
	if err != nil {
		return nil, err
	}
	return result, c.waitForAcceptedTime(ctx, model.TimeFromProto(request.Time))
}

func (c *Cluster) waitForAcceptedTime(ctx context.Context, acceptedTime model.Time) error {
	ctx, cancel := context.WithTimeout(ctx, acceptedTimeTimeout)
	defer cancel()
	hasAcceptedTime := func(report StatusReport) bool {
		return evidence.GetAcceptedInterval(acceptedTime).Contains(model.TimeFromProto(report.Status.GetInterval().GetLatest()))
	}
	for !slices.ContainsFunc(c.CollectTargetStatuses(ctx), hasAcceptedTime) {
		if wait.Sleep(ctx, acceptedTimePollInterval) != nil {
			return fmt.Errorf("no node's time is near %s: fewer than three witnesses agree with it; see \"grantd doctor\"",
				acceptedTime.ToTime().Format(time.RFC3339))
		}
	}
	return nil
}
