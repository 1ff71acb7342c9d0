package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/evidence"
	"polaris.example/grantd/internal/state/migration"
)

const (
	// A replica ignores an accepted time whose age it cannot bound, as just after an election, so the write is repeated.
	acceptTimeAttemptCount = 3
	// acceptTimeWriteTimeout keeps the SDK from repeating a time that is no longer the present.
	acceptTimeWriteTimeout   = 4 * time.Second
	acceptedTimeTimeout      = 2 * time.Second
	acceptedTimePollInterval = 100 * time.Millisecond
)

var errStepUnconfirmed = errors.New(`machines that have resumed from memory snapshots show the same step ahead, and lack later revokes; ` +
	`if none has, run "grantd recover confirm-disks" first; otherwise see "The witnesses step together" in docs/runbook.md`)

// AcceptTime confirms a step of the witnesses. presentTime contains true time at the call. It writes
// nothing unless three witnesses agree with that, and fails unless a node then has their time.
func (c *Cluster) AcceptTime(ctx context.Context, presentTime model.Interval, reason string) (result *pb.WriteResult, err error) {
	reference := referenceClock{interval: presentTime, readAt: time.Now()}
	for range acceptTimeAttemptCount {
		var witnessClock referenceClock
		if witnessClock, err = selectWitnessClock(c.sampleWitnesses(ctx), reference); err != nil {
			return nil, err
		}
		// A handshake would delay the time by several round trips. The write reports any failure.
		status, _ := c.Client.GetStatus(ctx)
		request := witnessClock.comparison
		if status.GetClusterFormat() == uint32(migration.Format4) {
			request = &pb.AcceptTimeRequest{}
		}
		writeContext, cancel := context.WithTimeout(ctx, acceptTimeWriteTimeout)
		request.Time, request.Reason = getCenter(witnessClock.getInterval(time.Now())).ToProto(), reason
		result, err = c.Client.AcceptTime(writeContext, request)
		cancel()
		if err == nil {
			if err = c.waitForAcceptedTime(ctx, witnessClock); err == nil {
				break
			}
		} else if !client.AsError(err).IsRetryable() {
			break
		}
	}
	return result, err
}

func (c *Cluster) waitForAcceptedTime(ctx context.Context, witnessClock referenceClock) error {
	startedAt := time.Now()
	acceptedTime := getCenter(witnessClock.getInterval(startedAt))
	hasAcceptedTime := func(report StatusReport) bool {
		expected := evidence.GetAcceptedInterval(acceptedTime).Advance(-acceptedTimeTimeout, max(acceptedTimeTimeout, time.Since(startedAt)))
		interval, maxWidth := model.IntervalFromProto(report.Status.GetInterval()), report.Status.GetMaxClockUncertainty()
		// A wider interval still covers the step.
		return interval.Overlaps(expected) && (maxWidth == nil || interval.GetWidth() <= maxWidth.AsDuration())
	}
	for polledAt := startedAt; !slices.ContainsFunc(c.CollectClusterStatuses(ctx), hasAcceptedTime); polledAt = time.Now() {
		if polledAt.Sub(startedAt) >= acceptedTimeTimeout || wait.Sleep(ctx, acceptedTimePollInterval) != nil {
			return fmt.Errorf("no node has adopted the time %s; see \"grantd doctor\"", acceptedTime.ToTime().Format(time.RFC3339))
		}
	}
	return nil
}

func hasUnconfirmedStep(report StatusReport) bool {
	return report.Status.GetStepRecoverySubject() != ""
}

// ConfirmSteps confirms the disks at each voter that requires that before AcceptTime. A recovery
// certificate of another CA is valid at one voter, so it fails only if none accepts.
func (c *Cluster) ConfirmSteps(ctx context.Context) (isConfirmed bool, err error) {
	var failures []error
	for _, report := range c.CollectClusterStatuses(ctx) {
		if !hasUnconfirmedStep(report) {
			continue
		}
		err := sendConsent(ctx, c.Config, []Target{report.Target}, (*client.Client).ConfirmDisks)
		if err != nil {
			err = c.Files.UseTemporaryCredentials(report.Status.GetStepRecoverySubject(), func(credentials config.Credentials) error {
				return c.sendConsentWithCertificate(ctx, credentials, report.Target, (*client.Client).ConfirmDisks)
			})
		}
		if err != nil {
			err = fmt.Errorf("confirm the disks with a new certificate for %q: %w", report.Status.GetStepRecoverySubject(), err)
		}
		failures = append(failures, err)
	}
	if slices.Contains(failures, nil) {
		return true, nil
	}
	return false, errors.Join(failures...)
}
