package history

import (
	"cmp"
	"fmt"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
)

// graphPolicy has the links that restrict grants.
type graphPolicy struct {
	// denyRules has one link for each write that put a rule. The next write of the same name removes it.
	denyRules      []*link
	groupDeletions map[string][]*operation
	// conditions has such versions of each condition.
	conditions map[string][]*link
}

func (g *graph) addPolicy() {
	g.policy.groupDeletions = map[string][]*operation{}
	writesByRule := map[string][]*operation{}
	for _, op := range g.writes {
		write, stored := op.graphWrite.request, op.graphWrite.result.GetDenyRule()
		if name := cmp.Or(write.GetPutDenyRule().GetName(), write.GetDeleteDenyRule().GetName()); name != "" {
			writesByRule[name] = append(writesByRule[name], op)
		}
		if request := write.GetPutDenyRule(); request != nil {
			l := g.newLink(op, "", stored.GetNotBefore(), stored.GetExpiresAt())
			l.resource, l.hasWildcards, l.actions, l.actionSets = request.Resource, true, request.Actions, request.ActionSets
			g.policy.denyRules = append(g.policy.denyRules, l)
		}
		if group := write.GetDeleteGroup().GetGroup(); group != "" {
			g.policy.groupDeletions[group] = append(g.policy.groupDeletions[group], op)
		}
	}
	for _, rule := range g.policy.denyRules {
		rule.addReplacements(writesByRule[rule.getRuleRequest().Name])
	}
}

// addReplacements takes the writes to the name of which l is one version.
func (l *link) addReplacements(writes []*operation) {
	for _, op := range writes {
		if op != l.creation {
			l.addRemoval(op)
		}
	}
}

func (l *link) getRuleRequest() *pb.PutDenyRuleRequest {
	return l.creation.graphWrite.request.GetPutDenyRule()
}

// isCurrent reports whether the version l exists at b.index: certainly in a lower bound, and possibly in an upper one.
func (b graphBound) isCurrent(l *link) bool {
	return b.isAdded(l.creation) && l.revoked.last > b.index && (!b.isLower || l.revoked.first > b.index)
}

// isRuleAction reports whether the rule names action, or one of its sets has had action at or after the rule's creation.
func (b graphBound) isRuleAction(rule *link, action string) bool {
	wasInSet := func(entry *link) bool {
		if b.isLower {
			return entry.actions[0] == action && b.isAdded(entry.creation) && entry.revoked.first > rule.creation.effect.last
		}
		return entry.actions[0] == action && b.isAdded(entry.creation) && entry.revoked.last >= rule.creation.effect.first
	}
	return slices.Contains(rule.actions, action) || slices.Contains(rule.actions, "*") ||
		slices.ContainsFunc(rule.actionSets, func(name string) bool { return slices.ContainsFunc(b.actionsBySet[name], wasInSet) })
}

// isMember reports whether memberships that are valid throughout b's interval lead from subject to a group that is not deleted.
func (b graphBound) isMember(subject, group string) bool {
	opposite := graphBound{isLower: !b.isLower, index: b.index}
	return !slices.ContainsFunc(b.policy.groupDeletions[group], opposite.isAdded) &&
		slices.Contains(b.appendGroups([]grantee{{subject: subject}}, b.isValid), grantee{group: group})
}

// findDenyingRule returns a rule that denies check in a part of b's interval: certainly in a lower bound, and possibly in an upper one.
func (b graphBound) findDenyingRule(check *Check) *link {
	for _, rule := range b.policy.denyRules {
		expiresAt := rule.ends[0].expiresAt
		if expiresAt <= b.earliest || b.latest < rule.notBefore || !b.isCurrent(rule) ||
			!rule.coversPath(check.Resource) || !b.isRuleAction(rule, check.Action) {
			continue
		}
		exemptions := b
		if exemptions.isLower = !b.isLower; b.isLower {
			exemptions.earliest, exemptions.latest = max(b.earliest, rule.notBefore), min(b.latest, expiresAt-1)
		}
		if !slices.ContainsFunc(
			rule.getRuleRequest().ExceptGroups,
			func(group string) bool { return exemptions.isMember(check.Subject, group) },
		) {
			return rule
		}
	}
	return nil
}

// findIgnoredDenyRule requires that no rule denies an allow before the end that it states.
func (g *graph) findIgnoredDenyRule(check *Check, position releaseProof) *finding {
	lower := graphBound{
		graph:    g,
		isLower:  true,
		index:    max(check.Index, position.index),
		earliest: check.Earliest,
		latest:   check.ExpiresAt - 1,
	}
	if rule := lower.findDenyingRule(check); rule != nil {
		return newFinding(WrongAllow, fmt.Sprintf("a deny rule overrides the allow at index %d", lower.index), rule.creation, position)
	}
	return nil
}

func (g *graph) findFaultInRuleDenial(check *Check, position releaseProof) *finding {
	upper := graphBound{graph: g, index: max(check.Index, position.index), earliest: check.Earliest, latest: check.Latest}
	if upper.findDenyingRule(check) == nil {
		return newFinding(WrongRefusal, fmt.Sprintf("no deny rule overrides the grants at index %d", upper.index), position)
	}
	if upper.findMatchingGrant(check, upper.isValid, acceptAnyLink) == nil {
		return newFinding(WrongReason, fmt.Sprintf("the deny rule overrides no valid path at index %d", upper.index), position)
	}
	return nil
}
