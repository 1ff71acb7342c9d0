package sim

import (
	"fmt"
	"testing"
	"time"

	"polaris.example/grantd/internal/model/apierror"
)

// The images confirm each other, so only a stall or the remaining voter shows that they have missed time.
func TestMajorityOfMemoryImagesWaitsForAnOperator(t *testing.T) {
	for _, test := range []struct {
		imageCount     int
		advancesClocks bool
	}{{3, false}, {4, false}, {3, true}, {4, true}, {5, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, MayFreeze: true})
			target := s.requireGrant(s.machines[0], time.Hour)
			var resumes []func()
			for _, m := range s.machines[:test.imageCount] {
				resumes = append(resumes, takeMemoryImage(m, test.advancesClocks), m.repairClocks)
			}
			s.requireReady(s.machines...)
			s.network.partitionMachines(s.machines[:3], s.machines[3:])
			s.requireRevoke(s.machines[0], target)
			// Stopped replicas cost no simulation time.
			for _, m := range s.machines[:test.imageCount] {
				m.killProcess()
			}
			s.runFor(longOutage)
			s.network.healPartitions()
			for _, resume := range resumes {
				resume()
			}
			if test.imageCount == voterCount {
				s.requireBlockedColdStart("nothing shows that these disks are current")
				return
			}
			// The counters of a remaining voter prove the rollback, so no operator may deny it.
			s.requireBlockedColdStart("are old or empty")
			if failure := s.confirmDisks(s.machines[0]); failure == nil || failure.Reason != apierror.FailedPrecondition {
				t.Errorf("ConfirmDisks returned %v, expected FAILED_PRECONDITION", failure)
			}
		})
	}
}
