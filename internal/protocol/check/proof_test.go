package check

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/protocol/check/freshness"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/lease"
)

// newLeasedView returns a View whose lease runs at the zero clock.Reading.
func newLeasedView() *View {
	return &View{Estimate: new(clock.Estimate), ProofState: ProofState{
		ReleasedIndex: 4, ReadIndex: 5, RoundBarrierIndex: 7, LeaseRound: 1, Durations: lease.Durations{Held: time.Second},
	}}
}

func TestQuorumRoundDecidesAtItsBarrier(t *testing.T) {
	for _, test := range []struct {
		firstRound    uint64
		mayFreeze     bool
		expectedKind  freshness.ProofKind
		expectedIndex uint64
	}{
		{0, true, freshness.QuorumRound, 7},
		{0, false, freshness.QuorumRound, 7},
		{1, false, freshness.Lease, 5},
		{1, true, freshness.NoProof, 0},
	} {
		view := newLeasedView()
		view.MayFreeze = test.mayFreeze
		proof, failure := view.getProof(&Batch{Wait: Wait{arrival: arrival{firstRound: test.firstRound}}}, clock.Reading{})
		testutil.RequireEqual(t, "failure", failure, nil)
		testutil.RequireEqual(t, "kind of the proof", proof.Kind, test.expectedKind)
		testutil.RequireEqual(t, "index of the proof", proof.Horizon.Index, test.expectedIndex)
	}
}
