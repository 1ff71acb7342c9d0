package sim

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

// The hung voters answer lease rounds, so they are not silent. If they had stopped instead, three members would serve.
func TestKnownIssueTwoHungDisksCauseNoReduction(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, VoterCount: 6})
	leader := s.getLeader()
	target, followers := s.requireGrant(leader, time.Hour), s.getOthers(leader)
	for _, m := range followers[3:] {
		m.process.isDiskHung = true
	}
	s.runFor(15 * time.Second)
	followers[0].killProcess()
	testutil.ExpectFailure(t, "OUTCOME_UNKNOWN", func() error {
		if _, failure := s.writeAndWait(leader, newRevokeWrite(s.newOperationID(), target.GrantId)); failure != nil {
			return failure
		}
		return nil
	})
}
