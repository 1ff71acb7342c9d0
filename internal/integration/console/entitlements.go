package console

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

// bundle is an entitlement or an access request.
type bundle interface {
	GetResource() string
	GetActions() []string
	GetAdditionalResources() []*pb.ResourceAccess
	GetBreakGlass() bool
}

// listParts returns each resource of source with its actions, for display.
func listParts(source bundle) []*pb.ResourceAccess {
	first := &pb.ResourceAccess{Resource: source.GetResource(), Actions: source.GetActions()}
	if entitlement, isEntitlement := source.(*pb.Entitlement); isEntitlement {
		first.Actions = listActions(entitlement)
	}
	return append([]*pb.ResourceAccess{first}, source.GetAdditionalResources()...)
}

func listBundleTexts(source bundle) (texts []string) {
	for _, part := range listParts(source) {
		texts = append(append(texts, part.GetResource()), part.GetActions()...)
	}
	if source.GetBreakGlass() {
		texts = append(texts, "break-glass", "break_glass", "breakglass")
	}
	return texts
}

// includesPath reports whether word is a path or a pattern of several segments that has a path in common with a part of source.
func includesPath(source bundle, word string) bool {
	return strings.Contains(word, "/") && model.ValidateResourcePattern("search", word) == nil &&
		slices.ContainsFunc(listParts(source), func(part *pb.ResourceAccess) bool {
			return model.NewPattern(part.GetResource()).Intersects(model.NewPattern(word))
		})
}

func (r recordReader) newEntitlementFetcher(filter *pb.ListEntitlementsRequest) pageFetcher[*pb.Entitlement] {
	return func(pageToken string, pageSize uint32) ([]*pb.Entitlement, string, error) {
		filter.PageToken, filter.PageSize = pageToken, pageSize
		response, err := r.elevation.ListEntitlements(r.request.Context(), filter)
		maps.Copy(r.refusalsByEntitlement, response.GetRefusals())
		return response.GetEntitlements(), response.GetNextPageToken(), err
	}
}

func (r recordReader) searchEntitlements(scope pb.ListEntitlementsRequest_Scope) (list[*pb.Entitlement], error) {
	return searchList(r.page, r.newEntitlementFetcher(&pb.ListEntitlementsRequest{Scope: scope}),
		func(e *pb.Entitlement) []string { return append(listBundleTexts(e), e.GetName(), e.GetDescription()) })
}

func listStoredGroups(e *pb.Entitlement) []string {
	groups := slices.Concat(e.GetRequesters().GetStoredGroups(), e.GetApprovers().GetStoredGroups())
	slices.Sort(groups)
	return slices.Compact(groups)
}

// ListDeletedGroups returns the stored groups of e that the caller knows to be deleted.
func (p *page) ListDeletedGroups(e *pb.Entitlement) []string {
	return slices.DeleteFunc(listStoredGroups(e), func(group string) bool {
		if _, isKnown := p.isDeletedByGroup[group]; !isKnown {
			_, err := p.records.findGroup(group)
			p.isDeletedByGroup[group] = isNotFound(err)
		}
		return !p.isDeletedByGroup[group]
	})
}

// findEntitlement takes an entitlement's name or ID.
func (r recordReader) findEntitlement(name string, scope pb.ListEntitlementsRequest_Scope) (*pb.Entitlement, error) {
	response, err := r.elevation.ListEntitlements(r.request.Context(), &pb.ListEntitlementsRequest{Scope: scope, Entitlement: name})
	if err != nil {
		return nil, err
	}
	if name == "" || len(response.GetEntitlements()) != 1 {
		return nil, apierror.New(apierror.NotFound, "entitlement %s does not exist, or is not available to you", model.Quote(name))
	}
	maps.Copy(r.refusalsByEntitlement, response.GetRefusals())
	return response.GetEntitlements()[0], nil
}

// DescribeRefusal returns "" unless e refuses all requests because of its author.
func (p *page) DescribeRefusal(e *pb.Entitlement) string {
	if refusal := p.refusalsByEntitlement[e.GetName()]; refusal != "" {
		return "All requests fail: the " + refusal + "."
	}
	return ""
}

func showEntitlements(p *page) error {
	entitlements, err := p.records.searchEntitlements(pb.ListEntitlementsRequest_SCOPE_UNSPECIFIED)
	return p.renderResult("entitlements", entitlements, err)
}

// newEntitlementOutcome reports summary if the entitlement is still as the write left it.
func newEntitlementOutcome(summary string) func(*page, *pb.WriteResult) (notice, error) {
	return func(p *page, result *pb.WriteResult) (notice, error) {
		current, err := p.records.findEntitlement(result.GetEntitlement().GetEntitlementId(), pb.ListEntitlementsRequest_SCOPE_UNSPECIFIED)
		switch {
		case isNotFound(err):
			return notice{}, newUndoneError("the entitlement has been revoked since.")
		case err == nil && current.GetRevision() != result.GetEntitlement().GetRevision():
			return notice{}, newUndoneError("the entitlement has been changed since.")
		default:
			return notice{Text: summary}, err
		}
	}
}

var entitlementCreationForm = formHandler{
	nameFields:      entitlementNameFields,
	findDoubts:      findEntitlementDoubts,
	describeOutcome: newEntitlementOutcome("Entitlement created."),
	describeForm: func(*page) (*form, error) {
		defaults := &pb.Entitlement{RequiredApprovals: 1, MaxTtl: durationpb.New(15 * time.Minute), ApprovalTimeout: durationpb.New(time.Hour)}
		name := input{
			Kind:       nameInput,
			Name:       "name",
			Label:      "Name",
			Hint:       "It cannot change later",
			IsRequired: true,
			IsWide:     true,
			HasFocus:   true,
		}
		return &form{
			Title: "New entitlement", Description: "It says who may request which access, and gives none by itself.",
			Inputs: append([]input{name}, listEntitlementInputs(defaults)...), SubmitLabel: "Create",
		}, nil
	},
	runWrite: func(p *page, operationID string) (*pb.WriteResult, error) {
		definition, err := parseEntitlement(p.request.Form)
		if err != nil {
			return nil, err
		}
		return p.elevation.CreateEntitlement(p.request.Context(),
			&pb.CreateEntitlementRequest{OperationId: operationID, Entitlement: definition, Reason: p.getReason(), GrantsAtOnce: true})
	},
}

var entitlementUpdateForm = formHandler{
	nameFields:      entitlementNameFields,
	findDoubts:      findEntitlementDoubts,
	describeOutcome: newEntitlementOutcome("Entitlement updated. Running access is unchanged, except that of removed requesters."),
	describeForm: func(p *page) (*form, error) {
		current, err := p.records.findEntitlement(p.GetField("entitlement"), pb.ListEntitlementsRequest_SCOPE_UNSPECIFIED)
		if err != nil && !p.request.Form.Has("revision") {
			return nil, err
		}
		if current != nil {
			p.request.Form.Del("name") // The write must be for the entitlement in the title.
		}
		if !hasTypableActions(current) {
			return nil, apierror.New(apierror.FailedPrecondition, "an action has a comma or white space; use `grantd entitlement update`")
		}
		inputs := listEntitlementInputs(current)
		var notes []note
		if current != nil {
			notes = p.forms.mergeEdit("revision", fmt.Sprint(current.GetRevision()), inputs)
			if id := p.GetField("entitlement_id"); id != "" && id != current.GetEntitlementId() {
				notes = append(notes, note{
					Text:      "The entitlement was revoked, and another now has its name.",
					LinkLabel: "Edit that one", LinkURL: formatURL("entitlements/edit", "entitlement", current.GetName()),
				})
			}
		}
		if refusal := p.DescribeRefusal(current); refusal != "" {
			notes = append(notes, note{Text: refusal + " An edit does not change that. Restore its author, or revoke it and create another."})
		}
		for _, group := range p.ListDeletedGroups(current) {
			notes = append(notes, note{Text: "The stored group " + escapeInvisible(group) + " was deleted, so it matches nobody. Replace it."})
		}
		return &form{
			Title: "Edit " + cmp.Or(current.GetName(), "an entitlement"), SubmitLabel: "Save", HasVersion: true, Notes: notes,
			Description: "Running access stays, except that of the requesters that you remove. " +
				"Pending requests end if you remove anything, lower the duration or the approval timeout, require more approvals, " +
				"add or change the ticket pattern, or add or lower the maximum age of the sign-in.",
			Inputs: append(inputs, newBaseInput(inputs), newHiddenInput("entitlement", ""), newHiddenInput("name", current.GetName()),
				newHiddenInput("entitlement_id", current.GetEntitlementId()), newHiddenInput("revision", fmt.Sprint(current.GetRevision()))),
		}, err
	},
	runWrite: func(p *page, operationID string) (*pb.WriteResult, error) {
		definition, err := parseEntitlement(p.request.Form)
		if err != nil {
			return nil, err
		}
		definition.EntitlementId = p.GetField("entitlement_id")
		if definition.Revision, err = parseCountField(p.request.Form, "revision"); err != nil {
			return nil, err
		}
		result, err := p.elevation.UpdateEntitlement(p.request.Context(),
			&pb.UpdateEntitlementRequest{OperationId: operationID, Entitlement: definition, Reason: p.getReason(), GrantsAtOnce: true})
		if isAboutField(err, "entitlement.revision") {
			err = replaceMessage(err,
				"This entitlement was changed while the form was open. Nothing was saved. Check the form, and save it again.")
		}
		return result, err
	},
}

var entitlementRevocationForm = formHandler{
	isRemoval: true, summary: "Entitlement revoked.",
	describeForm: func(p *page) (*form, error) {
		current, err := p.records.findEntitlement(p.GetField("entitlement"), pb.ListEntitlementsRequest_SCOPE_UNSPECIFIED)
		if current != nil {
			p.request.Form.Del("entitlement_id") // The write must be for the entitlement that the page shows.
		}
		return &form{
			Title: "Revoke this entitlement?", Description: "Its pending requests and all running access end too. This cannot be undone.",
			Facts: p.forms.listFacts("entitlement", "entitlement_id"), Entitlement: current, SubmitLabel: "Revoke",
			Inputs: []input{newHiddenInput("entitlement", ""), newHiddenInput("entitlement_id", current.GetEntitlementId()), reasonInput},
		}, err
	},
	runWrite: func(p *page, operationID string) (*pb.WriteResult, error) {
		return p.elevation.RevokeEntitlement(p.request.Context(), &pb.RevokeEntitlementRequest{
			OperationId: operationID, Entitlement: cmp.Or(p.GetField("entitlement_id"), p.GetField("entitlement")), Reason: p.getReason(),
		})
	},
}
