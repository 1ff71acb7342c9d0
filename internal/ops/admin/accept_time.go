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
	// A replica ignores an accepted time whose age it cannot bound, as just after an election, so the write is repeated.
	acceptTimeAttemptCount = 3
	// acceptTimeWriteTimeout keeps the SDK from repeating a time that is no longer the present.
	acceptTimeWriteTimeout   = 4 * time.Second
	acceptedTimeTimeout      = 2 * time.Second
	acceptedTimePollInterval = 100 * time.Millisecond
)

// AcceptTime confirms a step of the witnesses. It fails unless a node then has the time of request.
func (c *Cluster) AcceptTime(ctx context.Context, request *pb.AcceptTimeRequest) (result *pb.WriteResult, err error) {
	startedAt := time.Now()
	for range acceptTimeAttemptCount {
		presentTime := model.TimeFromProto(request.Time).Add(time.Since(startedAt))
		writeContext, cancel := context.WithTimeout(ctx, acceptTimeWriteTimeout)
		result, err = c.Client.AcceptTime(writeContext, &pb.AcceptTimeRequest{Time: presentTime.ToProto(), Reason: request.Reason})
		cancel()
		if err == nil {
			if err = c.waitForAcceptedTime(ctx, presentTime); err == nil {
				break
			}
		} else if !client.AsError(err).IsRetryable() {
			break
		}
	}
	return result, err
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
