//go:build integration

package faults

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/test/harness"
)

// At this rate the SDK groups grants and the replicas group proposals. The batches are committed in the background.
func TestFullDiskAndPowerLossAtAHighWriteRateLoseNoAcknowledgedWrite(t *testing.T) {
	runScenario(t, scenarioOptions{writeRate: 2000}, func(s *scenario) {
		sendBatch := func() {
			writes := newBatch(2000, func() *pb.Write { return newGrant(newSubject(), time.Hour) })
			// The history has the outcome, which may be unknown.
			_, _ = s.sendWrites(s.t.Context(), "a1", writes...)
		}
		sendBatch()
		leader := s.getLeader()
		pid, err := s.cluster.GetReplicaPID(leader)
		harness.RequireNoError(s.t, err)
		const maxFileSize = 32 << 10
		harness.RequireNoError(s.t, unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: maxFileSize, Max: maxFileSize}, nil))
		s.waitForExit(leader)
		s.inject("start %s", leader)
		s.requireService(voters...)

		sendBatch()
		s.cutPower(voters...)
		s.injectEach("start", voters...)
	})
}
