package console

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

// approvalRuleField holds the approval rule that the form showed.
const approvalRuleField = "approval_rule"

// partsField holds a digest of the parts that the form showed, because a request for a whole bundle names none.
const partsField = "parts"

var requestForm = formHandler{
	describeForm: describeRequestForm, runWrite: requestAccess, describeOutcome: describeRequestOutcome, nameFields: []string{"actions"},
}

// showRequestable shows what the caller may request, or the form of one entitlement.
func showRequestable(p *page) error {
	if p.GetField("entitlement") != "" {
		return requestForm.showForm(p)
	}
	entitlements, err := p.records.searchEntitlements(pb.ListEntitlementsRequest_REQUESTABLE)
	return p.renderResult("request", entitlements, err)
}

func formatApprovalRule(entitlement *pb.Entitlement) string {
	if entitlement.GetBreakGlass() {
		return "break-glass"
	}
	return formatCount(int(entitlement.GetRequiredApprovals()), "approval")
}

// checkApprovalRule refuses a form that showed another rule, or other parts, than the entitlement has now.
// For a whole bundle, it returns the parts that the form showed. The write reports an entitlement that cannot be requested.
func (p *page) checkApprovalRule() (shownParts []*pb.ResourceAccess, _ error) {
	if p.GetField(approvalRuleField) == "" {
		return nil, nil
	}
	current, err := p.records.findEntitlement(p.GetField("entitlement"), pb.ListEntitlementsRequest_REQUESTABLE)
	switch {
	case isNotFound(err):
		return nil, nil
	case err == nil && formatApprovalRule(current) != p.GetField(approvalRuleField):
		return nil, apierror.New(apierror.FailedPrecondition, "The approval rule was changed to %s while the form was open. "+
			"Nothing was sent. Check the new terms below, and send the form again.", formatApprovalRule(current))
	case err == nil && p.GetField(partsField) != "" && !p.request.Form.Has("resource"):
		if err = p.records.expandActionSets(current); err == nil && hashParts(current) != p.GetField(partsField) {
			return nil, apierror.New(apierror.FailedPrecondition,
				"The access was changed while the form was open. Nothing was sent. Check the new terms below, and send the form again.")
		}
		return listParts(current), err
	default:
		return nil, err
	}
}

func hashParts(entitlement *pb.Entitlement) string {
	digest := sha256.New()
	for _, part := range listParts(entitlement) {
		fmt.Fprintf(digest, "%q %q\n", part.GetResource(), part.GetActions())
	}
	return hex.EncodeToString(digest.Sum(nil))
}

// listRequestInputs takes the entitlement that the page shows, which is nil if it cannot be read.
func (b formBuilder) listRequestInputs(entitlement *pb.Entitlement, ttl *durationpb.Duration, justification string) []input {
	var ttlHint, approvalRule string
	if entitlement != nil {
		ttlHint, approvalRule = "At most "+formatDuration(entitlement.GetMaxTtl()), formatApprovalRule(entitlement)
		b.request.Form.Del(approvalRuleField)
		ttl = durationpb.New(min(ttl.AsDuration(), entitlement.GetMaxTtl().AsDuration()))
	}
	if entitlement.GetRequiredApprovals() > 0 {
		ttlHint += ", counted from the approval"
	}
	return []input{
		newHiddenInput("entitlement", entitlement.GetName()), newHiddenInput(approvalRuleField, approvalRule),
		{Kind: textInput, Name: "ttl", Label: "Duration", Value: formatDuration(ttl), Hint: ttlHint, IsRequired: true},
		{Kind: textInput, Name: "justification", Label: "Justification", Value: justification, Hint: "What do you need to do, and why?",
			IsRequired: true, IsWide: true, HasFocus: true},
	}
}

func listScopeInputs(resource string, actions []string) []input {
	return []input{
		{Kind: nameInput, Name: "resource", Label: "Resource", Value: resource, Hint: "The entitlement's resource, or a path within it",
			IsRequired: true, IsWide: true},
		{Kind: nameInput, Name: "actions", Label: "Actions", Value: joinList(actions), Hint: listHint, IsRequired: true},
	}
}

func describeRequestForm(p *page) (*form, error) {
	entitlement, err := p.records.findEntitlement(p.GetField("entitlement"), pb.ListEntitlementsRequest_REQUESTABLE)
	if err == nil {
		err = p.records.expandActionSets(entitlement)
		// The page shows this definition, so the next submission is for it.
		p.request.Form.Del("entitlement_id")
		p.request.Form.Del(partsField)
	} else if !p.request.Form.Has("justification") {
		return nil, err
	}
	view := &form{
		Title: "Request " + cmp.Or(entitlement.GetName(), "access"), Description: entitlement.GetDescription(),
		Entitlement: entitlement, SubmitLabel: "Send request",
		Inputs: []input{newHiddenInput("entitlement_id", entitlement.GetEntitlementId()), newHiddenInput(partsField, hashParts(entitlement))},
	}
	if entitlement != nil && entitlement.GetRequiredApprovals() == 0 {
		view.SubmitLabel = "Get access"
	}
	// Without these inputs, the request is for a whole bundle.
	if p.request.Form.Has("resource") || entitlement != nil && len(entitlement.GetAdditionalResources()) == 0 {
		view.Inputs = append(view.Inputs, listScopeInputs(entitlement.GetResource(), findPartActions(entitlement, p.GetField("resource")))...)
	}
	view.Inputs = append(view.Inputs, p.forms.listRequestInputs(entitlement, entitlement.GetMaxTtl(), "")...)
	return view, err
}

// findPartActions returns the actions of the narrowest part of entitlement that covers resource, or else of its first part.
func findPartActions(entitlement *pb.Entitlement, resource string) []string {
	if parts := listParts(entitlement); resource != "" {
		getPattern := func(part *pb.ResourceAccess) model.Pattern { return model.NewPattern(part.GetResource()) }
		if index := model.FindNarrowestCover(parts, model.NewPattern(resource), getPattern); index >= 0 {
			return parts[index].GetActions()
		}
	}
	return entitlement.GetActions()
}

// expandActionSets replaces the sets of entitlement with their present actions, so that the form lists what a request would get.
func (r recordReader) expandActionSets(entitlement *pb.Entitlement) error {
	if len(entitlement.GetActionSets()) == 0 {
		return nil
	}
	for _, name := range entitlement.ActionSets {
		set, err := r.fetchActionSet(name)
		if err != nil {
			return err
		}
		entitlement.Actions = model.CanonicalizeActions(append(entitlement.Actions, set.GetActions()...))
	}
	entitlement.ActionSets = nil
	return nil
}

// requestAccess refuses a blank field, which the API would read as all that the entitlement allows.
func requestAccess(p *page, operationID string) (*pb.WriteResult, error) {
	for _, name := range []string{"resource", "actions"} {
		if p.request.Form.Has(name) && len(splitList(p.GetField(name))) == 0 {
			return nil, apierror.NewInvalid(name, "must not be empty")
		}
	}
	ttl, err := parseDurationField(p.request.Form, "ttl")
	if err != nil {
		return nil, err
	}
	shownParts, err := p.checkApprovalRule()
	if err != nil {
		return nil, err
	}
	shownID := p.GetField("entitlement_id")
	request := &pb.RequestAccessRequest{
		OperationId: operationID, Entitlement: cmp.Or(shownID, p.GetField("entitlement")), Resource: p.GetField("resource"),
		Actions: splitList(p.GetField("actions")), Ttl: ttl, Justification: p.getTrimmedField("justification"),
		AllActions: !p.request.Form.Has("actions"), MaxAccess: shownParts,
	}
	result, err := p.elevation.RequestAccess(p.request.Context(), proto.CloneOf(request))
	if apierror.IsFormatRefusal(err, "max_access") {
		request.MaxAccess = nil
		result, err = p.elevation.RequestAccess(p.request.Context(), request)
	}
	if shownID != "" && isAboutField(err, "entitlement") {
		current, _ := p.records.findEntitlement(p.GetField("entitlement"), pb.ListEntitlementsRequest_REQUESTABLE)
		if current != nil && current.GetEntitlementId() != shownID {
			err = replaceMessage(err,
				"This entitlement was replaced while the form was open. Nothing was sent. Check its new terms below, and send the form again.")
		}
	}
	return result, err
}

// describeRequestOutcome reads the request again, because a retry returns the original result although the request may have ended.
func describeRequestOutcome(p *page, result *pb.WriteResult) (notice, error) {
	request, err := p.records.getRequest(result.GetRequest().GetRequestId())
	switch state := request.GetState(); {
	case err != nil:
		return notice{}, err
	case state == pb.AccessRequest_ACTIVE && request.GetExtendedRequestId() != "" && result.GetIndex() <= p.Status.GetAppliedIndex():
		return notice{"Nothing was changed. This form was already sent, and its extension is running.", true}, nil
	case state == pb.AccessRequest_ACTIVE && request.GetExtendedRequestId() != "":
		return p.restrictions.describeGrantedRequest("Access extended", "", request), nil
	case state == pb.AccessRequest_ACTIVE:
		return p.restrictions.describeGrantedRequest("Access granted", " It works at every site now.", request), nil
	case state == pb.AccessRequest_PENDING:
		return notice{Text: "Request sent. The access appears here as soon as it is approved."}, nil
	case state == pb.AccessRequest_EXTENDED && p.records.findRunningRequest(request) != nil:
		return notice{"Nothing was changed. This form was already sent, and its access has been extended since.", true}, nil
	default:
		return notice{}, newUndoneError("its request has ended as %s. Send it again to make a new request.", formatName(state))
	}
}

// describeGrantedRequest adds to summary either what restricts the active request or assurance, and whether a membership shortens it.
func (f *restrictionFinder) describeGrantedRequest(summary, assurance string, request *pb.AccessRequest) notice {
	causes := f.listRequestRestrictions(request)
	if len(causes) > 0 {
		summary += ", but " + strings.Join(causes, "; ") + "."
	} else {
		summary += "." + assurance
	}
	if request.GetExpiresAt().AsTime().Sub(request.GetCreatedAt().AsTime()) >= request.GetTtl().AsDuration() {
		return notice{summary, len(causes) > 0}
	}
	return notice{fmt.Sprintf("%s It ends early, at %s UTC, with your membership.", summary, formatTime(request.GetExpiresAt())), true}
}
