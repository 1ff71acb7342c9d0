package replica

import (
	"time"

	"polaris.example/grantd/internal/wire"
)

// submissionInterval is the mean time between calls with writes below which they share a Flush of the Node, and so
// a system call here and a Flush at the leader. It is also the most that one waits. See journal/decisions/write-path.md.
const submissionInterval = 4 * time.Millisecond

// submitEvent is runEvent, except that it may defer event and return true. A halt or stop then drops event.
func (r *Replica) submitEvent(event func()) bool {
	return r.ctx.Err() == nil && r.submissions.DeferItem(event) || r.runEvent(event)
}

func (r *Replica) runEvents(events []func()) {
	r.runEvent(func() {
		for _, event := range events {
			event()
		}
	})
}

func (r *Replica) receiveEnvelopes(from string, envelopes []*wire.Envelope) {
	r.runEvent(func() {
		for _, envelope := range envelopes {
			if r.ctx.Err() == nil {
				r.node.Receive(from, envelope)
			}
		}
	})
}
