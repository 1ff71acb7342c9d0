package state

import (
	"cmp"
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/wire"
)

const earlierRequestField = "earlier_request_id"

type requestAccessOperation struct{ *pb.RequestAccessRequest }

func (o requestAccessOperation) validate() *apierror.Error {
	failure := cmp.Or(
		o.validateSource(),
		model.ValidateText("justification", o.GetJustification(), maxReasonBytes),
		validateDuration("ttl", o.GetTtl(), 1, maxMaxTTL),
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
	_, failure := parseRequestID(earlierRequestField, o.EarlierRequestId)
	return failure
}

func (o requestAccessOperation) validateProposal() *apierror.Error {
	return validateScopeWildcards("", o)
}

func (o requestAccessOperation) findFormat2Feature() string {
	if o.EarlierRequestId != "" {
		return earlierRequestField
	}
	return findScopeFeature(o.Resource, nil)
}

func (o requestAccessOperation) execute(e *execution) *apierror.Error {
	earlier, refusal := o.findEarlierRequest(e)
	if refusal != nil {
		return refusal
	}
	// By its name, a repetition also finds an entitlement that has replaced the earlier one.
	reference := cmp.Or(o.Entitlement, earlier.GetEntitlementName())
	source, _ := e.summary.entitlements.findEntitlement(reference)
	requester, isRequester := e.groups.matchPrincipal(source.GetRequesters(), e.caller, e.interval)
	if !isRequester {
		return apierror.NewForField(apierror.PermissionDenied, entitlementField,
			"%q does not exist, or %s is not one of its requesters", reference, model.Quote(e.caller.GetSubject()))
	}
	allowed := source.listParts()
	allowed[0].Actions = o.listAllowedActions(e, source, earlier)
	if len(allowed) > 1 && len(o.Actions) > 0 && o.Resource == "" {
		return apierror.NewInvalid("resource", "is required with actions, because entitlement %q has %d resources", source.Name, len(allowed))
	}
	q := o.newRequest(e, source, earlier, o.selectParts(e, allowed, earlier))
	q.StoredGroup, q.stored.PathKeys = requester.group, encodeIDs(requester.path.Memberships)
	e.describeBundle(q.toChange(), q)
	if o.Extend {
		refusal = e.requestWriter.linkExtension(q, earlier, source)
	} else if running, isRunning := e.requests.findUnextendedAccess(earlier); isRunning && e.hasFormat3() {
		refusal = e.requestWriter.linkExtension(q, running, source)
	}
	quota, quotaRefusal := e.requests.takeRequestTokens(q)
	if refusal = cmp.Or(
		e.checkEntitlementActive(source, source.RequiredApprovals == 0),
		e.requests.checkWithinEntitlement(q, source, allowed), refusal, quotaRefusal,
		e.groups.checkApproversExist(source.Entitlement),
	); refusal != nil {
		return refusal
	}
	if source.RequiredApprovals == 0 {
		e.requestWriter.grantRequest(q, source)
	} else if refusal := e.requestWriter.enqueueRequest(q, source); refusal != nil {
		return refusal
	}
	e.putValue(newRequestQuotaKey(q.Requester), quota)
	e.putKey(newListingKey(q.getBucket(), newListing(listingByRequester, q.Requester), q.id))
	e.requestWriter.enqueueNotification(q)
	e.requestWriter.finishRequestWrite(q)
	return nil
}

// listAllowedActions returns the actions of the first part of source. If the request names
// actions that its sets cover, it returns only those, which spares it their expansion.
func (o requestAccessOperation) listAllowedActions(e *execution, source entitlement, earlier storedRequest) []string {
	named := sortDistinct(slices.Concat(o.Actions, earlier.GetActions()))
	isSinglePart := len(named) > 0 && len(earlier.GetAdditionalResources()) == 0
	if len(source.ActionSets) > 0 && isSinglePart && e.actionSets.findMissingAction(source.Actions, source.ActionSets, named) < 0 {
		return named
	}
	return e.actionSets.expandActions(source.Actions, source.ActionSets)
}

// findEarlierRequest returns the zero value if the operation names none.
func (o requestAccessOperation) findEarlierRequest(e *execution) (storedRequest, *apierror.Error) {
	if o.EarlierRequestId == "" {
		return storedRequest{}, nil
	}
	id, _ := requestIDKind.parseID(o.EarlierRequestId)
	if earlier, exists := e.requests.findRequest(id); exists && e.requests.isRequestedBy(earlier, e.caller.GetSubject()) {
		return earlier, nil
	}
	return storedRequest{}, apierror.NewForField(apierror.NotFound, earlierRequestField,
		"%s has no request %s, or it ended more than %s ago", model.Quote(e.caller.GetSubject()), o.EarlierRequestId, model.RetryWindow)
}

// selectParts returns new values for the access that the operation asks for.
func (o requestAccessOperation) selectParts(
	e *execution,
	allowed []*pb.ResourceAccess,
	earlier storedRequest,
) (parts []*pb.ResourceAccess) {
	selected := allowed
	if earlier.AccessRequest != nil {
		selected = earlier.listParts()
	} else if o.Resource != "" {
		pattern := e.parsePattern(o.Resource)
		position := slices.IndexFunc(allowed, func(part *pb.ResourceAccess) bool { return getPartPattern(part).Covers(pattern) })
		selected = []*pb.ResourceAccess{newPart(pattern, allowed[max(position, 0)].Actions)}
	}
	for _, part := range selected {
		parts = append(parts, newPart(getPartPattern(part), part.Actions))
	}
	if len(o.Actions) > 0 {
		parts[0].Actions = model.CanonicalizeActions(o.Actions)
	}
	return parts
}

func (o requestAccessOperation) newRequest(
	e *execution,
	source entitlement,
	earlier storedRequest,
	parts []*pb.ResourceAccess,
) storedRequest {
	id := e.newGrantID()
	request := &pb.AccessRequest{
		RequestId:           requestIDKind.formatID(id),
		State:               pb.AccessRequest_PENDING,
		EntitlementId:       source.EntitlementId,
		EntitlementName:     source.Name,
		EntitlementRevision: source.Revision,
		Requester:           e.caller.GetSubject(),
		Resource:            parts[0].Resource,
		HasWildcards:        parts[0].HasWildcards,
		Actions:             parts[0].Actions,
		AdditionalResources: parts[1:],
		Ttl:                 cmp.Or(o.Ttl, earlier.GetTtl(), source.MaxTtl),
		Justification:       cmp.Or(o.Justification, earlier.GetJustification()),
		BreakGlass:          source.BreakGlass,
		RequiredApprovals:   source.RequiredApprovals,
		CreatedAt:           e.summary.Floor.ToProto(),
	}
	q := storedRequest{id, request, &wire.StoredRequest{Request: request, RequesterSerial: e.caller.GetCertificateSerial()}}
	e.requestWriter.recordIssuers(q)
	return q
}

// checkWithinEntitlement refuses a request for more than source allows. A request is never trimmed.
func (t requestTable) checkWithinEntitlement(q storedRequest, source entitlement, allowed []*pb.ResourceAccess) (refusal *apierror.Error) {
	var ttlRefusal *apierror.Error
	if ttl, maxTTL := q.Ttl.AsDuration(), source.MaxTtl.AsDuration(); ttl > maxTTL {
		ttlRefusal = apierror.NewForField(apierror.PermissionDenied, "ttl", "%s is more than the entitlement's max_ttl %s", ttl, maxTTL)
	}
	for _, part := range q.listParts() {
		refusal = cmp.Or(refusal, checkWithinParts(part, allowed), ttlRefusal, checkExpandedActions(part.Actions),
			t.grants.checkShape(q.Requester, getPartPattern(part), maxIssuedShapeCount))
	}
	return refusal
}

// checkWithinParts refuses a part that no single element of allowed covers.
func checkWithinParts(part *pb.ResourceAccess, allowed []*pb.ResourceAccess) (refusal *apierror.Error) {
	var resources []string
	for _, candidate := range allowed {
		if resources = append(resources, model.Quote(candidate.Resource)); !getPartPattern(candidate).Covers(getPartPattern(part)) {
			continue
		}
		if !slices.ContainsFunc(part.Actions, func(action string) bool { return !hasAction(candidate.Actions, action) }) {
			return nil
		}
		refusal = apierror.NewForField(apierror.PermissionDenied, "actions", "%s are not all among the entitlement's %s",
			model.Quote(strings.Join(part.Actions, ", ")), model.Quote(strings.Join(candidate.Actions, ", ")))
	}
	return cmp.Or(refusal, apierror.NewForField(apierror.PermissionDenied, "resource",
		"%s is not within the entitlement's %s", model.Quote(part.Resource), strings.Join(resources, " or ")))
}

// findUnextendedAccess returns the active request whose grants q asked to extend, if q was not granted.
// A repetition of q extends those, because second grants would outlive their release.
func (t requestTable) findUnextendedAccess(q storedRequest) (running storedRequest, isRunning bool) {
	if q.GetExtendedRequestId() == "" || q.GrantId != "" {
		return storedRequest{}, false
	}
	extended, exists := t.findExtendedRequest(q)
	if !exists {
		return storedRequest{}, false
	}
	return t.findActiveExtension(extended)
}
