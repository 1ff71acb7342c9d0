package sim

import (
	"fmt"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/storage/memorykv"
)

// These scenarios show that the protocol takes its thresholds from model.FaultModel.

func TestServiceNeedsExactlyAQuorumOfTheVoters(t *testing.T) {
	for _, test := range []struct{ voterCount, quorumSize int }{{4, 3}, {6, 4}} {
		t.Run(fmt.Sprint(test.voterCount, " voters"), func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, VoterCount: test.voterCount, MayFreeze: true, MayRestoreSnapshots: true})
			target, survivors := s.requireGrant(s.machines[0], time.Hour), s.machines[:test.quorumSize]
			for _, m := range s.getOthers(survivors...) {
				m.killProcess()
			}
			s.runFor(failoverTimeout)
			s.verifyService(survivors)

			// Both memberships now have four voters, because six were reduced.
			for _, m := range survivors[2:] {
				m.killProcess()
			}
			s.runFor(failoverTimeout)
			s.expectWriteFailure(survivors[1], newRevokeWrite(s.newOperationID(), target.GrantId), unavailableReasons...)
		})
	}
}

func TestSixVotersStartColdAfterThreeLostDisks(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, VoterCount: 6, MayRestoreSnapshots: true})
	target := s.requireGrant(s.machines[0], time.Hour)
	s.isolateNodes("a1", "a2")
	s.requireRevoke(s.getMachine("b1"), target)
	for _, m := range s.getMachines("b1", "b2", "c1") {
		m.replaceDisk(memorykv.NewVolume())
		m.bootMachine()
	}
	s.network.healPartitions()
	s.requireReady(s.machines...)
	s.expectReasonAt(s.machines, pb.Reason_REVOKED)
}
