package queries

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/index"
	"polaris.example/grantd/internal/wire"
)

// ListDenyRules returns one page of the deny rules that have not expired and concern the caller's scopes, sorted by name.
func (r *Reader) ListDenyRules(caller *wire.Caller, request *pb.ListDenyRulesRequest) (*pb.ListDenyRulesResponse, error) {
	result, refusal := newPage[*pb.DenyRule](request.GetPageSize())
	if refusal = cmp.Or(refusal, r.summary.Access.AuthorizeAnywhere(caller, access.ListDenyRules)); refusal != nil {
		return nil, r.finishQuery(0, refusal)
	}
	permission := r.summary.Access.ResolvePermission(caller, access.ListDenyRules)
	for _, rule := range r.summary.ListDenyRules() {
		if isNameSelected(rule.Name, request) && permission.Intersects(model.NewPattern(rule.Resource)) &&
			!result.addCandidate(rule, rule.Name, !r.summary.HasDenyRuleExpired(rule)) {
			break
		}
	}
	return &pb.ListDenyRulesResponse{DenyRules: result.items, NextPageToken: result.nextToken}, r.finishQuery(r.summary.Index, nil)
}

// denyRule is a rule's definition together with its form in the check index.
type denyRule struct {
	*pb.DenyRule
	indexed index.SelectedDenyRule
}

// denyRuleSet is the rules that can concern the results of one query.
type denyRuleSet []denyRule

// selectDenyRules returns the rules that have a path in common with pattern. snapshot must be at the horizon of definitions.
func selectDenyRules(definitions denyRuleFinder, snapshot *index.Snapshot, isSelected func(model.Pattern) bool) (rules denyRuleSet) {
	for _, indexed := range snapshot.SelectDenyRules(isSelected) {
		if definition := definitions.FindDenyRule(indexed.Name); definition != nil {
			rules = append(rules, denyRule{definition, indexed})
		}
	}
	return rules
}

// intersectActions returns the rule's actions among granted, which may have model.AllActions.
func (d denyRule) intersectActions(granted []string) []string {
	if slices.Contains(granted, model.AllActions) {
		return d.Actions
	}
	var denied []string
	for _, action := range granted {
		if entity.HasAction(d.Actions, action) {
			denied = append(denied, action)
		}
	}
	return denied
}

// restrictedAccess is what deny rules leave of an access.
type restrictedAccess struct {
	// actions has those that no rule denies on the whole pattern.
	actions    []string
	exclusions []*pb.Exclusion
	// expiresAt is the first time at which another rule may deny a part of the access.
	expiresAt model.Time
}

// restrictAccess applies the rules to the actions that grants allow subject on pattern.
func (s denyRuleSet) restrictAccess(subject string, actions []string, pattern model.Pattern) restrictedAccess {
	result := restrictedAccess{actions: actions, expiresAt: model.MaxTime}
	// No response holds more than maxResultBytes of exclusions, so the further ones would only take memory.
	copiedBytes := 0
	for _, rule := range s {
		rulePattern := model.Pattern{Text: rule.Resource, HasWildcards: true}
		if !rulePattern.Intersects(pattern) {
			continue
		}
		denied := rule.intersectActions(result.actions)
		if len(denied) == 0 {
			continue
		}
		if isDenied, startsAt := rule.indexed.EvaluateSubject(subject); !isDenied {
			result.expiresAt = min(result.expiresAt, startsAt)
			continue
		}
		// A grant to everyone still allows the members of the excepted groups.
		isCovered := rulePattern.Covers(pattern) && (subject != model.EveryoneGroup || len(rule.ExceptGroups) == 0)
		if isCovered {
			result.actions = slices.DeleteFunc(slices.Clone(result.actions),
				func(action string) bool { return entity.HasAction(rule.Actions, action) })
		}
		hasAllActions := slices.Contains(result.actions, model.AllActions)
		if hasAllActions || !isCovered && copiedBytes <= maxResultBytes {
			exclusion := &pb.Exclusion{DenyRule: rule.Name, Resource: rule.Resource, Actions: denied}
			if subject == model.EveryoneGroup {
				exclusion.ExceptGroups = rule.ExceptGroups
			}
			if result.exclusions = append(result.exclusions, exclusion); !hasAllActions {
				copiedBytes += exclusion.SizeVT()
			}
		}
	}
	return result
}

// listDeniedActions returns the sorted exceptions to model.AllActions, or a refusal if they have more than maxPageBytes.
func (a restrictedAccess) listDeniedActions() ([]string, *apierror.Error) {
	if !slices.Contains(a.actions, model.AllActions) {
		return nil, nil
	}
	isDenied, byteCount := map[string]bool{}, 0
	for _, exclusion := range a.exclusions {
		for _, action := range exclusion.Actions {
			if !isDenied[action] {
				isDenied[action], byteCount = true, byteCount+len(action)+itemOverheadBytes
			}
		}
		if byteCount > maxPageBytes {
			return nil, apierror.New(apierror.LimitExceeded,
				"the actions that deny rules forbid on the resource exceed the limit of %d bytes; check single actions instead", maxPageBytes)
		}
	}
	return slices.Sorted(maps.Keys(isDenied)), nil
}

// explainDenyRules describes the rules that cover the query, those that deny first. The others deny nothing before firstStart.
func (e *explainer) explainDenyRules() (_ []*pb.ExplainedDenyRule, firstStart model.Time) {
	firstStart = model.MaxTime
	var denying, others []*pb.ExplainedDenyRule
	reach, _ := e.query.Context.GetReach()
	isReached := func(pattern model.Pattern) bool { return reach.Intersects(&e.query, pattern) }
	for _, rule := range selectDenyRules(e.summary, e.snapshot, isReached) {
		if !reach.HasAction(&e.query, func(action string) bool { return entity.HasAction(rule.Actions, action) }) {
			continue
		}
		isDenied, startsAt := rule.indexed.EvaluateSubject(e.query.Subject)
		explained := &pb.ExplainedDenyRule{Rule: rule.DenyRule, Denies: isDenied}
		switch {
		case isDenied:
			explained.Explanation = fmt.Sprintf("it overrides every grant until %s", model.TimeFromProto(rule.ExpiresAt))
			denying = append(denying, explained)
			continue
		case startsAt == model.MaxTime:
			explained.Explanation = "the subject is in an excepted group until the rule ends"
		case startsAt == model.TimeFromProto(rule.NotBefore):
			explained.Explanation = fmt.Sprintf("it starts at %s", startsAt)
		default:
			explained.Explanation = fmt.Sprintf("the subject is in an excepted group until %s", startsAt)
		}
		others, firstStart = append(others, explained), min(firstStart, startsAt)
	}
	rules := slices.Concat(denying, others)
	return rules[:min(len(rules), maxCandidateCount)], firstStart
}

// restrictCandidate applies the results of explainDenyRules to a candidate that would allow. Clients extend an allow by its expiry.
func restrictCandidate(c *pb.ExplainedGrant, rules []*pb.ExplainedDenyRule, firstStart model.Time) *pb.ExplainedGrant {
	switch {
	case c.Reason != pb.Reason_ALLOWED:
	case len(rules) > 0 && rules[0].Denies:
		c.Reason = pb.Reason_DENIED_BY_RULE
		c.Explanation += ", but deny rule " + model.Quote(rules[0].Rule.Name) + " overrides it"
	case firstStart < model.TimeFromProto(c.ExpiresAt):
		c.ExpiresAt = firstStart.ToProto()
		c.Explanation += fmt.Sprintf(", but a deny rule overrides it from %s", firstStart)
	}
	return c
}
