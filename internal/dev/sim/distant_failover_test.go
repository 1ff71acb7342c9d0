//go:build integration

package sim

import (
	"testing"
	"time"
)

var farRoundTrips = RoundTrips{150 * time.Millisecond, 200 * time.Millisecond, 300 * time.Millisecond}

// measureLossOfLeaderSite ends both voters of the leader's site among six at farRoundTrips.
// It returns the time until a revoke is acknowledged, and until the membership is reduced.
func measureLossOfLeaderSite(t *testing.T, seed uint64, endReplica func(*machine)) (revokeDuration, reductionDuration time.Duration) {
	t.Helper()
	options := newSixVoterOptions(seed)
	options.RoundTrips, options.ConfirmerCount = farRoundTrips, 1
	s := newDistantScenario(t, options)
	target, leader := s.requireGrant(s.machines[0], time.Hour), s.getLeader()
	lost := s.listSiteMachines(leader.node.Site)
	survivors, startedAt := s.getOthers(lost...), s.now
	for _, m := range lost {
		endReplica(m)
	}
	s.requireRevoke(survivors[0], target)
	revokeDuration = s.now - startedAt
	s.requireMemberCount(survivors, 4)
	t.Logf("the revoke took %v, and the reduction %v", revokeDuration, s.now-startedAt)
	return revokeDuration, s.now - startedAt
}

// verifyLossOfLeaderSite allows for an election of two round trips, the first entry and the revoke, without an unused campaign slot.
func verifyLossOfLeaderSite(t *testing.T, endReplica func(*machine)) {
	const maxRevokeDuration, maxReductionDuration = 2 * time.Second, 4 * time.Second
	runWithSeveralSeeds(t, func(t *testing.T, seed uint64) {
		revokeDuration, reductionDuration := measureLossOfLeaderSite(t, seed, endReplica)
		if revokeDuration > maxRevokeDuration || reductionDuration > maxReductionDuration {
			t.Errorf("the write took %v and the reduction %v, expected at most %v and %v",
				revokeDuration, reductionDuration, maxRevokeDuration, maxReductionDuration)
		}
	})
}

// The leader hands over to the other voter of its site, which exits before its votes arrive.
func TestVotersCampaignInOrderWhenTheirCandidateExits(t *testing.T) {
	verifyLossOfLeaderSite(t, func(m *machine) { stopGracefully(m) })
}

// The exit notice of the leader arrives while the other voter of its site still counts as live.
func TestNoCampaignWaitsForAVoterThatFailedWithTheLeader(t *testing.T) {
	verifyLossOfLeaderSite(t, (*machine).crashProcess)
}

func TestFiveVotersCampaignWhenTheirCandidateExits(t *testing.T) {
	const maxRevokeDuration = 2 * time.Second
	runWithSeveralSeeds(t, func(t *testing.T, seed uint64) {
		s := newDistantScenario(t, Options{Seed: seed, RoundTrips: farRoundTrips})
		target, lost := s.requireGrant(s.machines[0], time.Hour), s.listSiteMachines(s.getLeader().node.Site)
		startedAt := s.now
		for _, m := range lost {
			stopGracefully(m)
		}
		s.requireRevoke(s.getOthers(lost...)[0], target)
		if duration := s.now - startedAt; duration > maxRevokeDuration {
			t.Errorf("the write took %v, expected at most %v", duration, maxRevokeDuration)
		}
	})
}
