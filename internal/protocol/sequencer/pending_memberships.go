package sequencer

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/entity"
)

// The estimator sees only the applied state. A membership that is sequenced and not released
// can add all groups above its own to each later search of its caller, and to any other that visits its member.
const (
	// minNestingStepCount stands for the few ancestors that the estimator does not report.
	minNestingStepCount = 16
	// maxPendingStepCount is what the estimator assumes for a search that it abandons.
	maxPendingStepCount = 10_000
)

// pendingSteps is what one membership in a windowEntry has added to costTable.pendingStepCounts.
type pendingSteps struct {
	subject, member string
	stepCount       int
}

// MemberSearchPredicate is state.Machine.MaySearchMember.
type MemberSearchPredicate func(key state.CostKey, write *pb.Write, isTarget func(member string) bool) bool

// SetMemberSearchPredicate lets the unreleased memberships of one caller raise the weights of another's searches.
func (s *Sequencer) SetMemberSearchPredicate(predicate MemberSearchPredicate) {
	s.costs.maySearchMember = predicate
}

// countPendingSteps counts other callers' memberships only if one can extend the search of write, so that they slow no unrelated caller.
func (t *costTable) countPendingSteps(key state.CostKey, write *pb.Write) int {
	ownStepCount := t.pendingStepCounts[key.Subject]
	if t.totalPendingStepCount-ownStepCount > freeStepCount && t.maySearchMember != nil &&
		t.maySearchMember(key, write, func(member string) bool { return t.pendingMembers[member] > 0 }) {
		return t.totalPendingStepCount
	}
	return ownStepCount
}

// addPendingMembership follows estimateWeight. It ignores a write that adds no member.
func (t *costTable) addPendingMembership(key state.CostKey, write *pb.Write, slot *windowEntry) {
	for step := range writekind.WalkSteps(write) {
		if added := step.GetAddMember(); added != nil {
			t.addPendingMember(key, added, slot)
		}
	}
}

func (t *costTable) addPendingMember(key state.CostKey, added *pb.AddMemberRequest, slot *windowEntry) {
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
	pending := pendingSteps{key.Subject, entity.GetMember(added), stepCount}
	t.pendingStepCounts[key.Subject] += stepCount
	t.pendingMembers[pending.member]++
	t.totalPendingStepCount += stepCount
	slot.memberships = append(slot.memberships, pending)
}

func (t *costTable) releaseMemberships(slot *windowEntry) {
	for _, released := range slot.memberships {
		if t.pendingStepCounts[released.subject] -= released.stepCount; t.pendingStepCounts[released.subject] == 0 {
			delete(t.pendingStepCounts, released.subject)
		}
		if t.pendingMembers[released.member]--; t.pendingMembers[released.member] == 0 {
			delete(t.pendingMembers, released.member)
		}
		t.totalPendingStepCount -= released.stepCount
	}
}
