//go:build linux && !portable_poller

package eventloop

import (
	"strings"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

func TestLentLoopServesInputAndTasksAndTakesItsThreadBack(t *testing.T) {
	group, err := StartGroup(Options{LoopCount: 2})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { group.Shutdown(t.Context()) })
	group.ShareFirstThread()
	blocked, released := make(chan struct{}), make(chan struct{})
	first := connectClient(t, group, "first", nil)
	second := connectClient(t, group, "second", func(_ *lineHandler, line string) bool {
		switch line {
		case "slow\n":
			time.Sleep(2 * maxLentPassDuration)
		case "block\n":
			close(blocked)
			<-released
		}
		return false
	})
	waitUntilLent := func() {
		isLent := make(chan bool, 1)
		for start := time.Now(); time.Since(start) < testTimeout; {
			second.sendText("echo\n")
			second.requireText("echo\n")
			group.loops[0].postTask(task{run: func() { isLent <- len(group.loops[0].watchers) == 1 }})
			if <-isLent {
				return
			}
		}
		t.Fatalf("the second loop is not lent after %v", testTimeout)
	}
	waitUntilLent()
	second.handler.Post(func() { second.handler.sendText("posted\n") })
	second.requireText("posted\n")

	lines := strings.Repeat("slow\n", 3) + "block\n"
	second.sendText(lines)
	<-blocked
	first.sendText("echo\n")
	first.requireText("echo\n")
	close(released)
	second.requireText(lines)
	// The shutdown must also end a loop that is lent.
	waitUntilLent()
}
