package checkprocess

import (
	"context"
	"net"
	"net/rpc"
	"sync/atomic"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/wire"
)

const noisySubject, noisyRequestCount = "user:noisy", 10 * windowWeight

// backloggedService answers no request of noisySubject before isReleased is closed, and no barrier before isDrained is.
type backloggedService struct {
	isDrained, isReleased chan struct{}
	noisyCount            atomic.Int32
}

func (s *backloggedService) PassBarrier(bool, *struct{}) error {
	<-s.isDrained
	return nil
}

func (*backloggedService) CancelChecks(uint64, *struct{}) error { return nil }

func (s *backloggedService) DecideChecks(request *ForwardRequest, response *ForwardResponse) error {
	if request.Caller.value.GetSubject() == noisySubject {
		s.noisyCount.Add(1)
		<-s.isReleased
	}
	response.Results = []forwardedResult{{Decided: true}}
	return nil
}

func newBackendWithService(t *testing.T, service any) *Backend {
	t.Helper()
	server := rpc.NewServer()
	testutil.RequireNoError(t, server.RegisterName(serviceName, service))
	hostEnd, childEnd := net.Pipe()
	go server.ServeConn(hostEnd)
	backend := &Backend{host: rpc.NewClient(childEnd)}
	t.Cleanup(func() { _ = backend.host.Close() })
	return backend
}

// forwardChecks starts count requests, and returns a function that reports whether all have ended.
func forwardChecks(ctx context.Context, backend *Backend, subject string, count int) (hasEnded func() bool) {
	var endedCount atomic.Int32
	for range count {
		batch := &protocol.CheckBatch{Caller: &wire.Caller{Subject: subject}, Checks: make([]protocol.Check, 1)}
		batch.Wait.RequireReplica()
		backend.WaitForChecks(ctx, batch, func() { endedCount.Add(1) })
	}
	return func() bool { return int(endedCount.Load()) == count }
}

func TestForwardedChecksOfOneCallerQueueInTheCheckProcess(t *testing.T) {
	for name, test := range map[string]struct {
		isCanceled    bool
		expectedCount int32
	}{
		"all wait at the replica once its queue has drained": {false, noisyRequestCount},
		"canceled ones are never sent":                       {true, windowWeight},
	} {
		t.Run(name, func(t *testing.T) {
			service := &backloggedService{isDrained: make(chan struct{}), isReleased: make(chan struct{})}
			backend := newBackendWithService(t, service)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			hasEnded := forwardChecks(ctx, backend, noisySubject, noisyRequestCount)
			testutil.WaitUntil(t, time.Minute, "the window is full", func() bool { return service.noisyCount.Load() >= windowWeight })
			testutil.WaitUntil(t, time.Minute, "another caller has its answer", forwardChecks(t.Context(), backend, "user:quiet", 1))
			testutil.RequireEqual(t, "noisy requests ahead of the other caller's", service.noisyCount.Load(), windowWeight)

			if test.isCanceled {
				cancel()
			}
			close(service.isDrained)
			testutil.WaitUntil(t, time.Minute, "the requests are sent", func() bool { return service.noisyCount.Load() >= test.expectedCount })
			close(service.isReleased)
			testutil.WaitUntil(t, time.Minute, "the requests have ended", hasEnded)
			testutil.RequireEqual(t, "noisy requests sent", service.noisyCount.Load(), test.expectedCount)
			testutil.RequireEqual(t, "windows of idle callers", len(backend.windows.bySubject), 0)
		})
	}
}
