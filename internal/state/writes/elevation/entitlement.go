package elevation

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/removals"
	"polaris.example/grantd/internal/state/validation"
	"polaris.example/grantd/internal/state/writes/grants"
)

const (
	maxEntitlementCount       = 10_000
	maxIssuerEntitlementCount = 1000
	maxRequiredApprovals      = 8

	maxApprovalTimeout = 7 * 24 * time.Hour
)

type createEntitlementOperation struct{ *pb.CreateEntitlementRequest }

// NewCreateEntitlement returns the operation of Write.CreateEntitlement.
func NewCreateEntitlement(request *pb.CreateEntitlementRequest) execution.Operation {
	return createEntitlementOperation{request}
}

func (o createEntitlementOperation) ValidateRequest() *apierror.Error {
	definition := o.GetEntitlement()
	if definition.GetEntitlementId() != "" || definition.GetCreator() != "" {
		return apierror.NewInvalid(validation.EntitlementField, "entitlement_id and creator are set by the cluster and must be empty")
	}
	if definition.GetHasWildcards() || definition.GetIssuer() != nil || definition.GetAuthor() != nil {
		return apierror.NewInvalid(validation.EntitlementField, "has_wildcards, issuer and author are set by the cluster and must be empty")
	}
	if definition.GetRevision() != 0 || definition.GetNarrowedRevision() != 0 || definition.GetUpdater() != "" {
		return apierror.NewInvalid(validation.EntitlementField,
			"revision, narrowed_revision and updater are set by the cluster and must be empty")
	}
	return validateDefinition(definition)
}

func validateDefinition(definition *pb.Entitlement) *apierror.Error {
	if strings.HasPrefix(strings.ToLower(definition.GetName()), string(entity.EntitlementIDKind)) {
		return apierror.NewInvalid("entitlement.name", "%s starts with %q, which is reserved for IDs", model.Quote(definition.GetName()),
			entity.EntitlementIDKind)
	}
	return cmp.Or(
		validation.ValidateName("entitlement.name", definition.GetName()),
		model.ValidateText("entitlement.description", definition.GetDescription(), validation.MaxReasonBytes),
		validation.ValidatePrincipals("entitlement.requesters", definition.GetRequesters()),
		model.ValidateResourcePattern("entitlement.resource", definition.GetResource()),
		validation.ValidateActionsAndSets("entitlement.", definition.GetActions(), definition.GetActionSets()),
		validation.ValidateDuration("entitlement.max_ttl", definition.GetMaxTtl(), 1, entity.MaxMaxTTL),
		validation.ValidateDuration("entitlement.approval_timeout", definition.GetApprovalTimeout(), 1, maxApprovalTimeout),
		validateApprovalRule(definition),
		validateBundle(definition),
		validateRequirements(definition),
	)
}

// validateApprovalRule refuses a rule that cannot be met, and approvers who would never be asked.
func validateApprovalRule(definition *pb.Entitlement) *apierror.Error {
	const field = "entitlement.required_approvals"
	required := int(definition.GetRequiredApprovals())
	approvers := definition.GetApprovers()
	switch {
	case required == 0 && entity.CountPrincipals(approvers) > 0:
		return apierror.NewInvalid(field, "is 0, so the approvers would never be asked; require an approval or remove them")
	case required == 0:
		return nil
	case required > maxRequiredApprovals:
		return apierror.NewForField(apierror.LimitExceeded, field, "is %d, and the limit is %d", required, maxRequiredApprovals)
	case definition.GetBreakGlass():
		return apierror.NewInvalid(field, "is %d, expected 0 for break_glass", required)
	}
	if failure := validation.ValidatePrincipals("entitlement.approvers", approvers); failure != nil {
		return failure
	}
	subjectCount := len(entity.SortDistinct(approvers.GetSubjects()))
	if entity.CountPrincipals(approvers) == len(approvers.GetSubjects()) && subjectCount < required {
		return apierror.NewInvalid(field, "is %d, and there are only %d approvers", required, subjectCount)
	}
	return nil
}

func (o createEntitlementOperation) FindFormat2Feature() string {
	switch definition := o.Entitlement; {
	case len(definition.AdditionalResources) > 0:
		return "additional_resources"
	case len(definition.Requesters.GetStoredGroups())+len(definition.Approvers.GetStoredGroups()) > 0:
		return "stored_groups"
	default:
		return validation.FindScopeFeature(definition.Resource, definition.ActionSets)
	}
}

// defineEntitlement returns the canonical form of definition, with the fields that the cluster sets, if the caller may issue it.
// previous has only an ID for a new entitlement.
func defineEntitlement(
	e *execution.Context,
	previous entity.Entitlement,
	definition *pb.Entitlement,
) (entity.Entitlement, *apierror.Error) {
	created := entity.Entitlement{ID: previous.ID, Entitlement: proto.CloneOf(definition)}
	created.EntitlementId = entity.EntitlementIDKind.FormatID(created.ID)
	created.Creator = e.Caller.GetSubject()
	created.Requesters = entity.CanonicalizePrincipals(created.Requesters)
	created.Approvers = entity.CanonicalizePrincipals(created.Approvers)
	created.Actions = model.CanonicalizeActions(created.Actions)
	created.ActionSets = entity.SortDistinct(created.ActionSets)
	created.HasWildcards = e.ParsePattern(created.Resource).HasWildcards
	if created.Resource == previous.GetResource() {
		created.HasWildcards = previous.HasWildcards // A "*" that version 0.1.0 stored stays literal.
	}
	for position, part := range created.AdditionalResources {
		created.AdditionalResources[position] = entity.NewPart(e.ParsePattern(part.Resource), model.CanonicalizeActions(part.Actions))
	}
	created.MaxTtl = cmp.Or(created.MaxTtl, durationpb.New(entity.DefaultMaxTTL))
	created.ApprovalTimeout = cmp.Or(created.ApprovalTimeout, durationpb.New(entity.DefaultApprovalTimeout))
	var refusal *apierror.Error
	created.Issuer, refusal = authorizeIssuer(created, e.Summary.Access, e.Caller, created.MaxTtl.AsDuration())
	created.Author = newAuthor(e, created.Issuer)
	return created, cmp.Or(
		refusal,
		e.ActionSets.CheckNames("entitlement."+validation.ActionSetsField, created.ActionSets),
		checkStoredGroups(e, "entitlement.requesters", created.Requesters, previous.GetRequesters()),
		checkStoredGroups(e, "entitlement.approvers", created.Approvers, previous.GetApprovers()),
		checkAddedNames(e, created, previous),
	)
}

func (o createEntitlementOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	e.Change.Resource = o.Entitlement.Resource
	created, refusal := defineEntitlement(e, entity.Entitlement{ID: e.NewGrantID()}, o.Entitlement)
	if refusal = cmp.Or(grants.AuthorizeIssuerVerb(e, access.CreateEntitlement), refusal); refusal != nil {
		return refusal
	}
	if refusal := checkOutlastsToken(e, created); refusal != nil {
		return refusal
	}
	if other, exists := e.Summary.FindEntitlement(o.Entitlement.Name); exists {
		return apierror.NewForField(apierror.FailedPrecondition, "entitlement.name", "%q is the name of %s; revoke it or choose another name",
			other.Name, other.EntitlementId)
	}
	if e.Summary.GetEntitlementCount() >= maxEntitlementCount {
		return apierror.NewForField(apierror.LimitExceeded, validation.EntitlementField, "the cluster already has the limit of %d entitlements",
			maxEntitlementCount)
	}
	if created.Issuer != nil && countEntitlementsByCreator(e, created.Creator) >= maxIssuerEntitlementCount {
		return apierror.NewForField(apierror.LimitExceeded, validation.EntitlementField,
			"%s already has the limit of %d entitlements for an issuer", model.Quote(created.Creator), maxIssuerEntitlementCount)
	}

	e.Entitlements.PutEntitlement(created.Entitlement)
	e.Grants.AddRoot(created.NewRoot())

	e.Outcome.Result = &pb.WriteResult{Entitlement: created.Entitlement}
	// No quota bounds an issuer's writes, so they must not fill the security window.
	e.IsSecurityEvent = created.Issuer == nil
	e.DescribeBundle(entity.NewEntitlementChange(pb.Change_ENTITLEMENT_CREATED, created.Entitlement), created)
	return nil
}

func validateEntitlementReference(reference string) *apierror.Error {
	return validation.ValidateName(validation.EntitlementField, reference)
}

type revokeEntitlementOperation struct{ *pb.RevokeEntitlementRequest }

// NewRevokeEntitlement returns the operation of Write.RevokeEntitlement.
func NewRevokeEntitlement(request *pb.RevokeEntitlementRequest) execution.Operation {
	return revokeEntitlementOperation{request}
}

func (o revokeEntitlementOperation) ValidateRequest() *apierror.Error {
	return validateEntitlementReference(o.GetEntitlement())
}

// findEntitlementAsIssuer returns an entitlement that the caller may change, and decides whether
// that is a security event.
func findEntitlementAsIssuer(e *execution.Context, reference string, verb *access.Verb) (entity.Entitlement, *apierror.Error) {
	if refusal := grants.AuthorizeIssuerVerb(e, verb); refusal != nil {
		return entity.Entitlement{}, refusal
	}
	target, exists := e.Summary.FindEntitlement(reference)
	if !exists {
		return target, apierror.NewForField(apierror.NotFound, validation.EntitlementField, "%q does not exist or is already revoked", reference)
	}
	issuer, refusal := authorizeIssuer(target, e.Summary.Access, e.Caller, 0)
	if refusal != nil {
		return target, apierror.NewForField(apierror.PermissionDenied, validation.EntitlementField,
			"%q is not within a scope for which %s is an issuer", reference, model.Quote(e.Caller.GetSubject()))
	}
	e.IsSecurityEvent = issuer == nil || target.Issuer == nil
	return target, nil
}

// ExecuteWrite revokes the entitlement's root. Pending requests end because their entitlement no longer exists.
func (o revokeEntitlementOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	target, refusal := findEntitlementAsIssuer(e, o.Entitlement, access.RevokeEntitlement)
	if refusal != nil {
		return refusal
	}
	if refusal := authorizeEndOfRequests(e, target, walkActiveRequests(e, target)); refusal != nil {
		return refusal
	}
	RevokeEntitlement(e, target)
	return nil
}

// RevokeEntitlement ends target, its grants and its pending requests, as the current write. The caller has authorized it.
func RevokeEntitlement(e *execution.Context, target entity.Entitlement) {
	e.Entitlements.DeleteEntitlement(target)

	longestTTL := target.MaxTtl.AsDuration()
	if target.NarrowedRevision != 0 {
		longestTTL = entity.MaxMaxTTL // An earlier revision may have had a higher max_ttl.
	}
	e.Grants.RevokeRoot(target.NewRoot(), longestTTL, e.NewRevocation())
	e.DescribeBundle(entity.NewEntitlementChange(pb.Change_ENTITLEMENT_REVOKED, target.Entitlement), target)
}

func (o createEntitlementOperation) ValidateProposal() *apierror.Error {
	return cmp.Or(validateDefinitionWildcards(o.GetEntitlement()), validateTicketPattern(o.GetEntitlement().GetTicketPattern()))
}

func validateDefinitionWildcards(definition *pb.Entitlement) *apierror.Error {
	return cmp.Or(
		validation.ValidateScopeWildcards("entitlement.", definition),
		validation.ValidatePrincipalWildcards("entitlement.requesters", definition.GetRequesters()),
		validation.ValidatePrincipalWildcards("entitlement.approvers", definition.GetApprovers()),
	)
}

func (o revokeEntitlementOperation) DescribeRemoval(_ *removals.Reporter, _ *pb.WriteResult) *pb.Removal {
	return removals.DescribeMatch(&pb.Removal{}, "ended entitlement %q, its pending requests and its grants", o.Entitlement)
}

func validateBundle(definition *pb.Entitlement) (failure *apierror.Error) {
	const field = "entitlement.additional_resources"
	switch count := len(definition.GetAdditionalResources()); {
	case count >= entity.MaxBundleSize:
		return apierror.NewForField(apierror.LimitExceeded, field, "has %d resources, and the limit is %d", count, entity.MaxBundleSize-1)
	case count > 0 && len(definition.GetActionSets()) > 0:
		return apierror.NewInvalid(field, "cannot be combined with action_sets, which bound every grant of an entitlement")
	}
	for position, part := range definition.GetAdditionalResources() {
		prefix := fmt.Sprintf("%s[%d].", field, position)
		failure = cmp.Or(failure, model.ValidateResourcePattern(prefix+"resource", part.GetResource()),
			model.ValidateActions(prefix+"actions", part.GetActions()), validation.ValidateScopeWildcards(prefix, part))
	}
	return failure
}

// checkStoredGroups refuses a name that is not that of an existing group. A deleted group that
// previous has may stay, so that its deletion blocks no other update of an entitlement.
func checkStoredGroups(e *execution.Context, field string, principals, previous *pb.Principals) *apierror.Error {
	for _, group := range principals.GetStoredGroups() {
		if e.HasRule(migration.UpdatesKeepDeletedGroups) && slices.Contains(previous.GetStoredGroups(), group) {
			continue
		}
		if refusal := e.Groups.CheckGroupUse(e.Caller, field+".stored_groups", group); refusal != nil {
			return refusal
		}
	}
	return nil
}

// countEntitlementsByCreator visits every entitlement, and counts that work.
func countEntitlementsByCreator(e *execution.Context, creator string) (count int) {
	e.Meter.CountSteps(e.Summary.GetEntitlementCount())
	for candidate := range e.Summary.WalkEntitlements() {
		if candidate.Creator == creator {
			count++
		}
	}
	return count
}
