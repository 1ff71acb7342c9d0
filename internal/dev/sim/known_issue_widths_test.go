//go:build integration

package sim

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

// a2 gets a correct baseline from c1, but is killed before it saves that. Once c1 has rebooted too,
// the only baseline is that of the frozen b1. Seed 71001140 shows this.
func TestKnownIssueUnsavedBaselineLeavesOnlyThatOfAFrozenVoter(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true, MarkBeyondRestore: true})
	a2, c1, frozen := s.getMachine("a2"), s.getMachine("c1"), s.getMachines("b1")
	s.stopVoters("a1", "a2", "b2")
	stopMachines(frozen)
	a2.bootMachine()
	testutil.RequireEqual(t, "a2 has received a baseline", s.runUntil(failoverTimeout, func() bool { return a2.baselineLag.isKnown }), true)
	a2.killProcess()
	c1.killProcess()
	s.runFor(2 * time.Second)
	resumeMachines(frozen)
	s.runFor(evidenceLifetime)
	a2.startProcess()
	c1.bootMachine()
	s.requireReady(a2, c1)
	s.checkAndWait(a2, productionQuery, modeQuorum)
	testutil.ExpectFailure(t, "wider than max_clock_uncertainty", s.takeFailures)
}

// The baseline of a2 is behind by less than a round trip, so the distant baselines overlap it and do not
// replace it. a2 then covers it, beside a quorum interval that is one round trip wide. Seed 5071002027 shows this.
func TestKnownIssueDistantVotersDoNotRepairABaselineThatIsSlightlyBehind(t *testing.T) {
	s := newDistantScenario(t, Options{Seed: 1, MayFreeze: true, RoundTrips: maxRoundTrips})
	a2 := s.getMachine("a2")
	s.stopVoters("a1")
	s.freezeMachines([]*machine{a2}, 300*time.Millisecond)
	s.runFor(failoverTimeout)
	s.requireReady(a2)
	s.checkAndWait(a2, productionQuery, modeQuorum)
	testutil.ExpectFailure(t, "wider than max_clock_uncertainty", s.takeFailures)
}
