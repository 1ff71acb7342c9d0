//go:build integration

package faults

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/test/harness"
)

func (s *scenario) setWitnessFaults(fault witness.Fault, nodes ...string) {
	s.t.Helper()
	for _, node := range nodes {
		harness.RequireNoError(s.t, s.cluster.SetWitnessFault(s.t.Context(), node, fault))
	}
}

func TestServiceReturnsAfterAFreezeOfFourNodes(t *testing.T) {
	runUnderMayFreeze(t, func(t *testing.T, options devcluster.Options) {
		runScenario(t, scenarioOptions{cluster: options}, func(s *scenario) {
			frozen := listOtherVoters("c1")
			s.injectEach("host-clock --rate=0", frozen...)
			s.injectEach("pause", frozen...)
			s.setWitnessFaults(witness.Fault{Mode: witness.ModeFrozen}, frozen...)
			time.Sleep(3 * time.Second)
			s.setWitnessFaults(witness.Fault{}, frozen...)
			s.injectEach("resume", frozen...)
			s.requireService(voters...)
			s.injectEach("host-clock", frozen...)
		})
	})
}

// The load ends first, because its checker holds every interval to this machine's clock.
func TestServiceReturnsAfterASmallStepOfAllWitnesses(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		s.verifyLoad()
		// The second step is an inserted leap second, and the third is a deleted one.
		for _, offset := range []time.Duration{-100 * time.Millisecond, -1100 * time.Millisecond, -100 * time.Millisecond} {
			s.setWitnessFaults(witness.Fault{Offset: offset}, voters...)
			time.Sleep(expiryWait)
			for _, node := range voters {
				s.waitForStatus(node, "ready", (*pb.GetStatusResponse).GetReady)
			}
		}
	})
}

func TestNoRestartAdmitsALargeStepOfAllWitnesses(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		// A replica saves its baseline once a second.
		time.Sleep(expiryWait)
		s.setWitnessFaults(witness.Fault{Offset: time.Hour}, voters...)
		time.Sleep(expiryWait)
		for _, nodes := range [][]string{{"a1", "b1"}, voters} {
			s.injectEach("kill-witness", nodes...)
			s.injectEach("start", nodes...)
			time.Sleep(2 * expiryWait)
			s.injectEach("kill", nodes...)
			s.injectEach("start", nodes...)
			time.Sleep(expiryWait)
			s.requireUndecidedChecks(s.live, voters...)
		}
		// A step of over max_unconfirmed_outage would block the cold start, so that no baseline is tested.
		s.setWitnessFaults(witness.Fault{Offset: 20 * time.Second}, voters...)
		s.injectEach("reboot", "a1", "b1", "c1")
		// A revoke needs no clock, so its success shows that the cold start is complete.
		s.requireWrite("a1", newRevoke(s.revoked))
		time.Sleep(expiryWait)
		s.requireUndecidedChecks(s.live, voters...)
		s.setWitnessFaults(witness.Fault{}, voters...)
	})
}
