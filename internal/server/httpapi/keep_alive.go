package httpapi

import (
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// keepAliveQuietPeriod is how long no HTTP/1 request must have arrived before the open connections count as idle.
	keepAliveQuietPeriod = 100 * time.Millisecond
	maxKeepAliveEndDelay = time.Second
)

// keepAliveState tells the handlers whether a response must close its HTTP/1 connection.
type keepAliveState struct {
	hasEnded, hasRecentRequest atomic.Bool
	// newConnections has a key for each net.Conn whose first request has not arrived.
	newConnections sync.Map
}

// observeConnectionState is an http.Server.ConnState.
func (k *keepAliveState) observeConnectionState(stream net.Conn, state http.ConnState) {
	if state == http.StateNew {
		k.newConnections.Store(stream, nil)
	} else if _, wasNew := k.newConnections.LoadAndDelete(stream); wasNew {
		k.observeRequest()
	}
}

func (k *keepAliveState) hasNewConnection() bool {
	for range k.newConnections.Range {
		return true
	}
	return false
}

// observeRequest reports whether the response must have the header "Connection: close".
func (k *keepAliveState) observeRequest() (mustClose bool) {
	if !k.hasEnded.Load() {
		return false
	}
	k.hasRecentRequest.Store(true)
	return true
}

// EndKeepAlive makes each further HTTP/1 response close its connection, and returns once only idle connections remain.
// Shutdown closes a connection between two requests, which fails the second if the client has already sent it.
func (s *Server) EndKeepAlive() {
	s.keepAlive.hasEnded.Store(true)
	for range maxKeepAliveEndDelay / keepAliveQuietPeriod {
		time.Sleep(keepAliveQuietPeriod)
		if !s.keepAlive.hasNewConnection() && !s.keepAlive.hasRecentRequest.Swap(false) {
			return
		}
	}
}
