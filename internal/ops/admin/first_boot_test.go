package admin

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/protocol/recovery"
)

func TestConfirmDisksRefusesASecondFirstBoot(t *testing.T) {
	for name, test := range map[string]struct {
		waitingFor            string
		isFounded, isAccepted bool
	}{
		"first boot":        {recovery.WaitingForFirstBoot, false, true},
		"second first boot": {recovery.WaitingForFirstBoot, true, false},
		"power loss":        {"an operator: nothing shows that these disks are current", true, true},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, replica := startFakeCluster(t, func(status *pb.GetStatusResponse) {
				status.Phase, status.WaitingFor, status.DisksUnverified = recovery.PhaseColdStart, test.waitingFor, true
			})
			if test.isFounded {
				testutil.RequireNoError(t, cluster.Files.MarkFounded())
			}
			if err := cluster.ConfirmDisks(t.Context()); test.isAccepted {
				testutil.RequireNoError(t, err)
			} else {
				requireErrorText(t, err, "already founded")
			}
			testutil.RequireEqual(t, "the replica got the confirmation", replica.isConfirmed.Load(), test.isAccepted)
		})
	}
}
