//go:build integration

package sim

import (
	"testing"
	"time"
)

// The leader sends a voter at most 512 unacknowledged appends, and then only empty ones.
func TestVoterThatLostAFullWindowOfAppendsCatchesUpDuringWrites(t *testing.T) {
	const absence, readyTimeout = 15 * time.Second, 3 * time.Second
	for name, injectFault := range map[string]func(s scenario, m *machine) (repair func()){
		"crash": func(_ scenario, m *machine) func() {
			m.killProcess()
			return m.startProcess
		},
		"partition": func(s scenario, m *machine) func() {
			s.network.blockTraffic(s.getOthers(m), []*machine{m})
			s.network.blockTraffic([]*machine{m}, s.getOthers(m))
			return s.network.healPartitions
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, RetainLog: true})
			origin, absent := s.getLeader(), s.getMachine("a2")
			s.streamGrants(origin, absence+readyTimeout)
			repair := injectFault(s, absent)
			s.runFor(absence)
			repair()
			if !s.runUntil(readyTimeout, absent.isReady) {
				t.Errorf("%s is not ready %s after the repair: its applied index is %d, and the leader's is %d",
					absent.name, readyTimeout, absent.getStatus().GetAppliedIndex(), origin.getStatus().GetAppliedIndex())
			}
		})
	}
}
