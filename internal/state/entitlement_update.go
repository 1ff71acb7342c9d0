package state

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

type updateEntitlementOperation struct{ *pb.UpdateEntitlementRequest }

func (o updateEntitlementOperation) validate() *apierror.Error {
	id := o.GetEntitlement().GetEntitlementId()
	if _, isValid := entitlementIDKind.parseID(id); !isValid {
		return apierror.NewInvalid("entitlement.entitlement_id", "%s is not an ID such as e_00000000002a0000c0ffee42", model.Quote(id))
	}
	return validateDefinition(o.Entitlement)
}

func (o updateEntitlementOperation) validateProposal() *apierror.Error {
	return validateDefinitionWildcards(o.GetEntitlement())
}

func (o updateEntitlementOperation) findFormat3Feature() string {
	if o.Entitlement.Author != nil {
		return "entitlement.author"
	}
	return ""
}

// execute touches neither the root nor a grant, so it cannot end or widen running access.
func (o updateEntitlementOperation) execute(e *execution) *apierror.Error {
	e.change.Resource = o.Entitlement.Resource
	previous, refusal := findEntitlementAsIssuer(e, o.Entitlement.EntitlementId, "update an entitlement")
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
	if refusal := e.assignAuthor(previous, updated); refusal != nil {
		return refusal
	}
	updated.Creator, updated.Updater = previous.Creator, e.caller.GetSubject()
	updated.Revision, updated.NarrowedRevision = previous.Revision+1, previous.NarrowedRevision
	kind := pb.Change_ENTITLEMENT_UPDATED
	if isNarrowed(previous, updated) {
		kind, updated.NarrowedRevision = pb.Change_ENTITLEMENT_NARROWED, updated.Revision
	}
	e.putEntitlement(updated.Entitlement)
	e.outcome.Result = &pb.WriteResult{Entitlement: updated.Entitlement}
	e.describeBundle(newEntitlementChange(kind, updated.Entitlement), updated)
	return nil
}

func checkSuccessor(previous, updated entitlement) *apierror.Error {
	switch {
	case updated.Revision != previous.Revision:
		return apierror.NewForField(apierror.FailedPrecondition, "entitlement.revision",
			"is %d, and entitlement %q is at revision %d; read it again and repeat the change", updated.Revision, previous.Name, previous.Revision)
	case updated.Name != previous.Name:
		return apierror.NewInvalid("entitlement.name", "is %q, expected %q, because a name cannot change", updated.Name, previous.Name)
	case !slices.Equal(updated.ActionSets, previous.ActionSets),
		len(previous.ActionSets) > 0 && !slices.Equal(updated.Actions, previous.Actions):
		// The root has them.
		return apierror.NewInvalid("entitlement."+actionSetsField,
			"they and the actions beside them bound running access and cannot change; change the sets, or create another entitlement")
	}
	return nil
}

// isNarrowed reports whether a request or an approval that previous accepted may be unacceptable to updated.
func isNarrowed(previous, updated entitlement) bool {
	return !coversPrincipals(updated.Approvers, previous.Approvers) || !coversRequests(updated, previous)
}

// isWidened reports whether updated may grant what previous would not, or hide a grant that previous would flag.
func isWidened(previous, updated entitlement) bool {
	addsApprovers := previous.RequiredApprovals > 0 && !coversPrincipals(previous.Approvers, updated.Approvers)
	removesFlag := previous.BreakGlass && !updated.BreakGlass && updated.RequiredApprovals == 0
	return addsApprovers || removesFlag || !coversRequests(previous, updated)
}

// coversRequests reports whether outer accepts every request that inner does, and needs no more approvals.
func coversRequests(outer, inner entitlement) bool {
	isMissing := func(part *pb.ResourceAccess) bool { return checkWithinParts(part, outer.listParts()) != nil }
	return coversPrincipals(outer.Requesters, inner.Requesters) && outer.RequiredApprovals <= inner.RequiredApprovals &&
		outer.MaxTtl.AsDuration() >= inner.MaxTtl.AsDuration() && !slices.ContainsFunc(inner.listParts(), isMissing)
}
