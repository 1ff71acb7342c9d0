//go:build integration

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/protocol/mirror"
)

func runWithOldAndAdvancedClocks(t *testing.T, test func(s scenario, advancesClocks bool)) {
	for _, advancesClocks := range []bool{false, true} {
		t.Run(fmt.Sprint("advancesClocks=", advancesClocks), func(t *testing.T) {
			// A machine that is declared continuous has a hypervisor that advances its clocks.
			test(newScenario(t, Options{Seed: 1, MayFreeze: !advancesClocks, RetainLog: true}), advancesClocks)
		})
	}
}

// Site a and three agents miss a revoke that c1 forgets. One of the agents has a stream to the image of c1.
func TestMemoryImageGrantsNoSublease(t *testing.T) {
	test := func(s scenario, advancesClocks bool) {
		b1, parents := s.getMachine("b1"), s.getMachines("a1", "a2", "c1")
		target := s.requireGrant(b1, time.Hour)
		expectAnswer := func(index int, expected pb.Reason) {
			if parents[index].isResumable() {
				s.expectForward(s.agents[index], productionQuery, mirror.CauseNoSnapshot)
			} else {
				s.expectLocalReason(s.agents[index], expected)
			}
		}
		for index, parent := range parents {
			s.addAgent(parent.name[:1], "db/**").connectToParent(parent)
			expectAnswer(index, pb.Reason_ALLOWED)
		}
		s.isolateNodes("a1", "a2")
		resume := takeMemoryImage(s.getMachine("c1"), advancesClocks)
		s.requireRevoke(b1, target)
		s.runFor(minImageAge)
		s.isolateNodes("b1", "b2")
		resume()
		for _, a := range s.agents {
			s.streamLocalChecks(a, 3*time.Second)
		}
		s.expectNoMajority(s.getMachines("a1", "a2", "c1"), target)
		s.requireRevokeSurvives()
		for index := range parents {
			expectAnswer(index, pb.Reason_REVOKED)
		}
	}
	runWithOldAndAdvancedClocks(t, test)
	t.Run("site a has VMClock devices", func(t *testing.T) {
		test(newScenario(t, Options{Seed: 1, MayFreeze: true, RetainLog: true, VMClockNodes: []string{"a1", "a2"}}), false)
	})
}

// c1 forgets a revoke and the machine of b2 is replaced, so only b1, which is cut off, has the revoke.
func TestMemoryImageAdmitsNoReplacement(t *testing.T) {
	runWithOldAndAdvancedClocks(t, func(s scenario, advancesClocks bool) {
		b1 := s.getMachine("b1")
		target := s.requireGrant(b1, time.Hour)
		s.isolateNodes("a1", "a2")
		resume := takeMemoryImage(s.getMachine("c1"), advancesClocks)
		s.requireRevoke(b1, target)
		s.runFor(minImageAge)
		s.isolateNodes("b1", "b2")
		resume()
		s.bootReplacement("b2")
		s.isolateNodes("b1")
		s.expectNoMajority(s.getOthers(b1), target)
		s.requireRevokeSurvives()
	})
}

// a1 misses the swap of b2 and a revoke. With the images of a2 and c1, it is a majority of the earlier membership.
func TestMemoryImageRestoresNoEarlierMembership(t *testing.T) {
	runWithOldAndAdvancedClocks(t, func(s scenario, advancesClocks bool) {
		b1 := s.getMachine("b1")
		target := s.requireGrant(b1, time.Hour)
		s.isolateNodes("a1")
		resumeA2, resumeC1 := takeMemoryImage(s.getMachine("a2"), advancesClocks), takeMemoryImage(s.getMachine("c1"), advancesClocks)
		s.bootReplacement("b2")
		s.requireReady(s.getMachine("b2"))
		s.requireRevoke(b1, target)
		s.runFor(minImageAge)
		// A message in flight between a2 and c1 would reveal an image.
		s.network.partitionMachines(s.getMachines("a2"), s.getMachines("c1"))
		s.isolateNodes("b1", "b2")
		resumeA2()
		resumeC1()
		s.expectNoMajority(s.getMachines("a1", "a2", "c1"), target)
		s.requireRevokeSurvives()
	})
}

// bootReplacement moves the named node to an empty machine. Unlike replaceMachine, it permits another lost disk.
func (s scenario) bootReplacement(name string) {
	previous := s.getMachine(name)
	previous.killProcess()
	replacement := newMachine(s.cluster, previous.node)
	replacement.diskLost = true
	s.machines[slices.Index(s.machines, previous)] = replacement
	replacement.bootMachine()
}
