//go:build integration

package sim

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/wire"
)

// Releases before format 4 send no log summary, so only progress messages show the fork.
// The image's VMClock device fails to report it.
func TestForkStopsTheClusterWithoutLogSummaries(t *testing.T) {
	for _, forkDuration := range []time.Duration{2 * time.Second, 6 * time.Second} {
		t.Run(forkDuration.String(), func(t *testing.T) {
			s, target := newUnverifiedScenario(t, Options{Seed: 1, MayFreeze: true, RetainLog: true, HasVMClock: true})
			s.network.intercept = func(_ link, envelope *wire.Envelope) bool {
				if probe := envelope.GetRecoveryProbe(); probe != nil {
					probe.Log = nil
				} else if offer := envelope.GetRecoveryStatus().GetOffer(); offer != nil {
					offer.Log = nil
				}
				return false
			}
			s.isolateNodes("a1", "a2")
			resume := takeConcealedImage(s.getMachine("c1"))
			s.requireRevoke(s.getMachine("b1"), target)
			s.runFor(2 * time.Second)
			s.isolateNodes("b1", "b2")
			resume()
			s.runFor(forkDuration)
			if len(s.failures) == 0 {
				t.Fatal("the log did not fork")
			}
			// At first only site b can notice the fork. After its reboot, no counter exposes the image.
			s.network.healPartitions()
			s.network.blockTraffic(s.getMachines("b1", "b2"), s.getMachines("a1", "a2", "c1"))
			s.runFor(500 * time.Millisecond)
			s.getMachine("c1").bootMachine()
			s.network.healPartitions()
			s.runFor(5 * time.Second)
			for _, m := range s.machines {
				if status := m.getStatus(); status.Ready || status.RecoverySubject == "" || status.DisksUnverified {
					t.Fatalf("%s is %s and waits for %q, expected a wait for accept-data-loss", m.name, status.Phase, status.WaitingFor)
				}
			}
		})
	}
}
