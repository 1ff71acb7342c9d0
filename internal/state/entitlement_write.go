package state

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

const (
	entitlementField = "entitlement"

	maxEntitlementCount       = 10_000
	maxIssuerEntitlementCount = 1000
	maxRequiredApprovals      = 8

	defaultMaxTTL          = 15 * time.Minute
	maxMaxTTL              = 366 * 24 * time.Hour
	defaultApprovalTimeout = time.Hour
	maxApprovalTimeout     = 7 * 24 * time.Hour
)

type createEntitlementOperation struct{ *pb.CreateEntitlementRequest }

func (o createEntitlementOperation) validate() *apierror.Error {
	definition := o.GetEntitlement()
	if definition.GetEntitlementId() != "" || definition.GetCreator() != "" {
		return apierror.NewInvalid(entitlementField, "entitlement_id and creator are set by the cluster and must be empty")
	}
	if definition.GetHasWildcards() || definition.GetIssuer() != nil || definition.GetAuthor() != nil {
		return apierror.NewInvalid(entitlementField, "has_wildcards, issuer and author are set by the cluster and must be empty")
	}
	if definition.GetRevision() != 0 || definition.GetNarrowedRevision() != 0 || definition.GetUpdater() != "" {
		return apierror.NewInvalid(entitlementField, "revision, narrowed_revision and updater are set by the cluster and must be empty")
	}
	return validateDefinition(definition)
}

func validateDefinition(definition *pb.Entitlement) *apierror.Error {
	if strings.HasPrefix(strings.ToLower(definition.GetName()), string(entitlementIDKind)) {
		return apierror.NewInvalid("entitlement.name", "%s starts with %q, which is reserved for IDs", model.Quote(definition.GetName()),
			entitlementIDKind)
	}
	return cmp.Or(
		validateName("entitlement.name", definition.GetName()),
		model.ValidateText("entitlement.description", definition.GetDescription(), maxReasonBytes),
		validatePrincipals("entitlement.requesters", definition.GetRequesters()),
		model.ValidateResourcePattern("entitlement.resource", definition.GetResource()),
		validateActionsAndSets("entitlement.", definition.GetActions(), definition.GetActionSets()),
		validateDuration("entitlement.max_ttl", definition.GetMaxTtl(), 1, maxMaxTTL),
		validateDuration("entitlement.approval_timeout", definition.GetApprovalTimeout(), 1, maxApprovalTimeout),
		validateApprovalRule(definition),
		validateBundle(definition),
	)
}

// validateDuration accepts nil.
func validateDuration(field string, duration *durationpb.Duration, lowest, highest time.Duration) *apierror.Error {
	if duration != nil && (!duration.IsValid() || duration.AsDuration() < lowest || duration.AsDuration() > highest) {
		return apierror.NewInvalid(field, "%s is outside the range %s to %s", duration.AsDuration(), lowest, highest)
	}
	return nil
}

// validateApprovalRule refuses a rule that cannot be met, and approvers who would never be asked.
func validateApprovalRule(definition *pb.Entitlement) *apierror.Error {
	const field = "entitlement.required_approvals"
	required, approvers := int(definition.GetRequiredApprovals()), definition.GetApprovers()
	switch {
	case required == 0 && countPrincipals(approvers) > 0:
		return apierror.NewInvalid(field, "is 0, so the approvers would never be asked; require an approval or remove them")
	case required == 0:
		return nil
	case required > maxRequiredApprovals:
		return apierror.NewForField(apierror.LimitExceeded, field, "is %d, and the limit is %d", required, maxRequiredApprovals)
	case definition.GetBreakGlass():
		return apierror.NewInvalid(field, "is %d, expected 0 for break_glass", required)
	}
	if failure := validatePrincipals("entitlement.approvers", approvers); failure != nil {
		return failure
	}
	if subjectCount := len(
		sortDistinct(approvers.GetSubjects()),
	); countPrincipals(approvers) == len(approvers.GetSubjects()) &&
		subjectCount < required {
		return apierror.NewInvalid(field, "is %d, and there are only %d approvers", required, subjectCount)
	}
	return nil
}

func sortDistinct(values []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(values)))
}

func (o createEntitlementOperation) findFormat2Feature() string {
	switch definition := o.Entitlement; {
	case len(definition.AdditionalResources) > 0:
		return "additional_resources"
	case len(definition.Requesters.GetStoredGroups())+len(definition.Approvers.GetStoredGroups()) > 0:
		return "stored_groups"
	default:
		return findScopeFeature(definition.Resource, definition.ActionSets)
	}
}

// defineEntitlement returns the canonical form of definition, with the fields that the cluster sets, if the caller may issue it.
// previous has only an ID for a new entitlement.
func defineEntitlement(e *execution, previous entitlement, definition *pb.Entitlement) (entitlement, *apierror.Error) {
	created := entitlement{previous.id, proto.CloneOf(definition)}
	created.EntitlementId, created.Creator = entitlementIDKind.formatID(created.id), e.caller.GetSubject()
	created.Requesters, created.Approvers = canonicalizePrincipals(created.Requesters), canonicalizePrincipals(created.Approvers)
	created.Actions, created.ActionSets = model.CanonicalizeActions(created.Actions), sortDistinct(created.ActionSets)
	created.HasWildcards = e.parsePattern(created.Resource).HasWildcards
	if created.Resource == previous.GetResource() {
		created.HasWildcards = previous.HasWildcards // A "*" that the first release stored stays literal.
	}
	for position, part := range created.AdditionalResources {
		created.AdditionalResources[position] = newPart(e.parsePattern(part.Resource), model.CanonicalizeActions(part.Actions))
	}
	created.MaxTtl = cmp.Or(created.MaxTtl, durationpb.New(defaultMaxTTL))
	created.ApprovalTimeout = cmp.Or(created.ApprovalTimeout, durationpb.New(defaultApprovalTimeout))
	var refusal *apierror.Error
	created.Issuer, refusal = created.authorizeIssuer(e.summary.Access, e.caller, created.MaxTtl.AsDuration())
	created.Author = e.newAuthor(created.Issuer)
	return created, cmp.Or(
		refusal,
		e.actionSets.checkNames("entitlement."+actionSetsField, created.ActionSets),
		e.groups.checkStoredGroups("entitlement.requesters", created.Requesters, previous.GetRequesters()),
		e.groups.checkStoredGroups("entitlement.approvers", created.Approvers, previous.GetApprovers()),
	)
}

func (t *transaction) putEntitlement(definition *pb.Entitlement) {
	t.getMutableEntitlements().addEntitlement(definition)
	t.putValue(newEntitlementKey(definition.Name), definition)
}

func (o createEntitlementOperation) execute(e *execution) *apierror.Error {
	e.change.Resource = o.Entitlement.Resource
	created, refusal := defineEntitlement(e, entitlement{id: e.newGrantID()}, o.Entitlement)
	if refusal = cmp.Or(requireIssuerRole(e.summary.Access, e.caller, "create an entitlement"), refusal); refusal != nil {
		return refusal
	}
	if refusal := e.checkOutlastsToken(created); refusal != nil {
		return refusal
	}
	if other, exists := e.summary.entitlements.byName[o.Entitlement.Name]; exists {
		return apierror.NewForField(apierror.FailedPrecondition, "entitlement.name", "%q is the name of %s; revoke it or choose another name",
			other.Name, other.EntitlementId)
	}
	if len(e.summary.entitlements.byID) >= maxEntitlementCount {
		return apierror.NewForField(apierror.LimitExceeded, entitlementField, "the cluster already has the limit of %d entitlements",
			maxEntitlementCount)
	}
	if created.Issuer != nil && e.countEntitlementsByCreator(created.Creator) >= maxIssuerEntitlementCount {
		return apierror.NewForField(apierror.LimitExceeded, entitlementField,
			"%s already has the limit of %d entitlements for an issuer", model.Quote(created.Creator), maxIssuerEntitlementCount)
	}

	e.putEntitlement(created.Entitlement)
	e.grantWriter.addRoot(created.newRoot())

	e.outcome.Result = &pb.WriteResult{Entitlement: created.Entitlement}
	// No quota bounds an issuer's writes, so they must not fill the security window.
	e.isSecurityEvent = created.Issuer == nil
	e.describeBundle(newEntitlementChange(pb.Change_ENTITLEMENT_CREATED, created.Entitlement), created)
	return nil
}

func newEntitlementChange(kind pb.Change_Kind, definition *pb.Entitlement) *pb.Change {
	return &pb.Change{
		Kind: kind, EntitlementId: definition.EntitlementId, Resource: definition.Resource, Actions: definition.Actions,
		ActionSets: definition.ActionSets, HasWildcards: definition.HasWildcards,
		BreakGlass: definition.BreakGlass, Cascades: kind == pb.Change_ENTITLEMENT_REVOKED,
	}
}

func validateEntitlementReference(reference string) *apierror.Error {
	return validateName(entitlementField, reference)
}

type revokeEntitlementOperation struct{ *pb.RevokeEntitlementRequest }

func (o revokeEntitlementOperation) validate() *apierror.Error {
	return validateEntitlementReference(o.GetEntitlement())
}

// findEntitlementAsIssuer returns an entitlement that the caller may change, and decides whether
// that is a security event. action completes the error message.
func findEntitlementAsIssuer(e *execution, reference, action string) (entitlement, *apierror.Error) {
	if refusal := requireIssuerRole(e.summary.Access, e.caller, action); refusal != nil {
		return entitlement{}, refusal
	}
	target, exists := e.summary.entitlements.findEntitlement(reference)
	if !exists {
		return target, apierror.NewForField(apierror.NotFound, entitlementField, "%q does not exist or is already revoked", reference)
	}
	issuer, refusal := target.authorizeIssuer(e.summary.Access, e.caller, 0)
	if refusal != nil {
		return target, apierror.NewForField(apierror.PermissionDenied, entitlementField,
			"%q is not within a scope for which %s is an issuer", reference, model.Quote(e.caller.GetSubject()))
	}
	e.isSecurityEvent = issuer == nil || target.Issuer == nil
	return target, nil
}

// execute revokes the entitlement's root. Pending requests end because their entitlement no longer exists.
func (o revokeEntitlementOperation) execute(e *execution) *apierror.Error {
	target, refusal := findEntitlementAsIssuer(e, o.Entitlement, "revoke an entitlement")
	if refusal != nil {
		return refusal
	}
	revokeEntitlement(e, target)
	return nil
}

func revokeEntitlement(e *execution, target entitlement) {
	entitlements := e.getMutableEntitlements()
	delete(entitlements.byID, target.id)
	delete(entitlements.byName, target.Name)
	e.deleteKey(newEntitlementKey(target.Name))

	longestTTL := target.MaxTtl.AsDuration()
	if target.NarrowedRevision != 0 {
		longestTTL = maxMaxTTL // An earlier revision may have had a higher max_ttl.
	}
	e.grantWriter.revokeRoot(target.newRoot(), longestTTL)
	e.describeBundle(newEntitlementChange(pb.Change_ENTITLEMENT_REVOKED, target.Entitlement), target)
}

func (o createEntitlementOperation) validateProposal() *apierror.Error {
	return validateDefinitionWildcards(o.GetEntitlement())
}

func validateDefinitionWildcards(definition *pb.Entitlement) *apierror.Error {
	return cmp.Or(
		validateScopeWildcards("entitlement.", definition),
		validatePrincipalWildcards("entitlement.requesters", definition.GetRequesters()),
		validatePrincipalWildcards("entitlement.approvers", definition.GetApprovers()),
	)
}

func (o revokeEntitlementOperation) describeRemoval(_ *removalReporter, _ *pb.WriteResult) *pb.Removal {
	return describeMatch(&pb.Removal{}, "ended entitlement %q, its pending requests and its grants", o.Entitlement)
}
