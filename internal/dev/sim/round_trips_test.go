//go:build integration

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/protocol/lease"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// newDistantScenario also waits for a handover that takes longer than newScenario allows for.
func newDistantScenario(t *testing.T, options Options) scenario {
	options.RetainLog, options.MayRestoreSnapshots = true, true
	s := newScenario(t, options)
	s.runFor(3 * time.Second)
	return s
}

func (s scenario) listSiteMachines(site string) []*machine {
	return slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m.node.Site != site })
}

func TestRacingCheckWaitsForOneHopBetweenContinents(t *testing.T) {
	s := newDistantScenario(t, Options{Seed: 1, VoterCount: 6, CheckReplicaCount: 8, RoundTrips: globalRoundTrips})
	load := s.runRacingLoad(s.machines, time.Second)
	// A check replica and its relay each delay a report and a release by up to 8 ms.
	load.expectAtMost("racing check", load.racingLatencies, s.getDelay("a1", "c1")+20*time.Millisecond)
	load.expectAtMost("check after the acknowledgement", load.followingLatencies, 2*time.Millisecond)
	load.expectAtMost("write", load.writeLatencies, 350*time.Millisecond)
}

func TestConfirmedChecksStayInTheirSiteBetweenContinents(t *testing.T) {
	s := newDistantScenario(t, Options{
		Seed: 1, VoterCount: 6, CheckReplicaCount: 8, RoundTrips: globalRoundTrips, MayFreeze: true, CallersMayFreeze: true, ConfirmerCount: 2,
	})
	load := s.runRacingLoad(s.machines, 500*time.Millisecond)
	load.expectAtMost("racing check", load.racingLatencies, s.getDelay("a1", "c1")+20*time.Millisecond)
	load.expectAtMost("check after the acknowledgement", load.followingLatencies, 10*time.Millisecond)
	load.expectAtMost("write", load.writeLatencies, 500*time.Millisecond)
}

func TestChecksStayLocalAtTheLongestRoundTrip(t *testing.T) {
	for _, roundTrips := range []RoundTrips{remoteSiteRoundTrips, maxRoundTrips} {
		for _, count := range []int{5, 6} {
			t.Run(fmt.Sprint(roundTrips, count), func(t *testing.T) {
				s := newDistantScenario(t, Options{Seed: 1, VoterCount: count, RoundTrips: roundTrips})
				s.requireGrant(s.machines[0], time.Hour)
				lost := s.listSiteMachines(s.getLeader().node.Site)
				survivors := s.getOthers(lost...)
				s.streamChecks(survivors, 5*time.Second, s.expectAllowed, modeUnary)
				s.runFor(time.Second)
				for _, m := range lost {
					m.killProcess()
				}
				// The election and the first entry take three round trips, and the write two.
				if latency := s.measureWrite(survivors[0]); latency > 2600*time.Millisecond {
					t.Errorf("the write took %v of simulated time, expected at most 2.6 s", latency)
				}
				s.runFor(4 * time.Second)
				if count == 5 {
					return // Their leases keep their duration, so the checks above take quorum rounds.
				}
				for _, m := range survivors {
					testutil.RequireEqual(t, "quorum checks at "+m.name, m.getStatus().QuorumCheckCount, 0)
				}
			})
		}
	}
}

func TestRevokeBetweenContinentsOutlastsAFault(t *testing.T) {
	faults := map[string]func(*machine){"power loss": (*machine).killProcess, "freeze": func(m *machine) {
		m.stopTimebases()
		pauseProcess(m)
	}}
	for _, names := range [][]string{{"a1", "a2"}, {"b1", "b2"}, {"c1", "c2"}, {"a1", "b1"}, {"a1", "b2"}} {
		for fault, inject := range faults {
			t.Run(fmt.Sprint(fault, names), func(t *testing.T) {
				s := newDistantScenario(t, Options{Seed: 1, VoterCount: 6, MayFreeze: true, CallersMayFreeze: true, RoundTrips: globalRoundTrips})
				target, survivors := s.requireGrant(s.machines[0], time.Hour), s.getOthers(s.getMachines(names...)...)
				for _, m := range s.getMachines(names...) {
					inject(m)
				}
				startedAt := s.now
				s.requireRevoke(survivors[len(survivors)-1], target)
				t.Logf("the revoke took %v", s.now-startedAt)
				if s.now-startedAt > 2*time.Second {
					t.Error("expected at most 2 s of simulated time")
				}
				s.expectReasonAt(survivors, pb.Reason_REVOKED)
			})
		}
	}
}

// recordLongestLease makes longest the longest duration in any later lease request.
func (s scenario) recordLongestLease(longest *time.Duration) {
	s.network.intercept = func(_ link, envelope *wire.Envelope) bool {
		*longest = max(*longest, time.Duration(envelope.GetLeaseRequest().GetHonoredNanos()))
		return false
	}
}

func TestPausesAndDelaysLengthenNoLease(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, VoterCount: 6})
	var longest time.Duration
	s.recordLongestLease(&longest)
	s.network.faultRate = 0.2
	for _, m := range s.machines {
		resume := pauseProcess(m)
		s.runFor(900 * time.Millisecond)
		resume()
		s.runFor(time.Second)
	}
	testutil.RequireEqual(t, "longest lease", longest, lease.GetDurations(false, 0).Honored)
}

func TestLeasesOfFiveVotersAreConstant(t *testing.T) {
	for _, format := range []migration.Format{migration.Format4, migration.Format5} {
		t.Run(fmt.Sprint(format), func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, MaxFormat: format, RoundTrips: globalRoundTrips})
			var longest time.Duration
			s.recordLongestLease(&longest)
			s.verifyService(s.machines)
			testutil.RequireEqual(t, "longest lease", longest, lease.GetDurations(false, 0).Honored)
		})
	}
}

func TestTwoFaultsAtTheLongestRoundTripStallNoWriteBeyondACheckTimeout(t *testing.T) {
	s := newDistantScenario(t, Options{Seed: 1, MayFreeze: true, RoundTrips: maxRoundTrips})
	leader := s.getLeader()
	others := s.getOthers(s.listSiteMachines(leader.node.Site)...)
	leader.killProcess()
	others[0].killProcess()
	stall := s.measureWrite(others[len(others)-1])
	testutil.ExpectFailure(t, "the write took", func() error {
		if stall > maxCheckWait {
			return fmt.Errorf("the write took %v, expected at most %v", stall, maxCheckWait)
		}
		return nil
	})
}

// The check replicas have no lease, and learn of each commit a round trip after the voters of their site.
func TestDistantCheckReplicasDoNotCountAsLagging(t *testing.T) {
	runWithAndWithoutAppliedHashes(t, func(t *testing.T, intercept func(link, *wire.Envelope) bool) {
		s := newDistantScenario(t, Options{Seed: 1, DisableLeases: true, CheckReplicaCount: 3, RoundTrips: maxRoundTrips})
		s.network.intercept = intercept
		s.requireGrant(s.machines[0], time.Hour)
		s.streamChecks(s.machines[voterCount:], 2*time.Second, s.expectAllowed, modeUnary)
		s.runFor(2*time.Second + callTimeout)
	})
}
