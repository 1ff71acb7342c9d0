package client

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/connectivity"

	pb "polaris.example/grantd/api/grantdv1"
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

// reportRouteFailure schedules replaceFailedRoute if another replica may not have failure, which can be nil.
func (r *replica) reportRouteFailure(failure *Error) {
	if failure != nil && failure.IsRetryable() && failure.Reason != ReasonOverloaded {
		sendSignal(r.routeFailures)
	}
}

// getProbeTimeout bounds the answer to a heartbeat on an established connection.
func (r *replica) getProbeTimeout() time.Duration {
	return failedStallDuration + 2*time.Duration(r.roundTrip.Load())
}

// replaceFailedRoute replaces the gRPC connection if its replica is silent or refuses, and a new connection reaches a ready one.
// A load balancer can give the stream another replica than that connection, so the result says whether the stream needs a successor.
func (s *checkStream) replaceFailedRoute() (needsSuccessor bool) {
	r, now := s.replica, readClock()
	if now < r.nextRouteProbeAt || r.isRefusing() && now-time.Duration(r.refusingSince.Load()) < reconnectionTimeout {
		return false
	}
	current, roundTrip := r.connection.Load(), time.Duration(r.roundTrip.Load())
	if isConnectionReady(s.ctx, current, r.getProbeTimeout()) {
		r.nextRouteProbeAt, r.routeProbeBackoff = readClock()+reconnectionTimeout, backoff{}
		if !r.isRefusing() || !s.isDirect() {
			return false
		}
		s.probeReplica() // If the stream has the same replica, that has just become ready.
		return wait.Sleep(s.ctx, r.getProbeTimeout()) == nil && r.isRefusing()
	}
	delay := r.routeProbeBackoff.getNextDelay(reconnectionTimeout, maxReconnectDelay)
	defer func() { r.nextRouteProbeAt = readClock() + delay }()
	next, err := r.newCallConnection()
	if err != nil {
		return false
	}
	// A replica that has only been slow or has just recovered answers the established connection faster than it did the new one.
	dialedAt := readClock()
	if !isConnectionReady(s.ctx, next, reconnectionTimeout+delay+4*roundTrip) ||
		isConnectionReady(s.ctx, current, readClock()-dialedAt+redialStep) {
		_ = next.Close()
		return false
	}
	r.setConnection(next)
	r.routeProbeBackoff = backoff{}
	return !s.isDirect() || !r.isResponsive(readClock())
}

// isConnectionReady reports whether the replica of connection answers a heartbeat without a refusal within timeout.
func isConnectionReady(ctx context.Context, connection *callConnection, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	stream, err := pb.NewPermissionServiceClient(connection).CheckStream(ctx)
	if err != nil {
		return false
	}
	_ = stream.Send(&pb.CheckStreamRequest{}) // Recv returns the error of a failed stream.
	response, err := stream.Recv()
	return err == nil && len(response.GetResults()) == 0
}
