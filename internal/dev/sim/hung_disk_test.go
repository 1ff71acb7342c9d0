//go:build integration

package sim

import (
	"fmt"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/wire"
)

func TestFourVotersFinishAColdStartInWhichADiskHangs(t *testing.T) {
	for phase, hasReachedPhase := range map[string]func(*wire.RecoveryProbe) bool{
		"retirement": func(probe *wire.RecoveryProbe) bool { return probe.GetAttempt() != 0 },
		"commit":     func(probe *wire.RecoveryProbe) bool { return probe.GetOffers() != nil },
		"founding":   (*wire.RecoveryProbe).GetDecided,
	} {
		// a1 coordinates, and the former leader has the longest log.
		for _, hungName := range []string{"a1", "leader", "c1"} {
			t.Run(hungName+" in the "+phase, func(t *testing.T) {
				s := newShortTimeoutScenario(t)
				s.requireRevoke(s.machines[0], s.requireGrant(s.machines[0], time.Hour))
				hung := s.getLeader()
				if hungName != "leader" {
					hung = s.getMachine(hungName)
				}
				s.network.partitionMachines(s.machines, s.machines)
				s.clients.sendWrite(
					s.getLeader(),
					adminSubject,
					newRevokeWrite(s.newOperationID(), model.NewID(1, 0, [16]byte{}).String()),
					ignoreWrite,
				)
				s.runFor(longSilence)
				s.network.intercept = func(_ link, envelope *wire.Envelope) bool {
					if hasReachedPhase(envelope.GetRecoveryProbe()) {
						hung.process.isDiskHung = true
					}
					return false
				}
				s.network.healPartitions()
				s.runFor(slowRecoveryTimeout)
				healthy := s.getOthers(hung)
				if hungName == "leader" {
					if failure := s.confirmDisks(healthy[0]); failure != nil {
						t.Fatalf("%s is not waiting for the confirmation: %v", healthy[0].name, failure)
					}
				}
				s.requireReady(healthy...)
				s.expectReasonAt(healthy, pb.Reason_REVOKED)

				s.network.intercept = nil
				hung.process.repairHungDisk()
				s.requireReady(s.machines...)
				s.runFor(failoverTimeout)
				s.verifyService(s.machines)
			})
		}
	}
}

// TestHungColdStartSeeds reboots three voters under load, one of them with a restored disk,
// and hangs a disk at a random point of the cold start.
func TestHungColdStartSeeds(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newScenario(t, Options{Seed: seed, MayFreeze: seed%2 == 0, MayRestoreSnapshots: seed%3 != 0})
			s.runOperator()
			load, order := startWorkload(s.cluster), s.random.Perm(voterCount)
			restored, hung := s.machines[order[0]], drawElement(s.cluster, s.machines)
			snapshot := restored.takeSnapshot()
			s.runFor(s.drawDuration(time.Second, 2*time.Second))
			load.stopped = true
			restored.restoreSnapshot(snapshot, false)
			s.machines[order[1]].bootMachine()
			s.machines[order[2]].bootMachine()

			remainingProbeCount := 1 + s.random.IntN(50)
			s.network.intercept = func(_ link, envelope *wire.Envelope) bool {
				if envelope.GetRecoveryProbe().GetAttempt() != 0 {
					remainingProbeCount--
				}
				hung.process.isDiskHung = remainingProbeCount <= 0
				return false
			}
			s.runFor(slowRecoveryTimeout)
			s.verifyService(s.getOthers(hung))

			s.network.intercept = nil
			if s.drawChance(0.5) {
				hung.killProcess()
				hung.startProcess()
			}
			hung.process.repairHungDisk()
			s.requireReady(s.machines...)
			s.runFor(failoverTimeout)
			s.verifyService(s.machines)
			load.finishLoad(s.machines[0])
		})
	}
}
