package sim

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

// The leader still hears a quorum, which includes the voter whose disk hangs. The two voters that it cannot hear get its heartbeats.
func TestKnownIssueLeaderThatHearsAHungVoterAndOneOtherStopsWrites(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	leader, hung := s.getLeader(), s.getMachine("c1")
	target := s.requireGrant(leader, time.Hour)
	unheard := s.getOthers(leader, hung, s.getMachine("a1"))
	s.network.blockTraffic(unheard, []*machine{leader})
	s.network.blockTraffic(s.getOthers(leader, hung, s.getMachine("a1"), s.getMachine("a2")), []*machine{hung})
	s.network.blockTraffic([]*machine{hung}, s.getMachines("a1"))
	hung.process.minTaskDelay = time.Hour
	s.runFor(placementTimeout)
	testutil.ExpectFailure(t, "NO_QUORUM", func() error {
		if _, failure := s.writeAndWait(s.getMachine("a1"), newRevokeWrite(s.newOperationID(), target.GrantId)); failure != nil {
			return failure
		}
		return nil
	})
}
