package auditarchive

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

// The floor jumps after a clock outage, and after the whole cluster has been down.
func TestPastLookupsAnswerForCascadesThatPrecedeAFloorJump(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		h := newPastHistory(t, 2000+seed)
		for _, jump := range []time.Duration{61 * time.Minute, 3 * time.Hour, 2 * day} {
			parent := h.applyWrites("admin", h.newGrant("alice", "a/x"))[0].Grant
			h.applyWrites("alice", h.newDelegation(parent, "bob"))
			for range 40 {
				h.applyRandomWrite()
			}
			h.applyWrites("admin", h.newRevoke(parent))
			h.advanceTime(time.Second)
			h.recordAnswers()
			// The archive takes its next step only after entries that could reclaim the ended grants.
			h.a.isDown = true
			h.advanceTime(jump)
			h.advanceTime(time.Second)
			h.a.isDown = false
			h.advanceTime(time.Second)
			h.recordAnswers()
			h.advanceTime(2 * time.Minute)
		}
		testutil.RequireEqual(t, "refusal count", h.compareAnswers(h.a), 0)
	})
}

func TestReclamationAfterAFloorJumpWaitsOnlyBrieflyForTheArchive(t *testing.T) {
	f := newFixture(t)
	parent := f.applyWrites("admin", f.newGrant("alice", "a/x"))[0].Grant
	f.applyWrites("alice", f.newDelegation(parent, "bob"))
	f.applyWrites("admin", f.newRevoke(parent))
	f.b.isDown = true
	f.advanceTime(day)
	isWaiting := func(v *voter) bool { return v.machine.GetSummary().GetReclamationFloor() < f.now }
	testutil.RequireEqual(t, "the voter that has sealed waits", isWaiting(f.a), false)
	testutil.RequireEqual(t, "the voter that has not sealed waits", isWaiting(f.b), true)
	f.b.expectHistory("bob", 2, "")
	f.advanceTime(time.Minute)
	testutil.RequireEqual(t, "the voter waits after a minute", isWaiting(f.b), false)
	f.b.expectHistory("bob", 1, "CASCADE_UNKNOWN")
}
