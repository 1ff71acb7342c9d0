package sim

import (
	"errors"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

func TestKnownIssueVoterThatDiesWithinAColdStartStopsTheOthers(t *testing.T) {
	s := newShortTimeoutScenario(t)
	s.network.partitionMachines(s.machines, s.machines)
	s.runFor(longSilence)
	s.network.healPartitions()
	s.requireCondition("the retirement of a1", func() bool { return s.getMachine("a1").markedRaftID == 0 })
	s.getMachine("c1").killProcess()
	s.runFor(slowRecoveryTimeout)
	testutil.ExpectFailure(t, "still waits", func() error {
		if s.getMachine("a1").markedRaftID == 0 {
			return errors.New("a1 still waits for the cold start")
		}
		return nil
	})
}
