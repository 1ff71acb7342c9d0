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

// forwardRequest calls DecideChecks within window, and passes on the deadline and the cancellation of ctx.
func forwardRequest(ctx context.Context, host *rpc.Client, window *sendWindow, request *ForwardRequest) (*ForwardResponse, error) {
	response := &ForwardResponse{}
	var call *rpc.Call
	window.sendWithinWindow(host, func() (weight int) {
		if errors.Is(ctx.Err(), context.Canceled) {
			return 0
		}
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
			request.Timeout = max(time.Until(deadline), time.Nanosecond)
		}
		call = host.Go(serviceName+".DecideChecks", request, response, make(chan *rpc.Call, 1))
		return request.getWeight()
	})
	if call == nil {
		return nil, ctx.Err()
	}
	select {
	case <-call.Done:
		return response, call.Error
	case <-ctx.Done():
	}
	for {
		window.sendWithinWindow(host, func() (weight int) {
			if len(call.Done) > 0 || !errors.Is(ctx.Err(), context.Canceled) {
				return 0
			}
			host.Go(serviceName+".CancelChecks", request.ID, &struct{}{}, make(chan *rpc.Call, 1)) // After an error, call fails too.
			return 1
		})
		select {
		case <-call.Done:
			return response, call.Error
		case <-time.After(cancelInterval):
		}
	}
}
