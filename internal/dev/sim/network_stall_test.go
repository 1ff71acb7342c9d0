package sim

import (
	"fmt"
	"testing"
	"time"

	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/internal/wire"
)

// stallLinks holds all traffic of m for duration, and then delivers it in order.
func (s scenario) stallLinks(m *machine, duration time.Duration) {
	for _, other := range s.getOthers(m) {
		arrival := s.now + duration + getDelay(m.name, other.name)
		s.network.lastArrival[link{m.name, other.name}] = arrival
		s.network.lastArrival[link{other.name, m.name}] = arrival
	}
}

// With a site down, every interval counts the evidence that crosses the stalled link.
func TestNetworkStallMakesNoValidGrantUncertain(t *testing.T) {
	for mayFreeze, mode := range map[bool]checkMode{false: modeUnary, true: modeStream} {
		t.Run(fmt.Sprint("mayFreeze=", mayFreeze), func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, MayFreeze: mayFreeze, HasVMClock: mayFreeze})
			survivors := s.getMachines("a1", "a2", "c1")
			s.requireGrant(survivors[0], time.Hour)
			for _, m := range s.getOthers(survivors...) {
				m.killProcess()
			}
			s.runFor(2 * time.Second)
			s.streamChecks(survivors, 4*time.Second, func(m *machine, check protocol.Check) {
				if lead := check.Interval.Latest.Sub(s.getTrueTime()); check.Err == nil && lead > 100*time.Millisecond {
					s.recordFailure("the upper bound at %s is %v ahead, expected about one round trip", m.name, lead)
				}
			}, mode)
			for range 3 {
				s.runFor(1015 * time.Millisecond)
				s.stallLinks(s.getMachine("c1"), 250*time.Millisecond)
			}
			s.runFor(time.Second)
		})
	}
}

// Delayed replies make the evidence from before a short freeze look more precise than that from after it.
func TestRetainedEvidenceHidesNoFreeze(t *testing.T) {
	const freezeDuration, replyDelay = 100 * time.Millisecond, 150 * time.Millisecond
	s := newScenario(t, Options{Seed: 1, MayFreeze: true, HasVMClock: true})
	frozen := s.getMachine("c1")
	s.requireGrant(frozen, time.Hour)
	s.streamChecks([]*machine{frozen}, time.Second, ignoreCheck, modeStream)
	s.runFor(time.Second)
	frozen.clockFaulty, frozen.process.paused = true, true
	frozen.stopTimebases()
	s.network.intercept = func(path link, _ *wire.Envelope) bool {
		if path.to == frozen.name {
			s.network.lastArrival[path] = s.now + replyDelay
		}
		return false
	}
	s.runFor(freezeDuration)
	frozen.startTimebases()
	frozen.setWitnessFault(witness.Fault{Offset: -freezeDuration})
	frozen.process.resumeExecution()
	s.streamChecks([]*machine{frozen}, time.Second, ignoreCheck, modeStream)
	s.runFor(time.Second)
}
