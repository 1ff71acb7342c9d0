//go:build integration

package sim

import (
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
