package eventloop

import (
	"fmt"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

// Over HTTP/1.1 a timeout closes its connection, and the new handshakes deepen the overload. In
// arrival order, each of these connections would be answered within a second.
func TestKnownIssueCongestedLoopLetsRequestsTimeOut(t *testing.T) {
	const start, clientTimeout, checkDuration, connectionCount = time.Minute, 3 * time.Second, 100 * time.Microsecond, 9600
	s, queue := newSchedulerAfterBacklog(start)
	unanswered := map[*Connection]bool{}
	for rank := range int64(connectionCount) {
		c := &Connection{queue: queue, rank: 1 + rank}
		s.enqueueConnection(c, start)
		unanswered[c] = true
	}
	for now := start; now < start+clientTimeout; now += checkDuration {
		c := queue.takePromotedConnection(now)
		if c == nil {
			c = queue.takeConnection(now)
		}
		delete(unanswered, c)
		s.enqueueConnection(c, now)
	}
	testutil.ExpectFailure(t, "time out", func() error {
		if len(unanswered) > 0 {
			return fmt.Errorf("the requests of %d connections time out", len(unanswered))
		}
		return nil
	})
}
