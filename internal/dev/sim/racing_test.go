package sim

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
)

// checkDeadline is the latency at which a check counts as failed.
const checkDeadline = 200 * time.Millisecond

// racingLoad grants and revokes keys in an open loop, and checks each key at every node while its write is in flight.
// All of its durations are simulated.
type racingLoad struct {
	scenario
	machines []*machine

	racingLatencies, followingLatencies, writeLatencies map[string][]time.Duration
	failedCount                                         int
}

// runRacingLoad uses machines for duration, and returns once all calls have ended.
func (s scenario) runRacingLoad(machines []*machine, duration time.Duration) *racingLoad {
	load := &racingLoad{
		scenario: s, machines: machines, writeLatencies: map[string][]time.Duration{},
		racingLatencies: map[string][]time.Duration{}, followingLatencies: map[string][]time.Duration{},
	}
	for key := range duration / (16 * time.Millisecond) {
		query := model.Query{Subject: "user:bob", Action: action, Resource: fmt.Sprint("busy/", key)}
		s.scheduleEvent(s.drawDuration(0, duration), func() { load.toggleKey(query, nil) })
	}
	s.runFor(duration + 1500*time.Millisecond)
	for _, site := range slices.Sorted(maps.Keys(load.writeLatencies)) {
		s.t.Logf("site %s, p99: racing check %v, check after the acknowledgement %v, write %v; longest write %v; %d failed checks in all",
			site, getQuantile(load.racingLatencies[site], 0.99), getQuantile(load.followingLatencies[site], 0.99),
			getQuantile(load.writeLatencies[site], 0.99), getQuantile(load.writeLatencies[site], 1), load.failedCount)
	}
	return load
}

// toggleKey revokes live, or if live is nil grants query and then revokes it.
func (l *racingLoad) toggleKey(query model.Query, live *pb.Grant) {
	origin, startedAt, isInFlight := drawElement(l.cluster, l.machines), l.now, true
	write := newGrantWrite(l.newOperationID(), query, time.Hour)
	if live != nil {
		write = newRevokeWrite(l.newOperationID(), live.GrantId)
	}
	var raceWrite func()
	raceWrite = func() {
		if isInFlight {
			l.checkEverywhere(query, l.racingLatencies)
			l.scheduleEvent(l.drawDuration(0, 40*time.Millisecond), raceWrite)
		}
	}
	raceWrite()
	l.clients.sendWrite(origin, adminSubject, write, func(result *pb.WriteResult, failure *apierror.Error) {
		if isInFlight = false; failure != nil {
			l.t.Errorf("a write through %s failed: %v", origin.name, failure)
			return
		}
		l.writeLatencies[origin.node.Site] = append(l.writeLatencies[origin.node.Site], l.now-startedAt)
		if l.checkEverywhere(query, l.followingLatencies); live == nil {
			l.toggleKey(query, result.GetGrant())
		}
	})
}

func (l *racingLoad) checkEverywhere(query model.Query, latencies map[string][]time.Duration) {
	startedAt := l.now
	for _, m := range l.machines {
		l.clients.sendCheck(m, query, modeUnary, func(check protocol.Check) {
			latencies[m.node.Site] = append(latencies[m.node.Site], l.now-startedAt)
			if check.Err != nil || l.now-startedAt > checkDeadline {
				l.failedCount++
			}
		})
	}
}

func getQuantile(latencies []time.Duration, quantile float64) time.Duration {
	slices.Sort(latencies)
	return latencies[int(quantile*float64(len(latencies)-1))].Round(100 * time.Microsecond)
}

func (l *racingLoad) expectAtMost(name string, latenciesBySite map[string][]time.Duration, limit time.Duration) {
	for site, latencies := range latenciesBySite {
		if longest := slices.Max(latencies); longest > limit {
			l.t.Errorf("a %s at site %s took %v of simulated time, expected at most %v", name, site, longest, limit)
		}
	}
}

func TestRacingCheckWaitsForOneHop(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, RetainLog: true})
	load := s.runRacingLoad(s.machines, 2*time.Second)
	load.expectAtMost("racing check", load.racingLatencies, s.getDelay("a1", "c1")+7*time.Millisecond)
	load.expectAtMost("check after the acknowledgement", load.followingLatencies, 2*time.Millisecond)
	load.expectAtMost("write", load.writeLatencies, 130*time.Millisecond)
}

func TestFailureStallsWritesOnceAndBriefly(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	for _, target := range []string{"a1", "c1", "leader", "site a", "site b"} {
		for fault, stopMachine := range map[string]func(*machine){"crash": (*machine).crashProcess, "power loss": (*machine).killProcess} {
			t.Run(fault+" of "+target, func(t *testing.T) {
				s := newScenario(t, Options{Seed: 1, RetainLog: true})
				survivors := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool {
					return m.name == target || "site "+m.node.Site == target || target == "leader" && m.isLeader()
				})
				for _, m := range s.getOthers(survivors...) {
					s.scheduleEvent(500*time.Millisecond, func() { stopMachine(m) })
				}
				load := s.runRacingLoad(survivors, 1500*time.Millisecond)
				limit := 700 * time.Millisecond
				if fault == "crash" && len(survivors) == voterCount-1 {
					limit = 350 * time.Millisecond
					testutil.RequireEqual(t, "failed checks", load.failedCount, 0)
				}
				load.expectAtMost("write", load.writeLatencies, limit)
			})
		}
	}
}
