package sequencer

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state"
)

// The estimator sees only the applied state. A membership that is sequenced and not released
// can add all groups above its own to each later search of its caller.
const (
	// minNestingStepCount stands for the few ancestors that the estimator does not report.
	minNestingStepCount = 16
	// maxPendingStepCount is what the estimator assumes for a search that it abandons.
	maxPendingStepCount = 10_000
)

// pendingSteps is what one membership in a windowEntry has added to costTable.pendingStepCounts.
type pendingSteps struct {
	subject   string
	stepCount int
}

// addPendingMembership follows estimateWeight. It ignores a write that adds no member.
func (t *costTable) addPendingMembership(key state.CostKey, write *pb.Write, slot *windowEntry) {
	added := write.GetAddMember()
	if added == nil {
		return
	}
	// The caller's searches have the highest weight already, so the trial is skipped.
	stepCount := maxPendingStepCount
	if t.pendingStepCounts[key.Subject] < maxPendingStepCount || added.MemberGroup != "" {
		// The search for a cycle visits every group above the new one.
		nesting := &pb.AddMemberRequest{Group: added.Group, MemberGroup: added.Group}
		stepCount = t.estimateSteps(key, &pb.Write{Operation: &pb.Write_AddMember{AddMember: nesting}})
	}
	if added.MemberGroup != "" {
		stepCount = max(stepCount, minNestingStepCount)
	}
	if stepCount > 0 {
		t.pendingStepCounts[key.Subject] += stepCount
		slot.memberships = append(slot.memberships, pendingSteps{key.Subject, stepCount})
	}
}

func (t *costTable) releaseMemberships(slot *windowEntry) {
	for _, released := range slot.memberships {
		if t.pendingStepCounts[released.subject] -= released.stepCount; t.pendingStepCounts[released.subject] == 0 {
			delete(t.pendingStepCounts, released.subject)
		}
	}
}
