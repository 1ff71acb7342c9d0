package client

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/connectivity"

	"polaris.example/grantd/internal/base/wait"
)

// reconnectionTimeout, plus four round trips, bounds the first handshake of findNewRoute. Each further one may take twice as long.
const reconnectionTimeout = 250 * time.Millisecond

// isOnlyRoute reports whether r is the only address that has ever answered, as that of a load balancer is.
func (r *replica) isOnlyRoute() bool {
	return r.isMeasured() && !slices.ContainsFunc(*r.client.router.replicas.Load(), func(other *replica) bool {
		return other != r && other.isMeasured()
	})
}

// findNewRoute reports whether the address of a stalled stream completes a new handshake while the stream still answers nothing.
// The address then leads to another replica, whereas a replica that was only paused answers the stream first.
func (s *checkStream) findNewRoute() bool {
	r := s.replica
	answeredAt, roundTrip := r.answeredAt.Load(), time.Duration(r.roundTrip.Load())
	isSilentAfter := func(delay time.Duration) bool {
		return wait.Sleep(s.ctx, delay) == nil && r.answeredAt.Load() == answeredAt && r.getStall(readClock()) > 0
	}
	for timeout := reconnectionTimeout; isSilentAfter(failedStallDuration + 2*roundTrip); timeout = min(2*timeout, maxReconnectDelay) {
		if r.completeHandshake(s.ctx, timeout+4*roundTrip) {
			return isSilentAfter(redialStep + roundTrip)
		}
	}
	return false
}

func (r *replica) completeHandshake(ctx context.Context, timeout time.Duration) bool {
	connection, err := r.newGRPCConnection(r.client.dialOptions)
	if err != nil {
		return false
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	connection.Connect()
	for state := connection.GetState(); state != connectivity.Ready; state = connection.GetState() {
		if !connection.WaitForStateChange(ctx, state) {
			return false
		}
	}
	return true
}
