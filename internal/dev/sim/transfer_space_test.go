package sim

import (
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/storage/memorykv"
)

func TestTransferWithoutDiskSpaceIsReportedAndRetriedSlowly(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	full := s.getMachine("c1")
	s.requireGrant(full, time.Hour)
	full.replaceDisk(memorykv.NewVolume())
	full.volume.FailImports(kv.ErrNoSpace)
	full.startProcess()
	s.runFor(15 * time.Second)
	if failureCount := s.counts["replica: transfer failed"]; failureCount == 0 || failureCount > 2 {
		t.Errorf("%d transfers failed in 15 s, expected 1 or 2", failureCount)
	}
	status := full.getStatus()
	if !strings.Contains(status.WaitingFor, "disk space") || !strings.Contains(status.OperatorAction, "Free space") {
		t.Errorf("the replica waits for %q with operator action %q, expected both to name the space", status.WaitingFor, status.OperatorAction)
	}
	full.volume.FailImports(nil)
	s.requireReady(full)
	s.expectReasonAt(s.machines, pb.Reason_ALLOWED)
	if waitingFor := full.getStatus().WaitingFor; waitingFor != "" {
		t.Errorf("the ready replica waits for %q", waitingFor)
	}
}
