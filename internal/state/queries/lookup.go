package queries

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/index"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/pastaccess"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// maxLookupPatterns bounds the listings that ListSubjects merges. No path of up to 8 segments has more covering patterns.
const maxLookupPatterns = 1024

// ListSubjects returns one page of the subjects that a check would allow. It requires the auditor role.
func (r *Reader) ListSubjects(
	caller *wire.Caller,
	request *pb.ListSubjectsRequest,
	interval model.Interval,
) (*pb.ListSubjectsResponse, error) {
	return runLookup(r, caller, request, interval, listSubjects)
}

func listSubjects(
	r *Reader, caller *wire.Caller, request *pb.ListSubjectsRequest, interval model.Interval,
) (*pb.ListSubjectsResponse, error) {
	query := model.Query{Action: request.GetAction(), Resource: request.GetResource()}
	if refusal := cmp.Or(
		model.ValidateResourcePath("resource", query.Resource),
		validateLookupAction(query.Action, request.GetAllGrants()),
		r.summary.Access.Authorize(caller, access.ListSubjects, model.Pattern{Text: query.Resource}),
	); refusal != nil {
		return nil, r.finishQuery(0, refusal)
	}
	p, refusal := openLookupPage(r, interval, request, pastaccess.Question{Resource: query.Resource},
		listTokenFields(request.AllGrants, "", query.Action, query.Resource, request.SubjectPrefix)...)
	if refusal != nil {
		return nil, r.finishQuery(0, refusal)
	}
	if p.first == nil {
		nextToken, err := p.finishPage(r)
		return &pb.ListSubjectsResponse{NextPageToken: nextToken, At: request.At, IsPreparing: true}, err
	}
	defer p.closeSnapshots()
	p.allGrants = newAllGrantsLookup(r, request.AllGrants)
	p.setScope(model.Pattern{Text: query.Resource})
	query.Context = p.checkContext
	patterns, refusal := listCoveringPatterns(p.first, "resource", query.Resource)
	if refusal != nil {
		return nil, r.finishQuery(0, refusal)
	}
	listings := keyspace.NewListings(keyspace.ListingByResource, patterns)
	p.everyone.listings = listings
	for id := range p.records.WalkIDs(p.getGrantBefore(), listings...) {
		if !p.addGrantSubjects(id, query, request.SubjectPrefix) {
			break
		}
	}
	nextToken, err := p.finishPage(r)
	if err != nil {
		return nil, err
	}
	return &pb.ListSubjectsResponse{
		Subjects: p.results, At: request.At, NextPageToken: nextToken, Index: r.GetChangedIndex(), ContextMissing: p.lacksContext(),
	}, nil
}

// listCoveringPatterns returns the resources under which the grants that cover path are listed.
func listCoveringPatterns(snapshot *index.Snapshot, field, path string) ([]string, *apierror.Error) {
	patterns, isComplete := snapshot.ListCoveringPatterns(path, maxLookupPatterns)
	if !isComplete {
		return nil, apierror.NewForField(apierror.LimitExceeded, field,
			"grants have more than %d shapes of patterns that could cover %s", maxLookupPatterns, model.Quote(path))
	}
	return patterns, nil
}

// addGrantSubjects lists the subjects that one grant decides for. It returns false once the page is full.
func (p *lookupPage) addGrantSubjects(id model.ID, query model.Query, subjectPrefix string) bool {
	var start []uint64
	if id == entity.ParseOptionalID(p.token.GrantKey) {
		start = p.token.MemberPosition
	}
	findAccess := func(s *index.Snapshot) index.Access { return s.FindGrantedAccess(query) }
	if p.allGrants != nil {
		query.Action = p.selectGrant(id, query.Action)
		findAccess = func(s *index.Snapshot) index.Access { return p.allGrants.findAccess(s, query.Subject, query.Action) }
	}
	visit := func(position []uint64, subject string) bool {
		if !p.takeSteps(1, "", id, position) {
			return false
		}
		query.Subject = subject
		if subject != "" && strings.HasPrefix(subject, subjectPrefix) {
			p.addIfChosen(subject, query.Action, findAccess, func(a index.Access) bool {
				if p.allGrants != nil && len(a.Path) > 0 {
					a.Path = p.first.FindFirstMembership(subject, a.Path[len(a.Path)-1].Group).Path
				}
				return a.GrantID == id && (len(a.Path) == 0 || a.Path[0].ID.GetSequence() == position[len(position)-1])
			})
		}
		return true
	}
	grantee, _, _ := p.first.FindValidGrant(id, query.Action)
	if grantee == everyoneKey {
		if !visit(nil, "") {
			return false
		}
		p.addEveryone(id, query)
		return true
	}
	if group, isGroup := model.ParseGroupKey(grantee); isGroup {
		return visit(start, "") && p.first.WalkMembers(group, start, visit)
	}
	return visit(nil, grantee)
}

// ListResources returns one page of the patterns on which a check would allow. Listing another subject's requires the auditor role.
func (r *Reader) ListResources(
	caller *wire.Caller,
	request *pb.ListResourcesRequest,
	interval model.Interval,
) (*pb.ListResourcesResponse, error) {
	return runLookup(r, caller, request, interval, listResources)
}

// resolveWithin returns the pattern that request is about. The default is the scope of an auditor that has exactly one.
func resolveWithin(r *Reader, caller *wire.Caller, request *pb.ListResourcesRequest) string {
	if request.GetWithin() == "" && (request.GetSubject() != caller.GetSubject() || request.GetAt() != nil) {
		if scopes := r.summary.Access.ResolvePermission(caller, access.ListAnyResources).Patterns; len(scopes) == 1 {
			return scopes[0].Text
		}
	}
	return cmp.Or(request.GetWithin(), model.AllResources)
}

func listResources(
	r *Reader, caller *wire.Caller, request *pb.ListResourcesRequest, interval model.Interval,
) (*pb.ListResourcesResponse, error) {
	subject := request.GetSubject()
	action := request.GetAction()
	within := resolveWithin(r, caller, request)
	refusal := cmp.Or(
		model.ValidateSubject("subject", subject), validateLookupAction(action, request.GetAllGrants()),
		model.ValidateResourcePattern("within", within), model.ValidateSegmentWildcards("within", within),
	)
	if subject != caller.GetSubject() || request.GetAt() != nil {
		refusal = cmp.Or(refusal, r.summary.Access.Authorize(caller, access.ListAnyResources, model.NewPattern(within)))
	}
	if refusal != nil {
		return nil, r.finishQuery(0, refusal)
	}
	p, refusal := openLookupPage(r, interval, request, pastaccess.Question{Subject: subject, Within: model.NewPattern(within)},
		listTokenFields(request.AllGrants, subject, action, within)...)
	if refusal != nil {
		return nil, r.finishQuery(0, refusal)
	}
	if p.first == nil {
		nextToken, err := p.finishPage(r)
		return &pb.ListResourcesResponse{NextPageToken: nextToken, At: request.At, IsPreparing: true}, err
	}
	defer p.closeSnapshots()
	p.allGrants = newAllGrantsLookup(r, request.AllGrants)
	p.setScope(model.NewPattern(within))
	p.addResources(subject, action, model.NewPattern(within))
	nextToken, err := p.finishPage(r)
	if err != nil {
		return nil, err
	}
	return &pb.ListResourcesResponse{
		Resources: p.results, At: request.At, NextPageToken: nextToken, Index: r.GetChangedIndex(), ContextMissing: p.lacksContext(),
	}, nil
}

func (p *lookupPage) addResources(subject, action string, within model.Pattern) {
	grantees := p.first.ListGrantees(subject)
	firstGrantee := cmp.Or(p.token.Grantee, subject)
	if firstGrantee != subject {
		skippedCount, _ := slices.BinarySearch(grantees[1:], firstGrantee)
		grantees = grantees[1+skippedCount:]
	}
	for _, grantee := range grantees {
		var after model.ID
		if grantee == firstGrantee {
			after = p.getGrantBefore()
		} else if !p.takeSteps(max(p.seekCount, 1), grantee, after, nil) {
			return
		}
		for id := range p.records.WalkIDs(after, keyspace.NewListing(keyspace.ListingBySubject, grantee)) {
			if !p.takeSteps(1, grantee, id, nil) {
				return
			}
			p.addGrantResource(id, subject, action, within)
		}
	}
}

// addGrantResource lists the pattern of one grant, if that grant decides for it.
func (p *lookupPage) addGrantResource(id model.ID, subject, action string, within model.Pattern) {
	if p.allGrants != nil {
		action = p.selectGrant(id, action)
	}
	_, pattern, isValid := p.first.FindValidGrant(id, action)
	if !isValid || !pattern.Intersects(within) {
		return
	}
	findAccess := func(s *index.Snapshot) index.Access {
		if p.allGrants != nil {
			return p.allGrants.findAccess(s, subject, action)
		}
		return s.FindPatternAccess(model.Query{Subject: subject, Action: action, Context: p.checkContext}, pattern)
	}
	p.addIfChosen(subject, action, findAccess, func(a index.Access) bool { return a.GrantID == id })
}

// ListActions returns one page of the actions that a check would allow. The roles of ExplainCheck apply.
func (r *Reader) ListActions(
	caller *wire.Caller,
	request *pb.ListActionsRequest,
	interval model.Interval,
) (*pb.ListActionsResponse, error) {
	return runLookup(r, caller, request, interval, listActions)
}

func listActions(
	r *Reader, caller *wire.Caller, request *pb.ListActionsRequest, interval model.Interval,
) (*pb.ListActionsResponse, error) {
	checkContext, contextFailure := model.NewLookupContext(request.GetContext())
	query := model.Query{Subject: request.GetSubject(), Resource: request.GetResource(), Context: checkContext}
	pageSize, refusal := resolvePageSize(request.GetPageSize())
	if refusal = cmp.Or(
		refusal, model.ValidateSubject("subject", query.Subject), model.ValidateResourcePath("resource", query.Resource),
		contextFailure, authorizeExplanation(r, caller, query),
	); refusal != nil {
		return nil, r.finishQuery(0, refusal)
	}
	e := newExplainer(r, caller, query, interval)
	defer e.snapshot.Close()
	e.snapshot.AssumeStarted(r.startedThrough)
	isAllowed := map[string]bool{}
	if !e.walkCoveringGrants(false, func(g entity.Grant, membership index.Access) {
		outcome := e.snapshot.EvaluateConditions(g.ID, index.ConditionQuery{Subject: query.Subject, Context: checkContext})
		if r.observeGrant(g) != 0 || outcome.Reason != pb.Reason_ALLOWED {
			return
		}
		for _, action := range r.view.ActionSets.ExpandActions(g.Actions, g.ActionSets) {
			if r.view.Meter.GetError() != nil {
				return
			}
			if action > request.PageToken && !isAllowed[action] && membership.Reason == pb.Reason_ALLOWED {
				_, _, isAllowed[action] = e.snapshot.FindValidGrant(g.ID, action)
			}
		}
		for _, name := range g.ActionSets {
			r.changedIndex = max(r.changedIndex, r.view.ActionSets.GetSet(name).ChangedIndex)
		}
	}) {
		refusal = apierror.New(apierror.LimitExceeded, "both the subject and the resource have more than %d grants", tables.MaxExaminedGrants)
	}
	maps.DeleteFunc(isAllowed, func(_ string, value bool) bool { return !value })
	path := model.Pattern{Text: query.Resource}
	rules := selectDenyRules(r.summary, e.snapshot, path.Intersects)
	remaining := rules.restrictAccess(query.Subject, slices.Sorted(maps.Keys(isAllowed)), path)
	deniedActions, sizeFailure := remaining.listDeniedActions()
	if err := r.finishQuery(e.snapshot.GetChangedIndex(), cmp.Or(refusal, sizeFailure)); err != nil {
		return nil, err
	}
	response := &pb.ListActionsResponse{Actions: remaining.actions, Index: r.GetChangedIndex(), ContextMissing: e.snapshot.LacksContext()}
	response.DeniedActions = deniedActions
	if len(response.Actions) > pageSize {
		response.Actions, response.NextPageToken = response.Actions[:pageSize], response.Actions[pageSize-1]
	}
	return response, nil
}
