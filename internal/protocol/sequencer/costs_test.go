package sequencer

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/wire"
)

// turnStepCount is the cost of a write that takes a whole turn.
const turnStepCount = freeStepCount + (maxTurnWeight-1)*stepsPerWeight

var additionWrite = &pb.Write{Operation: &pb.Write_AddMember{AddMember: &pb.AddMemberRequest{}}}

func estimateNoSteps(state.CostKey, *pb.Write) int { return 0 }

func newCostKey(subject string, write *pb.Write) state.CostKey {
	return state.CostKey{Subject: subject, Kind: writekind.GetKind(write)}
}

func observeAdditions(s *Sequencer, subject string, writeCount, stepsPerWrite int) {
	s.ObserveCosts(0, []state.WriteCost{
		{CostKey: newCostKey(subject, additionWrite), WriteCount: writeCount, StepCount: writeCount * stepsPerWrite},
	})
}

func TestCallersShareAnEntryByTheirMeasuredSteps(t *testing.T) {
	s := New(estimateNoSteps)
	observeAdditions(s, "expensive", 1, turnStepCount)
	observeAdditions(s, "cheap", 1, freeStepCount)
	s.AdmitProposal(newProposal("expensive", 1, additionWrite, 10_000))
	s.AdmitProposal(newProposal("cheap", 2, additionWrite, 10_000))
	writeCounts := appendEntry(s, 1, &wire.ClockRecord{})
	testutil.RequireEqual(t, "write counts", [2]int{writeCounts["expensive"], writeCounts["cheap"]}, [2]int{2, 2 * maxTurnWeight})
}

func TestEstimateAppliesDespiteACheapHistory(t *testing.T) {
	s := New(func(state.CostKey, *pb.Write) int { return turnStepCount })
	observeAdditions(s, "noisy", 100_000, 1)
	s.AdmitProposal(newProposal("noisy", 1, additionWrite, 10_000))
	testutil.RequireEqual(t, "write count", appendEntry(s, 1, &wire.ClockRecord{})["noisy"], maxEntryWeight/maxTurnWeight)
}

func TestDelegationsFromOneParentShareOneSearchInEachTurn(t *testing.T) {
	s := New(estimateNoSteps)
	proposal := newProposal("wide", 1, &pb.Write{Operation: &pb.Write_Delegate{Delegate: &pb.DelegateRequest{ParentGrantId: "g"}}}, 10_000)
	s.ObserveCosts(0, []state.WriteCost{
		{CostKey: state.NewCostKey("wide", proposal.Writes, 0), WriteCount: 1, StepCount: maxEntryWeight * stepsPerWeight},
		{CostKey: state.NewCostKey("wide", proposal.Writes, 1), WriteCount: 1, StepCount: freeStepCount},
	})
	s.AdmitProposal(proposal)
	testutil.RequireEqual(t, "write count", appendEntry(s, 1, &wire.ClockRecord{})["wide"], maxTurnWeight)
}

func TestMostExpensiveWritesAreAllSequenced(t *testing.T) {
	s := New(estimateNoSteps)
	observeAdditions(s, "noisy", 1, 1<<30)
	s.AdmitProposal(newProposal("noisy", 1, additionWrite, 20))
	for index := uint64(1); index <= 20; index++ {
		testutil.RequireEqual(t, "write count", appendEntry(s, index, &wire.ClockRecord{})["noisy"], 1)
		s.ObserveProgress(0, index, nil)
	}
	testutil.RequireEqual(t, "weights of the queue and the window", [2]int{s.ordinary.weight, s.ordinary.windowWeight}, [2]int{})
}

func TestWeightRisesAtOnceAndFallsSlowly(t *testing.T) {
	s := New(estimateNoSteps)
	expectWeight := func(name string, expected int) {
		t.Helper()
		testutil.RequireEqual(t, name, s.costs.estimateWeight(newCostKey("noisy", additionWrite), additionWrite), expected)
	}
	expectWeight("weight without a history", unmeasuredWeight)
	observeAdditions(s, "noisy", 100, freeStepCount)
	expectWeight("weight after cheap writes", 1)
	observeAdditions(s, "noisy", 100, freeStepCount+300*stepsPerWeight)
	expectWeight("weight after expensive writes", 301)
	testutil.RequireEqual(t, "weight of another kind", s.costs.estimateWeight(newCostKey("noisy", revokeWrite), revokeWrite), 1)
	observeAdditions(s, "noisy", 100, freeStepCount)
	expectWeight("weight after more cheap writes", 101)
	for period := range clock.Ticks(20) {
		s.ObserveCosts(period*costHalfLife, nil)
	}
	testutil.RequireEqual(t, "history count of an idle caller", len(s.costs.histories), 0)
}
