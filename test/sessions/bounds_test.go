//go:build integration

package sessions

import (
	"context"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/test/harness"
)

// waitInSteps waits for duration, and longer in proportion to the scheduling delays of a loaded machine.
func waitInSteps(duration time.Duration) {
	const step = 5 * time.Millisecond
	for range duration / step {
		time.Sleep(step)
	}
}

// startDefaultSessions returns a session of the SDK and one of "grantd exec" in site, with the default grace period.
// The second context ends with the command's output.
func (f *fixture) startDefaultSessions(site string) (sessionsByName map[string]context.Context) {
	sdk, err := f.cluster.NewClient(site, f.credentials)
	harness.RequireNoError(f.t, err)
	f.t.Cleanup(func() { _ = sdk.Close() })
	harness.WaitUntil(f.t, func() error {
		session := f.startSession(sdk, f.query)
		arguments := f.getExecArguments(nil, "sh", "-c", "echo started; exec sleep 120")
		arguments[slices.Index(arguments, "--site")+1] = site
		p := startProgram(f.t, arguments...)
		p.waitForLine("started")
		output, cancel := context.WithCancel(context.Background())
		go func() {
			defer cancel()
			_, _ = io.Copy(io.Discard, p.output)
		}()
		time.Sleep(settleDuration)
		sessionsByName = map[string]context.Context{"the SDK": session, "exec": output}
		return errors.Join(context.Cause(session), output.Err())
	})
	return sessionsByName
}

func TestSessionsEndWithinTheirStatedBoundsByDefault(t *testing.T) {
	// exitDuration is for exec to end its command and exit.
	const revokeBound, exitDuration = time.Second, 250 * time.Millisecond
	harness.RunInParallel(t)
	f := newFixture(t, harness.StartCluster(t, devcluster.Options{RoundTrips: devcluster.DefaultRoundTrips}))
	requireEnded := func(sessionsByName map[string]context.Context, event string) {
		t.Helper()
		waitInSteps(exitDuration)
		for name, session := range sessionsByName {
			if session.Err() == nil {
				t.Errorf("the session of %s has exceeded its bound after %s", name, event)
			}
		}
	}
	for _, event := range []string{"a revoke", "a revoke while its replica is paused"} {
		grant := f.grantAccess(time.Hour)
		sessionsByName := f.startDefaultSessions("c")
		if event != "a revoke" {
			harness.RequireNoError(t, f.cluster.Pause(t.Context(), "c1"))
		}
		f.revokeGrant(grant)
		waitInSteps(revokeBound)
		// The bound presumes a cluster that decides, which a further write proves.
		f.revokeGrant(grant)
		requireEnded(sessionsByName, event)
	}

	f.grantAccess(time.Hour)
	sessionsByName := f.startDefaultSessions("a")
	for _, name := range []string{"a1", "a2", "b1", "b2"} {
		harness.RequireNoError(t, f.cluster.Pause(t.Context(), name))
	}
	waitInSteps(5 * time.Second)
	requireEnded(sessionsByName, "the loss of every replica")
	if errors.Is(context.Cause(sessionsByName["the SDK"]), client.ErrDenied) {
		t.Error("the end of the grace period is reported as a denial")
	}
	for _, name := range f.cluster.ListNodeNames() {
		harness.RequireNoError(t, f.cluster.Resume(t.Context(), name))
	}
}
