package client_test

import (
	"context"
	"fmt"
	"net"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"polaris.example/grantd/internal/base/testutil"
)

// runWithFakeTime runs test in a bubble, on a cluster whose connections are in memory.
func runWithFakeTime(t *testing.T, test func(*testing.T, *fakeCluster)) {
	clearPools()
	defer clearPools()
	realTime := time.Now()
	testutil.RunInBubble(t, func(t *testing.T) {
		// The client's clock counts from the start of the process, and a bubble starts in the year 2000.
		time.Sleep(time.Until(realTime.Add(time.Hour)))
		// This runs after all other cleanups, and lets the sleeping goroutines of the fakes return.
		t.Cleanup(func() { time.Sleep(time.Hour) })
		cluster := newFakeCluster(t)
		cluster.network = &fakeNetwork{listeners: map[string]*bufconn.Listener{}, roundTrips: map[string]time.Duration{}}
		cluster.config.Dial = cluster.network.dialAddress
		test(t, cluster)
	})
}

// useFakeTime adapts test for runForTransports, whose choice of the transport it keeps.
func useFakeTime(test func(*testing.T, *fakeCluster)) func(*testing.T, *fakeCluster) {
	return func(t *testing.T, selected *fakeCluster) {
		runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
			cluster.isGRPCOnly, cluster.config.UnaryChecks = selected.isGRPCOnly, selected.config.UnaryChecks
			test(t, cluster)
		})
	}
}

// clearPools empties every sync.Pool, because a pooled channel must not enter or leave a bubble.
func clearPools() {
	runtime.GC()
	runtime.GC()
}

// fakeNetwork has listeners in memory, because time does not advance in a bubble while a goroutine reads a socket.
type fakeNetwork struct {
	mutex      sync.Mutex
	listeners  map[string]*bufconn.Listener
	roundTrips map[string]time.Duration
}

func (n *fakeNetwork) addListener(address string) net.Listener {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.listeners[address] = bufconn.Listen(1 << 20)
	return n.listeners[address]
}

// removeListener refuses new connections to address, and keeps the established ones.
func (n *fakeNetwork) removeListener(address string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	delete(n.listeners, address)
}

// setRoundTrip applies to new connections.
func (n *fakeNetwork) setRoundTrip(address string, roundTrip time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.roundTrips[address] = roundTrip
}

func (n *fakeNetwork) dialAddress(ctx context.Context, address string) (net.Conn, error) {
	n.mutex.Lock()
	listener, roundTrip := n.listeners[address], n.roundTrips[address]
	n.mutex.Unlock()
	if listener == nil {
		return nil, fmt.Errorf("%s has no listener", address)
	}
	connection, err := listener.DialContext(ctx)
	if err != nil || roundTrip == 0 {
		return connection, err
	}
	return &delayedConnection{Conn: connection, delay: roundTrip}, nil
}

// delayedConnection delivers each write after delay.
type delayedConnection struct {
	net.Conn
	delay   time.Duration
	mutex   sync.Mutex
	pending [][]byte
}

func (c *delayedConnection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pending = append(c.pending, slices.Clone(data))
	time.AfterFunc(c.delay, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		_, _ = c.Conn.Write(c.pending[0])
		c.pending = c.pending[1:]
	})
	return len(data), nil
}
