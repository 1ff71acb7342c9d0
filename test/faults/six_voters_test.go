//go:build integration

package faults

import (
	"fmt"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/dev/devcluster"
)

// sixVoterOptions declares only what init does.
var sixVoterOptions = scenarioOptions{cluster: devcluster.Options{VoterCount: 6, MayFreeze: true}}

func (s *scenario) requireMembership(node string, voterCount int, toleratedCount int32) {
	s.t.Helper()
	expected := fmt.Sprintf("%d voters that tolerate %d failures", voterCount, toleratedCount)
	s.waitForStatus(node, expected, func(status *pb.GetStatusResponse) bool {
		current := status.GetMembership()
		return !current.GetChanging() && len(current.GetVoters()) == voterCount && current.GetToleratedFailureCount() == toleratedCount
	})
}

func TestSiteLossAndALaterRebootFailNoCheck(t *testing.T) {
	runScenario(t, sixVoterOptions, func(s *scenario) {
		settings := client.Config{CAFile: s.cluster.CAFile, CertFile: s.cluster.Admin.CertFile, KeyFile: s.cluster.Admin.KeyFile, Site: "a"}
		for _, node := range s.cluster.Nodes {
			settings.Endpoints = append(settings.Endpoints, client.Endpoint{Address: node.GRPCAddress, Site: node.Site})
		}
		stopCaller := s.startSteadyCaller(settings, 200)
		s.injectEach("kill", "b1", "b2")
		time.Sleep(5 * time.Second)
		previousIDs := s.getRaftIDs("c1")
		s.inject("reboot c1")
		s.requireService("a1", "a2", "c2")
		s.requireRejoined(previousIDs, "c1")
		s.requireMembership("a1", 4, 1)
		s.injectEach("reboot", "b1", "b2")
		s.requireService(s.cluster.Voters...)
		s.requireMembership("a1", 6, 2)
		stopCaller()
	})
}

func TestThreeOfSixRestoredDisksNeedNoOperatorButFourRebootsDo(t *testing.T) {
	runScenario(t, sixVoterOptions, func(s *scenario) {
		target, restored := s.requireGrant("a1"), []string{"a1", "b1", "b2"}
		s.injectEach("backup-disk", restored...)
		s.requireWrite("a2", newRevoke(target))
		// The pause makes the faults simultaneous, however slowly they are injected.
		s.injectEach("pause", "a2", "c1", "c2")
		s.injectEach("restore-disk", restored...)
		s.injectEach("reboot", restored...)
		s.injectEach("resume", "a2", "c1", "c2")
		s.requireService(s.cluster.Voters...)
		s.requireReason(target, pb.Reason_REVOKED, s.cluster.Voters...)

		s.injectEach("kill", s.cluster.Voters[:4]...)
		s.injectEach("reboot", s.cluster.Voters[:4]...)
		s.requireExplanation("c1", "an operator", "grantd recover confirm-disks")
		s.requireUndecided(s.live, s.cluster.Voters...)
		if result := s.runClientCommand("recover", "confirm-disks"); result.ExitCode != 0 {
			t.Fatalf("grantd recover confirm-disks: %+v", result)
		}
	})
}

func TestLongPauseOfFourOfSixReplicasCostsNoRaftID(t *testing.T) {
	runScenario(t, sixVoterOptions, func(s *scenario) {
		previousIDs, running := s.getRaftIDs(s.cluster.Voters...), s.cluster.Voters[2:]
		s.injectEach("kill", "a1", "a2")
		s.injectEach("pause", running...)
		time.Sleep(gapDuration)
		s.injectEach("resume", running...)
		s.requireService(running...)
		s.injectEach("start", "a1", "a2")
		s.requireResumed(previousIDs, s.cluster.Voters...)
	})
}

func TestYoungImageAndARestoreAmongSixVotersReviveNoGrant(t *testing.T) {
	runScenario(t, sixVoterOptions, func(s *scenario) {
		target := s.requireGrant("b1")
		s.inject("backup-disk c2")
		s.inject("partition a1,a2 b1,b2,c1,c2")
		resume := s.takeMemoryImage("c1")
		s.requireMembership("b1", 4, 1)
		s.requireWrite("b1", newRevoke(target))
		s.injectEach("kill", "b1", "b2", "c1", "c2")
		s.inject("heal")
		resume()
		s.inject("restore-disk c2")
		s.inject("reboot c2")
		s.requireUndecided(target, "a1", "a2", "c1", "c2")
		s.injectEach("start", "b1", "b2")
		s.requireReason(target, pb.Reason_REVOKED, s.cluster.Voters...)
	})
}

// TestLongPauseOfThreeOfFiveReplicasWaitsForAFourth has the faults of TestLongPauseOfFourOfSixReplicasCostsNoRaftID.
func TestLongPauseOfThreeOfFiveReplicasWaitsForAFourth(t *testing.T) {
	runScenario(t, scenarioOptions{cluster: devcluster.Options{MayFreeze: true, OmitOutageDeclaration: true}}, func(s *scenario) {
		previousIDs := s.getRaftIDs(voters...)
		s.pauseSurvivors()
		s.requireExplanation("c1", "a fourth voter", "grantd recover confirm-disks")
		s.requireUndecided(s.live, "b1", "b2", "c1")
		s.injectEach("start", "a1", "a2")
		s.requireResumed(previousIDs, voters...)
	})
}
