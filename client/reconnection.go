package client

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/peer"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/wait"
)

// Behind a load balancer, each connection to one address can have another replica: that of the check stream, that of the
// calls and that of the revocations. Each is therefore probed and replaced by itself, and its calls move to its successor.

// reconnectionTimeout, plus four round trips, bounds the first handshake of findNewRoute. Each further one may take twice as long.
const reconnectionTimeout = 250 * time.Millisecond

// isOnlyRoute reports whether r is the only address that has ever answered, as that of a load balancer is.
func (r *replica) isOnlyRoute() bool {
	return r.isMeasured() && !slices.ContainsFunc(*r.client.router.replicas.Load(), func(other *replica) bool {
		return other != r && other.isMeasured()
	})
}

// needsNewRoute reports whether a failed connection to r is worth a handshake, which a load balancer may give another replica.
// Failover suffices for a node's own address, and while the stream shows the failure too and another address works.
func (r *replica) needsNewRoute() bool {
	router, now := &r.client.router, readClock()
	if r.isOnlyRoute() {
		return true
	}
	isWorking := func(member *replica) bool { return member.isWorking(now) }
	return r.isMeasured() && !router.isNodeAddress(r.address) && (r.isWorking(now) || !slices.ContainsFunc(*router.replicas.Load(), isWorking))
}

// isNodeAddress reports whether discovery has found address to be that of exactly one node.
func (r *router) isNodeAddress(address string) bool {
	nodeCounts := r.nodeCountsByAddress.Load()
	return nodeCounts != nil && (*nodeCounts)[address] == 1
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
		if !r.needsNewRoute() {
			break
		}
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

// isRouteFailure reports whether another replica may not have failure, which can be nil.
func isRouteFailure(failure *Error) bool {
	return failure != nil && failure.IsRetryable() && failure.Reason != ReasonOverloaded
}

// reportRouteFailure schedules replaceFailedRoute if isRouteFailure holds.
func (r *replica) reportRouteFailure(failure *Error) {
	if isRouteFailure(failure) {
		sendSignal(r.routeFailures)
	}
}

// getProbeTimeout bounds the answer to a heartbeat on an established connection.
func (r *replica) getProbeTimeout() time.Duration {
	return failedStallDuration + 2*time.Duration(r.roundTrip.Load())
}

// replaceFailedRoute replaces each gRPC connection whose replica is silent or refuses, if a new connection reaches a better one.
// A load balancer can give the stream another replica than those connections, so the result says whether the stream needs a successor.
func (s *checkStream) replaceFailedRoute() (needsSuccessor bool) {
	r := s.replica
	if r.isRefusing() && readClock()-time.Duration(r.refusingSince.Load()) < reconnectionTimeout {
		return false
	}
	current := r.connection.Load()
	if second := current.revocations.connection.Load(); second != nil {
		if next, _ := r.revocationProber.findBetterConnection(s, second); next != nil {
			current.revocations.connection.Store(next)
			second.abandonCalls()
			r.closeAfterTimeout(second)
		}
	}
	next, isReady := r.callProber.findBetterConnection(s, current)
	switch {
	case next != nil:
		r.setConnection(next)
		current.abandonCalls()
		return !s.isDirect() || !r.isResponsive(readClock())
	case isReady && r.isRefusing() && s.isDirect():
		s.probeReplica() // If the stream has the same replica, that has just become ready.
		return wait.Sleep(s.ctx, r.getProbeTimeout()) == nil && r.isRefusing()
	default:
		return false
	}
}

// routeProber limits the rate of the probes and handshakes for one of an address's gRPC connections.
type routeProber struct {
	nextProbeAt  time.Duration
	probeBackoff backoff
}

// findBetterConnection returns a new connection to the address of s if its replica is in a better state than that of current.
// isReady is true if a probe has found the replica of current ready.
func (p *routeProber) findBetterConnection(s *checkStream, current *callConnection) (next *callConnection, isReady bool) {
	r, timeout := s.replica, s.replica.getProbeTimeout()
	if readClock() < p.nextProbeAt {
		return nil, false
	}
	if current.callCount.Load() >= busyCallCount {
		timeout += maxReadyStall // The probe can wait behind the calls.
	}
	s.probeReplica()
	state := current.probeState(s.ctx, timeout)
	if state == routeReady || !r.needsNewRoute() {
		p.nextProbeAt, p.probeBackoff = readClock()+reconnectionTimeout, backoff{}
		return nil, state == routeReady
	}
	delay := p.probeBackoff.getNextDelay(reconnectionTimeout, maxReconnectDelay)
	// The addresses of a client together make as many handshakes in an outage of the cluster as a single one would.
	defer func() { p.nextProbeAt = readClock() + delay*time.Duration(len(r.client.config.Endpoints)) }()
	next, err := r.newCallConnection()
	if err != nil {
		return nil, false
	}
	// A replica that has only been slow or has just recovered answers the established connection faster than it did the new one.
	dialedAt := readClock()
	nextState := next.probeState(s.ctx, reconnectionTimeout+delay+4*time.Duration(r.roundTrip.Load()))
	if nextState <= state || nextState <= current.probeState(s.ctx, readClock()-dialedAt+redialStep) || s.ctx.Err() != nil {
		_ = next.Close()
		return nil, false
	}
	p.probeBackoff = backoff{}
	return next, false
}

// routeState is the state of the replica at the end of one connection. A greater value is better.
type routeState int

const (
	routeSilent routeState = iota
	// A replica that refuses checks may still accept revocations, as it does in a clock outage.
	routeRefusing
	routeReady
)

// probeState sends a heartbeat and waits for up to timeout. If calls succeed meanwhile, an unanswered one only waits behind them.
func (c *callConnection) probeState(ctx context.Context, timeout time.Duration) routeState {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	successCount := c.successCount.Load()
	var response *pb.CheckStreamResponse
	stream, err := pb.NewPermissionServiceClient(c).CheckStream(ctx)
	if err == nil {
		_ = stream.Send(&pb.CheckStreamRequest{}) // Recv returns the error of a failed stream.
		response, err = stream.Recv()
	}
	switch {
	case len(response.GetResults()) > 0:
		return routeRefusing
	case err == nil || c.successCount.Load() > successCount:
		return routeReady
	default:
		return routeSilent
	}
}

// abandonCalls ends the unary calls on c and on its revocation connection, so that they are repeated on their successors.
func (c *callConnection) abandonCalls() {
	c.abandon()
	if second := c.revocations.connection.Load(); second != nil {
		second.abandon()
	}
}

// invokeOnRoute sends a unary call on the connection that suits it, and reports a failure of that connection's replica.
// isAbandoned is true if the call has ended because the address has got a better connection.
func (r *replica) invokeOnRoute(ctx context.Context, sent call, response any, remote *peer.Peer) (isAbandoned bool, err error) {
	current, isRevocation := r.connection.Load(), sent.hedging == revocationHedging
	if !isRevocation {
		current.callCount.Add(1)
		defer current.callCount.Add(-1)
	}
	selected := r.selectConnection(current, isRevocation)
	callContext, cancel := context.WithCancel(ctx)
	defer cancel()
	if sent.mayAbandon() {
		defer context.AfterFunc(selected.abandoned, cancel)()
	}
	err = selected.Invoke(callContext, sent.method, sent.request, response, grpc.Peer(remote))
	if isUnknownFieldError(AsError(err)) {
		if omitted := omitContexts(sent.request); omitted != nil && r.acceptsDirectStreams(callContext) {
			err = selected.Invoke(callContext, sent.method, omitted, response, grpc.Peer(remote))
		}
	}
	switch {
	case err != nil && callContext.Err() != nil && ctx.Err() == nil:
		if sent.wasAbandoned != nil {
			sent.wasAbandoned.Store(true)
		}
		return true, err
	case err != nil:
		r.reportRouteFailure(r.convertError(err))
	case hasRouteFailure(response):
		sendSignal(r.routeFailures)
	default:
		selected.successCount.Add(1)
	}
	return false, err
}

// hasRouteFailure reports whether response is that of a batch, and isRouteFailure holds for one of its writes.
func hasRouteFailure(response any) bool {
	batch, _ := response.(*pb.BatchWriteResponse)
	return slices.ContainsFunc(batch.GetResults(), func(result *pb.WriteResult) bool {
		return isRouteFailure(convertProtoError(result.GetError()))
	})
}
