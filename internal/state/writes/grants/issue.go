package grants

import (
	"cmp"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/state/validation"
	"polaris.example/grantd/internal/wire"
)

// grantRequest is what a root grant and a delegation have in common.
type grantRequest interface {
	entity.ValidityRequest
	entity.Scope
	GetSubject() string
	GetGroup() string
	GetActionSets() []string
	GetCondition() string
	GetDelegationDepth() uint32
	GetReason() string
}

func validateGrantRequest(request grantRequest) *apierror.Error {
	if depth := request.GetDelegationDepth(); depth > model.MaxDelegationDepth {
		return apierror.NewForField(apierror.LimitExceeded, "delegation_depth", "is %d, and the limit is %d", depth, model.MaxDelegationDepth)
	}
	return cmp.Or(
		validation.ValidateGrantHolder(request.GetSubject(), request.GetGroup()),
		validatePolicyFields(request),
		model.ValidateResourcePattern("resource", request.GetResource()),
		validation.ValidateActionsAndSets("", request.GetActions(), request.GetActionSets()),
		validation.ValidateValidity(request),
	)
}

func validateGrantWildcards(request grantRequest) *apierror.Error {
	return cmp.Or(model.ValidateSubjectWildcards("subject", request.GetSubject()), validation.ValidateScopeWildcards("", request))
}

func findGrantFeature(request grantRequest) string {
	if request.GetGroup() != "" {
		return validation.GroupField
	}
	return validation.FindScopeFeature(request.GetResource(), request.GetActionSets())
}

// deriveGrant overwrites stored with the grant that follows from a request and the current write's outcome alone.
func deriveGrant(
	e *execution.Context,
	stored *wire.StoredGrant,
	request grantRequest,
	parent model.ID,
	outcome *wire.StoredOutcome,
) entity.Grant {
	*stored = wire.StoredGrant{
		Subject:            entity.JoinGrantee(request.GetSubject(), request.GetGroup()),
		Resource:           request.GetResource(),
		HasWildcards:       outcome.HasWildcards,
		Actions:            model.CanonicalizeActions(request.GetActions()),
		ActionSets:         model.CanonicalizeActions(request.GetActionSets()),
		NotBeforeUnixNanos: outcome.FloorUnixNanos + outcome.NotBeforeOffsetNanos,
		ExpiresAtUnixNanos: outcome.FloorUnixNanos + outcome.ExpiresAtOffsetNanos,
		DelegationDepth:    request.GetDelegationDepth(),
		Issuer:             e.Caller.GetSubject(),
		Reason:             request.GetReason(),
		Condition:          request.GetCondition(),
	}
	if root, isRoot := request.(grantOperation); isRoot {
		stored.Owner = root.Owner
	}
	if !parent.IsZero() {
		stored.ParentKey = parent.AppendKey(nil)
	}
	return entity.Grant{ID: model.NewID(outcome.Index, int(outcome.Position), e.OperationID), StoredGrant: stored}
}

// NewGrant returns the grant for an authorized request, valid until the next write. parent is zero for a root grant.
func newGrant(e *execution.Context, request grantRequest, parent model.ID, period entity.Validity) entity.Grant {
	floor := e.Summary.Floor
	e.Outcome.Position = uint32(e.GetPosition())
	e.Outcome.HasWildcards = e.ParsePattern(request.GetResource()).HasWildcards
	e.Outcome.NotBeforeOffsetNanos = int64(period.NotBefore.Sub(floor))
	e.Outcome.ExpiresAtOffsetNanos = int64(period.ExpiresAt.Sub(floor))
	return deriveGrant(e, e.GetGrantBuffer(), request, parent, e.Outcome)
}

func storeGrant(e *execution.Context, created entity.Grant) {
	created.FillChange(e.Change, pb.Change_GRANT_CREATED)
	e.Grants.AddRecord(created)
}

// checkGrantee refuses a subject that is suspended or spells a group, a group that does not exist, and a grantee with too many shapes.
func checkGrantee(e *execution.Context, request grantRequest, maxShapeCount int) *apierror.Error {
	if refusal := checkGroupReferences(e, request.GetGroup(), request.GetCondition()); refusal != nil {
		return refusal
	}
	if subject := request.GetSubject(); e.Summary.Access.IsSuspendedInAnyCase(subject) {
		return apierror.NewForField(apierror.FailedPrecondition, "subject", "%s is suspended and cannot receive a grant", model.Quote(subject))
	}
	grantee := entity.JoinGrantee(request.GetSubject(), request.GetGroup())
	pattern := e.ParsePattern(request.GetResource())
	return cmp.Or(e.CheckSubjectIsNoGroup("subject", request.GetSubject(), "group (--group)"),
		e.Grants.CheckShape(grantee, pattern, maxShapeCount), e.Grants.CheckIssuerShape(e.Caller, grantee, pattern))
}

// checkGroupReferences refuses a grantee group, or a condition with required groups, that the caller may not use. Both can be empty.
func checkGroupReferences(e *execution.Context, group, condition string) *apierror.Error {
	if group != "" && group != model.EveryoneGroup {
		if refusal := e.Groups.CheckGroupUse(e.Caller, validation.GroupField, group); refusal != nil {
			return refusal
		}
	}
	return e.Groups.AuthorizeCondition(e.Caller, conditionField, condition)
}

type grantOperation struct{ *pb.GrantRequest }

// NewGrant returns the operation of Write.Grant.
func NewGrant(request *pb.GrantRequest) execution.Operation {
	return grantOperation{request}
}

func (o grantOperation) ValidateRequest() *apierror.Error {
	return cmp.Or(validateGrantRequest(o), validation.RequireEnd(o, "grant"), ValidateImport(o), validation.ValidateOwner(o))
}

func (o grantOperation) ValidateProposal() *apierror.Error { return validateGrantWildcards(o) }

func (o grantOperation) FindFormat2Feature() string { return findGrantFeature(o) }

func (o grantOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	if refusal := cmp.Or(
		AuthorizeIssuerVerb(e, access.IssueGrant),
		checkGrantee(e, o, tables.MaxIssuedShapeCount), e.Spellings.CheckSpelling(o.Subject, e.Caller.GetSubject(), false),
		e.ActionSets.CheckNames(validation.ActionSetsField, o.ActionSets),
		e.Summary.CheckConditionName(conditionField, o.Condition),
		e.CheckActionsAreNoSets("actions", o.Actions),
	); refusal != nil {
		return PreferAlreadyImported(e, o, refusal)
	}
	period, refusal := entity.ResolveValidity(o, entity.Validity{NotBefore: e.Summary.Floor}, e.Summary.Floor)
	if refusal = cmp.Or(refusal, authorizeEnd(e, o, e.ParsePattern(o.Resource), period.ExpiresAt)); refusal != nil {
		return refusal
	}
	if refusal := AdmitImport(e, o); refusal != nil {
		return refusal
	}
	storeGrant(e, newGrant(e, o, model.ID{}, period))
	return nil
}

func (o grantOperation) DescribeResult(e *execution.Context, result *pb.WriteResult, outcome *wire.StoredOutcome) {
	result.Grant = deriveGrant(e, &wire.StoredGrant{}, o, model.ID{}, outcome).ToProto(0)
}
