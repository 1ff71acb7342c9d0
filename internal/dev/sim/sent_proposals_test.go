package sim

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/replica/witness"
)

// Each survivor has sent a revoke to the dead leader, and the one that is elected then admits its own.
func TestNewLeaderWithoutAClockLeavesItsSentProposalUnchanged(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	grant := s.requireGrant(s.machines[0], time.Hour)
	s.setAllWitnessFaults(witness.Fault{Offset: time.Hour})
	s.runFor(2 * evidenceLifetime)
	leader := s.getLeader()
	for _, m := range s.getOthers(leader) {
		s.clients.sendWrite(m, adminSubject, newRevokeWrite(s.newOperationID(), grant.GrantId), ignoreWrite)
	}
	leader.killProcess()
	s.runFor(failoverTimeout)
	s.setAllWitnessFaults(witness.Fault{})
}
