package console

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/agnivade/levenshtein"
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

const (
	// maxTypoDistance is the highest edit distance at which one name is suggested for another.
	maxTypoDistance = 2
	// maxComparedBytes bounds the quadratic cost of an edit distance.
	maxComparedBytes = 256
	maxHintCount     = 5
)

// explanationView adds to a refusal the causes that no retained grant shows. Each is read with the caller's own authority.
type explanationView struct {
	*pb.ExplainResponse
	// Cause is the reason without the grants to everyone whose conditions do not hold, and DecidingCandidate is its grant or nil.
	Cause             pb.Reason
	DecidingCandidate *pb.ExplainedGrant
	// EveryoneCause is set if the check's own reason comes from such a grant to everyone.
	EveryoneCause pb.Reason
	IsSuspended   bool
	// HasNoAccessRecords means that the subject has no grant and no membership.
	HasNoAccessRecords bool
	AllowedActions     []string
	// IsContextMissing means that another context may allow more than AllowedActions.
	IsContextMissing bool
	// Suggestions differ from the query by a probable typo. They are links, and never replace it.
	Suggestions []model.Query
	// TypoSearchLimits has a count such as "10000 subjects" for each search for suggestions that stopped early.
	TypoSearchLimits []string
	// PastGrants has the last event of each ended grant that would have allowed the check.
	PastGrants []*pb.AuditMatch
	// IsIncomplete means that a search for these causes was refused, failed or stopped early.
	IsIncomplete bool
}

func showExplanation(p *page) error {
	if !p.request.URL.Query().Has("resource") {
		return p.renderResult("explain", nil, nil)
	}
	action, err := parseName("action", p.GetField("action"))
	if err != nil {
		return p.renderResult("explain", nil, err)
	}
	query := model.Query{Subject: p.GetField("subject"), Action: action, Resource: p.GetField("resource")}
	checkContext, failure := model.ParseContext([]byte(p.getTrimmedField("context")))
	if failure != nil {
		return p.renderResult("explain", nil, failure)
	}
	response, err := p.permissions.Explain(p.request.Context(),
		&pb.CheckRequest{Subject: query.Subject, Action: query.Action, Resource: query.Resource, Context: checkContext.ToProto()})
	if err != nil {
		return p.renderResult("explain", nil, err)
	}
	query.Context = checkContext
	view := newExplanationView(response, p.GetAuthority().CanAudit(query.Resource))
	if !response.GetDecision().GetAllowed() {
		suspended, err := p.records.listSuspendedSubjects()
		view.IsSuspended, view.IsIncomplete = slices.Contains(suspended, query.Subject), err != nil
	}
	if view.Cause == pb.Reason_NO_GRANT && cmp.Or(p.addSuggestions(view, query), p.addPastGrants(view, query)) != nil {
		view.IsIncomplete = true
	}
	return p.renderResult("explain", view, nil)
}

// newExplanationView selects the cause that concerns the subject. Only an auditor sees what a group got after the subject had left it.
func newExplanationView(response *pb.ExplainResponse, canAudit bool) *explanationView {
	view := &explanationView{ExplainResponse: response, Cause: response.GetDecision().GetReason()}
	if !canAudit {
		response.Candidates = slices.DeleteFunc(response.Candidates, isAfterMembership)
	}
	decidingID, hasEnded := response.GetDecision().GetGrantId(), view.Cause == pb.Reason_REVOKED || view.Cause == pb.Reason_EXPIRED
	isDecidingHidden := !canAudit && hasEnded && decidingID != "" &&
		(len(response.Candidates) == 0 || response.Candidates[0].Chain[0].GetGrantId() != decidingID)
	isFailedEveryoneGrant := func(c *pb.ExplainedGrant) bool {
		return isEveryoneGrant(c.Chain[0]) && (c.Reason == pb.Reason_CONDITION_FAILED || c.Reason == pb.Reason_CONTEXT_MISSING)
	}
	if len(response.Candidates) > 0 && response.Candidates[0].Reason == view.Cause && isFailedEveryoneGrant(response.Candidates[0]) {
		view.EveryoneCause = view.Cause
	}
	view.DecidingCandidate = cmp.Or(slices.DeleteFunc(slices.Clone(response.Candidates), isFailedEveryoneGrant)...)
	if view.EveryoneCause != pb.Reason_REASON_UNSPECIFIED || isDecidingHidden {
		view.Cause = cmp.Or(view.DecidingCandidate.GetReason(), pb.Reason_NO_GRANT)
	}
	return view
}

// isAfterMembership reports whether the grant of c began only after the subject's membership had ended.
func isAfterMembership(c *pb.ExplainedGrant) bool {
	ending, g := c.GetEnding(), c.Chain[0]
	if ending.GetMembershipId() == "" || g.GetGroup() == "" {
		return false
	}
	if ending.GetCause() == pb.Ending_EXPIRY {
		return g.GetNotBefore().AsTime().After(ending.GetEndedAt().AsTime())
	}
	return ending.GetIndex() != 0 && g.GetCreatedIndex() > ending.GetIndex()
}

func isProbableTypo(typed, known string) bool {
	return typed != known && max(len(typed), len(known)) <= maxComparedBytes &&
		levenshtein.ComputeDistance(strings.ToLower(typed), strings.ToLower(known)) <= maxTypoDistance
}

// findNearestPath returns the path that pattern covers and that keeps the most segments of path.
func findNearestPath(pattern, path string) string {
	segments, typedSegments := strings.Split(pattern, "/"), strings.Split(path, "/")
	for index, segment := range segments {
		if segment == model.AllResources {
			return strings.Join(append(segments[:index], typedSegments[min(index, len(typedSegments)):]...), "/")
		} else if segment == "*" && index < len(typedSegments) {
			segments[index] = typedSegments[index]
		}
	}
	return strings.Join(segments, "/")
}

func (p *page) addSuggestions(view *explanationView, query model.Query) error {
	ctx := p.request.Context()
	subject := query.Subject
	action := query.Action
	resource := query.Resource
	addSuggestion := func(typed, known string, suggestion model.Query) {
		if len(view.Suggestions) < maxHintCount && isProbableTypo(typed, known) && !slices.Contains(view.Suggestions, suggestion) {
			view.Suggestions = append(view.Suggestions, suggestion)
		}
	}
	actions, actionsError := p.permissions.ListActions(ctx,
		&pb.ListActionsRequest{Subject: subject, Resource: resource, Context: query.Context.ToProto()})
	view.AllowedActions, view.IsContextMissing = actions.GetActions(), actions.GetContextMissing()
	for _, known := range view.AllowedActions {
		addSuggestion(action, known, model.Query{Subject: subject, Action: known, Resource: resource})
	}
	listAccesses := func(noun, subject, resource string) ([]*pb.Access, error) {
		accesses, err := fetchList("", maxListCalls*maxListedCount, p.records.newAccessFetcher(subject, action, resource, nil))
		if accesses.NextPageToken != "" {
			view.TypoSearchLimits = append(view.TypoSearchLimits, formatCount(len(accesses.Items), noun))
		}
		return accesses.Items, err
	}
	resources, resourcesError := listAccesses("resource", subject, "")
	for _, access := range resources {
		known := findNearestPath(access.GetResource(), resource)
		addSuggestion(resource, known, model.Query{Subject: subject, Action: action, Resource: known})
	}
	if err := cmp.Or(actionsError, resourcesError); err != nil || !p.GetAuthority().CanAudit(resource) {
		return err
	}
	subjects, err := listAccesses("subject", "", resource)
	for _, access := range subjects {
		if access.GetSubject() != model.EveryoneGroup {
			addSuggestion(subject, access.GetSubject(), model.Query{Subject: access.GetSubject(), Action: action, Resource: resource})
		}
	}
	return err
}

// addPastGrants searches the audit log, because the state retains an ended grant for only an hour.
func (p *page) addPastGrants(view *explanationView, query model.Query) error {
	current, err := p.records.fetchAccessRecords(query.Subject, "")
	if err != nil {
		return err
	}
	view.HasNoAccessRecords = len(current.Grants.Items)+len(current.Memberships.Items) == 0
	search := &auditSearch{page: p, query: &pb.QueryAuditRequest{Subject: query.Subject, Resource: query.Resource}}
	matches, err := fetchList("", maxListedCount, search.fetchPage)
	view.PastGrants = selectPastGrants(matches.Items, query, p.Now, p.records.listSetActions)
	view.IsIncomplete = view.IsIncomplete || len(view.PastGrants) == 0 && (matches.NextPageToken != "" || len(search.gaps) > 0)
	return err
}

// selectPastGrants takes matches with the newest first.
func selectPastGrants(
	matches []*pb.AuditMatch,
	query model.Query,
	now time.Time,
	listSetActions func(name string) []string,
) (selected []*pb.AuditMatch) {
	isSeen := map[string]bool{"": true}
	for _, match := range matches {
		for _, change := range listChanges(match) {
			pattern := model.Pattern{Text: change.GetResource(), HasWildcards: change.GetHasWildcards()}
			if change.GetKind() == pb.Change_KIND_UNSPECIFIED || isSeen[change.GetGrantId()] || change.GetSubject() != query.Subject ||
				!pattern.Covers(model.Pattern{Text: query.Resource}) {
				continue
			}
			isSeen[change.GetGrantId()] = true
			hasEnded := change.GetKind() == pb.Change_GRANT_REVOKED || !change.GetExpiresAt().AsTime().After(now)
			actions := slices.Clone(change.GetActions())
			for _, set := range change.GetActionSets() {
				actions = append(actions, listSetActions(set)...)
			}
			if hasEnded && model.CoversActions(model.CanonicalizeActions(actions), []string{query.Action}) && len(selected) < maxHintCount {
				part := proto.CloneOf(match)
				part.Event.Change = change
				selected = append(selected, part)
			}
		}
	}
	return selected
}
