package console

import (
	"slices"
	"strings"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/condition"
	"polaris.example/grantd/internal/state/entity"
)

const (
	// maxRestrictionExplanationCount and maxRestrictionExplanationDuration bound the Explain calls of one page.
	// Each call can take a quorum round.
	maxRestrictionExplanationCount    = 20
	maxRestrictionExplanationDuration = 3 * time.Second
	// maxPatternLookupCount bounds the lookups of single patterns that a page makes before it reads all of the caller's accesses.
	maxPatternLookupCount = 2
)

// restriction is what deny rules and conditions take from an active grant.
type restriction struct {
	// Causes are clauses such as "deny rule freeze denies read on prod/**".
	Causes []string
	// IsRefused means that the grant allows nothing now.
	IsRefused bool
	// IsIncomplete means that deny rules which the caller may not read can apply.
	IsIncomplete bool
}

// restrictionFinder finds the restrictions of the grants on one page.
type restrictionFinder struct {
	*page
	restrictionsByGrantID map[string]restriction
	explanationCount      int
	explanationDuration   time.Duration
	patternLookupCount    int
}

// FindRestriction returns the zero value for a grant that is not active.
func (p *page) FindRestriction(g *pb.Grant) restriction {
	f := p.restrictions
	result, isCached := f.restrictionsByGrantID[g.GetGrantId()]
	if isCached || p.GetGrantState(g) != "active" {
		return result
	}
	switch {
	case g.GetSubject() == p.Caller.GetSubject() || p.Name == "access":
		result = f.findOwnRestriction(g)
	case p.GetAuthority().CanAudit(g.GetResource()) || p.GetAuthority().CanIssue(g.GetResource()):
		result = f.findDefinedRestriction(g)
	default:
		result = f.findPartialRestriction(g)
	}
	f.restrictionsByGrantID[g.GetGrantId()] = result
	return result
}

// findPartialRestriction is for a grant to others, or to a group, that the caller's scopes do not cover.
// The caller's own result does not prove that the grant refuses other subjects.
func (f *restrictionFinder) findPartialRestriction(g *pb.Grant) restriction {
	if f.GetAuthority().CanListDenyRules() {
		if defined := f.findDefinedRestriction(g); len(defined.Causes) > 0 {
			defined.IsIncomplete = !defined.IsRefused
			return defined
		}
	}
	own := f.findOwnRestriction(g)
	for index := range own.Causes {
		own.Causes[index] += " (for you)"
	}
	own.IsRefused = false
	return own
}

func (f *restrictionFinder) hasUnreadableSet(g *pb.Grant) bool {
	return slices.ContainsFunc(g.GetActionSets(), func(name string) bool {
		set, _ := f.records.fetchActionSet(name)
		return set == nil
	})
}

// listGrantedActions omits the actions of a set that the caller cannot read.
func (f *restrictionFinder) listGrantedActions(g *pb.Grant) []string {
	actions := slices.DeleteFunc(slices.Clone(g.GetActions()), func(action string) bool { return slices.Contains(g.GetLostActions(), action) })
	for _, name := range g.GetActionSets() {
		actions = append(actions, f.records.listSetActions(name)...)
	}
	return model.CanonicalizeActions(actions)
}

func getGrantPattern(g *pb.Grant) model.Pattern {
	return model.Pattern{Text: g.GetResource(), HasWildcards: g.GetHasWildcards()}
}

// intersectActions takes sorted lists, either of which may have model.AllActions.
func intersectActions(actions, others []string) []string {
	if slices.Contains(actions, model.AllActions) {
		return others
	}
	return slices.DeleteFunc(slices.Clone(actions), func(action string) bool { return !entity.HasAction(others, action) })
}

func describeDenial(rule string, actions []string, resource string) string {
	return "deny rule " + rule + " denies " + formatExamples(actions, escapeInvisible) + " on " + escapeInvisible(resource)
}

// newSamplePath returns a path that pattern covers.
func newSamplePath(pattern string) string {
	segments := strings.Split(pattern, "/")
	for index, segment := range segments {
		if segment == "*" || segment == model.AllResources {
			segments[index] = "_"
		}
	}
	return strings.Join(segments, "/")
}

// findOwnAccess returns what the caller gets from g, or nil. isKnown is false if the lookup failed or was truncated.
func (f *restrictionFinder) findOwnAccess(g *pb.Grant) (access *pb.Access, isKnown bool) {
	searchAccesses := func(accesses list[*pb.Access], err error) (*pb.Access, bool) {
		if index := slices.IndexFunc(accesses.Items, func(a *pb.Access) bool { return a.GetGrantId() == g.GetGrantId() }); index >= 0 {
			return accesses.Items[index], true
		}
		return nil, err == nil && accesses.NextPageToken == ""
	}
	if access, isKnown = searchAccesses(f.policies.listFirstOwnAccesses()); isKnown {
		return access, true
	}
	if f.patternLookupCount++; f.patternLookupCount <= maxPatternLookupCount {
		fetchPage := f.records.newAccessFetcher(f.Caller.GetSubject(), "", g.GetResource(), nil)
		if access, isKnown = searchAccesses(fetchList("", maxListedCount, fetchPage)); isKnown {
			return access, true
		}
	}
	return searchAccesses(f.policies.listOwnAccesses())
}

// findOwnRestriction compares g with the caller's effective access, which needs no role. It finds no cause for a grant of others.
func (f *restrictionFinder) findOwnRestriction(g *pb.Grant) (result restriction) {
	if g.GetSubject() != "" && g.GetSubject() != f.Caller.GetSubject() {
		return restriction{IsIncomplete: true}
	}
	access, isKnown := f.findOwnAccess(g)
	if !isKnown {
		return restriction{Causes: []string{"whether a deny rule or a condition refuses it is unknown"}}
	}
	for _, exclusion := range access.GetExclusions() {
		result.Causes = append(result.Causes, describeDenial(exclusion.GetDenyRule(), exclusion.GetActions(), exclusion.GetResource()))
	}
	refused := slices.DeleteFunc(f.listGrantedActions(g), func(action string) bool { return entity.HasAction(access.GetActions(), action) })
	if len(refused) > 0 {
		causes := f.explainRefusal(g, refused)
		result.Causes, result.IsRefused = append(result.Causes, causes...), access == nil && len(causes) > 0
		result.IsIncomplete = len(causes) == 0 && g.GetSubject() == ""
	} else if access == nil {
		result.IsIncomplete = f.hasUnreadableSet(g)
	} else if causes := f.describeBrokenConditions(g); len(causes) > 0 {
		// The lookup of all grants evaluates no expression.
		result.Causes, result.IsRefused = append(result.Causes, causes...), true
	}
	return result
}

// explainRefusal says why the caller does not get the refused actions from g.
// It returns nil unless a deny rule or a condition is the cause.
func (f *restrictionFinder) explainRefusal(g *pb.Grant, refused []string) (causes []string) {
	var response *pb.ExplainResponse
	if f.explanationCount++; f.explanationCount <= maxRestrictionExplanationCount &&
		f.explanationDuration < maxRestrictionExplanationDuration {
		check := &pb.CheckRequest{Subject: f.Caller.GetSubject(), Action: refused[0], Resource: newSamplePath(g.GetResource())}
		if check.Action == model.AllActions {
			check.Action = unnamedAction
		}
		startedAt := time.Now()
		response, _ = f.permissions.Explain(f.request.Context(), check) // After a failure, the cause has no name.
		f.explanationDuration += time.Since(startedAt)
	}
	index := slices.IndexFunc(response.GetCandidates(), func(c *pb.ExplainedGrant) bool { return c.Chain[0].GetGrantId() == g.GetGrantId() })
	if index < 0 {
		if g.GetSubject() == "" && !isEveryoneGrant(g) {
			return nil // The caller may not be a member.
		}
		return []string{"a deny rule or a condition refuses " + formatExamples(refused, escapeInvisible)}
	}
	for _, explained := range response.GetDenyRules() {
		if rule := explained.GetRule(); explained.GetDenies() && model.NewPattern(rule.GetResource()).Covers(getGrantPattern(g)) {
			denied := intersectActions(refused, rule.GetActions())
			causes = append(causes, describeDenial(rule.GetName(), denied, rule.GetResource()))
			refused = slices.DeleteFunc(slices.Clone(refused), func(action string) bool { return slices.Contains(denied, action) })
		}
	}
	if candidate := response.Candidates[index]; candidate.GetReason() == pb.Reason_CONDITION_FAILED {
		return append(causes, rewordMessage(candidate.GetExplanation()))
	}
	if len(causes) > 0 && len(refused) > 0 {
		causes = append(causes, f.explainRefusal(g, refused)...)
	}
	return causes
}

// findDefinedRestriction compares g with the definitions of deny rules and conditions, without regard to a subject's groups.
func (f *restrictionFinder) findDefinedRestriction(g *pb.Grant) (result restriction) {
	rules, rulesError := f.policies.listDenyRules()
	if rulesError != nil {
		result.Causes = []string{"whether a deny rule refuses it is unknown"}
	}
	granted, hasUnreadableSet := f.listGrantedActions(g), f.hasUnreadableSet(g)
	remaining := slices.Clone(granted)
	for _, rule := range rules.Items {
		pattern, denied := model.NewPattern(rule.GetResource()), intersectActions(granted, rule.GetActions())
		if !pattern.Intersects(getGrantPattern(g)) || rule.GetNotBefore().AsTime().After(f.Now) ||
			slices.Contains(rule.GetExceptGroups(), g.GetGroup()) {
			continue
		}
		if len(denied) == 0 {
			if hasUnreadableSet {
				result.Causes = append(result.Causes, "deny rule "+rule.GetName()+" may deny actions of a set that you may not read")
			}
			continue
		}
		cause := describeDenial(rule.GetName(), denied, rule.GetResource())
		if len(rule.GetExceptGroups()) > 0 {
			cause += ", except to members of " + formatExamples(rule.GetExceptGroups(), escapeInvisible)
		} else if pattern.Covers(getGrantPattern(g)) {
			remaining = slices.DeleteFunc(remaining, func(action string) bool { return entity.HasAction(denied, action) })
		}
		result.Causes = append(result.Causes, cause)
	}
	brokenConditions := f.describeBrokenConditions(g)
	result.Causes = append(result.Causes, brokenConditions...)
	result.IsRefused = len(granted) > 0 && len(remaining) == 0 && !hasUnreadableSet || len(brokenConditions) > 0
	return result
}

// describeBrokenConditions has a clause for each condition of g that can never hold.
func (f *restrictionFinder) describeBrokenConditions(g *pb.Grant) (causes []string) {
	for _, name := range append([]string{g.GetCondition()}, g.GetInheritedConditions()...) {
		if name == "" {
			continue
		}
		conditions, err := f.policies.listConditions()
		switch index := slices.IndexFunc(conditions.Items, func(c *pb.Condition) bool { return c.GetName() == name }); {
		case index < 0 && err == nil && conditions.NextPageToken == "" && f.GetAuthority().IsAuditor:
			causes = append(causes, "condition "+name+" was deleted")
		case index >= 0 && len(conditions.Items[index].GetDeletedGroups()) > 0:
			causes = append(causes, "condition "+name+" requires a deleted group")
		case index >= 0 && conditions.Items[index].GetExpression() != "" &&
			condition.IsUnsatisfiable(conditions.Items[index].GetExpression(), model.NewTime(f.Now), getLatestEnd(g)):
			causes = append(causes, "condition "+name+" is false in every context")
		}
	}
	return causes
}

// getLatestEnd returns the expiry of g, or the latest time if g has none.
func getLatestEnd(g *pb.Grant) model.Time {
	if g.GetExpiresAt() == nil {
		return model.MaxTime
	}
	return model.TimeFromProto(g.GetExpiresAt())
}

// listRequestRestrictions returns the causes that restrict the grants of the caller's active request.
func (f *restrictionFinder) listRequestRestrictions(request *pb.AccessRequest) (causes []string) {
	parts := listParts(request)
	parts[0].GrantId = request.GetGrantId()
	for _, part := range parts {
		g := &pb.Grant{
			GrantId:      part.GetGrantId(),
			Subject:      request.GetRequester(),
			Resource:     part.GetResource(),
			Actions:      part.GetActions(),
			HasWildcards: true,
		}
		causes = append(causes, f.findOwnRestriction(g).Causes...)
	}
	return slices.Compact(causes)
}
