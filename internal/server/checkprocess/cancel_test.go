package checkprocess

import (
	"context"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/wire"
)

// blockingService fails the checks of each request once its context has ended, with the context's error as the message.
type blockingService struct {
	hostService
	startDelay time.Duration
	hasArrived chan struct{}
}

func (s blockingService) DecideChecks(request *ForwardRequest, response *ForwardResponse) error {
	close(s.hasArrived)
	time.Sleep(s.startDelay)
	ctx, finish := s.requests.startRequest(s.ctx, request)
	defer finish()
	<-ctx.Done()
	batch := request.newBatch()
	batch.Fail(apierror.New(apierror.Unreachable, "%v", ctx.Err()))
	response.Results = listResults(batch)
	return nil
}

func TestForwardedCheckEndsWithItsContext(t *testing.T) {
	for name, test := range map[string]struct {
		startDelay, timeout time.Duration
		expected            error
	}{
		"canceled":                  {0, time.Hour, context.Canceled},
		"canceled before its start": {50 * time.Millisecond, time.Hour, context.Canceled},
		"deadline":                  {0, time.Millisecond, context.DeadlineExceeded},
	} {
		t.Run(name, func(t *testing.T) {
			requests := &runningRequests{}
			service := blockingService{hostService{ctx: t.Context(), requests: requests}, test.startDelay, make(chan struct{})}
			backend := newBackendWithService(t, service)

			ctx, cancel := context.WithTimeout(t.Context(), test.timeout)
			defer cancel()
			batch := &protocol.CheckBatch{Caller: &wire.Caller{Subject: "user:a"}, Checks: make([]protocol.Check, 1)}
			resumed := make(chan struct{}, 1)
			batch.Wait.RequireReplica()
			backend.WaitForChecks(ctx, batch, func() { resumed <- struct{}{} })
			if test.timeout == time.Hour {
				<-service.hasArrived
				cancel()
			}
			testutil.WaitUntil(t, time.Minute, "the request has ended", func() bool { return len(resumed) > 0 })
			<-resumed
			testutil.RequireEqual(t, "error of the replica's context", batch.Checks[0].Err.Message, test.expected.Error())
			for id := range requests.cancels.Range {
				t.Errorf("request %v is still registered", id)
			}
		})
	}
}
