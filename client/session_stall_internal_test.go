package client

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

// runStallTest continues a session, lets it run for age, and calls test after a stall that outlasts its grant.
// The clock jumps as it does in a suspension of the machine, and no timer fires during test. No other test may run meanwhile.
func runStallTest(t *testing.T, age time.Duration, test func(t *testing.T, session, derived context.Context)) {
	const stallDuration = 2 * time.Hour
	realTime := time.Now()
	testutil.RunInBubble(t, func(t *testing.T) {
		// The client's clock counts from the start of the process, and a bubble starts in the year 2000.
		time.Sleep(time.Until(realTime.Add(time.Hour)))
		sdk, err := New(Config{
			Endpoints: []Endpoint{{Address: "replica.test:1"}}, Plaintext: true, DisableDiscovery: true, SessionGracePeriod: 2 * stallDuration,
			Dial: func(context.Context, string) (net.Conn, error) { return nil, errors.New("the test has no replica") },
		})
		testutil.RequireNoError(t, err)
		now := time.Now()
		allow := Decision{Allowed: true, Reason: Allowed, Earliest: now, Latest: now, ExpiresAt: now.Add(stallDuration / 2)}
		session, cancel := sdk.ContinueSession(t.Context(), Query{Subject: "user:alice", Action: "read", Resource: "reports"}, allow, now)
		defer cancel()
		derived, cancelDerived := context.WithCancel(session)
		defer cancelDerived()
		time.Sleep(age)
		synctest.Wait()
		testutil.RequireNoError(t, session.Err())
		processClock.suspendedDuration.Add(int64(stallDuration))
		defer processClock.suspendedDuration.Add(-int64(stallDuration))
		defer time.Sleep(time.Minute) // The client's goroutines return.
		defer sdk.Close()
		test(t, session, derived)
	})
}

func TestSessionHasEndedAtItsFirstUseAfterAStall(t *testing.T) {
	for _, age := range []time.Duration{0, 2 * registrationDelay} {
		runStallTest(t, age, func(t *testing.T, session, derived context.Context) {
			testutil.RequireEqual(t, "error of the session", session.Err(), context.Canceled)
			testutil.RequireEqual(t, "error of the derived context", derived.Err(), context.Canceled)
		})
	}
}
