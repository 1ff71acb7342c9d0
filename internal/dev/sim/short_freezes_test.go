//go:build integration

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"polaris.example/grantd/internal/model"
)

// A freeze below about a round trip leaves no baseline wholly ahead, so only the other voter of its site can repair it.
func TestShortFreezesInTurnLeaveNoLag(t *testing.T) {
	const turnCount = 30
	for _, test := range []struct {
		options             Options
		freezeDuration, gap time.Duration
	}{
		{Options{Seed: 1, MayFreeze: true}, 20 * time.Millisecond, 50 * time.Millisecond},
		{getConfirmedOptions(1), 20 * time.Millisecond, 150 * time.Millisecond},
		{Options{Seed: 1, MayFreeze: true, RoundTrips: globalRoundTrips}, 70 * time.Millisecond, 100 * time.Millisecond},
	} {
		t.Run(fmt.Sprint(test.freezeDuration, " every ", test.gap), func(t *testing.T) {
			s := newScenario(t, test.options)
			for range turnCount {
				for machines := range slices.Chunk(s.machines, 1) {
					stopMachines(machines)
					s.runFor(test.freezeDuration)
					resumeMachines(machines)
					s.runFor(test.gap)
				}
			}
			s.runFor(evidenceLifetime)
			s.requireReady(s.machines...)
			maxLag := slices.Max(s.options.RoundTrips[:])
			for _, m := range s.machines {
				if lag := s.getTrueTime().Sub(model.TimeFromProto(m.getStatus().GetInterval().GetEarliest())); lag > maxLag {
					t.Errorf("the lower bound of %s trails true time by %v, expected at most %v", m.name, lag, maxLag)
				}
			}
		})
	}
}
