package console

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

// extendedRequestField holds the active request that the form showed as the one to extend.
const extendedRequestField = "extended_request_id"

var (
	extensionForm  = newFollowUpForm(true)
	repetitionForm = newFollowUpForm(false)
)

// findRunningRequest returns the active request that has the grants of request now, after any number of extensions, or nil.
func (r recordReader) findRunningRequest(request *pb.AccessRequest) *pb.AccessRequest {
	response, _ := r.permissions.GetGrant(r.request.Context(), &pb.GetGrantRequest{GrantId: request.GetGrantId()})
	if latest, _ := r.getRequest(response.GetGrant().GetRequestId()); latest.GetState() == pb.AccessRequest_ACTIVE {
		return latest
	}
	return nil
}

// findExtensionTarget returns the request that a repetition of earlier extends, or nil.
// As in the API, repeating an extension that was not granted is an extension again.
func (r recordReader) findExtensionTarget(earlier *pb.AccessRequest) *pb.AccessRequest {
	if earlier.GetExtendedRequestId() == "" || earlier.GetGrantId() != "" {
		return nil
	}
	extended, _ := r.getRequest(earlier.GetExtendedRequestId())
	return r.findRunningRequest(extended)
}

func (b formBuilder) describeFollowUp(isExtension bool) (*form, error) {
	view := &form{SubmitLabel: "Repeat", Description: "Requests the same access again, or a part of it."}
	earlier, err := b.records.getRequest(b.request.PathValue("id"))
	var target *pb.AccessRequest
	if err == nil {
		// The entitlement's present rule applies, which may differ from that of the earlier request.
		view.Entitlement, err = b.records.findEntitlement(earlier.GetEntitlementName(), pb.ListEntitlementsRequest_REQUESTABLE)
	}
	if earlier != nil && !isExtension {
		target = b.records.findExtensionTarget(earlier)
		b.request.Form.Del(extendedRequestField)
	}
	if isExtension || target != nil {
		view.SubmitLabel = "Extend"
		view.Description = "The running access then ends this long after the extension is granted, without interruption."
	}
	view.Title, view.Request = view.SubmitLabel+" "+cmp.Or(earlier.GetEntitlementName(), "a request"), cmp.Or(target, earlier)
	view.Inputs = append(b.listRequestInputs(view.Entitlement, earlier.GetTtl(), earlier.GetJustification()),
		newHiddenInput(extendedRequestField, target.GetRequestId()))
	if isExtension || target != nil {
		b.blockLostExtension(view)
	} else {
		b.addNarrowing(view, earlier)
	}
	if denial := earlier.GetClosure(); earlier.GetState() == pb.AccessRequest_DENIED {
		view.Facts = append(view.Facts, fact{"Denied by", denial.GetSubject()}, fact{"Reason", cmp.Or(denial.GetReason(), "None was given")})
	}
	if view.Entitlement.GetBreakGlass() {
		view.SubmitLabel += " with break-glass"
	}
	return view, err
}

// addNarrowing lets a repetition ask for less than earlier did: with inputs, or for a bundle with a link for each part.
func (b formBuilder) addNarrowing(view *form, earlier *pb.AccessRequest) {
	remaining, lost := b.splitOfferedParts(earlier, view.Entitlement)
	isBundle := len(earlier.GetAdditionalResources()) > 0
	if len(lost) > 0 {
		view.Notes = append(view.Notes, note{Text: "The entitlement no longer offers " + joinList(lost) + "."})
	}
	if first := cmp.Or(
		remaining...); b.request.Form.Has("resource") ||
		earlier != nil && first != nil && !isBundle && areTypable(first.Actions) {
		view.Inputs = append(listScopeInputs(first.GetResource(), first.GetActions()), view.Inputs...)
		return
	}
	if len(lost) > 0 {
		blockFollowUp(view, "This request cannot be repeated as it was.")
	}
	if !isBundle {
		return
	}
	for _, part := range remaining {
		view.Notes = append(view.Notes, note{
			LinkLabel: "Request only " + escapeInvisible(part.GetResource()),
			LinkURL: formatURL("requests/"+earlier.GetRequestId()+"/repeat",
				"resource", part.GetResource(), "actions", joinList(part.GetActions())),
		})
	}
}

// splitOfferedParts returns what entitlement still offers of request, and a text for each part of which it offers less.
// If entitlement or its action sets cannot be read, all of request remains.
func (b formBuilder) splitOfferedParts(
	request *pb.AccessRequest, entitlement *pb.Entitlement,
) (remaining []*pb.ResourceAccess, lost []string) {
	expanded := proto.CloneOf(entitlement)
	if request == nil || entitlement == nil || b.records.expandActionSets(expanded) != nil {
		return listParts(request), nil
	}
	for _, part := range listParts(request) {
		var actions []string
		for _, offered := range listParts(expanded) {
			common := intersectActions(part.GetActions(), offered.GetActions())
			if model.NewPattern(offered.GetResource()).Covers(model.NewPattern(part.GetResource())) &&
				(len(common) > len(actions) || slices.Equal(common, part.GetActions())) && !slices.Equal(actions, part.GetActions()) {
				actions = common
			}
		}
		if len(actions) > 0 {
			remaining = append(remaining, &pb.ResourceAccess{Resource: part.GetResource(), Actions: actions})
		}
		missing := slices.DeleteFunc(slices.Clone(part.GetActions()), func(action string) bool { return slices.Contains(actions, action) })
		if len(missing) > 0 {
			lost = append(lost, formatExamples(missing, escapeInvisible)+" on "+escapeInvisible(part.GetResource()))
		}
	}
	return remaining, lost
}

// blockLostExtension blocks view if its request has lost a part, because an extension covers all of a request.
func (b formBuilder) blockLostExtension(view *form) {
	_, lost := b.splitOfferedParts(view.Request, view.Entitlement)
	if len(lost) == 0 && view.Entitlement != nil && len(view.Entitlement.ActionSets) > 0 {
		// An action that has returned to its set stays lost. After a failed read, the write names it.
		response, _ := b.permissions.GetGrant(b.request.Context(), &pb.GetGrantRequest{GrantId: view.Request.GetGrantId()})
		lost = response.GetGrant().GetLostActions()
	}
	if len(lost) > 0 {
		blockFollowUp(view, "This access cannot be extended, because its entitlement or action set has lost "+joinList(lost)+" since.")
	}
}

func blockFollowUp(view *form, cause string) {
	view.IsBlocked, view.Inputs, view.Description = true, nil, cause
	view.Notes = append(view.Notes,
		note{LinkLabel: "Request what the entitlement offers now", LinkURL: formatURL("request", "entitlement", view.Entitlement.GetName())})
}

// newFollowUpForm returns the form of a request that copies the one in the URL.
func newFollowUpForm(isExtension bool) formHandler {
	return formHandler{
		nameFields:      []string{"actions"},
		describeOutcome: describeRequestOutcome,
		describeForm:    func(p *page) (*form, error) { return p.forms.describeFollowUp(isExtension) },
		runWrite: func(p *page, operationID string) (*pb.WriteResult, error) {
			if !isExtension && p.request.Form.Has("resource") {
				return requestAccess(p, operationID)
			}
			if p.getTrimmedField("justification") == "" { // The API would copy the earlier one.
				return nil, apierror.NewInvalid("justification", "must not be empty")
			}
			ttl, err := parseDurationField(p.request.Form, "ttl")
			if err != nil {
				return nil, err
			}
			if _, err := p.checkApprovalRule(); err != nil {
				return nil, err
			}
			extendedID := p.GetField(extendedRequestField)
			return p.elevation.RequestAccess(p.request.Context(), &pb.RequestAccessRequest{
				OperationId: operationID, EarlierRequestId: cmp.Or(extendedID, p.request.PathValue("id")), Extend: isExtension || extendedID != "",
				Ttl: ttl, Justification: p.getTrimmedField("justification"),
			})
		},
	}
}

// CanRequest returns false if the entitlement with the given name or ID is known to be revoked, or unavailable to the caller.
func (p *page) CanRequest(entitlement string) bool {
	if _, isKnown := p.isRequestableByEntitlement[entitlement]; !isKnown {
		_, err := p.records.findEntitlement(entitlement, pb.ListEntitlementsRequest_REQUESTABLE)
		p.isRequestableByEntitlement[entitlement] = !isNotFound(err)
	}
	return p.isRequestableByEntitlement[entitlement]
}
