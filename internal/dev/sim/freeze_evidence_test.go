//go:build integration

package sim

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/internal/wire"
)

// The run times of all peers leap as they do if the first messages of each link were delayed. Their baselines show no freeze.
func TestLeadOfRunTimesAloneIsNoFreeze(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		if path.to == "c1" {
			envelope.RunTimeNanos += int64(2 * time.Second)
		}
		return false
	}
	s.runFor(time.Second)
	if s.getMachine("c1").getStatus().GetFreezeDetected() {
		t.Error("freeze_detected of c1 is true, expected false")
	}
}

func TestTimePassesAcrossAFreezeInAClockOutage(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true})
	s.setAllWitnessFaults(witness.Fault{Mode: witness.ModeSilent})
	s.freezeMachines(s.machines[:1], 20*time.Second)
	s.runFor(failoverTimeout)
	if lag := s.getTrueTime().Sub(s.machines[0].process.node.GetTimeLowerBound()); lag < 0 || lag > maxUncertainty {
		t.Errorf("the lower bound is %v behind true time, expected 0 to %v", lag, maxUncertainty)
	}
}

func TestOneConfirmationCoversAStepWhileASiteIsDown(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MayRestoreSnapshots: true})
	running := s.getMachines("b1", "b2", "c1")
	s.stopVoters("a1", "a2")
	s.freezeMachines(running, 20*time.Second)
	s.requireCondition("unverified disks", func() bool { return running[0].getStatus().GetDisksUnverified() })
	s.runFor(time.Second)
	if failure := s.confirmDisks(running[0]); failure != nil {
		t.Fatal(failure)
	}
	s.runFor(failoverTimeout)
	s.acceptTrueTime(running[0])
	s.requireReady(running...)
}
