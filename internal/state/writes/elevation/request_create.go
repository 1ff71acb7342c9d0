package elevation

import (
	"cmp"
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/state/validation"
	"polaris.example/grantd/internal/state/writes/accesscontrol"
	"polaris.example/grantd/internal/wire"
)

const (
	earlierRequestField = "earlier_request_id"
	maxAccessField      = "max_access"
)

type requestAccessOperation struct{ *pb.RequestAccessRequest }

// NewRequestAccess returns the operation of Write.RequestAccess.
func NewRequestAccess(request *pb.RequestAccessRequest) execution.Operation {
	return requestAccessOperation{request}
}

func (o requestAccessOperation) ValidateRequest() *apierror.Error {
	failure := cmp.Or(
		o.validateSource(),
		model.ValidateText("justification", o.GetJustification(), validation.MaxReasonBytes),
		validation.ValidateDuration("ttl", o.GetTtl(), 1, entity.MaxMaxTTL),
	)
	if isCopied := o.GetJustification() == "" && o.GetEarlierRequestId() != ""; !isCopied && strings.TrimSpace(o.GetJustification()) == "" {
		failure = cmp.Or(failure, apierror.NewInvalid("justification", "is required"))
	}
	if o.GetResource() != "" {
		failure = cmp.Or(failure, model.ValidateResourcePattern("resource", o.GetResource()))
	}
	if len(o.GetActions()) > 0 {
		failure = cmp.Or(failure, model.ValidateActions("actions", o.GetActions()))
	}
	return failure
}

// validateSource accepts either an entitlement or an earlier request.
func (o requestAccessOperation) validateSource() *apierror.Error {
	switch {
	case o.GetEarlierRequestId() == "" && o.GetExtend():
		return apierror.NewInvalid(earlierRequestField, "is required with extend")
	case o.GetEarlierRequestId() == "":
		return validateEntitlementReference(o.GetEntitlement())
	case o.Entitlement != "" || o.Resource != "" || len(o.Actions) > 0:
		return apierror.NewInvalid(earlierRequestField, "cannot be combined with entitlement, resource or actions")
	}
	_, failure := validation.ParseRequestID(earlierRequestField, o.EarlierRequestId)
	return failure
}

func (o requestAccessOperation) ValidateProposal() *apierror.Error {
	if len(o.MaxAccess) > entity.MaxBundleSize {
		return apierror.NewForField(apierror.LimitExceeded, maxAccessField,
			"has %d elements, and the limit is %d", len(o.MaxAccess), entity.MaxBundleSize)
	}
	failure := validation.ValidateScopeWildcards("", o)
	for _, part := range o.MaxAccess {
		failure = cmp.Or(failure, model.ValidateResourcePattern(maxAccessField+".resource", part.GetResource()),
			model.ValidateActions(maxAccessField+".actions", part.GetActions()))
	}
	return failure
}

func (o requestAccessOperation) FindFormat5Feature() string {
	if len(o.MaxAccess) > 0 {
		return maxAccessField
	}
	return ""
}

// checkMaxAccess refuses a request whose defaults come to more than its caller has seen.
func (o requestAccessOperation) checkMaxAccess(e *execution.Context, q entity.Request) *apierror.Error {
	if len(o.MaxAccess) == 0 || !e.HasRule(migration.MaxAccessIsEnforced) {
		return nil
	}
	var limits []*pb.ResourceAccess
	for _, part := range o.MaxAccess {
		limits = append(limits, entity.NewPart(model.NewPattern(part.GetResource()), model.CanonicalizeActions(part.GetActions())))
	}
	for _, part := range q.ListParts() {
		if checkWithinParts(part, limits) != nil {
			return apierror.NewForField(apierror.FailedPrecondition, maxAccessField,
				"entitlement %q now covers more: %q on %s; read it again, and repeat the request if that is intended",
				q.EntitlementName, part.Actions, model.Quote(part.Resource))
		}
	}
	return nil
}

func (o requestAccessOperation) FindFormat2Feature() string {
	if o.EarlierRequestId != "" {
		return earlierRequestField
	}
	return validation.FindScopeFeature(o.Resource, nil)
}

func (o requestAccessOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	earlier, refusal := o.findEarlierRequest(e)
	if refusal != nil {
		return refusal
	}
	// By its name, a repetition also finds an entitlement that has replaced the earlier one.
	reference := cmp.Or(o.Entitlement, earlier.GetEntitlementName())
	source, _ := e.Summary.FindEntitlement(reference)
	requesters := e.GetPersonTable().GetRequesters(source, e.Caller.GetSubject())
	requester, isRequester := e.Groups.MatchPrincipal(requesters, e.Caller, e.Interval)
	if !isRequester {
		return apierror.NewForField(apierror.PermissionDenied, validation.EntitlementField,
			"%q does not exist, or %s is not one of its requesters", reference, model.Quote(e.Caller.GetSubject()))
	}
	allowed := source.ListParts()
	allowed[0].Actions = o.listAllowedActions(e, source, earlier)
	if len(allowed) > 1 && len(o.Actions) > 0 && o.Resource == "" {
		return apierror.NewInvalid("resource", "is required with actions, because entitlement %q has %d resources", source.Name, len(allowed))
	}
	q := o.newRequest(e, source, earlier, o.selectParts(e, allowed, earlier))
	q.Stored.HasReplaceablePath = requester.Group != "" && e.HasRule(migration.AccessEndsWithLastPath)
	q.Stored.RequesterCredential = e.Requests.NewRecordedCredential(e.Caller, requesters, requester)
	tables.SetEligibility(q, requester)
	e.DescribeBundle(q.ToChange(), q)
	if o.Extend {
		refusal = linkExtension(e, q, earlier, source)
	} else if running, isRunning := findUnextendedAccess(e, earlier); isRunning && e.HasRule(migration.RepeatedExtensionsExtend) {
		refusal = linkExtension(e, q, running, source)
	}
	quota, quotaRefusal := takeRequestTokens(e, q)
	if refusal = cmp.Or(
		checkEntitlementActive(e, source, source.RequiredApprovals == 0),
		checkWithinEntitlement(e, q, source, allowed), o.checkMaxAccess(e, q), refusal, quotaRefusal,
		checkApproversExist(e, source.Entitlement), checkRequirements(e, q, source),
		e.Spellings.CheckSpelling(q.Requester, q.Requester, false), e.GetPersonTable().CheckTokenIDs(e.Caller),
	); refusal != nil {
		return refusal
	}
	if source.RequiredApprovals == 0 {
		grantRequest(e, q, source)
	} else if refusal := enqueueRequest(e, q, source); refusal != nil {
		return refusal
	}
	e.GetPersonWriter().RecordTokenIDs(e.Caller)
	e.Requests.PutRequestQuota(q.Requester, quota)
	e.Requests.AddToListing(q, keyspace.NewListing(keyspace.ListingByRequester, q.Requester))
	enqueueNotification(e, q)
	finishRequestWrite(e, q)
	return nil
}

// listAllowedActions returns the actions of the first part of source. If the request names
// actions that its sets cover, it returns only those, which spares it their expansion.
func (o requestAccessOperation) listAllowedActions(e *execution.Context, source entity.Entitlement, earlier entity.Request) []string {
	named := entity.SortDistinct(slices.Concat(o.Actions, earlier.GetActions()))
	isSinglePart := len(named) > 0 && len(earlier.GetAdditionalResources()) == 0
	if len(source.ActionSets) > 0 && isSinglePart && e.ActionSets.FindMissingAction(source.Actions, source.ActionSets, named) < 0 {
		return named
	}
	return e.ActionSets.ExpandActions(source.Actions, source.ActionSets)
}

// findEarlierRequest returns the zero value if the operation names none.
func (o requestAccessOperation) findEarlierRequest(e *execution.Context) (entity.Request, *apierror.Error) {
	if o.EarlierRequestId == "" {
		return entity.Request{}, nil
	}
	id, _ := entity.RequestIDKind.ParseID(o.EarlierRequestId)
	if earlier, exists := e.Requests.FindRequest(id); exists && e.Requests.IsRequestedBy(earlier, e.Caller.GetSubject()) {
		return earlier, nil
	}
	return entity.Request{}, apierror.NewForField(apierror.NotFound, earlierRequestField,
		"%s has no request %s, or it ended more than %s ago", model.Quote(e.Caller.GetSubject()), o.EarlierRequestId, model.RetryWindow)
}

// selectParts returns new values for the access that the operation asks for.
func (o requestAccessOperation) selectParts(
	e *execution.Context,
	allowed []*pb.ResourceAccess,
	earlier entity.Request,
) (parts []*pb.ResourceAccess) {
	selected := allowed
	if earlier.AccessRequest != nil {
		selected = earlier.ListParts()
	} else if o.Resource != "" {
		pattern := e.ParsePattern(o.Resource)
		position := slices.IndexFunc(allowed, func(part *pb.ResourceAccess) bool { return entity.GetPartPattern(part).Covers(pattern) })
		if e.HasRule(migration.RequestsUseNarrowestResource) {
			position = model.FindNarrowestCover(allowed, pattern, entity.GetPartPattern)
		}
		selected = []*pb.ResourceAccess{entity.NewPart(pattern, allowed[max(position, 0)].Actions)}
	}
	for _, part := range selected {
		parts = append(parts, entity.NewPart(entity.GetPartPattern(part), part.Actions))
	}
	if len(o.Actions) > 0 {
		parts[0].Actions = model.CanonicalizeActions(o.Actions)
	}
	return parts
}

func (o requestAccessOperation) newRequest(
	e *execution.Context,
	source entity.Entitlement,
	earlier entity.Request,
	parts []*pb.ResourceAccess,
) entity.Request {
	id := e.NewGrantID()
	request := &pb.AccessRequest{
		RequestId:           entity.RequestIDKind.FormatID(id),
		State:               pb.AccessRequest_PENDING,
		EntitlementId:       source.EntitlementId,
		EntitlementName:     source.Name,
		EntitlementRevision: source.Revision,
		Requester:           e.Caller.GetSubject(),
		Resource:            parts[0].Resource,
		HasWildcards:        parts[0].HasWildcards,
		Actions:             parts[0].Actions,
		AdditionalResources: parts[1:],
		Ttl:                 cmp.Or(o.Ttl, earlier.GetTtl(), source.MaxTtl),
		Justification:       cmp.Or(o.Justification, earlier.GetJustification()),
		BreakGlass:          source.BreakGlass,
		RequiredApprovals:   source.RequiredApprovals,
		CreatedAt:           e.Summary.Floor.ToProto(),
	}
	q := entity.Request{
		ID:            id,
		AccessRequest: request,
		Stored:        &wire.StoredRequest{Request: request, RequesterSerial: e.Caller.GetCertificateSerial()},
	}
	recordIssuers(e, q)
	recordRequesterGroups(e, q, source)
	return q
}

// checkWithinEntitlement refuses a request for more than source allows. A request is never trimmed.
func checkWithinEntitlement(
	e *execution.Context,
	q entity.Request,
	source entity.Entitlement,
	allowed []*pb.ResourceAccess,
) (refusal *apierror.Error) {
	var ttlRefusal *apierror.Error
	if ttl, maxTTL := q.Ttl.AsDuration(), source.MaxTtl.AsDuration(); ttl > maxTTL {
		ttlRefusal = apierror.NewForField(apierror.PermissionDenied, "ttl", "%s is more than the entitlement's max_ttl %s", ttl, maxTTL)
	}
	for _, part := range q.ListParts() {
		refusal = cmp.Or(refusal, checkWithinParts(part, allowed), ttlRefusal, validation.CheckExpandedActions(part.Actions),
			e.Grants.CheckShape(q.Requester, entity.GetPartPattern(part), tables.MaxIssuedShapeCount))
	}
	return refusal
}

// checkWithinParts refuses a part that no single element of allowed covers.
func checkWithinParts(part *pb.ResourceAccess, allowed []*pb.ResourceAccess) (refusal *apierror.Error) {
	var resources []string
	for _, candidate := range allowed {
		resources = append(resources, model.Quote(candidate.Resource))
		if !entity.GetPartPattern(candidate).Covers(entity.GetPartPattern(part)) {
			continue
		}
		if !slices.ContainsFunc(part.Actions, func(action string) bool { return !entity.HasAction(candidate.Actions, action) }) {
			return nil
		}
		refusal = apierror.NewForField(apierror.PermissionDenied, "actions", "%s are not all among the entitlement's %s",
			model.Quote(strings.Join(part.Actions, ", ")), model.Quote(strings.Join(candidate.Actions, ", ")))
	}
	return cmp.Or(refusal, apierror.NewForField(apierror.PermissionDenied, "resource",
		"%s is not within the entitlement's %s", model.Quote(part.Resource), strings.Join(resources, " or ")))
}

// recordIssuers makes q depend on the authorities of the caller, who has made or approved it.
func recordIssuers(e *execution.Context, q entity.Request) {
	for _, fingerprint := range e.Caller.GetIssuerKeyFingerprints() {
		if e.HasRule(migration.RequestsRecordAuthorities) &&
			!accesscontrol.ContainsFingerprint(q.Stored.IssuerKeyFingerprints, fingerprint) {
			q.Stored.IssuerKeyFingerprints = append(q.Stored.IssuerKeyFingerprints, fingerprint)
		}
	}
}

// checkApproversExist refuses a request that could only time out, because the groups of its approvers were deleted.
func checkApproversExist(e *execution.Context, source *pb.Entitlement) *apierror.Error {
	approvers := source.GetApprovers()
	isLive := func(group string) bool { return e.Groups.GetGroup(group).DeletedIndex == 0 }
	if !e.HasRule(migration.RequestsNeedApprovers) || len(approvers.GetSubjects()) >= int(source.RequiredApprovals) ||
		len(approvers.GetGroups()) > 0 || slices.ContainsFunc(approvers.GetStoredGroups(), isLive) {
		return nil
	}
	return apierror.NewForField(apierror.FailedPrecondition, validation.EntitlementField,
		"%q has too few approvers since the deletion of the groups %q; an admin or an issuer must give it others",
		source.Name, approvers.GetStoredGroups())
}
