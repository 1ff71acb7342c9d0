//go:build integration

package sim

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol"
)

// Each stall ends shortly before the grant does, so the delayed replies put the end inside the interval.
func TestNetworkStallMakesNoQuorumCheckUncertainEarly(t *testing.T) {
	const stallDuration, maxLead = 250 * time.Millisecond, 150 * time.Millisecond
	s := newScenario(t, Options{Seed: 1, MayFreeze: true})
	a1 := s.getMachine("a1")
	s.stopVoters("b1", "b2")
	for remaining := maxLead; remaining < 250*time.Millisecond; remaining += 15 * time.Millisecond {
		expiresAt := model.TimeFromProto(s.requireGrant(a1, 1500*time.Millisecond).ExpiresAt)
		s.streamChecks([]*machine{a1}, 1500*time.Millisecond, func(_ *machine, check protocol.Check) {
			if lead := expiresAt.Sub(s.getTrueTime()); lead > maxLead && check.Decision.Reason == pb.Reason_VALIDITY_UNCERTAIN {
				s.recordFailure("a check was uncertain %v before the end, expected at most %v", lead, maxLead)
			}
		}, modeQuorum)
		s.runFor(expiresAt.Sub(s.getTrueTime()) - remaining - stallDuration)
		s.stallLinks(s.getMachine("c1"), stallDuration)
		s.runFor(2 * time.Second)
	}
}
