package bench

import (
	"context"
	"sync"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/dev/apiclient"
	"polaris.example/grantd/internal/model/apierror"
)

var errQueueTimeout = apierror.New(apierror.Unreachable, "the check got no connection or stream within %s", checkTimeout)

// callQueue sends unary checks to one server, in the order of their arrival. Beyond the concurrency that the
// transport allows they wait here. grpc-go and net/http would queue them in the same way, but with a goroutine for each.
type callQueue struct {
	transport    apiclient.Transport
	maxCallCount int

	mutex sync.Mutex
	// queued is empty unless callCount is maxCallCount.
	queued    []queuedCall
	callCount int
}

type queuedCall struct {
	queuedCheck
	deadline time.Time
}

func (q *callQueue) CheckAsync(query client.Query, done func(client.Decision, error)) {
	call := queuedCall{queuedCheck{query, done}, time.Now().Add(checkTimeout)}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.callCount == q.maxCallCount {
		q.queued = append(q.queued, call)
		return
	}
	q.callCount++
	go q.sendCalls(call)
}

func (q *callQueue) sendCalls(first queuedCall) {
	for call, found := first, true; found; call, found = q.takeCall() {
		if time.Now().After(call.deadline) {
			call.done(client.Decision{}, errQueueTimeout)
			continue
		}
		ctx, cancel := context.WithDeadline(context.Background(), call.deadline)
		response := &pb.CheckResponse{}
		err := q.transport(ctx, pb.PermissionService_Check_FullMethodName, apiclient.ToCheckRequest(call.query), response)
		cancel()
		call.done(apiclient.ToDecision(response), err)
	}
}

// takeCall lowers callCount if no call is queued.
func (q *callQueue) takeCall() (call queuedCall, found bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.queued) == 0 {
		q.callCount--
		return queuedCall{}, false
	}
	call, q.queued = q.queued[0], q.queued[1:]
	return call, true
}
