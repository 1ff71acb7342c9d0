package state

import (
	"cmp"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/wire"
)

type delegateOperation struct{ *pb.DelegateRequest }

func (o delegateOperation) validate() *apierror.Error {
	_, failure := parseGrantID(parentField, o.GetParentGrantId())
	return cmp.Or(failure, validateGrantRequest(o))
}

func (o delegateOperation) validateProposal() *apierror.Error { return validateGrantWildcards(o) }

func (o delegateOperation) findFormat2Feature() string { return findGrantFeature(o) }

// findParent also returns the memberships through which the caller holds a group's grant, and the validity of the whole chain.
func (o delegateOperation) findParent(e *execution) (parent storedGrant, path []model.ID, limit validity, refusal *apierror.Error) {
	parent, refusal = e.grants.findPermittedGrant(e.caller, parentField, o.ParentGrantId, func(g storedGrant) bool {
		subject, group := g.splitHolder()
		if limit = g.getValidity(); group == "" {
			return subject == e.caller.GetSubject()
		}
		found, isMember := e.groups.findPath(e.caller.GetSubject(), group, e.interval)
		path, limit = found.Memberships, validity{max(limit.notBefore, found.NotBefore), min(limit.expiresAt, found.ExpiresAt)}
		return isMember
	})
	return parent, path, limit, refusal
}

func (o delegateOperation) execute(e *execution) *apierror.Error {
	parent, path, limit, refusal := o.findParent(e)
	if refusal != nil {
		return refusal
	}
	actions := e.actionSets.expandActions(o.Actions, o.ActionSets)
	period, refusal := o.resolveValidityWithin(limit, e.summary.Floor)
	if refusal != nil && refusal.Reason == apierror.DelegationWidens && limit.expiresAt < parent.getValidity().expiresAt {
		refusal.Message += ", at which the caller's membership ends"
	}
	if refusal = cmp.Or(
		e.grantWriter.checkParentActive(parent), e.actionSets.checkNames(actionSetsField, o.ActionSets), checkExpandedActions(actions),
		o.checkScope(e, parent, actions[:min(len(actions), model.MaxActions)]), e.grantWriter.checkHolder(o, maxDelegatedShapeCount), refusal,
	); refusal != nil {
		return refusal
	}
	created := e.grantWriter.newGrant(o, parent.id, period)
	if len(path) > 0 || len(o.ActionSets) > 0 {
		created.Actions, created.ActionSets = model.CanonicalizeActions(actions), nil
		for _, membership := range path {
			created.PathKeys = append(created.PathKeys, membership.AppendKey(nil))
		}
		e.outcome.Result = &pb.WriteResult{Grant: created.toProto(0)}
	}
	quotas, refusal := quotaCharger{e}.chargeRecord(created, parent.StoredGrant)
	if refusal != nil {
		return refusal
	}
	e.putQuotas(quotas)
	e.grantWriter.storeGrant(created)
	return nil
}

func (o delegateOperation) describeResult(e *execution, result *pb.WriteResult, outcome *wire.StoredOutcome) {
	if result.Grant == nil {
		parent, _ := parseGrantID(parentField, o.ParentGrantId)
		result.Grant = e.grantWriter.deriveGrant(&wire.StoredGrant{}, o, parent, outcome).toProto(0)
	}
}

// checkParentActive accepts a parent that is not yet valid, since its child starts no earlier.
func (w grantWriter) checkParentActive(parent storedGrant) *apierror.Error {
	if revokedIndex := w.grants.getRevokedIndex(parent.id); revokedIndex != 0 {
		return apierror.NewForField(apierror.ParentInactive, parentField, "grant %s was revoked at index %d", parent.id, revokedIndex)
	}
	if expiresAt := parent.getValidity().expiresAt; expiresAt <= w.interval.Latest {
		return apierror.NewForField(apierror.ParentInactive, parentField, "grant %s expired at %s", parent.id, expiresAt)
	}
	if w.summary.dataLoss.isSuspended(parent.id) {
		return apierror.NewForField(apierror.ParentInactive, parentField,
			"grant %s is suspended after a data loss, until an admin accepts the grants", parent.id)
	}
	return nil
}

func newWideningError(field, format string, arguments ...any) *apierror.Error {
	return apierror.NewForField(apierror.DelegationWidens, field, format, arguments...)
}

func (o delegateOperation) checkScope(e *execution, parent storedGrant, actions []string) *apierror.Error {
	if o.DelegationDepth >= parent.DelegationDepth {
		if parent.DelegationDepth == 0 {
			return newWideningError("delegation_depth", "the parent's delegation_depth is 0, so it cannot be delegated")
		}
		return newWideningError("delegation_depth", "%d is not below the parent's %d", o.DelegationDepth, parent.DelegationDepth)
	}
	if !parent.getPattern().Covers(e.parsePattern(o.Resource)) {
		return newWideningError("resource", "%s is not within the parent's %s%s", model.Quote(o.Resource), model.Quote(parent.Resource),
			describeLiteralAsterisk(parent.getPattern(), e.parsePattern(o.Resource)))
	}
	if missing := e.actionSets.findMissingAction(parent.Actions, parent.ActionSets, actions); missing >= 0 {
		return newWideningError("actions", "%s is not among the parent's %s", model.Quote(actions[missing]),
			e.actionSets.quoteActions(parent.Actions, parent.ActionSets))
	}
	return nil
}

func (o delegateOperation) resolveValidityWithin(parent validity, floor model.Time) (validity, *apierror.Error) {
	if o.NotBefore != nil {
		if notBefore := model.TimeFromProto(o.NotBefore); notBefore < parent.notBefore || notBefore >= parent.expiresAt {
			return validity{}, newWideningError("not_before", "%s is outside the parent's validity, %s to %s",
				notBefore, parent.notBefore, parent.expiresAt)
		}
	}
	period, refusal := resolveValidity(o, validity{notBefore: max(floor, parent.notBefore), expiresAt: parent.expiresAt}, floor)
	if refusal == nil && period.expiresAt > parent.expiresAt {
		refusal = newWideningError(getEndField(o), "the end %s is after the parent's expires_at %s", period.expiresAt, parent.expiresAt)
	}
	return period, refusal
}
