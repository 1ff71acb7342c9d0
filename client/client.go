// Package client is the Go SDK of grantd.
//
// A [Client] is safe for concurrent use, and a process needs only one. It sends
// each request to the nearest replica that answers, its own site's first, and
// moves to the next on an error or on silence.
//
// Checks travel on one stream per replica. The calling goroutine writes its check
// to the socket, and never waits for others to accumulate. Only while two messages
// are unanswered do further checks share the next one. Every message carries the
// caller's monotonic clock, which lets a replica notice that its whole machine was
// frozen. No answer is ever cached, so a revoke takes effect with its acknowledgement.
//
// Writes are idempotent by operation ID. The client mints the ID, repeats it in
// every attempt, and reports [ReasonOutcomeUnknown] if it cannot learn the outcome.
//
// Every error that a call returns is or wraps an [*Error]; see [AsError].
package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"polaris.example/grantd/internal/base/wait"
)

// Client calls a grantd cluster. Create it with [New].
type Client struct {
	config      Config
	dialOptions []grpc.DialOption
	router      router
	sessions    *sessionMonitor
	retirements *retirementSet
	// expiredServerDialOptions ignore the expiry of a server's certificate.
	expiredServerDialOptions []grpc.DialOption
	// replicaLosses has an element after a replica has become unreachable.
	replicaLosses chan struct{}
	// certificateLifetime holds a context that ends when the caller's certificate is renewed.
	certificateLifetime atomic.Pointer[context.Context]
	// clusterEpoch is the cluster's Unix time in nanoseconds at readClock() == 0.
	// It is 0 until the cluster reports that the host's wall clock is wrong.
	clusterEpoch atomic.Int64
	// minOperationTime is the earliest Unix time in nanoseconds that the cluster
	// admits in a new operation ID, as reported after a recovery with data loss.
	minOperationTime atomic.Int64
	// These count the writes of unanswered batches, for each of the leader's two queues.
	batchedOrdinaryCount, batchedRevocationCount atomic.Int64

	// lifetime ends with Close.
	lifetime   context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// New returns a client that connects in the background. It fails only for an
// invalid configuration, never because a replica is unreachable.
func New(config Config) (*Client, error) {
	config, err := config.resolveSettings()
	if err != nil {
		return nil, err
	}
	servers, retirements := &verifiedServers{}, &retirementSet{}
	retirements.setList(nil, config.Retirements)
	config.TLSConfig = servers.trackHandshakes(retirements.refuseRetiredServers(config.TLSConfig))
	c := &Client{retirements: retirements, expiredServerDialOptions: newDialOptions(config), replicaLosses: make(chan struct{}, 1)}
	config.TLSConfig = refuseExpiredServers(config.TLSConfig)
	c.config, c.dialOptions = config, newDialOptions(config)
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	c.router.client = c
	c.sessions = newSessionMonitor(c)
	c.startCertificatePolling(servers)
	c.router.needsStandbys.Store(!config.DisableRemoteStandby)
	c.router.setEndpoints(config.Endpoints)
	c.goroutines.Go(c.router.runStandbyCleanup)
	poller := &retirementPoller{client: c, set: retirements, nextIndex: rand.Uint()}
	if !config.DisableDiscovery {
		c.goroutines.Go((&discovery{client: c, retirements: poller}).runDiscovery)
	} else if !config.Plaintext {
		c.goroutines.Go(poller.pollWithoutDiscovery)
	}
	return c, nil
}

// Close fails the calls in progress and closes every connection. It must not be
// called from a [Client.CheckAsync] callback.
func (c *Client) Close() error {
	// The mutex orders the cancellation with router.connect, which adds goroutines.
	c.router.mutex.Lock()
	c.cancel()
	c.router.mutex.Unlock()
	c.goroutines.Wait()
	return nil
}

// WaitUntilReady returns once a replica can decide checks and the initial
// connections are established, failed or silent for a second. Calls work without
// it; it keeps the TLS handshakes out of their latency.
func (c *Client) WaitUntilReady(ctx context.Context) error {
	var pollBackoff backoff
	for {
		if c.lifetime.Err() != nil {
			return errClosed
		}
		err := c.router.getReadiness(readClock())
		if err == nil && c.router.isConnecting(readClock()) {
			err = errConnecting
		}
		if err == nil {
			return nil
		}
		if !isFailoverError(err) {
			return err
		}
		if wait.Sleep(ctx, pollBackoff.getNextDelay(time.Millisecond, 100*time.Millisecond)) != nil {
			return wrapContextError(ctx, err)
		}
	}
}

// GetReadiness returns nil if a replica that can decide checks is answering, and otherwise the cause. It does not block.
func (c *Client) GetReadiness() error {
	if err := c.router.getReadiness(readClock()); err != nil {
		return err
	}
	return nil
}
