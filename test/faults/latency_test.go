//go:build integration

package faults

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

// delayedConnection delivers each write after getDelay, in order.
type delayedConnection struct {
	net.Conn
	getDelay func() time.Duration
	// lastWriteDone is closed once the latest write is delivered. It belongs to the one writer.
	lastWriteDone chan struct{}
}

func (c *delayedConnection) Write(data []byte) (int, error) {
	previousDone, done, delayed := c.lastWriteDone, make(chan struct{}), bytes.Clone(data)
	c.lastWriteDone = done
	time.AfterFunc(c.getDelay(), func() {
		defer close(done)
		if previousDone != nil {
			<-previousDone
		}
		_, _ = c.Conn.Write(delayed) // Read reports a broken connection.
	})
	return len(data), nil
}

// The replicas are nearly idle, so the SDK must not take the latency for an overload.
func TestNetworkLatencyFailsNoCheck(t *testing.T) {
	const checkRate, maxDelay, phaseDuration = 3000, 100 * time.Millisecond, 2 * time.Second
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		for _, getDelay := range []func() time.Duration{
			func() time.Duration { return maxDelay },
			func() time.Duration { return rand.N(maxDelay) },
		} {
			var isDelayed atomic.Bool
			settings := s.cluster.GetClientConfig("c", s.cluster.Admin)
			settings.CheckTimeout = callTimeout
			settings.Dial = func(ctx context.Context, address string) (net.Conn, error) {
				socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
				if err != nil {
					return nil, err
				}
				return &delayedConnection{Conn: socket, getDelay: func() time.Duration {
					if isDelayed.Load() {
						return getDelay()
					}
					return 0
				}}, nil
			}
			stop := s.startSteadyCaller(settings, checkRate)
			isDelayed.Store(true)
			time.Sleep(phaseDuration)
			stop()
		}
	})
}
