//go:build integration

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/wire"
)

// requireOneConfirmation fails unless running waits for an operator, and confirms the disks at one node only.
func (s scenario) requireOneConfirmation(running []*machine) {
	s.t.Helper()
	s.runFor(4 * time.Second)
	if slices.ContainsFunc(running, (*machine).isReady) {
		s.t.Fatal("a node is ready, expected a wait for an operator")
	}
	withoutCertificate := newCaller(running[0].getStatus().RecoverySubject)
	withoutCertificate.CertificateSerial = ""
	for _, caller := range []*wire.Caller{newCaller(adminSubject), newCaller("user:without-a-role"), withoutCertificate} {
		failure := running[0].process.node.ConfirmDisks(caller)
		if failure == nil || failure.Reason != apierror.PermissionDenied {
			s.t.Fatalf("ConfirmDisks by {%v} returned %v, expected PERMISSION_DENIED", caller, failure)
		}
	}
	if failure := s.confirmDisks(running[0]); failure != nil {
		s.t.Fatal(failure)
	}
}

func TestServiceReturnsAfterALongSilence(t *testing.T) {
	for _, test := range []struct {
		silentNames, deadNames []string
		needsOperator          bool
	}{
		{[]string{"a1", "a2", "a3"}, nil, false},
		{[]string{"c1"}, []string{"a1"}, false},
		{nodeNames[:voterCount], nil, false},
		{[]string{"c1"}, []string{"a1", "a2"}, true},
		{[]string{"b1", "b2"}, []string{"c1"}, true},
	} {
		for name, inject := range map[string]func(*machine) func(){
			"partition": func(m *machine) func() { return partitionNetwork(m, 1, false) },
			"kill":      func(m *machine) func() { m.killProcess(); return m.startProcess },
		} {
			t.Run(fmt.Sprintf("%s/%+v", name, test), func(t *testing.T) {
				s := newScenario(t, Options{Seed: 1, RetainLog: true, CheckReplicaCount: 1, MaxFloorAge: testLinkTimeout})
				dead := s.getMachines(test.deadNames...)
				for _, m := range dead {
					m.killProcess()
				}
				var repairs []func()
				for _, m := range s.getMachines(test.silentNames...) {
					repairs = append(repairs, inject(m))
				}
				s.runFor(longSilence)
				for _, repair := range repairs {
					repair()
				}
				running := s.getOthers(dead...)
				if test.needsOperator {
					s.requireOneConfirmation(running)
				}
				repairedAt := s.now
				s.requireReady(running...)
				t.Logf("ready after %v", s.now-repairedAt)
				s.runFor(failoverTimeout)
				s.verifyService(running)
			})
		}
	}
}

// Site a is down, and the machine of c1 stops once, as in a live migration.
func TestOneConfirmationEndsAStopOfAThirdMachine(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true})
	running := s.getMachines("b1", "b2", "c1")
	previousIDs := listRaftIDs(running)
	for _, m := range s.getOthers(running...) {
		m.killProcess()
	}
	s.freezeMachines(running[2:], minImageAge)
	s.requireOneConfirmation(running)
	s.runFor(failoverTimeout)
	s.verifyService(running)
	s.expectRaftIDs(running, previousIDs)

	// The confirmation covers no later stop.
	s.freezeMachines(running[2:], minImageAge)
	s.requireOneConfirmation(running)
	s.requireReady(running...)
}

// Only the leader keeps its quorum, so no majority serves, and yet a leader exists.
func TestServiceReturnsAfterOnlyTheLeaderWasConnected(t *testing.T) {
	s := newShortTimeoutScenario(t)
	followers := s.getOthers(s.getLeader())
	s.network.partitionMachines(followers, followers)
	s.runFor(longSilence)
	s.network.healPartitions()
	s.requireReady(s.machines...)
	s.runFor(failoverTimeout)
	s.verifyService(s.machines)
}

func TestLongBrokenLinkCostsNoRaftID(t *testing.T) {
	s := newShortTimeoutScenario(t)
	running := s.getMachines("a1", "a2", "c1")
	previousIDs := listRaftIDs(running)
	s.network.partitionMachines(running[:2], running[2:])
	s.runFor(longSilence)
	s.network.healPartitions()
	s.runFor(time.Second)
	for _, m := range s.getOthers(running...) {
		m.killProcess()
	}
	s.runFor(failoverTimeout)
	s.verifyService(running)
	s.expectRaftIDs(running, previousIDs)
}

// Each partition lasts about as long as the lowest timeout of a link.
func TestFlappingLinksStopNoOtherVoter(t *testing.T) {
	runWithSeveralSeeds(t, func(t *testing.T, seed uint64) {
		s := newScenario(t, Options{Seed: seed, MaxFloorAge: time.Millisecond})
		flapping, healthy := s.getMachines("b1", "b2"), s.getMachines("a1", "a2", "c1")
		for range 6 {
			s.network.partitionMachines(flapping, healthy)
			s.runFor(s.drawDuration(4500*time.Millisecond, 5500*time.Millisecond))
			s.requireGrant(healthy[0], time.Hour)
			s.network.healPartitions()
			s.runFor(s.drawDuration(0, 3*time.Second))
		}
		s.requireReady(s.machines...)
	})
}

func TestConsecutivePausesCostNoRaftID(t *testing.T) {
	for _, duration := range []time.Duration{1500 * time.Millisecond, 4 * time.Second, 7 * time.Second} {
		t.Run(duration.String(), func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1})
			running := s.getMachines("b1", "b2", "c1")
			previousIDs := listRaftIDs(running)
			for _, m := range s.getOthers(running...) {
				m.killProcess()
			}
			for range 8 {
				resume := pauseProcess(running[2])
				s.runFor(duration)
				resume()
				s.runFor(time.Millisecond)
			}
			s.runFor(failoverTimeout)
			s.verifyService(running)
			s.expectRaftIDs(running, previousIDs)
		})
	}
}

// The witness page has room for the links of ten check replicas.
func TestRollingRestartCostsNoRaftIDOfManyCheckReplicas(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, RetainLog: true, CheckReplicaCount: 12})
	previousIDs := listRaftIDs(s.machines)
	for _, m := range s.machines[:voterCount] {
		restartProcesses(m)
		s.runFor(time.Second)
	}
	s.runFor(failoverTimeout)
	s.verifyService(s.machines)
	s.expectRaftIDs(s.machines, previousIDs)
}
