//go:build integration

package faults

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
)

func TestRollingRestartKeepsEveryRaftID(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		previousIDs := s.getRaftIDs(voters...)
		for _, node := range voters {
			s.inject("stop %s", node)
			s.requireService(listOtherVoters(node)...)
			s.inject("start %s", node)
			s.requireResumed(previousIDs, voters...)
		}
	})
}

func TestRollingRebootReplacesEveryRaftID(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		previousIDs := s.getRaftIDs(voters...)
		for _, node := range voters {
			s.inject("reboot %s", node)
			s.requireRejoined(previousIDs, node)
		}
	})
}

// The node stays current, under a membership of which no other voter is left.
func TestVoterReturnsAfterAllOthersChangedTheirRaftIDs(t *testing.T) {
	t.Parallel()
	for fault, repair := range map[string]string{"kill": "start", "pause": "resume"} {
		t.Run(fault, func(t *testing.T) {
			runScenario(t, scenarioOptions{}, func(s *scenario) {
				others := listOtherVoters("c1")
				s.inject("%s c1", fault)
				for _, node := range others {
					s.inject("reboot %s", node)
					s.requireService(others...)
				}
				s.inject("%s c1", repair)
			})
		})
	}
}

func TestLossOfAnySiteStopsNoOther(t *testing.T) {
	t.Parallel()
	for fault, repair := range map[string]string{"kill": "start", "pause": "resume"} {
		t.Run(fault, func(t *testing.T) {
			runScenario(t, scenarioOptions{}, func(s *scenario) {
				for _, site := range [][]string{{"a1", "a2"}, {"b1", "b2"}, {"c1"}} {
					s.injectEach(fault, site...)
					s.requireService(listOtherVoters(site...)...)
					s.injectEach(repair, site...)
					s.requireService(voters...)
				}
			})
		})
	}
}

func TestProcessRestartResumesWhileASiteIsDown(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		remaining := []string{"b1", "b2", "c1"}
		previousIDs := s.getRaftIDs(remaining...)
		s.injectEach("kill", "a1", "a2")
		for _, command := range []string{"kill b1", "stop b2", "kill c1"} {
			s.inject("%s", command)
			s.injectEach("start", remaining...)
			s.requireResumed(previousIDs, remaining...)
			s.requireService(remaining...)
		}

		// The replica must copy its disk mark to the page of the new witness.
		s.inject("kill-witness b1")
		time.Sleep(expiryWait)
		s.requireUndecidedChecks(s.live, remaining...)
		s.inject("start b1")
		s.requireService(remaining...)
		s.injectEach("kill", remaining...)
		s.injectEach("start", remaining...)
		s.requireResumed(previousIDs, remaining...)
		s.requireService(remaining...)
		s.injectEach("start", "a1", "a2")
	})
}

// This is three faults, and cannot be told apart from a restore behind a partition.
func TestRebootWhileASiteIsDownWaitsForTheSite(t *testing.T) {
	t.Parallel()
	// With "start" the third node rejoins. With "reboot" only two are current, which takes a cold start.
	for _, repair := range []string{"start", "reboot"} {
		t.Run(repair, func(t *testing.T) {
			runScenario(t, scenarioOptions{}, func(s *scenario) {
				remaining := []string{"b1", "b2", "c1"}
				s.injectEach("kill", "a1", "a2")
				target := s.requireGrant("b1")
				s.inject("reboot b1")
				for _, node := range remaining {
					s.requireExplanation(node, "no answer from a1, a2", "Start or reconnect a1, a2")
				}
				time.Sleep(expiryWait)
				s.requireUndecided(target, remaining...)
				s.injectEach(repair, "a1", "a2")
				s.requireReason(target, pb.Reason_ALLOWED, voters...)
			})
		})
	}
}

func TestRebootsDuringRecoveryLoseNothing(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		// The delays step through a rejoin and a cold start, which each take under a second on an idle machine.
		for delay := 100 * time.Millisecond; delay < time.Second; delay += 100 * time.Millisecond {
			s.injectEach("reboot", "a1", "b1")
			time.Sleep(delay)
			s.injectEach("reboot", voters...)
			time.Sleep(delay)
			s.injectEach("reboot", "a1", "c1")
			s.requireService(voters...)
		}
	})
}
