//go:build integration

package faults

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
)

// attachVMClockDevices reboots the voters in turn, so the cluster serves with every mixture of voters that do and do not need sync leases.
func (s *scenario) attachVMClockDevices() {
	s.t.Helper()
	for _, node := range voters {
		device := testutil.NewVMClock(s.t, true)
		s.rebootWithConfig(node, func(settings *config.Config) { settings.VMClockFile = device.Path })
	}
	s.requireService(voters...)
}

// Unless the machine is slow, the image is so young that no node can detect it.
func TestYoungImageRevivesNoRevokedGrant(t *testing.T) {
	t.Parallel()
	for _, hasReboots := range []bool{false, true} {
		t.Run(fmt.Sprint("site b reboots=", hasReboots), func(t *testing.T) {
			runScenario(t, mayFreezeOptions, func(s *scenario) {
				target := s.requireGrant("b1")
				s.isolate("a1", "a2")
				s.requireService("b1", "b2", "c1")
				resume := s.takeMemoryImage("c1")
				s.requireWrite("b1", newRevoke(target))
				s.injectEach("kill", "b1", "b2", "c1")
				s.inject("heal")
				resume()
				s.requireExplanation("a1", "may have resumed from a memory image", "reconnect")
				s.requireUndecided(target, "a1", "a2", "c1")
				if hasReboots {
					s.injectEach("reboot", "b1", "b2")
				}
				s.injectEach("start", "b1", "b2")
				s.requireReason(target, pb.Reason_REVOKED, voters...)
			})
		})
	}
}

// pauseSurvivors pauses the three voters outside site a for longer than a sync lease.
func (s *scenario) pauseSurvivors() {
	s.t.Helper()
	s.injectEach("pause", "b1", "b2", "c1")
	s.injectEach("kill", "a1", "a2")
	time.Sleep(gapDuration)
	s.injectEach("resume", "b1", "b2", "c1")
}

func TestLongPauseOfAPinnedTripleCostsNoRaftID(t *testing.T) {
	runScenario(t, mayFreezeOptions, func(s *scenario) {
		previousIDs := s.getRaftIDs(voters...)
		s.injectEach("kill", "a1", "a2")
		s.requireService("b1", "b2", "c1")
		s.pauseSurvivors()
		s.requireService("b1", "b2", "c1")
		s.injectEach("start", "a1", "a2")
		s.requireResumed(previousIDs, voters...)
	})
}

func TestInterruptedTripleWaitsForAFourthVoterOrAnOperator(t *testing.T) {
	t.Parallel()
	for name, endWait := range map[string]func(*scenario){
		"fourth voter": func(s *scenario) { s.inject("start a1") },
		"operator": func(s *scenario) {
			if result := s.runClientCommand("recover", "confirm-disks"); result.ExitCode != 0 {
				s.t.Fatalf("grantd recover confirm-disks: %+v", result)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, mayFreezeOptions, func(s *scenario) {
				previousIDs := s.getRaftIDs(voters...)
				s.pauseSurvivors()
				s.requireExplanation("c1", "a fourth voter", "grantd recover confirm-disks")
				if result := s.runClientCommand("doctor"); result.ExitCode == 0 || !strings.Contains(result.Stdout, "confirm-disks") {
					t.Fatalf("grantd doctor: %+v, expected a failure that names confirm-disks", result)
				}
				s.requireUndecided(s.live, "b1", "b2", "c1")
				endWait(s)
				s.requireService("b1", "b2", "c1")
				s.injectEach("start", "a1", "a2")
				s.requireResumed(previousIDs, voters...)
			})
		})
	}
}
