package tables

import (
	"maps"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

// DenyRuleUsage counts what the limits on deny rules apply to. It follows from the rules and the floor, and is not stored.
type DenyRuleUsage struct {
	// RuleCount, FollowerCount and ShapeCounts have the unexpired rules, those with action sets, and those of each shape.
	RuleCount, FollowerCount int
	ShapeCounts              map[model.Shape]int
	// The counts hold for the floors from floor to before nextExpiry.
	floor, nextExpiry model.Time
}

// holdsAt accepts a nil receiver, which holds at no floor.
func (u *DenyRuleUsage) holdsAt(floor model.Time) bool {
	return u != nil && u.floor <= floor && floor < u.nextExpiry
}

func (u *DenyRuleUsage) cloneUsage() *DenyRuleUsage {
	cloned := *u
	cloned.ShapeCounts = maps.Clone(u.ShapeCounts)
	return &cloned
}

// countRule adds rule if sign is 1, and subtracts it if sign is -1. It ignores an expired rule.
func (u *DenyRuleUsage) countRule(rule *pb.DenyRule, sign int) {
	expiresAt := model.TimeFromProto(rule.GetExpiresAt())
	if rule == nil || expiresAt <= u.floor {
		return
	}
	u.RuleCount += sign
	u.FollowerCount += sign * min(len(rule.ActionSets), 1)
	u.nextExpiry = min(u.nextExpiry, expiresAt)
	shape := model.NewPattern(rule.Resource).GetShape()
	if u.ShapeCounts[shape] += sign; u.ShapeCounts[shape] == 0 {
		delete(u.ShapeCounts, shape)
	}
}

// getUsage examines every rule only after a load or an expiry. The caller must not modify the result.
func (w DenyRuleWriter) getUsage() *DenyRuleUsage {
	t := w.transaction
	if !t.Summary.denyRuleUsage.holdsAt(t.Summary.Floor) {
		usage := &DenyRuleUsage{ShapeCounts: map[model.Shape]int{}, floor: t.Summary.Floor, nextExpiry: model.MaxTime}
		t.Meter.CountSteps(len(t.Summary.denyRules))
		for _, rule := range t.Summary.denyRules {
			usage.countRule(rule, 1)
		}
		t.Summary.denyRuleUsage = usage
	}
	return t.Summary.denyRuleUsage
}

// PredictUsage returns the usage after a put of added, which has not expired.
func (w DenyRuleWriter) PredictUsage(added *pb.DenyRule) *DenyRuleUsage {
	usage := w.getUsage().cloneUsage()
	usage.countRule(w.transaction.Summary.FindDenyRule(added.Name), -1)
	usage.countRule(added, 1)
	return usage
}

// updateUsage accompanies each addition and removal of a rule, with the arguments of countRule.
func (w DenyRuleWriter) updateUsage(rule *pb.DenyRule, sign int) {
	s := w.transaction.Summary
	if !s.denyRuleUsage.holdsAt(s.Floor) {
		s.denyRuleUsage = nil
		return
	}
	s.denyRuleUsage = s.denyRuleUsage.cloneUsage()
	s.denyRuleUsage.countRule(rule, sign)
}
