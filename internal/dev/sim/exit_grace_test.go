//go:build integration

package sim

import (
	"fmt"
	"testing"
	"time"

	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/replica/witness"
)

// The grantors count ticks in place of their counters, so the phase of the crash within a tick decides how early a lease could end.
func TestLeaseOutlastsItsSubleasesAtGrantorsThatCountTicks(t *testing.T) {
	runWithSeveralSeeds(t, func(t *testing.T, seed uint64) {
		for phase := time.Duration(0); phase < protocol.TickInterval; phase += 5 * time.Millisecond {
			t.Run(fmt.Sprint(phase), func(t *testing.T) {
				s := newScenario(t, Options{Seed: seed, RetainLog: true, CheckReplicaCount: 1})
				parent, grantor, leader := s.getMachine("a3"), s.getMachine("a2"), s.getLeader()
				s.requireAgent(parent.name, "**")
				// Two voters honor no lease of the parent, so the first grantor to end its lease releases a write.
				s.network.partitionMachines([]*machine{parent}, s.getOthers(parent, grantor, leader, s.getMachine("a1")))
				s.runFor(time.Second + phase)
				grantor.clockFaulty = true
				grantor.setWitnessFault(witness.Fault{Mode: witness.ModeFrozen})
				grantor.setHostRate(100)
				parent.process.minTaskDelay = time.Hour
				s.streamGrants(leader, 300*time.Millisecond)
				s.runFor(200 * time.Millisecond)

				ended := parent.process
				ended.postEvent(ended.offerSubleases)
				parent.killProcess()
				grantor.process.postEvent(func() { grantor.process.node.ObserveExit(ended.exitNotice) })
				s.runFor(time.Second)
			})
		}
	})
}
