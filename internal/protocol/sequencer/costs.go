package sequencer

import (
	"maps"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/state"
)

// The time to apply a write can depend on the state, so each is weighed by an estimate of its steps, or by
// those that its caller's recent writes of the same kind took at the leader, whichever is higher. See journal/decisions/bounded-work.md.
const (
	// A grant or a revoke takes under freeStepCount steps. Each stepsPerWeight beyond that count as one more write.
	freeStepCount  = 100
	stepsPerWeight = 40
	// unmeasuredWeight applies until one of the caller's writes of that kind has been applied.
	unmeasuredWeight = 16
	// costHalfLife is the period after which earlier writes count half as much.
	costHalfLife = 10_000 / clock.MillisecondsPerTick
	// A history ends when it counts for less than minWriteCount, which takes one write a minute.
	minWriteCount = 1.0 / 64
)

// StepEstimator is state.Machine.EstimateSteps.
type StepEstimator func(key state.CostKey, write *pb.Write) int

type costHistory struct {
	// stepCount and writeCount are sums that decay.
	stepCount, writeCount float64
	weight                int
}

// costTable estimates the weight of the next write from the last ones.
type costTable struct {
	estimateSteps StepEstimator
	histories     map[state.CostKey]costHistory
	halvedAt      clock.Ticks
	// pendingStepCounts has, by caller, the steps that its unreleased memberships can add to a search.
	pendingStepCounts map[string]int
	// pendingMembers counts those memberships by member, and totalPendingStepCount is the sum for all callers.
	pendingMembers        map[string]int
	totalPendingStepCount int
	maySearchMember       MemberSearchPredicate
	// unboundedCount is the sum of windowEntry.unboundedCount for the unreleased entries.
	unboundedCount int
}

func newCostTable(estimateSteps StepEstimator) costTable {
	return costTable{
		estimateSteps: estimateSteps, histories: map[state.CostKey]costHistory{},
		pendingStepCounts: map[string]int{}, pendingMembers: map[string]int{},
	}
}

func convertToWeight(stepCount int) int {
	return min(1+max(stepCount-freeStepCount, 0)/stepsPerWeight, maxLightWeight)
}

// ObserveCosts records the work of the writes that the leader has just applied.
func (s *Sequencer) ObserveCosts(now clock.Ticks, costs []state.WriteCost) {
	s.costs.decayHistories(now)
	for _, cost := range costs {
		s.costs.addCost(cost)
	}
}

// addCost lets a weight rise at once, and fall only with the mean, so that a few cheap writes do not reset it.
func (t *costTable) addCost(cost state.WriteCost) {
	key := cost.CostKey
	history := t.histories[key]
	history.stepCount += float64(cost.StepCount)
	history.writeCount += float64(cost.WriteCount)
	stepsPerWrite := max(cost.StepCount/cost.WriteCount, int(history.stepCount/history.writeCount))
	history.weight = convertToWeight(stepsPerWrite)
	t.histories[key] = history
}

func (t *costTable) decayHistories(now clock.Ticks) {
	if now-t.halvedAt < costHalfLife {
		return
	}
	t.halvedAt = now
	maps.DeleteFunc(t.histories, func(key state.CostKey, history costHistory) bool {
		history.stepCount /= 2
		history.writeCount /= 2
		t.histories[key] = history
		return history.writeCount < minWriteCount
	})
}

// estimateWeight returns the share of a window that write takes.
func (t *costTable) estimateWeight(key state.CostKey, write *pb.Write) int {
	history, isMeasured := t.histories[key]
	if !isMeasured && write.GetGrant() == nil && write.GetRevoke() == nil {
		history.weight = unmeasuredWeight
	}
	stepCount := t.estimateSteps(key, write)
	if state.MaySearchGroups(key, write) {
		stepCount = max(stepCount, min(t.countPendingSteps(key, write), maxPendingStepCount))
	}
	return max(getWeight(write), history.weight, convertToWeight(stepCount))
}
