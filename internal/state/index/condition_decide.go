package index

import (
	"errors"
	"fmt"
	"math"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/condition"
)

// conditionScope is the query for which a reader evaluates conditions.
type conditionScope struct {
	subject      reference
	checkContext model.Context
	// These make a part of every condition hold, for a lookup that has no context or no single subject.
	skipsExpressions, skipsGroups bool
	// lastResult is that of the condition lastName, unless that is 0.
	lastName   reference
	lastResult conditionResult
}

// selectProbe precedes the ranking of grants for p.
func (c *conditionScope) selectProbe(p *probe) {
	c.subject, c.checkContext, c.lastName = p.subject, p.Context, 0
}

// conditionResult is what some conditions answer, with the period and the log indexes in which they do.
type conditionResult struct {
	model.Decision
	// For a denial, failedName is the condition. missingGroup or err, if either is set, says why it does not hold.
	failedName, missingGroup reference
	err                      error
}

var (
	errConditionDeleted = errors.New("it, or a group that it requires, was deleted")
	unrestricted        = model.Decision{Reason: pb.Reason_ALLOWED, NotBefore: model.MinTime, ExpiresAt: model.MaxTime}
)

// addResult makes c the conjunction of both, which answers as the one that is farther from an allow.
func (c *conditionResult) addResult(other *conditionResult) {
	narrowDecision(&c.Decision, &other.Decision)
	if other.Reason != c.Reason && model.CompareReasons(other.Reason, c.Reason) > 0 {
		c.Reason, c.failedName, c.missingGroup, c.err = other.Reason, other.failedName, other.missingGroup, other.err
	}
}

func (c *conditionResult) getRank() rank {
	switch c.Reason {
	case pb.Reason_ALLOWED:
		return rankAllowed
	case pb.Reason_VALIDITY_UNCERTAIN:
		return rankUncertain
	case pb.Reason_CONTEXT_MISSING:
		return rankContextMissing
	default:
		return rankConditionFailed
	}
}

// evaluateConditions evaluates those of grant and its ancestors.
func (r policyReader) evaluateConditions(grant *storedGrant) conditionResult {
	result, scope := conditionResult{Decision: unrestricted}, &r.conditions
	r.arena.walkConditions(grant, func(name reference, owner *storedGrant) {
		if scope.lastName != name {
			scope.lastResult, scope.lastName = r.evaluateCondition(name), name
		}
		result.addResult(&scope.lastResult)
		if owner != grant {
			r.addDelegatorGroups(name, owner, grant, &result)
		}
	})
	r.lacksContext = r.lacksContext || result.Reason == pb.Reason_CONTEXT_MISSING
	return result
}

// addDelegatorGroups requires the groups of a condition of owner also of each subject that passed owner on
// toward its descendant. Otherwise that delegation could allow while its parent does not.
func (r policyReader) addDelegatorGroups(name reference, owner, descendant *storedGrant, result *conditionResult) {
	version, _ := r.findConditionVersion(name)
	if version == nil || version.requiredGroups.isEmpty() {
		return
	}
	r.hasReadDelegatorGroups = true
	for child := descendant; child != owner && result.Reason != pb.Reason_CONDITION_FAILED; child = r.arena.getGrant(child.parent) {
		r.addRequiredGroups(name, version, r.arena.getDelegator(child), result)
	}
}

// getDelegator returns the subject that passed on the parent of child.
func (a *arena) getDelegator(child *storedGrant) reference {
	held := child.parent
	if path := child.getPath(); len(path) > 0 {
		held = path[0] // A member has delegated its group's grant.
	}
	return a.getGrant(held).subject
}

// walkConditions visits each condition of grant and its ancestors, with the grant that names it.
func (a *arena) walkConditions(grant *storedGrant, visit func(name reference, owner *storedGrant)) {
	for ; grant.hasFlag(flagConditions); grant = a.getGrant(grant.parent) {
		for _, name := range grant.getConditions() {
			visit(name, grant)
		}
		if grant.parent == 0 {
			return
		}
	}
}

func (r policyReader) evaluateCondition(name reference) conditionResult {
	result, scope := conditionResult{Decision: unrestricted, failedName: name}, &r.conditions
	version, changedIndex := r.findConditionVersion(name)
	if result.ChangedIndex = changedIndex; version == nil || version.isDeleted {
		result.Reason, result.err = pb.Reason_CONDITION_FAILED, errConditionDeleted
		return result
	}
	if !scope.skipsGroups && !version.requiredGroups.isEmpty() {
		r.addRequiredGroups(name, version, scope.subject, &result)
	}
	if version.expression != 0 && !scope.skipsExpressions && result.Reason != pb.Reason_CONDITION_FAILED {
		expression := r.arena.getName(version.expression).getText()[len(expressionPrefix):]
		program := condition.GetProgram(condition.Source{Expression: expression, CoercesValues: version.coercesValues})
		r.meter.countSteps(program.EstimateCost(scope.checkContext))
		interval := r.interval
		if r.startedThrough != 0 {
			interval = model.Interval{Earliest: r.startedThrough, Latest: r.startedThrough}
		}
		value := program.Evaluate(scope.checkContext, interval)
		result.addResult(&conditionResult{
			Decision: model.Decision{Reason: value.Reason, NotBefore: value.NotBefore, ExpiresAt: value.ExpiresAt}, failedName: name, err: value.Err,
		})
	}
	return result
}

// findConditionVersion returns the version at the horizon or nil, and an index since which that has been so.
// If the version is discarded or was not loaded, that index is above the horizon. A condition precedes every grant that names it.
func (r policyReader) findConditionVersion(name reference) (_ *conditionVersion, changedIndex uint64) {
	changedIndex = r.index.denyRules.baseIndex.Load()
	for ref := r.arena.getConditionHead(name).latest.Load(); ref != 0; {
		r.meter.countStep()
		version := r.arena.getConditionVersion(reference(ref))
		if version.index <= r.horizon.Index {
			return version, version.index
		}
		ref, changedIndex = version.previous.Load(), version.index
	}
	r.lacksVersion = r.lacksVersion || changedIndex > r.horizon.Index
	return nil, changedIndex
}

func (r policyReader) addRequiredGroups(name reference, version *conditionVersion, subject reference, result *conditionResult) {
	// The caller can be in a descent, and those do not nest.
	defer func(previous int) { r.firstDescentSteps = previous }(r.firstDescentSteps)
	r.firstDescentSteps = math.MaxInt / 2
	version.requiredGroups.walkElements(r.arena, func(group *reference) bool {
		membership := r.findRequiredMembership(subject, *group)
		if membership.Reason != pb.Reason_ALLOWED && membership.Reason != pb.Reason_VALIDITY_UNCERTAIN {
			membership.Reason, membership.NotBefore, membership.ExpiresAt = pb.Reason_CONDITION_FAILED, model.MinTime, model.MaxTime
		}
		result.addResult(&conditionResult{Decision: membership, failedName: name, missingGroup: *group})
		return result.Reason != pb.Reason_CONDITION_FAILED
	})
}

// ConditionQuery selects what Snapshot.EvaluateConditions evaluates.
type ConditionQuery struct {
	// Subject is empty to skip the required groups.
	Subject          string
	Context          model.Context
	SkipsExpressions bool
}

// ConditionOutcome is what the conditions of a grant and its ancestors answer.
type ConditionOutcome struct {
	model.Decision
	// Names is sorted.
	Names []string
	// Explanation is set unless Reason is ALLOWED.
	Explanation string
}

// EvaluateConditions answers ALLOWED without an end for a grant that has no conditions or does not exist.
func (s *Snapshot) EvaluateConditions(id model.ID, query ConditionQuery) ConditionOutcome {
	r, grant := &s.reader, s.findRecord(id)
	if grant == nil {
		return ConditionOutcome{Decision: unrestricted}
	}
	r.conditions = conditionScope{
		subject: r.findName(query.Subject), checkContext: query.Context,
		skipsExpressions: query.SkipsExpressions, skipsGroups: query.Subject == "",
	}
	result := policyReader{r}.evaluateConditions(grant)
	r.conditions = conditionScope{}
	s.changedIndex = max(s.changedIndex, result.ChangedIndex)
	outcome := ConditionOutcome{Decision: result.Decision}
	r.arena.walkConditions(grant, func(name reference, _ *storedGrant) {
		outcome.Names = append(outcome.Names, s.copyName(name)[len(conditionPrefix):])
	})
	if outcome.Names = model.CanonicalizeActions(outcome.Names); result.Reason == pb.Reason_ALLOWED {
		return outcome
	}
	cause := "its expression is false"
	if result.missingGroup != 0 {
		group, _ := model.ParseGroupKey(s.copyName(result.missingGroup))
		cause = "the subject or a delegator has no valid membership of group " + model.Quote(group)
	} else if result.err != nil {
		cause = result.err.Error()
	}
	outcome.Explanation = fmt.Sprintf("condition %q does not hold: %s", s.copyName(result.failedName)[len(conditionPrefix):], cause)
	return outcome
}

// LacksContext reports whether a grant has answered CONTEXT_MISSING in the search for any result so far.
func (s *Snapshot) LacksContext() bool { return s.reader.lacksContext }
