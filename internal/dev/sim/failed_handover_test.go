//go:build integration

package sim

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/wire"
)

// Site b is placed best and answers lease rounds, but its appends are lost, as behind a path that drops large packets.
func TestHandoversToASiteThatCannotReplicateBackOff(t *testing.T) {
	const maxTermCount = 6
	s := newScenario(t, Options{Seed: 1})
	observer := s.getMachine("c1")
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		return path.from[0] == 'b' && path.to[0] != 'b' && envelope.GetRaft() != nil && !envelope.Urgent
	}
	s.runFor(failoverTimeout)
	firstTerm := observer.getStatus().Term
	s.runFor(30 * time.Second)
	s.network.intercept = nil
	if termCount := observer.getStatus().Term - firstTerm; termCount > maxTermCount {
		t.Errorf("%d terms began, expected at most %d", termCount, maxTermCount)
	}
	if !s.runUntil(time.Minute, func() bool { return s.getMachine("b1").isLeader() || s.getMachine("b2").isLeader() }) {
		t.Error("site b does not lead after the repair of its path")
	}
}
