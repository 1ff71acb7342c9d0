//go:build integration

package faults

import (
	"slices"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/test/harness"
)

// getConfirmedOptions returns six voters, and enough check replicas for site a to have confirmerCount confirmers.
func getConfirmedOptions(confirmerCount int) scenarioOptions {
	return scenarioOptions{
		cluster: devcluster.Options{VoterCount: 6, MayFreeze: true, ConfirmerCount: confirmerCount, CheckReplicas: confirmerCount - 1},
	}
}

// requireProof waits until node reports kind, and has since decided further checks with it.
func requireProof(s *scenario, node string, kind pb.ProofStatus_Kind) {
	s.t.Helper()
	getCount := (*pb.GetStatusResponse).GetQuorumCheckCount
	if kind == pb.ProofStatus_CONFIRMATION {
		getCount = (*pb.GetStatusResponse).GetConfirmedCheckCount
	}
	first := s.waitForStatus(node, kind.String(), func(status *pb.GetStatusResponse) bool { return status.GetProof().GetKind() == kind })
	s.waitForStatus(node, "more checks", func(status *pb.GetStatusResponse) bool { return getCount(status) > getCount(first) })
}

// The frozen machines wake up with leases that seem to run, and reach only their own site.
func TestConfirmerExposesAFreeze(t *testing.T) {
	t.Parallel()
	for name, frozen := range map[string][]string{"one confirmer": {"a1"}, "two confirmers": {"a1", "a2"}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, getConfirmedOptions(len(frozen)), func(s *scenario) {
				target := s.requireGrant("a1")
				s.requireReason(target, pb.Reason_ALLOWED, frozen...)
				requireProof(s, "a1", pb.ProofStatus_CONFIRMATION)
				s.injectEach("freeze", frozen...)
				s.injectEach("partition b1,b2,c1,c2", frozen...)
				s.requireWrite("b1", newRevoke(target))
				failures := make(chan string, len(checkPaths))
				for _, path := range checkPaths {
					go func() {
						check := s.sendCheck(s.t.Context(), "a1", path, target.GetSubject())
						if check.Failure == "" && check.Reason == pb.Reason_ALLOWED {
							s.t.Errorf("a1 allowed a revoked grant: %+v", check)
						}
						failures <- check.Failure
					}()
				}
				// The checks must be in the sockets at the thaw, or the neighbor's clock evidence would expose the freeze first.
				time.Sleep(200 * time.Millisecond)
				for _, node := range slices.Backward(frozen) {
					harness.RequireNoError(s.t, s.cluster.Thaw(s.t.Context(), node))
				}
				for range checkPaths {
					s.t.Logf("a check across the thaw ended with %q", <-failures)
				}
				s.inject("heal")
				s.requireReason(target, pb.Reason_REVOKED, frozen...)
				requireProof(s, "a1", pb.ProofStatus_CONFIRMATION)
			})
		})
	}
}

func TestFaultyConfirmerFailsNoCheck(t *testing.T) {
	runScenario(t, getConfirmedOptions(1), func(s *scenario) {
		settings := client.Config{CAFile: s.cluster.CAFile, CertFile: s.cluster.Admin.CertFile, KeyFile: s.cluster.Admin.KeyFile, Site: "a"}
		for _, node := range s.cluster.Nodes[:2] {
			settings.Endpoints = append(settings.Endpoints, client.Endpoint{Address: node.GRPCAddress, Site: node.Site})
		}
		stopCaller := s.startSteadyCaller(settings, 200)
		for _, fault := range [][2]string{{"freeze a2", "thaw a2"}, {"partition a1 a2", "heal"}, {"kill a2", "start a2"}} {
			requireProof(s, "a1", pb.ProofStatus_CONFIRMATION)
			s.inject("%s", fault[0])
			requireProof(s, "a1", pb.ProofStatus_QUORUM_ROUND)
			time.Sleep(1500 * time.Millisecond)
			s.inject("%s", fault[1])
		}
		requireProof(s, "a2", pb.ProofStatus_CONFIRMATION)
		previousPID := s.waitForCheckProcess("a2", 0)
		s.inject("kill-checks a2")
		s.waitForCheckProcess("a2", previousPID)
		requireProof(s, "a1", pb.ProofStatus_CONFIRMATION)
		stopCaller()

		s.rebootWithConfig("a2", func(settings *config.Config) { settings.Zone = "zone-a1" })
		s.waitForStatus("a1", "a confirmer of its own zone", func(status *pb.GetStatusResponse) bool {
			return status.GetProof().GetConfirmers()[0].GetState() == pb.ConfirmerStatus_SAME_ZONE
		})
		requireProof(s, "a1", pb.ProofStatus_QUORUM_ROUND)
	})
}
