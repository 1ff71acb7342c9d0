package checkprocess

import (
	"context"
	"errors"
	"net/rpc"
	"sync"
	"time"
)

// cancelInterval is how often a child repeats a cancellation, which can reach the replica before its request has started.
const cancelInterval = 100 * time.Millisecond

// runningRequests has the forwarded requests of one child that the replica is deciding.
type runningRequests struct {
	// cancels maps a ForwardRequest.ID to a context.CancelFunc.
	cancels sync.Map
}

// startRequest returns a context that ends with the request's timeout or its cancellation.
func (r *runningRequests) startRequest(parent context.Context, request *ForwardRequest) (ctx context.Context, finish func()) {
	var cancel context.CancelFunc
	if request.Timeout > 0 {
		ctx, cancel = context.WithTimeout(parent, request.Timeout)
	} else {
		ctx, cancel = context.WithCancel(parent)
	}
	r.cancels.Store(request.ID, cancel)
	return ctx, func() {
		r.cancels.Delete(request.ID)
		cancel()
	}
}

// CancelChecks ends the work on a request whose client has gone. It ignores an unknown id.
func (s hostService) CancelChecks(id uint64, _ *struct{}) error {
	if cancel, isRunning := s.requests.cancels.Load(id); isRunning {
		cancel.(context.CancelFunc)()
	}
	return nil
}

// forwardRequest calls DecideChecks, and passes on the deadline and the cancellation of ctx.
func forwardRequest(ctx context.Context, host *rpc.Client, request *ForwardRequest) (*ForwardResponse, error) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		request.Timeout = max(time.Until(deadline), time.Nanosecond)
	}
	response := &ForwardResponse{}
	call := host.Go(serviceName+".DecideChecks", request, response, make(chan *rpc.Call, 1))
	select {
	case <-call.Done:
		return response, call.Error
	case <-ctx.Done():
	}
	for {
		if errors.Is(ctx.Err(), context.Canceled) {
			_ = host.Call(serviceName+".CancelChecks", request.ID, &struct{}{}) // After an error, call fails too.
		}
		select {
		case <-call.Done:
			return response, call.Error
		case <-time.After(cancelInterval):
		}
	}
}
