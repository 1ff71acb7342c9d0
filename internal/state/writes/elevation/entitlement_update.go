package elevation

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
	"polaris.example/grantd/internal/state/writes/grants"
)

type updateEntitlementOperation struct{ *pb.UpdateEntitlementRequest }

// NewUpdateEntitlement returns the operation of Write.UpdateEntitlement.
func NewUpdateEntitlement(request *pb.UpdateEntitlementRequest) execution.Operation {
	return updateEntitlementOperation{request}
}

func (o updateEntitlementOperation) ValidateRequest() *apierror.Error {
	id := o.GetEntitlement().GetEntitlementId()
	if _, isValid := entity.EntitlementIDKind.ParseID(id); !isValid {
		return apierror.NewInvalid("entitlement.entitlement_id", "%s is not an ID such as e_00000000002a0000c0ffee42", model.Quote(id))
	}
	return validateDefinition(o.Entitlement)
}

func (o updateEntitlementOperation) ValidateProposal() *apierror.Error {
	return cmp.Or(validateDefinitionWildcards(o.GetEntitlement()), validateTicketPattern(o.GetEntitlement().GetTicketPattern()))
}

func (o updateEntitlementOperation) FindFormat3Feature() string {
	if o.Entitlement.Author != nil {
		return "entitlement.author"
	}
	return ""
}

func (o updateEntitlementOperation) FindFormat6Feature() string {
	if author := o.Entitlement.Author; author.GetAncestorCount() != 0 || author.GetTokenId() != "" || author.GetTokenIssuedAt() != nil {
		return "the token or ancestor_count of entitlement.author"
	}
	return ""
}

// ExecuteWrite does not touch the root, so the only running access that it changes is that of the requesters and delegates whom it removes.
func (o updateEntitlementOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	e.Change.Resource = o.Entitlement.Resource
	previous, refusal := findEntitlementAsIssuer(e, o.Entitlement.EntitlementId, access.UpdateEntitlement)
	if refusal != nil {
		return refusal
	}
	updated, refusal := defineEntitlement(e, previous, o.Entitlement)
	if refusal != nil {
		return refusal
	}
	if refusal := checkSuccessor(previous, updated); refusal != nil {
		return refusal
	}
	if refusal := assignAuthor(e, previous, updated); refusal != nil {
		return refusal
	}
	changed, dependencies, refusal := listRequestsOfRemovedRequesters(e, previous, updated.Requesters)
	if refusal != nil {
		return refusal
	}
	if refusal := authorizeEndOfRequests(e, previous, walkEndedRequests(changed)); refusal != nil {
		return refusal
	}
	delegations, refusal := listDelegationsToRemovedDelegates(e, previous, updated)
	if refusal != nil {
		return refusal
	}
	if refusal := authorizeEndOfDelegations(e, previous, delegations); refusal != nil {
		return refusal
	}
	for _, delegation := range delegations {
		grants.RecordRevocation(e, delegation, delegateRemovalReason)
	}
	applyRequestChanges(e, changed)
	e.Grants.PutDependencies(dependencies)
	updated.Creator, updated.Updater = previous.Creator, e.Caller.GetSubject()
	updated.Revision = previous.Revision + 1
	updated.NarrowedRevision = previous.NarrowedRevision
	kind := pb.Change_ENTITLEMENT_UPDATED
	if isNarrowed(previous, updated) || e.HasRule(migration.LowerTimeoutNarrows) && lowersApprovalTimeout(previous, updated) {
		kind, updated.NarrowedRevision = pb.Change_ENTITLEMENT_NARROWED, updated.Revision
	}
	e.Entitlements.PutEntitlement(updated.Entitlement)
	e.GetPersonWriter().RecordAppointments(previous, updated)
	e.Outcome.Result = &pb.WriteResult{Entitlement: updated.Entitlement}
	e.DescribeBundle(entity.NewEntitlementChange(kind, updated.Entitlement), updated)
	return nil
}

func checkSuccessor(previous, updated entity.Entitlement) *apierror.Error {
	switch {
	case updated.Revision != previous.Revision:
		return apierror.NewForField(apierror.FailedPrecondition, "entitlement.revision",
			"is %d, and entitlement %q is at revision %d; read it again and repeat the change", updated.Revision, previous.Name, previous.Revision)
	case updated.Name != previous.Name:
		return apierror.NewInvalid("entitlement.name", "is %q, expected %q, because a name cannot change", updated.Name, previous.Name)
	case !slices.Equal(updated.ActionSets, previous.ActionSets),
		len(previous.ActionSets) > 0 && !slices.Equal(updated.Actions, previous.Actions):
		// The root has them.
		return apierror.NewInvalid("entitlement."+validation.ActionSetsField,
			"they and the actions beside them bound running access and cannot change; change the sets, or create another entitlement")
	}
	return nil
}

// isNarrowed reports whether a request or an approval that previous accepted may be unacceptable to updated.
func isNarrowed(previous, updated entity.Entitlement) bool {
	return !entity.CoversPrincipals(updated.Approvers, previous.Approvers) || !coversRequests(updated, previous)
}

func lowersApprovalTimeout(previous, updated entity.Entitlement) bool {
	return updated.RequiredApprovals > 0 && updated.ApprovalTimeout.AsDuration() < previous.ApprovalTimeout.AsDuration()
}

// isWidened reports whether updated may grant what previous would not, or hide a grant that previous would flag.
func isWidened(previous, updated entity.Entitlement) bool {
	addsApprovers := previous.RequiredApprovals > 0 && !entity.CoversPrincipals(previous.Approvers, updated.Approvers)
	removesFlag := previous.BreakGlass && !updated.BreakGlass && updated.RequiredApprovals == 0
	return addsApprovers || removesFlag || !coversRequests(previous, updated)
}

// coversRequests reports whether outer accepts every request that inner does, and needs no more approvals.
func coversRequests(outer, inner entity.Entitlement) bool {
	isMissing := func(part *pb.ResourceAccess) bool { return checkWithinParts(part, outer.ListParts()) != nil }
	return entity.CoversPrincipals(outer.Requesters, inner.Requesters) && outer.RequiredApprovals <= inner.RequiredApprovals &&
		outer.MaxTtl.AsDuration() >= inner.MaxTtl.AsDuration() && !slices.ContainsFunc(inner.ListParts(), isMissing) &&
		coversRequirements(outer, inner)
}
