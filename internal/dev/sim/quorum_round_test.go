package sim

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/wire"
)

// sendRoundChecks sends each of machines a check every 2 ms for a second, and returns the longest wait.
func (s scenario) sendRoundChecks(machines []*machine) (longestWait time.Duration) {
	for range 500 {
		for _, m := range machines {
			sentAt := s.now
			s.clients.sendCheck(m, productionQuery, modeStream, func(check protocol.Check) {
				s.expectAllowed(m, check)
				longestWait = max(longestWait, s.now-sentAt)
			})
		}
		s.runFor(2 * time.Millisecond)
	}
	s.runFor(200 * time.Millisecond)
	return longestWait
}

func TestRequestedRoundsGoToTheNearestQuorum(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true})
	s.requireGrant(s.machines[0], time.Hour)
	requestCounts := map[link]int{}
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		if envelope.GetLeaseRequest() != nil {
			requestCounts[path]++
		}
		return false
	}
	if wait := s.sendRoundChecks(s.machines); wait > 50*time.Millisecond {
		t.Errorf("a check waited %v, expected at most 50ms beside round trips of 42ms", wait)
	}
	// Each link also has about 24 periodic rounds.
	for path, limits := range map[link][2]int{
		{"c1", "b1"}: {200, 280}, {"c1", "a1"}: {20, 25}, {"a1", "a2"}: {90, 130}, {"a1", "c1"}: {20, 25},
	} {
		if count := requestCounts[path]; count < limits[0] || count > limits[1] {
			t.Errorf("%s sent %d requests to %s, expected %d to %d", path.from, count, path.to, limits[0], limits[1])
		}
	}
}

func TestQuorumRoundsContinueWhenANearVoterFallsSilent(t *testing.T) {
	for _, name := range []string{"a1", "b1", "b2"} {
		s := newScenario(t, Options{Seed: 1, MayFreeze: true})
		s.requireGrant(s.machines[0], time.Hour)
		silent := s.getMachine(name)
		s.scheduleEvent(200*time.Millisecond, func() { pauseProcess(silent) })
		if wait := s.sendRoundChecks(s.getOthers(silent)); wait > 150*time.Millisecond {
			t.Errorf("a check waited %v after %s had paused, expected at most 150ms, after which the SDK hedges", wait, name)
		}
	}
}
