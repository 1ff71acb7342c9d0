package admission

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"google.golang.org/grpc/status"

	"polaris.example/grantd/internal/model/apierror"
)

// waiter is a request that is parked until a resource is granted to it.
type waiter struct {
	granted chan struct{}
	// The lowest rank is served first, and within it the lowest sequence.
	rank     int64
	sequence uint64
	// isExpensive is set for a slice of an expensive query.
	isExpensive bool
}

func newWaiter(rank int64, sequence uint64) *waiter {
	return &waiter{granted: make(chan struct{}), rank: rank, sequence: sequence}
}

// waiterQueue is sorted so that its last element is served first.
type waiterQueue []*waiter

func (q *waiterQueue) findIndex(w *waiter) int {
	index, _ := slices.BinarySearchFunc(*q, w, func(a, b *waiter) int {
		return cmp.Or(cmp.Compare(b.rank, a.rank), cmp.Compare(b.sequence, a.sequence))
	})
	return index
}

func (q *waiterQueue) addWaiter(w *waiter) { *q = slices.Insert(*q, q.findIndex(w), w) }

func (q *waiterQueue) removeWaiter(w *waiter) {
	index := q.findIndex(w)
	*q = slices.Delete(*q, index, index+1)
}

func (q *waiterQueue) grantNext() {
	index := len(*q) - 1
	close((*q)[index].granted)
	*q = slices.Delete(*q, index, index+1)
}

// waitForGrant is called with the mutex, and releases it. If ctx ends first, it calls removeWaiter with the mutex.
func (c *Controller) waitForGrant(ctx context.Context, w *waiter, removeWaiter func()) *apierror.Error {
	c.mutex.Unlock()
	select {
	case <-w.granted:
		return nil
	case <-ctx.Done():
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	select {
	case <-w.granted:
		return nil
	default:
		removeWaiter()
		return getContextError(ctx)
	}
}

// getContextError returns nil until ctx has ended.
func getContextError(ctx context.Context) *apierror.Error {
	if ctx.Err() == nil {
		return nil
	}
	if cause, isAPIError := errors.AsType[*apierror.Error](context.Cause(ctx)); isAPIError {
		return cause
	}
	return apierror.From(status.FromContextError(ctx.Err()).Err())
}
