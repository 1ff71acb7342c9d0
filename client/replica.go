package client

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	grpcbackoff "google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"polaris.example/grantd/internal/base/coalesce"
	"polaris.example/grantd/internal/base/wait"
)

const (
	// The delays are long and widely spread, because all clients of a replica lose
	// it at once, and their handshakes compete with the checks that failed over.
	minReconnectDelay = 200 * time.Millisecond
	maxReconnectDelay = 2 * time.Second
	// redialStep is the resolution of the wait before a first redial.
	redialStep = 25 * time.Millisecond
	// connectionTimeout bounds a handshake, and the wait for a TCP or HTTP/2 acknowledgement.
	connectionTimeout = 5 * time.Second
	// keepaliveInterval is the lowest that grpc-go accepts. Heartbeats are more
	// frequent, so only a silent connection is ever pinged.
	keepaliveInterval = 10 * time.Second
	// flowControlWindow is static because a dynamic window costs a ping per response.
	flowControlWindow = 4 << 20
	// maxResponseSize admits the results of the largest batch.
	maxResponseSize = 256 << 20
)

// replica is the connections to one endpoint.
type replica struct {
	health
	client  *Client
	address string
	// site and dialedAt are guarded by router.mutex.
	site     string
	dialedAt time.Duration

	// lifetime ends when the client closes, the replica leaves the cluster, or it is a surplus standby.
	lifetime context.Context
	cancel   context.CancelFunc
	// stream is nil until dial. Between streams it is the last one, closed.
	stream atomic.Pointer[checkStream]
	// connection is set before stream, and stays nil if dial failed. runStreams replaces it.
	connection atomic.Pointer[callConnection]
	// discoveryDigest is that of the latest heartbeat that the replica answered as ready. It is empty if that had none.
	discoveryDigest atomic.Pointer[[]byte]
	// feedRank is random, and the lowest is preferred for a feed. feedCount counts the feeds that have been dialed.
	feedRank  uint64
	feedCount atomic.Int64
	// stalls has an element after the watchdog has found the stream stalled.
	stalls chan struct{}
	// routeFailures has an element after a refused heartbeat, or a call that has failed or is overdue.
	routeFailures chan struct{}
	// Only runStreams uses these.
	callProber, revocationProber routeProber

	writeGroups *coalesce.Queue[groupedWrite]
}

func newReplica(client *Client, address string) *replica {
	r := &replica{client: client, address: address, feedRank: rand.Uint64()}
	r.stalls, r.routeFailures = make(chan struct{}, 1), make(chan struct{}, 1)
	r.lifetime, r.cancel = context.WithCancel(client.lifetime)
	r.writeGroups = coalesce.NewQueue(writeGroupInterval, r.sendWriteGroups)
	return r
}

func newDialOptions(config Config) []grpc.DialOption {
	security := credentials.NewTLS(config.TLSConfig)
	if config.Plaintext {
		security = insecure.NewCredentials()
	}
	options := []grpc.DialOption{
		grpc.WithTransportCredentials(security),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec{}), grpc.MaxCallRecvMsgSize(maxResponseSize)),
		grpc.WithStaticStreamWindowSize(flowControlWindow),
		grpc.WithStaticConnWindowSize(flowControlWindow),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveInterval, Timeout: connectionTimeout}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           grpcbackoff.Config{BaseDelay: minReconnectDelay, Multiplier: 1.6, Jitter: 0.7, MaxDelay: maxReconnectDelay},
			MinConnectTimeout: connectionTimeout,
		}),
		grpc.WithIdleTimeout(0),
	}
	if config.GetToken != nil {
		options = append(options, grpc.WithPerRPCCredentials(tokenCredentials(config.GetToken)))
	}
	if config.Dial != nil {
		options = append(options, grpc.WithContextDialer(config.Dial))
	}
	return options
}

func (r *replica) isDialed() bool { return r.stream.Load() != nil }

func (r *replica) getCost(now time.Duration) time.Duration {
	if !r.isDialed() {
		return undialedCost
	}
	return r.health.getCost(now)
}

// dialConnection starts connecting, once. The caller holds router.mutex.
func (r *replica) dialConnection() {
	if r.isDialed() {
		return
	}
	r.dialedAt = readClock()
	err := r.lifetime.Err()
	if err == nil {
		err = r.replaceConnection()
	}
	if err != nil {
		failure := r.convertError(newError(ReasonUnreachable, "%v", err))
		r.refusal.Store(failure)
		r.stream.Store(&checkStream{replica: r, failure: failure})
		return
	}
	r.stream.Store(newCheckStream(r))
	r.client.goroutines.Go(r.runStreams)
}

// connectForCalls starts opening the gRPC connection, if it is needed and idle.
func (r *replica) connectForCalls() {
	if connection := r.connection.Load(); connection != nil && r.client.router.needsCallConnections.Load() {
		connection.Connect()
	}
}

// runStreams keeps a stream open for the replica's lifetime.
func (r *replica) runStreams() {
	defer func() { _ = r.connection.Load().Close() }()
	var delay time.Duration
	var reconnectBackoff backoff
	for {
		r.connectForCalls()
		openedAt := readClock()
		if r.runCurrentStream() {
			continue
		}
		if readClock()-openedAt > maxReconnectDelay {
			delay, reconnectBackoff = 0, backoff{}
			r.waitForFirstRedial()
		}
		if wait.Sleep(r.lifetime, delay) != nil {
			return
		}
		if delay >= maxReconnectDelay/2 {
			r.waitWhileSpare()
		}
		delay = reconnectBackoff.getNextDelay(minReconnectDelay, maxReconnectDelay)
		// gRPC redials in this state with its own backoff, and leaves it on success.
		if connection := r.connection.Load(); connection.GetState() == connectivity.TransientFailure &&
			!connection.WaitForStateChange(r.lifetime, connectivity.TransientFailure) {
			return
		}
		r.renewConnection()
		r.stream.Store(newCheckStream(r))
	}
}

// waitForFirstRedial spreads the handshakes of clients that lose their streams at once. It returns early if checks have no other replica.
func (r *replica) waitForFirstRedial() {
	for stepCount := rand.N(maxReconnectDelay / redialStep); stepCount > 0; stepCount-- {
		now := readClock()
		if !r.client.router.selectReplica(now, nil).isWorking(now) || wait.Sleep(r.lifetime, redialStep) != nil {
			return
		}
	}
}

// setRefusal records whether the replica can decide checks, and replaces it as a
// standby soon after it stops doing so.
func (r *replica) setRefusal(refusal *Error) {
	previous := r.refusal.Swap(refusal)
	if r.lifetime.Err() != nil {
		return // The client has closed the connection itself.
	}
	if previous != nil && refusal == nil {
		now := readClock()
		r.observeReturn(now, now-time.Duration(r.refusingSince.Load()))
		// This cancels the handshakes with the site's other replicas. The delay lets the stream record its first round trip.
		time.AfterFunc(redialStep, r.client.router.closeSurplusStandbys)
	}
	if previous == nil && refusal != nil {
		r.refusingSince.Store(int64(readClock()))
		time.AfterFunc(rand.N(maxReconnectDelay), r.client.router.connectReplicas)
	}
	if refusal != nil && refusal.Reason == ReasonUnreachable && (previous == nil || previous.Reason != ReasonUnreachable) {
		select {
		case r.client.replicaLosses <- struct{}{}:
		default:
		}
	}
}

func (r *replica) convertError(err error) *Error {
	if r.client.lifetime.Err() != nil {
		return errClosed
	}
	return convertTransportError(r.address, err)
}

// newTimeoutError describes a request that r has not answered since startedAt. The replica
// is unreachable unless it has answered something else since then and is not stalled.
func (r *replica) newTimeoutError(startedAt, now time.Duration) *Error {
	elapsed := (now - startedAt).Round(time.Millisecond)
	if time.Duration(r.answeredAt.Load()) > startedAt && r.getStall(now) == 0 && !r.isRefusing() {
		return newError(ReasonDecisionPending,
			"%s is ready but did not decide within %v; the request waits for a concurrent write, a quorum round or a processor", r.address, elapsed)
	}
	return newError(ReasonUnreachable, "no replica answered within %v", elapsed)
}
