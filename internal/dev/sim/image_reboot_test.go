package sim

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/wire"
)

// A reboot restarts the link counter under a new epoch. The image then hears one heartbeat of b1, and afterwards only site a.
func TestImageThatWasHeardAfterARebootFormsNoMajority(t *testing.T) {
	for _, rebooted := range []string{"b1", "c1"} {
		for clocks, takeImage := range map[string]func(*machine) func(){
			"advanced": takeConcealedImage,
			"stopped":  func(m *machine) func() { return takeMemoryImage(m, false) },
		} {
			t.Run(rebooted+" reboots, clocks "+clocks, func(t *testing.T) {
				s := newScenario(t, Options{Seed: 1, MayFreeze: true})
				b1, b2 := s.getMachine("b1"), s.getMachine("b2")
				target := s.requireGrant(b1, time.Hour)
				s.isolateNodes("a1", "a2")
				resume := takeImage(s.getMachine("c1"))
				s.requireRevoke(b1, target)
				b2.killProcess()
				s.getMachine(rebooted).bootMachine()
				s.runFor(time.Second)
				s.network.partitionMachines(s.getMachines("c1"), s.machines)
				s.runFor(drainDuration)
				resume()

				hasHeartbeat := false
				s.network.intercept = func(path link, envelope *wire.Envelope) (isDropped bool) {
					if path == (link{"b1", "c1"}) && envelope.GetLinkHeartbeat() != nil && !hasHeartbeat {
						hasHeartbeat = true
						return false
					}
					return path.from == "b1" || path.to == "b1"
				}
				s.network.healPartitions()
				s.expectNoMajority(s.getMachines("a1", "a2", "c1"), target)
				b2.startProcess()
				s.requireRevokeSurvives()
			})
		}
	}
}
