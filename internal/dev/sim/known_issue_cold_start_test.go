package sim

import (
	"fmt"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

func TestKnownIssueDiskThatHangsWithinAColdStartStopsFourVoters(t *testing.T) {
	s := newShortTimeoutScenario(t)
	a1 := s.getMachine("a1")
	s.network.partitionMachines(s.machines, s.machines)
	s.runFor(longSilence)
	s.network.healPartitions()
	s.requireCondition("the retirement of a1", func() bool { return a1.markedRaftID == 0 })
	s.getMachine("c1").process.minTaskDelay = time.Hour
	s.runFor(slowRecoveryTimeout)
	testutil.ExpectFailure(t, "syncs hang at c1", func() error {
		if status := a1.getStatus(); !status.Ready && !status.DisksUnverified {
			return fmt.Errorf("a1 waits for %s", status.WaitingFor)
		}
		return nil
	})
}
