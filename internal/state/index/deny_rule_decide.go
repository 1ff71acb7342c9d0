package index

import (
	"math"
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

// policyReader evaluates the rules that restrict grants.
type policyReader struct{ *reader }

// finishBatch calls addEveryoneGrants and applyDenyRules for each probe, unless the index has nothing for either to find.
func (r policyReader) finishBatch(probes []probe, decisions []model.Decision) {
	hasPolicy := r.index.everyone.Load() != 0 || !r.index.denyRules.shapes.isEmpty()
	baseIndex := r.index.denyRules.baseIndex.Load() // As in applyDenyRules, this load comes last.
	if !hasPolicy && baseIndex == 0 {
		return
	}
	for position := range probes {
		r.addEveryoneGrants(&probes[position], &decisions[position])
		r.applyDenyRules(&probes[position], &decisions[position])
	}
}

// applyDenyRules completes the decision of the grants. A rule overrides or shortens an allow, and leaves a denial as it is.
func (r *reader) applyDenyRules(p *probe, decision *model.Decision) {
	if decision.Reason != pb.Reason_ALLOWED {
		return
	}
	rules := &r.index.denyRules
	if !rules.shapes.isEmpty() {
		policyReader{r}.restrictAllow(p, decision)
	}
	// The writer raises baseIndex before it removes a version, so this load follows the search.
	baseIndex := rules.baseIndex.Load()
	decision.ChangedIndex = max(decision.ChangedIndex, baseIndex)
	r.lacksVersion = r.lacksVersion || baseIndex > r.horizon.Index
}

func (r policyReader) restrictAllow(p *probe, allow *model.Decision) {
	grantIndex := allow.ChangedIndex
	denial := model.Decision{ChangedIndex: math.MaxUint64}
	r.walkMatchingRules(p, func(rule *storedDenyRule) {
		effect := r.evaluateDenyRule(rule, p.subject)
		if effect.Reason == pb.Reason_ALLOWED {
			narrowDecision(allow, &effect)
			return
		}
		// One denying rule suffices, so the denial has held since the earliest of their changes.
		denial.Reason, denial.ChangedIndex = effect.Reason, min(denial.ChangedIndex, max(effect.ChangedIndex, grantIndex))
		denial.IsRuleUncertain = denial.IsRuleUncertain || effect.IsRuleUncertain
		denial.IsExemptionUncertain = denial.IsExemptionUncertain || effect.IsExemptionUncertain
	})
	if denial.Reason == pb.Reason_DENIED_BY_RULE {
		*allow = denial
	}
}

// narrowDecision limits decision to the times and the log indexes at which limit holds.
func narrowDecision(decision, limit *model.Decision) {
	decision.NotBefore, decision.ExpiresAt = max(decision.NotBefore, limit.NotBefore), min(decision.ExpiresAt, limit.ExpiresAt)
	decision.ChangedIndex = max(decision.ChangedIndex, limit.ChangedIndex)
}

// walkMatchingRules visits each stored version that covers an action and a path that the probe's request reaches.
func (r policyReader) walkMatchingRules(p *probe, visit func(*storedDenyRule)) {
	reach, _ := p.Context.GetReach()
	visitIfDenied := func(rule *storedDenyRule) {
		hasAction := func(action string) bool { return rule.actions.containsText(r.arena, action) }
		r.meter.countSteps(len(reach.Actions) + len(reach.Resources))
		if reach.Intersects(&p.Query, rule.getPattern(r.arena)) && (rule.hasAllActions || reach.HasAction(&p.Query, hasAction)) {
			visit(rule)
		}
	}
	switch rules := &r.index.denyRules; {
	case len(reach.Resources) > 0:
		r.walkAllRules(visitIfDenied)
	case reach.URLRoot != "":
		var normalized splitPath
		normalized.setText(model.NormalizeSpelling(p.Resource))
		r.walkCandidateRules(&rules.spellingBuckets, &normalized, visitIfDenied)
	default:
		r.walkCandidateRules(&rules.buckets, p.getPath(), visitIfDenied)
	}
}

func (r policyReader) walkAllRules(visit func(*storedDenyRule)) {
	rules := &r.index.denyRules
	visitEntry := func(entry *denyRuleEntry) bool {
		r.meter.countStep()
		visit(r.arena.getDenyRule(entry.version))
		return true
	}
	for position := 0; position < denyRuleBucketCount && !rules.shapes.isEmpty(); position++ {
		if bucket := &rules.buckets[position]; !bucket.isEmpty() {
			bucket.walkElements(r.arena, visitEntry)
		}
	}
}

// walkCandidateRules visits each stored version that table has under the hash of a pattern that covers path.
func (r policyReader) walkCandidateRules(table *denyRuleTable, path *splitPath, visit func(*storedDenyRule)) {
	r.index.denyRules.shapes.walkElements(r.arena, func(held *template) bool {
		if !held.shape.FitsPath(path.segmentCount) {
			return true
		}
		r.meter.countStep()
		patternHash := r.newPatternKey(path, held.shape).hash
		return table.getBucket(patternHash).walkElements(r.arena, func(entry *denyRuleEntry) bool {
			if entry.patternHash == patternHash {
				r.meter.countStep()
				visit(r.arena.getDenyRule(entry.version))
			}
			return true
		})
	})
}

// evaluateDenyRule returns what one version answers to a check of subject that it covers: DENIED_BY_RULE,
// or ALLOWED with a period around the reader's interval in which it does not deny.
func (r policyReader) evaluateDenyRule(rule *storedDenyRule, subject reference) model.Decision {
	effect := unrestricted
	validity := model.EvaluateValidity(rule.notBefore, rule.expiresAt, r.interval)
	switch endedIndex := rule.endedIndex.Load(); {
	case rule.createdIndex > r.horizon.Index:
		return effect
	case validity == pb.Reason_EXPIRED, rule.expiresAt <= r.startedThrough:
		effect.NotBefore = rule.expiresAt
		return effect
	case endedIndex <= r.horizon.Index:
		effect.ChangedIndex = endedIndex
		return effect
	}
	exemption := r.findExemption(rule, subject)
	effect.ChangedIndex = max(rule.createdIndex, exemption.ChangedIndex)
	switch {
	case exemption.Reason == pb.Reason_ALLOWED:
		effect.NotBefore = exemption.NotBefore
		if exemption.ExpiresAt < rule.expiresAt {
			effect.ExpiresAt = max(exemption.ExpiresAt, rule.notBefore)
		}
	case validity == pb.Reason_NOT_YET_VALID:
		effect.ExpiresAt = rule.notBefore
	default:
		effect.Reason = pb.Reason_DENIED_BY_RULE
		effect.IsRuleUncertain = validity == pb.Reason_VALIDITY_UNCERTAIN
		effect.IsExemptionUncertain = exemption.Reason == pb.Reason_VALIDITY_UNCERTAIN
	}
	return effect
}

// findExemption returns the first valid membership of subject in an excepted group, or else VALIDITY_UNCERTAIN or NO_GRANT.
func (r policyReader) findExemption(rule *storedDenyRule, subject reference) model.Decision {
	exemption := model.Decision{Reason: pb.Reason_NO_GRANT}
	rule.exceptGroups.walkElements(r.arena, func(group *reference) bool {
		membership := r.findRequiredMembership(subject, *group)
		if membership.Reason == pb.Reason_ALLOWED {
			exemption = membership
			return false
		}
		if membership.Reason == pb.Reason_VALIDITY_UNCERTAIN {
			exemption.Reason = membership.Reason
		}
		exemption.ChangedIndex = max(exemption.ChangedIndex, membership.ChangedIndex)
		return true
	})
	return exemption
}

// findRequiredMembership returns what the best path from subject to group answers, and adds a valid one to r.requiredMemberships.
func (r policyReader) findRequiredMembership(subject, group reference) model.Decision {
	r.meter.countStep()
	membership, path := r.searchPath(subject, group, rankEnded, r.recordsMemberships)
	if membership.Reason == pb.Reason_ALLOWED {
		r.requiredMemberships = append(r.requiredMemberships, path...)
	}
	return membership
}

// SelectedDenyRule is a deny rule that exists at the horizon of a Snapshot. It is valid until the snapshot is closed.
type SelectedDenyRule struct {
	Name     string
	snapshot *Snapshot
	stored   *storedDenyRule
}

// SelectDenyRules returns the unexpired rules for whose pattern isSelected is true, sorted by name.
func (s *Snapshot) SelectDenyRules(isSelected func(model.Pattern) bool) (selected []SelectedDenyRule) {
	r, rules := &s.reader, &s.reader.index.denyRules
	policyReader{r}.walkAllRules(func(rule *storedDenyRule) {
		switch endedIndex := rule.endedIndex.Load(); {
		case rule.createdIndex > r.horizon.Index, rule.expiresAt <= max(r.interval.Earliest, r.startedThrough),
			!isSelected(rule.getPattern(r.arena)):
		case endedIndex <= r.horizon.Index:
			s.changedIndex = max(s.changedIndex, endedIndex)
		default:
			s.changedIndex = max(s.changedIndex, rule.createdIndex)
			selected = append(selected, SelectedDenyRule{s.copyName(rule.name), s, rule})
		}
	})
	baseIndex := rules.baseIndex.Load()
	s.changedIndex, r.lacksVersion = max(s.changedIndex, baseIndex), r.lacksVersion || baseIndex > r.horizon.Index
	slices.SortFunc(selected, func(a, b SelectedDenyRule) int { return strings.Compare(a.Name, b.Name) })
	return selected
}

// EvaluateSubject reports whether the rule denies its actions to subject now and, if not, from when it may: model.MaxTime for never.
func (d SelectedDenyRule) EvaluateSubject(subject string) (isDenied bool, startsAt model.Time) {
	r := &d.snapshot.reader
	effect := policyReader{r}.evaluateDenyRule(d.stored, r.findName(subject))
	d.snapshot.changedIndex = max(d.snapshot.changedIndex, effect.ChangedIndex)
	return effect.Reason == pb.Reason_DENIED_BY_RULE, effect.ExpiresAt
}
