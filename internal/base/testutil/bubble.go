package testutil

import (
	"runtime"
	"testing"
	"testing/synctest"
)

// RunInBubble is synctest.Test on one processor. The caller must not be a parallel test.
//
// The Go 1.26 runtime runs a bubble's due timers on whichever threads select on their channels, but all
// with one context of the race detector (timer.unlockAndRun). Two threads at once corrupt that context.
func RunInBubble(t *testing.T, test func(*testing.T)) {
	t.Helper()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, test)
}
