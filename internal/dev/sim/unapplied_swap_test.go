//go:build integration

package sim

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/wire"
)

// a1 is a voter for the others and a learner for itself, and its sync leases are interrupted. No leader can send it the swap.
func TestVoterThatHasNotAppliedItsSwapBlocksNoColdStart(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true})
	a1, leader := s.getMachine("a1"), s.getLeader()
	a1.bootMachine()
	s.requireCondition("the swap of a1 begins", func() bool {
		return membership.FindNodeMember(leader.getMembership(), a1.name, wire.Member_ENTERING) != nil
	})
	a1.killProcess()
	s.runFor(500 * time.Millisecond)
	for _, m := range s.getMachines("b1", "b2") {
		m.killProcess()
		m.replaceDisk(memorykv.NewVolume())
		m.startProcess()
	}
	s.runFor(time.Second)
	a1.startProcess()
	s.requireReady(s.machines...)
	s.verifyService(s.machines)
}
