package sim

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/wire"
)

// The leader releases a later entry before each acknowledgement of c1 arrives.
func TestDistantVoterRejoinsWhileEntriesAreReleased(t *testing.T) {
	const oneWayDelay = 120 * time.Millisecond
	s := newScenario(t, Options{Seed: 1, RetainLog: true})
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		if path.from != "c1" && path.to != "c1" {
			return false
		}
		p := s.getMachine(path.to).process
		s.scheduleEvent(oneWayDelay, func() { p.postEvent(func() { p.node.Receive(path.from, envelope) }) })
		return true
	}
	s.getMachine("c1").bootMachine()
	s.requireReady(s.machines...)
}
