//go:build integration

package faults

import (
	"slices"
	"sync"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/dev/history"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/ops/deployment"
	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/test/harness"
)

// A hypervisor can stop a replica and both of its timebases. The replica then wakes up with a lease that seems to run.
func TestUnobservedFreezeGivesNoStaleAnswer(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		options scenarioOptions
		paths   []checkPath
	}{
		"may-freeze": {scenarioOptions{cluster: harness.NewCallerClockOptions(t)}, checkPaths},

		"may-freeze, callers not declared": {scenarioOptions{cluster: devcluster.Options{MayFreeze: true}}, checkPaths},
		"CONSISTENCY_QUORUM":               {scenarioOptions{quorumOnly: true}, []checkPath{unaryQuorumPath, streamQuorumPath}},
	} {
		t.Run(name, func(t *testing.T) {
			runOnLeaderAndFollower(t, test.options, func(s *scenario, node string) {
				others := listOtherVoters(node)
				target := s.requireGrant(node)
				s.inject("host-clock --rate=0 %s", node)
				s.requireReason(target, pb.Reason_ALLOWED, node)
				// The SDK's caller timebase must be what protects its checks, so they must be using leases.
				leaseCheckCount := s.waitForStatus(node, "ready", (*pb.GetStatusResponse).GetReady).GetLeaseCheckCount()
				usesLease := test.options.cluster.IndependentCallers
				s.waitForStatus(node, "a lease in use", func(status *pb.GetStatusResponse) bool {
					return status.GetLeaseRemaining().AsDuration() > 0 && (!usesLease || status.GetLeaseCheckCount() > leaseCheckCount)
				})
				// These calls bypass the CLI, whose start-up could outlast the lease.
				harness.RequireNoError(s.t, s.cluster.Pause(s.t.Context(), node))
				harness.RequireNoError(s.t, s.cluster.SetWitnessFault(s.t.Context(), node, witness.Fault{Mode: witness.ModeFrozen}))
				s.isolate(node)
				s.requireWrite(others[0], newRevoke(target))
				for _, check := range s.sendChecksAcrossResume(node, target, test.paths) {
					if check.Failure == "" {
						s.t.Errorf("the isolated replica decided a check: %+v", check)
					}
				}
				s.requireService(others...)
				s.inject("witness %s", node)
				s.inject("host-clock %s", node)
				s.inject("heal")
				s.requireReason(target, pb.Reason_REVOKED, node)
				for _, voter := range voters {
					count := s.waitForStatus(voter, "ready", (*pb.GetStatusResponse).GetReady).GetLeaseCheckCount()
					if test.options.cluster.MayFreeze && !usesLease && count > 0 {
						s.t.Errorf("%s decided %d checks under its lease, expected none without independent_callers", voter, count)
					}
				}
			})
		})
	}
}

// In etcd-io/etcd 11456, a waiter is told that it holds a lease that ended during the wait.
func TestCallsHeldPastAnExpiryUseNewEvidence(t *testing.T) {
	t.Parallel()
	for name, selectPaused := range map[string]func(leader string) []string{
		"leader":   func(leader string) []string { return []string{leader} },
		"all five": func(string) []string { return voters },
		// The leader appends the delegation, which then waits behind the log.
		"followers": func(leader string) []string { return listOtherVoters(leader) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, scenarioOptions{}, func(s *scenario) {
				leader := s.getLeader()
				paused := selectPaused(leader)
				parentWrite := newGrant(deployment.DefaultAdmin, 2*expiryWait)
				parentWrite.GetGrant().DelegationDepth = 1
				parent := s.requireWrite(leader, parentWrite).GetGrant()
				delegation := newDelegation(parent)
				for _, node := range paused {
					harness.RequireNoError(s.t, s.cluster.Pause(s.t.Context(), node))
				}
				var calls sync.WaitGroup
				calls.Go(func() { _, _ = s.sendWrites(s.t.Context(), leader, delegation) })
				checks := make([]history.Check, len(checkPaths))
				for index, path := range checkPaths {
					calls.Go(func() { checks[index] = s.sendCheck(s.t.Context(), paused[0], path, parent.GetSubject()) })
				}
				time.Sleep(time.Until(parent.GetExpiresAt().AsTime()) + expiryWait)
				s.injectEach("resume", paused...)
				calls.Wait()

				// These checks started while the grant was valid, so the history checker alone would accept an allow.
				for _, check := range checks {
					if check.Failure == "" && check.Reason != pb.Reason_EXPIRED {
						s.t.Errorf("expected EXPIRED or a refusal: %+v", check)
					}
				}
				results, failure := s.requireOutcome(leader, delegation)
				switch {
				case failure == nil && !slices.Contains(paused, leader):
					s.requireReason(results[0].GetGrant(), pb.Reason_EXPIRED, voters...)
				case failure == nil || failure.Reason != apierror.ParentInactive:
					s.t.Errorf("the delegation returned %v, %v; expected %s", results, failure, apierror.ParentInactive)
				}
			})
		})
	}
}

// newDelegation passes parent on to a new subject, until the parent's expiry.
func newDelegation(parent *pb.Grant) *pb.Write {
	return &pb.Write{Operation: &pb.Write_Delegate{Delegate: &pb.DelegateRequest{
		OperationId:   client.NewOperationID(),
		ParentGrantId: parent.GetGrantId(),
		Subject:       newSubject(),
		Actions:       []string{action},
		Resource:      resource,
	}}}
}

// The durations lie on both sides of a held lease (400 ms), a granted lease (800 ms) and an observation (1 s).
func TestPausesOfEachLength(t *testing.T) {
	runOnLeaderAndFollower(t, scenarioOptions{}, func(s *scenario, node string) {
		for _, milliseconds := range []time.Duration{200, 500, 900, 1100, 3000} {
			s.inject("pause %s", node)
			time.Sleep(milliseconds * time.Millisecond)
			s.inject("resume %s", node)
			s.requireService(voters...)
		}
	})
}
