//go:build integration

package faults

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/replica/hostclock"
	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/test/harness"
)

func TestTimeThatTheCallersClockLostHidesNoFreeze(t *testing.T) {
	const callerStopDuration = 3 * time.Second
	runScenario(t, scenarioOptions{cluster: harness.NewCallerClockOptions(t)}, func(s *scenario) {
		target := s.requireGrant("c1")
		s.requireReason(target, pb.Reason_ALLOWED, "c1")
		connection := harness.DialGRPC(t, s.cluster, "c1", s.cluster.Admin)
		stream, err := pb.NewPermissionServiceClient(connection).CheckStream(t.Context())
		harness.RequireNoError(t, err)
		start, lostTime := time.Now(), time.Duration(0)
		sendCheck := func() {
			harness.RequireNoError(t, stream.Send(&pb.CheckStreamRequest{
				FirstId: 1, CallerNanos: int64(time.Since(start) - lostTime),
				Checks: []*pb.CheckRequest{{Subject: target.GetSubject(), Action: action, Resource: resource}},
			}))
		}
		receiveReason := func() pb.Reason {
			response, err := stream.Recv()
			harness.RequireNoError(t, err)
			return response.GetResults()[0].GetReason()
		}
		streamChecks := func() {
			for end := time.Now().Add(500 * time.Millisecond); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
				sendCheck()
				receiveReason()
			}
		}
		streamChecks()
		time.Sleep(callerStopDuration)
		lostTime = callerStopDuration
		streamChecks()

		// These calls bypass the CLI, whose start-up could outlast the lease.
		harness.RequireNoError(t, s.cluster.SetHostClockFault(t.Context(), "c1", hostclock.Fault{}))
		harness.RequireNoError(t, s.cluster.Partition(t.Context(), []string{"c1"}, listOtherVoters("c1"), false))
		harness.RequireNoError(t, s.cluster.Pause(t.Context(), "c1"))
		harness.RequireNoError(t, s.cluster.SetWitnessFault(t.Context(), "c1", witness.Fault{Mode: witness.ModeFrozen}))
		s.requireWrite("a1", newRevoke(target))
		sendCheck()
		s.inject("resume c1")
		if reason := receiveReason(); reason == pb.Reason_ALLOWED {
			t.Errorf("c1 answered %v after the revoke, expected a refusal", reason)
		}
		s.inject("witness c1")
		s.inject("host-clock c1")
		s.inject("heal")
	})
}
