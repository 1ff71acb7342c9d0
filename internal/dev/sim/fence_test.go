package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"polaris.example/grantd/internal/model/apierror"
)

// requireOneConfirmation fails unless running waits for an operator, and confirms the disks at one node only.
func (s scenario) requireOneConfirmation(running []*machine) {
	s.t.Helper()
	s.runFor(4 * time.Second)
	if slices.ContainsFunc(running, (*machine).isReady) {
		s.t.Fatal("a node is ready, expected a wait for an operator")
	}
	if failure := running[0].process.node.ConfirmDisks(
		newCaller(adminSubject),
	); failure == nil ||
		failure.Reason != apierror.PermissionDenied {
		s.t.Fatalf("ConfirmDisks by an admin returned %v, expected PERMISSION_DENIED", failure)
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
