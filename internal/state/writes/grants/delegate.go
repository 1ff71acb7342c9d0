package grants

import (
	"cmp"
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/state/validation"
	"polaris.example/grantd/internal/state/writes/quota"
	"polaris.example/grantd/internal/wire"
)

type delegateOperation struct{ *pb.DelegateRequest }

// NewDelegate returns the operation of Write.Delegate.
func NewDelegate(request *pb.DelegateRequest) execution.Operation {
	return delegateOperation{request}
}

func (o delegateOperation) ValidateRequest() *apierror.Error {
	_, failure := validation.ParseGrantID(validation.ParentField, o.GetParentGrantId())
	return cmp.Or(failure, validateGrantRequest(o))
}

func (o delegateOperation) ValidateProposal() *apierror.Error { return validateGrantWildcards(o) }

func (o delegateOperation) FindFormat2Feature() string { return findGrantFeature(o) }

// findParent also returns the memberships through which the caller holds a group's grant, and the validity of the whole chain.
func (o delegateOperation) findParent(
	e *execution.Context,
) (parent entity.Grant, path []model.ID, limit entity.Validity, refusal *apierror.Error) {
	parent, refusal = e.Grants.FindPermittedGrant(e.Caller, validation.ParentField, o.ParentGrantId, func(g entity.Grant) bool {
		subject, group := g.SplitGrantee()
		limit = g.GetValidity()
		if group == "" {
			return subject == e.Caller.GetSubject()
		}
		found, isMember := e.Groups.FindPath(e.Caller.GetSubject(), group, e.Interval)
		path = found.Memberships
		limit = entity.Validity{NotBefore: max(limit.NotBefore, found.NotBefore), ExpiresAt: min(limit.ExpiresAt, found.ExpiresAt)}
		return isMember
	})
	return parent, path, limit, refusal
}

func (o delegateOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	parent, path, limit, refusal := o.findParent(e)
	if refusal != nil {
		return refusal
	}
	actions := e.ActionSets.ExpandActions(o.Actions, o.ActionSets)
	period, refusal := o.resolveValidityWithin(limit, e.Summary.Floor)
	if refusal != nil && refusal.Reason == apierror.DelegationWidens && limit.ExpiresAt < parent.GetValidity().ExpiresAt {
		refusal.Message += ", at which the caller's membership ends"
	}
	if refusal = cmp.Or(
		checkParentActive(e, parent), e.ActionSets.CheckNames(validation.ActionSetsField, o.ActionSets), validation.CheckExpandedActions(actions),
		o.checkActionNames(e, parent), e.Summary.CheckConditionName(conditionField, o.Condition),
		o.checkScope(e, parent, actions[:min(len(actions), model.MaxActions)]), checkApprovedDelegate(e, parent, o.Subject, o.Group),
		checkGrantee(e, o, tables.MaxDelegatedShapeCount), e.Spellings.CheckSpelling(o.Subject, e.Caller.GetSubject(), true), refusal,
	); refusal != nil {
		return refusal
	}
	created := newGrant(e, o, parent.ID, period)
	created.InheritedConditions = listInheritedConditions(parent)
	if len(path) > 0 || len(o.ActionSets) > 0 || len(created.InheritedConditions) > 0 {
		created.Actions, created.ActionSets = model.CanonicalizeActions(actions), nil
		for _, membership := range path {
			created.PathKeys = append(created.PathKeys, membership.AppendKey(nil))
		}
		e.Outcome.Result = &pb.WriteResult{Grant: created.ToProto(0)}
	}
	if len(o.ActionSets) > 0 && e.HasRule(migration.DelegationsFollowActionSets) && !slices.Contains(o.Actions, model.AllActions) {
		created.RequestedActions, created.RequestedActionSets = entity.SortDistinct(o.Actions), entity.SortDistinct(o.ActionSets)
	}
	quotas, refusal := quota.ChargeRecord(e, created, parent.StoredGrant)
	if refusal != nil {
		return refusal
	}
	e.Quotas.PutQuotas(quotas)
	storeGrant(e, created)
	return nil
}

// checkApprovedDelegate lets access that came from a request pass only to the present delegates of its entitlement.
func checkApprovedDelegate(e *execution.Context, parent entity.Grant, subject, group string) *apierror.Error {
	if len(parent.RequestKey) == 0 || parent.DelegationDepth == 0 {
		return nil
	}
	source, _ := e.Summary.FindEntitlement(entity.EntitlementIDKind.FormatID(entity.ParseOptionalID(parent.ParentKey)))
	if group == "" && e.GetPersonTable().IsDelegate(source, subject) {
		return nil
	}
	if group == "" && slices.Contains(source.GetDelegates(), subject) {
		return newWideningError(
			"subject",
			`entitlement %q names an earlier holder of %s as a delegate; an admin must run "grantd person confirm"`,
			source.Name,
			model.Quote(subject),
		)
	}
	return newWideningError("subject", "%s is not among the delegates %s of entitlement %q",
		entity.QuoteGrantee(entity.JoinGrantee(subject, group)), model.Quote(strings.Join(source.GetDelegates(), ", ")), source.GetName())
}

// checkActionNames accepts an action that parent has other than through "*", even if an action set has the same name.
func (o delegateOperation) checkActionNames(e *execution.Context, parent entity.Grant) *apierror.Error {
	for index, action := range o.Actions {
		single := o.Actions[index : index+1]
		if entity.ContainsSorted(parent.Actions, action) || e.ActionSets.FindMissingAction(nil, parent.ActionSets, single) < 0 {
			continue
		}
		if refusal := e.CheckActionsAreNoSets("actions", single); refusal != nil {
			return refusal
		}
	}
	return nil
}

func (o delegateOperation) DescribeResult(e *execution.Context, result *pb.WriteResult, outcome *wire.StoredOutcome) {
	if result.Grant == nil {
		parent, _ := validation.ParseGrantID(validation.ParentField, o.ParentGrantId)
		result.Grant = deriveGrant(e, &wire.StoredGrant{}, o, parent, outcome).ToProto(0)
	}
}

// checkParentActive accepts a parent that is not yet valid, since its child starts no earlier.
func checkParentActive(e *execution.Context, parent entity.Grant) *apierror.Error {
	if revokedIndex := e.Grants.GetRevokedIndex(parent.ID); revokedIndex != 0 {
		return apierror.NewForField(apierror.ParentInactive, validation.ParentField, "grant %s was revoked at index %d", parent.ID, revokedIndex)
	}
	if expiresAt := parent.GetValidity().ExpiresAt; expiresAt <= e.Interval.Latest {
		return apierror.NewForField(apierror.ParentInactive, validation.ParentField, "grant %s expired at %s", parent.ID, expiresAt)
	}
	if e.Summary.IsSuspendedByDataLoss(parent.ID) {
		return apierror.NewForField(apierror.ParentInactive, validation.ParentField,
			"grant %s is suspended after a data loss, until an admin accepts the grants", parent.ID)
	}
	return nil
}

func newWideningError(field, format string, arguments ...any) *apierror.Error {
	return apierror.NewForField(apierror.DelegationWidens, field, format, arguments...)
}

func (o delegateOperation) checkScope(e *execution.Context, parent entity.Grant, actions []string) *apierror.Error {
	if o.DelegationDepth >= parent.DelegationDepth {
		if parent.DelegationDepth == 0 {
			return newWideningError("delegation_depth", "the parent's delegation_depth is 0, so it cannot be delegated")
		}
		return newWideningError("delegation_depth", "%d is not below the parent's %d", o.DelegationDepth, parent.DelegationDepth)
	}
	if !parent.GetPattern().Covers(e.ParsePattern(o.Resource)) {
		return newWideningError("resource", "%s is not within the parent's %s%s", model.Quote(o.Resource), model.Quote(parent.Resource),
			describeLiteralAsterisk(parent.GetPattern(), e.ParsePattern(o.Resource)))
	}
	if missing := e.ActionSets.FindMissingAction(parent.Actions, parent.ActionSets, actions); missing >= 0 {
		return newWideningError("actions", "%s is not among the parent's %s", model.Quote(actions[missing]),
			e.ActionSets.QuoteActions(parent.Actions, parent.ActionSets))
	}
	if e.HasRule(migration.LostActionsAreNotDelegated) && len(parent.ParentKey) > 0 {
		if lost := e.Graph.FindLostAction(parent.ID, actions, e.Summary.GetHorizon()); lost >= 0 {
			return newWideningError("actions", "the parent lost %s when it was removed from an action set", model.Quote(actions[lost]))
		}
	}
	return nil
}

func (o delegateOperation) resolveValidityWithin(parent entity.Validity, floor model.Time) (entity.Validity, *apierror.Error) {
	if o.NotBefore != nil {
		if notBefore := model.TimeFromProto(o.NotBefore); notBefore < parent.NotBefore || notBefore >= parent.ExpiresAt {
			return entity.Validity{}, newWideningError("not_before", "%s is outside the parent's validity, %s to %s",
				notBefore, parent.NotBefore, parent.ExpiresAt)
		}
	}
	period, refusal := entity.ResolveValidity(o, entity.Validity{NotBefore: max(floor, parent.NotBefore), ExpiresAt: parent.ExpiresAt}, floor)
	if refusal == nil && period.ExpiresAt > parent.ExpiresAt {
		refusal = newWideningError(entity.GetEndField(o), "the end %s is after the parent's expires_at %s", period.ExpiresAt, parent.ExpiresAt)
	}
	return period, refusal
}

// describeLiteralAsterisk completes the message that parent does not cover child, if their texts suggest that it does.
func describeLiteralAsterisk(parent, child model.Pattern) string {
	if child.HasWildcards && model.NewPattern(parent.Text).Covers(child) {
		return `, whose "*" is from the first release and matches only itself` // Audit hashes cover this text.
	}
	return ""
}
