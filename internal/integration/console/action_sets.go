package console

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

// changedIndexField holds the version of the set that the form showed.
const changedIndexField = "changed_index"

func (r recordReader) listActionSets() (list[*pb.ActionSet], error) {
	return fetchList("", maxListCalls*maxListedCount, func(pageToken string, pageSize uint32) ([]*pb.ActionSet, string, error) {
		response, err := r.groups.ListActionSets(r.request.Context(), &pb.ListActionSetsRequest{PageToken: pageToken, PageSize: pageSize})
		return response.GetActionSets(), response.GetNextPageToken(), err
	})
}

// fetchActionSet also returns a deleted set, and nil for one that the user may not read or that never existed.
// It reads each set once, by name, because a list omits those of other tenants.
func (r recordReader) fetchActionSet(name string) (*pb.ActionSet, error) {
	if set, isCached := r.actionSetsByName[name]; isCached {
		return set, nil
	}
	response, err := r.groups.ListActionSets(r.request.Context(), &pb.ListActionSetsRequest{Name: name, IncludeDeleted: true})
	if err != nil {
		return nil, err
	}
	if r.actionSetsByName == nil {
		r.actionSetsByName = map[string]*pb.ActionSet{}
	}
	r.actionSetsByName[name] = nil
	for _, set := range response.GetActionSets() {
		r.actionSetsByName[set.GetName()] = set
	}
	return r.actionSetsByName[name], nil
}

// listSetActions returns nothing for a set that cannot be read.
func (r recordReader) listSetActions(name string) []string {
	set, _ := r.fetchActionSet(name)
	return set.GetActions()
}

// ListDeletedSets returns those of names that are known to be deleted.
func (p *page) ListDeletedSets(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		set, _ := p.records.fetchActionSet(name)
		return !set.GetDeleted()
	})
}

// allowsNothing reports whether record is a grant that has lost all its actions, or has only action sets known to be empty or deleted.
func (p *page) allowsNothing(record timedRecord) bool {
	g, isGrant := record.(*pb.Grant)
	return isGrant && len(g.GetActions()) == len(g.GetLostActions()) && !slices.ContainsFunc(g.GetActionSets(), func(name string) bool {
		set, _ := p.records.fetchActionSet(name)
		return set == nil || len(set.GetActions()) > 0
	})
}

func showActionSets(p *page) error {
	sets, err := p.records.listActionSets()
	return p.renderResult("action_sets", sets, err)
}

// findActionSet returns the set that the field "name" names.
func (r recordReader) findActionSet() (*pb.ActionSet, error) {
	sets, err := r.listActionSets()
	if err != nil {
		return nil, err
	}
	name := r.GetField("name")
	index := slices.IndexFunc(sets.Items, func(set *pb.ActionSet) bool { return set.GetName() == name })
	if index < 0 {
		return nil, apierror.New(apierror.NotFound, "action set %s does not exist", model.Quote(name))
	}
	return sets.Items[index], nil
}

func newSetActionsInput(actions []string) input {
	return input{
		Kind: linesInput, Name: "actions", Label: "Actions", Value: formatLines(actions), Hint: "One on each line, or separated by commas",
		IsRequired: true, IsWide: true,
	}
}

func (p *page) newActionSetRequest(operationID string) *pb.ActionSetRequest {
	return &pb.ActionSetRequest{
		OperationId: operationID, Name: p.GetField("name"), Actions: splitActionLines(p.GetField("actions")), Reason: p.getReason(),
	}
}

func describeActionSetOutcome(p *page, result *pb.WriteResult) (notice, error) {
	current, err := p.records.findActionSet()
	switch {
	case err != nil && !isNotFound(err):
		return notice{}, err
	case current.GetChangedIndex() != result.GetIndex():
		return notice{}, newUndoneError("the action set has been changed or deleted since.")
	default:
		return notice{Text: fmt.Sprintf("Action set %s saved, with %s: %s.", current.GetName(),
			formatCount(len(current.GetActions()), "action"), joinList(current.GetActions()))}, nil
	}
}

var actionSetCreationForm = formHandler{
	nameFields:      []string{"actions"},
	describeOutcome: describeActionSetOutcome,
	describeForm: func(*page) (*form, error) {
		return &form{
			Title: "New action set", Description: "It gives no access until a grant or an entitlement refers to it.", SubmitLabel: "Create",
			Inputs: []input{
				{Kind: nameInput, Name: "name", Label: "Name", Hint: "It cannot change later", IsRequired: true, IsWide: true, HasFocus: true},
				newSetActionsInput(nil), reasonInput,
			},
		}, nil
	},
	runWrite: func(p *page, operationID string) (*pb.WriteResult, error) {
		request := p.newActionSetRequest(operationID)
		request.CreateOnly = true
		return p.groups.PutActionSet(p.request.Context(), request)
	},
}

var actionSetUpdateForm = formHandler{
	describeForm: describeActionSetUpdate, describeOutcome: describeActionSetOutcome, nameFields: []string{"actions"},
	runWrite: func(p *page, operationID string) (*pb.WriteResult, error) {
		changedIndex, err := strconv.ParseUint(p.GetField(changedIndexField), 10, 64)
		if err != nil || changedIndex == 0 {
			return nil, apierror.New(apierror.InvalidArgument, "This form names no version of the action set. Nothing was saved.")
		}
		request := p.newActionSetRequest(operationID)
		request.ExpectedChangedIndex = changedIndex
		result, err := p.groups.PutActionSet(p.request.Context(), request)
		if isAboutField(err, "expected_changed_index") {
			err = replaceMessage(err, "This action set was changed while the form was open. Nothing was saved.")
		}
		return result, err
	},
}

func describeActionSetUpdate(p *page) (*form, error) {
	current, err := p.records.findActionSet()
	if err != nil && !p.request.Form.Has(changedIndexField) {
		return nil, err
	}
	changedIndex := strconv.FormatUint(current.GetChangedIndex(), 10)
	view := p.forms.newConfirmation("Edit an action set", "The change applies at once. Delegations and running elevations "+
		"lose a removed action permanently, even if it is added again, and gain none.", "Save", "name")
	view.Inputs = append([]input{newSetActionsInput(current.GetActions()), newHiddenInput(changedIndexField, changedIndex)}, view.Inputs...)
	view.HasVersion = true
	if err != nil {
		return view, err
	}
	if p.GetField(changedIndexField) != changedIndex {
		if p.request.Form.Has(changedIndexField) {
			view.Notes = []note{{Text: "The form now has the set's present actions, so make your change again. You had typed: " +
				joinList(splitActionLines(p.GetField("actions"))) + "."}}
		}
		// Actions that were typed for another version would undo the changes since.
		p.request.Form.Del("actions")
		p.request.Form.Del(changedIndexField)
	}
	return view, p.forms.addActionSetUsage(view, current.GetName())
}

func (b formBuilder) addActionSetUsage(view *form, name string) error {
	grants, grantsError := b.records.listGrants(&pb.ListGrantsRequest{ActionSet: name, IncludeDerived: true}, maxListedCount)
	entitlements, entitlementsError := fetchMatches(b.records.newEntitlementFetcher(&pb.ListEntitlementsRequest{}),
		func(e *pb.Entitlement) bool { return slices.Contains(e.GetActionSets(), name) })
	if err := cmp.Or(grantsError, entitlementsError); err != nil {
		return err
	}
	var counts []string
	for _, origin := range []string{"root grant", "delegation", "running elevation"} {
		matching := slices.DeleteFunc(slices.Clone(grants.Items), func(g *pb.Grant) bool { return getOrigin(g) != origin })
		if len(matching) > 0 || len(counts) == 0 {
			counts = append(counts, list[*pb.Grant]{matching, grants.NextPageToken}.FormatCount(origin))
		}
	}
	affected := joinList(counts) + " and " + entitlements.FormatCount("entitlement")
	if !b.GetAuthority().IsAuditor {
		affected += " that you may read"
	}
	view.Facts = append(view.Facts, fact{"Affects", affected})
	grantsNote := note{LinkLabel: "List the grants", LinkURL: formatURL("grants", "action_set", name)}
	if len(grants.Items) > 0 {
		grantsNote.Text = "It is granted to " + formatExamples(grants.Items, func(g *pb.Grant) string {
			return formatGrantee(g) + " on " + escapeInvisible(g.GetResource())
		}) + ". "
	}
	if grants.NextPageToken != "" {
		grantsNote.Text += "The cluster has more grants than this page examines, so others may be affected."
	}
	if grantsNote.Text != "" {
		view.Notes = append(view.Notes, grantsNote)
	}
	if len(entitlements.Items) > 0 {
		view.Notes = append(view.Notes,
			note{Text: "It can be requested through " + formatExamples(entitlements.Items, (*pb.Entitlement).GetName) + "."})
	}
	defer b.addPartialNote(view)
	return b.addActionSetRules(view, name)
}

func getOrigin(g *pb.Grant) string {
	switch {
	case g.GetRequestId() != "":
		return "running elevation"
	case g.GetParentGrantId() != "":
		return "delegation"
	default:
		return "root grant"
	}
}
