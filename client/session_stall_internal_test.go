package client

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

// The clock jumps as it does in a suspension of the machine, and the caller runs before any timer. No other test may run meanwhile.
func TestSessionHasEndedAtItsFirstUseAfterAStall(t *testing.T) {
	const stallDuration = 2 * time.Hour
	sdk, err := New(Config{
		Endpoints: []Endpoint{{Address: "replica.test:1"}}, Plaintext: true, DisableDiscovery: true, SessionGracePeriod: 2 * stallDuration,
		Dial: func(context.Context, string) (net.Conn, error) { return nil, errors.New("the test has no replica") },
	})
	testutil.RequireNoError(t, err)
	now := time.Now()
	allow := Decision{Allowed: true, Reason: Allowed, Earliest: now, Latest: now, ExpiresAt: now.Add(stallDuration / 2)}
	session, cancel := sdk.ContinueSession(t.Context(), Query{Subject: "user:alice", Action: "read", Resource: "reports"}, allow, now)
	defer cancel()
	testutil.WaitUntil(t, time.Minute, "the session is registered", func() bool {
		sdk.sessions.mutex.Lock()
		defer sdk.sessions.mutex.Unlock()
		return len(sdk.sessions.table.sessions) == 1
	})
	testutil.RequireNoError(t, session.Err())
	processClock.suspendedDuration.Add(int64(stallDuration))
	defer processClock.suspendedDuration.Add(-int64(stallDuration))
	defer sdk.Close()
	testutil.RequireEqual(t, "error of the session", session.Err(), context.Canceled)
}
