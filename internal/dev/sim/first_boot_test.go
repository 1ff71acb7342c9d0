package sim

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
)

func TestMachinesFromBeforeTheFirstBootFoundNoCluster(t *testing.T) {
	for name, options := range map[string]Options{
		"default":                {Seed: 1, MayRestoreSnapshots: true},
		"max_unconfirmed_outage": {Seed: 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, options)
			s.requireGrant(s.machines[0], time.Hour)
			var currentSnapshots []snapshot
			for _, m := range s.machines {
				currentSnapshots = append(currentSnapshots, m.takeSnapshot())
				m.restoreSnapshot(snapshot{volume: m.backups[0]}, true)
			}
			s.requireBlockedColdStart("first boot")
			a1 := s.machines[0]
			failure := a1.process.node.AcceptDataLoss(newCaller(a1.getStatus().RecoverySubject))
			if failure == nil || failure.Reason != apierror.FailedPrecondition {
				t.Fatalf("AcceptDataLoss returned %v, expected FAILED_PRECONDITION", failure)
			}
			for index, m := range s.machines {
				m.restoreSnapshot(currentSnapshots[index], true)
			}
			if options.MayRestoreSnapshots {
				s.requireConfirmation()
			}
			s.requireReady(s.machines...)
			s.expectReasonAt(s.machines, pb.Reason_ALLOWED)
		})
	}
}
