package server

import (
	"errors"
	"strings"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

// Both checks wait in the backend, as they do for a quorum round under may-freeze.
func TestKnownIssueWaitingJSONCheckOccupiesItsConnection(t *testing.T) {
	f := startFixture(t)
	connection := f.newClient("user:a").dialCheckLoop()
	defer close(f.backend.resumeWaiters)
	connection.sendText(strings.Repeat(formatRawCheck("", strings.Replace(plainCheck, "allowed", "waiting", 1)), 2), 1<<20)
	testutil.WaitUntil(t, testTimeout, "the first check waits", func() bool { return f.backend.waiterCount.Load() > 0 })
	time.Sleep(50 * time.Millisecond) // A server that reads ahead starts the second check meanwhile.
	testutil.ExpectFailure(t, "has not started", func() error {
		if f.backend.waiterCount.Load() < 2 {
			return errors.New("the second check of the connection has not started")
		}
		return nil
	})
}
