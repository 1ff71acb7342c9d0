package history

import (
	"cmp"
	"fmt"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
)

// The checker does not evaluate CEL. It understands the expressions of one form, which compares LevelKey with a number.
const (
	LevelKey              = "level"
	LevelExpressionFormat = "context." + LevelKey + " >= %d"
)

func (g *graph) addConditions() {
	g.policy.conditions = map[string][]*link{}
	writesByName := map[string][]*operation{}
	for _, op := range g.writes {
		write := op.graphWrite.request
		if name := cmp.Or(write.GetPutCondition().GetName(), write.GetDeleteCondition().GetName()); name != "" {
			writesByName[name] = append(writesByName[name], op)
		}
	}
	for name, writes := range writesByName {
		for _, op := range writes {
			if op.graphWrite.request.GetPutCondition() != nil {
				version := g.newLink(op, "", nil, nil)
				version.addReplacements(writes)
				g.policy.conditions[name] = append(g.policy.conditions[name], version)
			}
		}
	}
}

// meetsConditions reports whether the conditions of l and its ancestors hold: certainly in a lower bound, and possibly in an upper one.
func (b graphBound) meetsConditions(l *link, check *Check) bool {
	subjects := []string{check.Subject}
	lacksMember := func(group string) bool {
		return slices.ContainsFunc(subjects, func(subject string) bool { return !b.isMember(subject, group) })
	}
	isMet := func(version *link) bool {
		if !b.isCurrent(version) {
			return false
		}
		request := version.creation.graphWrite.request.GetPutCondition()
		var minLevel int64
		_, _ = fmt.Sscanf(request.Expression, LevelExpressionFormat, &minLevel) // An empty expression requires no level.
		return check.Level >= minLevel && !slices.ContainsFunc(request.RequiredGroups, lacksMember)
	}
	for ; l != nil; l = l.parent {
		if l.condition != "" && !slices.ContainsFunc(b.policy.conditions[l.condition], isMet) {
			return false
		}
		subjects = append(subjects, l.creation.caller) // A delegator needs the groups of the inherited conditions too.
	}
	return true
}

// findIgnoredCondition takes the upper bound that lasts until the end which an allow states.
func (b graphBound) findIgnoredCondition(check *Check, position releaseProof) *finding {
	isAccepted := func(l *link) bool { return check.mayNameLink(l) && b.meetsConditions(l, check) }
	if len(b.policy.conditions) > 0 && b.findMatchingGrant(check, b.isValid, isAccepted) == nil {
		return newFinding(WrongAllow, fmt.Sprintf("a condition of the named grant does not hold at index %d", b.index), position)
	}
	return nil
}

// findFaultInConditionDenial takes the upper bound of the links that are valid in any part of the check's interval.
func (b graphBound) findFaultInConditionDenial(check *Check, position releaseProof) *finding {
	lower := graphBound{graph: b.graph, isLower: true, index: b.index, earliest: check.Earliest, latest: check.Latest}
	mayFail := func(l *link) bool { return check.mayNameLink(l) && (l.id == "" || !lower.meetsConditions(l, check)) }
	switch {
	case check.Reason != pb.Reason_CONDITION_FAILED && check.Reason != pb.Reason_CONTEXT_MISSING:
		return nil
	case check.Reason == pb.Reason_CONTEXT_MISSING && check.Level != 0:
		return newFinding(WrongReason, "the context has the only key that conditions read")
	case b.findMatchingGrant(check, b.isValid, mayFail) == nil:
		return newFinding(
			WrongRefusal,
			fmt.Sprintf("no valid path leads to the named grant with an unmet condition at index %d", b.index),
			position,
		)
	default:
		return nil
	}
}
