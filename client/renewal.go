package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"polaris.example/grantd/internal/base/wait"
)

// credentialPollInterval is how often the client looks for a new token or certificate, and how long their files are cached.
const credentialPollInterval = time.Second

// reloader caches a value that comes from files.
type reloader[Value any] struct {
	load func() (Value, error)

	mutex    sync.Mutex
	value    Value
	loadedAt time.Duration
}

func newReloader[Value any](load func() (Value, error)) (*reloader[Value], error) {
	value, err := load()
	return &reloader[Value]{load: load, value: value, loadedAt: readClock()}, err
}

// getValue returns the last value that loaded. A load fails while a certificate has been replaced and its key has not.
func (r *reloader[Value]) getValue() Value {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if now := readClock(); now-r.loadedAt >= credentialPollInterval {
		r.loadedAt = now
		if value, err := r.load(); err == nil {
			r.value = value
		}
	}
	return r.value
}

// startCertificatePolling replaces certificateLifetime whenever the caller's certificate changes, or one of servers is no longer trusted.
func (c *Client) startCertificatePolling(servers *verifiedServers) {
	startLifetime := func() context.CancelFunc {
		lifetime, cancel := context.WithCancel(context.Background())
		c.certificateLifetime.Store(&lifetime)
		return cancel
	}
	endLifetime, getCertificate := startLifetime(), c.config.TLSConfig.GetClientCertificate
	getLeaf := func() []byte {
		if getCertificate == nil {
			return nil
		}
		if certificate, err := getCertificate(
			&tls.CertificateRequestInfo{},
		); err == nil && certificate != nil &&
			len(certificate.Certificate) > 0 {
			return certificate.Certificate[0]
		}
		return nil
	}
	leaf := getLeaf()
	c.goroutines.Go(func() {
		for wait.Sleep(c.lifetime, credentialPollInterval) == nil {
			if latest := getLeaf(); servers.removeDistrusted() || latest != nil && !bytes.Equal(latest, leaf) {
				endPrevious := endLifetime
				leaf, endLifetime = latest, startLifetime()
				endPrevious()
			}
		}
	})
}

// callConnection is the gRPC connection to a replica under one certificate.
type callConnection struct {
	*grpc.ClientConn
	// certificateLifetime ends when the certificate is renewed, and superseded once the replica has the next connection.
	certificateLifetime, superseded context.Context
	supersede                       context.CancelFunc
	// abandoned ends if the next connection is due to a failure of this one's replica.
	abandoned  context.Context
	abandon    context.CancelFunc
	watchCount atomic.Int32
	// callCount counts the unary calls in progress, except single revocations, and successCount all that have succeeded.
	callCount, successCount atomic.Int64
	revocations             revocationConnection
}

// replaceConnection closes the previous connection, if any, once the calls on it have timed out.
func (r *replica) replaceConnection() error {
	next, err := r.newCallConnection()
	if err == nil {
		r.setConnection(next)
	}
	return err
}

func (r *replica) newCallConnection() (next *callConnection, err error) {
	next = &callConnection{certificateLifetime: *r.client.certificateLifetime.Load()}
	next.abandoned, next.abandon = context.WithCancel(context.Background())
	next.ClientConn, err = r.newGRPCConnection(r.client.dialOptions)
	return next, err
}

func (r *replica) setConnection(next *callConnection) {
	next.superseded, next.supersede = context.WithCancel(context.Background())
	if previous := r.connection.Swap(next); previous != nil {
		previous.supersede()
		r.closeAfterTimeout(previous)
	}
}

// closeAfterTimeout closes connection once the calls on it have ended. Their own deadlines can exceed the client's timeouts.
func (r *replica) closeAfterTimeout(connection *callConnection) {
	r.client.goroutines.Go(func() {
		timeout := max(r.client.config.CheckTimeout, r.client.config.CallTimeout)
		err := wait.Sleep(r.lifetime, timeout)
		for err == nil && connection.callCount.Load() > 0 {
			err = wait.Sleep(r.lifetime, timeout)
		}
		_ = connection.Close()
	})
}

// renewConnection replaces the gRPC connection if the certificate has been renewed.
func (r *replica) renewConnection() {
	if r.connection.Load().certificateLifetime.Err() != nil {
		_ = r.replaceConnection() // It succeeded with the same arguments in dial.
	}
}

// runCurrentStream runs the replica's stream until it ends, the token or the certificate changes, or its address leads to a better replica.
//
// A stream presents its credential once, and would be refused when that expires. A new
// credential therefore opens a successor. The old stream gets no more checks, and stays
// open until those in progress have been answered or have timed out.
func (r *replica) runCurrentStream() (hasSuccessor bool) {
	stream, getToken := r.stream.Load(), r.client.config.GetToken
	var token string
	var tokenTicks <-chan time.Time
	if getToken != nil {
		token, _ = getToken(stream.ctx) // The stream reports a failure.
		tokenTicks = time.Tick(credentialPollInterval)
	}
	ended := make(chan struct{})
	r.client.goroutines.Go(func() {
		defer close(ended)
		stream.runStream()
	})
	for {
		select {
		case <-ended:
			return false
		case <-r.connection.Load().certificateLifetime.Done():
			r.renewConnection()
		case <-r.stalls:
			if !r.needsNewRoute() || !stream.findNewRoute() {
				continue
			}
			previous := r.connection.Load()
			_ = r.replaceConnection() // It succeeded with the same arguments in dial.
			previous.abandonCalls()
		case <-r.routeFailures:
			if !r.needsNewRoute() || !stream.replaceFailedRoute() {
				continue
			}
		case <-tokenTicks:
			if latest, err := getToken(stream.ctx); err != nil || latest == token {
				continue
			}
		}
		r.stream.Store(newCheckStream(r))
		time.AfterFunc(r.client.config.CheckTimeout, stream.cancel)
		return true
	}
}

// setRefusal passes refusal on to the replica, unless the stream has a successor.
func (s *checkStream) setRefusal(refusal *Error) {
	if s.isCurrent() {
		s.replica.setRefusal(refusal)
	}
}

func (s *checkStream) isCurrent() bool { return s.replica.stream.Load() == s }
