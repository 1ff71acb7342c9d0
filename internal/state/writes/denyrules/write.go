// Package denyrules has the writes that put and delete deny rules.
package denyrules

import (
	"cmp"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/validation"
)

const (
	// MaxRuleCount bounds the unexpired rules, which every replica keeps in its summary.
	MaxRuleCount = 4096
	// MaxShapeCount bounds the shapes of the rules' patterns, each of which costs every allowed check a probe.
	MaxShapeCount = 64
	// MaxExceptGroupCount bounds the searches of the group graph that one rule adds to a check.
	MaxExceptGroupCount = 16

	exceptGroupsField = "except_groups"
)

type putOperation struct{ *pb.PutDenyRuleRequest }

// NewPutDenyRule returns the operation of Write.PutDenyRule.
func NewPutDenyRule(request *pb.PutDenyRuleRequest) execution.Operation { return putOperation{request} }

func (o putOperation) ValidateRequest() *apierror.Error {
	if count := len(o.GetExceptGroups()); count > MaxExceptGroupCount {
		return apierror.NewForField(apierror.LimitExceeded, exceptGroupsField, "has %d groups, and the limit is %d", count, MaxExceptGroupCount)
	}
	failure := cmp.Or(
		validation.ValidateName("name", o.GetName()),
		model.ValidateResourcePattern("resource", o.GetResource()),
		o.validateActions(),
		validation.ValidateScopeWildcards("", o),
		validation.ValidateValidity(o),
		validation.RequireEnd(o, "deny rule"),
	)
	for _, group := range o.GetExceptGroups() {
		failure = cmp.Or(failure, validation.ValidateStoredName(exceptGroupsField, group))
	}
	return failure
}

// validateActions accepts more actions than a grant can have, so that a stored rule can be put again as it is.
func (o putOperation) validateActions() (failure *apierror.Error) {
	if len(o.GetActions()) == 0 || len(o.GetActionSets()) > 0 {
		failure = validation.ValidateActionsAndSets("", nil, o.GetActionSets())
	}
	for actions := range slices.Chunk(o.GetActions(), model.MaxActions) {
		failure = cmp.Or(failure, model.ValidateActions("actions", actions))
	}
	return cmp.Or(checkActionCount(&pb.DenyRule{Name: o.GetName(), Actions: o.GetActions()}), failure)
}

// NeedsNoClock is true for a rule with an absolute end that replaces none, because such a write cannot add access.
func (o putOperation) NeedsNoClock(e *execution.Context) bool {
	// A caller that may not put rules must not learn which names exist.
	if e.HasRule(migration.RulesWithMissingNamesNeedClock) && e.IsAuthorized(access.PutDenyRule, access.Cluster) && o.hasMissingName(e) {
		return false
	}
	return o.ExpiresAt != nil && (o.CreateOnly || e.Summary.FindDenyRule(o.Name) == nil)
}

func (o putOperation) hasMissingName(e *execution.Context) bool {
	isMissingGroup := func(group string) bool {
		_, refusal := e.Groups.FindLiveGroup(exceptGroupsField, group)
		return refusal != nil
	}
	return e.ActionSets.CheckNames(validation.ActionSetsField, o.ActionSets) != nil || slices.ContainsFunc(o.ExceptGroups, isMissingGroup)
}

// listNewActions returns the actions that the stored rule lacks.
func (o putOperation) listNewActions(e *execution.Context) []string {
	stored := e.Summary.FindDenyRule(o.Name)
	if stored == nil || !e.HasRule(migration.StoredDeniedActionsAreAccepted) {
		return o.Actions
	}
	return slices.DeleteFunc(slices.Clone(o.Actions), func(action string) bool { return entity.ContainsSorted(stored.Actions, action) })
}

func (o putOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	if refusal := e.Authorize(access.PutDenyRule, access.Cluster); refusal != nil {
		return refusal
	}
	if o.CreateOnly && e.Summary.FindDenyRule(o.Name) != nil {
		return apierror.NewForField(apierror.FailedPrecondition, "name", "deny rule %s already exists", model.Quote(o.Name))
	}
	period, refusal := entity.ResolveValidity(o, entity.Validity{NotBefore: e.Summary.Floor}, e.Summary.Floor)
	refusal = cmp.Or(refusal, e.ActionSets.CheckNames(validation.ActionSetsField, o.ActionSets),
		e.CheckActionsAreNoSets("actions", o.listNewActions(e)))
	for _, group := range o.ExceptGroups {
		_, missing := e.Groups.FindLiveGroup(exceptGroupsField, group)
		refusal = cmp.Or(refusal, missing)
	}
	rule := &pb.DenyRule{
		Name: o.Name, Resource: o.Resource, Actions: model.CanonicalizeActions(e.ActionSets.ExpandActions(o.Actions, o.ActionSets)),
		ActionSets: model.CanonicalizeActions(o.ActionSets), ExceptGroups: model.CanonicalizeActions(o.ExceptGroups),
		ExpiresAt: period.ExpiresAt.ToProto(), Issuer: e.Caller.GetSubject(), Reason: o.Reason,
	}
	if period.NotBefore > e.Summary.Floor {
		rule.NotBefore = period.NotBefore.ToProto()
	}
	if refusal = cmp.Or(refusal, checkActionCount(rule), checkCapacity(e, rule)); refusal != nil {
		return refusal
	}
	e.DenyRules.DeleteExpiredDenyRules()
	e.DenyRules.PutDenyRule(rule)
	e.Change, e.Outcome.Result = newChange(pb.Change_DENY_RULE_PUT, rule), &pb.WriteResult{DenyRule: rule}
	return nil
}

// checkCapacity refuses added if it would exceed a limit together with the other unexpired rules.
func checkCapacity(e *execution.Context, added *pb.DenyRule) *apierror.Error {
	switch usage := e.DenyRules.PredictUsage(added); {
	case usage.RuleCount > MaxRuleCount:
		return apierror.New(apierror.LimitExceeded, "the cluster has %d deny rules, which is the limit; delete one first", MaxRuleCount)
	case usage.FollowerCount > MaxFollowerCount:
		return apierror.NewForField(apierror.LimitExceeded, validation.ActionSetsField,
			"%d deny rules name action sets, which is the limit; list the actions instead", MaxFollowerCount)
	case len(usage.ShapeCounts) > MaxShapeCount:
		return apierror.NewForField(apierror.LimitExceeded, "resource",
			"the patterns of deny rules have %d shapes, which is the limit; use the segment count and the wildcard positions of another rule",
			MaxShapeCount)
	default:
		return nil
	}
}

func newChange(kind pb.Change_Kind, rule *pb.DenyRule) *pb.Change {
	return &pb.Change{
		Kind: kind, DenyRules: []string{rule.Name}, Resource: rule.Resource, HasWildcards: model.NewPattern(rule.Resource).HasWildcards,
		Actions: rule.Actions, ActionSets: rule.ActionSets, ExpiresAt: rule.ExpiresAt, Cascades: kind == pb.Change_DENY_RULE_PUT,
	}
}

type deleteOperation struct{ *pb.DeleteDenyRuleRequest }

// NewDeleteDenyRule returns the operation of Write.DeleteDenyRule.
func NewDeleteDenyRule(request *pb.DeleteDenyRuleRequest) execution.Operation {
	return deleteOperation{request}
}

func (o deleteOperation) ValidateRequest() *apierror.Error {
	return validation.ValidateName("name", o.GetName())
}

func (o deleteOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	if refusal := e.Authorize(access.DeleteDenyRule, access.Cluster); refusal != nil {
		return refusal
	}
	deleted := e.Summary.FindDenyRule(o.Name)
	if deleted == nil {
		return apierror.NewForField(apierror.NotFound, "name", "there is no deny rule %s, or it has expired", model.Quote(o.Name))
	}
	e.DenyRules.DeleteDenyRules(func(rule *pb.DenyRule) bool { return rule == deleted })
	e.Change = newChange(pb.Change_DENY_RULE_DELETED, deleted)
	return nil
}
