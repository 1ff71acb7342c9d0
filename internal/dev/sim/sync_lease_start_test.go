//go:build integration

package sim

import (
	"strings"
	"testing"
)

// enableSyncLeases restarts the replica of c1 under may-freeze. Every later start uses that setting too.
func (s scenario) enableSyncLeases() {
	s.options.MayFreeze = true
	restartReplicas(s.getMachines("c1"))
	s.runFor(2 * failoverTimeout)
}

func TestSyncLeasesThatStartWithFourVotersOutlastTheLossOfOne(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	s.stopVoters("a1")
	s.enableSyncLeases()
	s.stopVoters("a2")
	s.verifyService(s.getMachines(survivorNames...))
}

func TestSyncLeasesThatStartWithThreeVotersWaitForAFourthOrAnOperator(t *testing.T) {
	for name, endWait := range map[string]func(scenario, []*machine){
		"operator": scenario.requireOneConfirmation,
		"fourth voter": func(s scenario, _ []*machine) {
			s.options.MayFreeze = false
			s.getMachine("a1").startProcess()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1})
			running := s.getMachines(survivorNames...)
			s.stopVoters("a1", "a2")
			s.enableSyncLeases()
			s.requireWaitForFourthVoter(running)
			for _, m := range running {
				if status := m.getStatus(); !strings.Contains(status.WaitingFor, "have just been enabled") {
					t.Fatalf("%s waits for %q, expected the start of sync leases as a cause", m.name, status.WaitingFor)
				}
			}
			endWait(s, running)
			s.runFor(failoverTimeout)
			s.verifyService(running)
		})
	}
}
