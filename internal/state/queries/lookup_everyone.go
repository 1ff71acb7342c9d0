package queries

import (
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/index"
	"polaris.example/grantd/internal/state/keyspace"
)

var everyoneKey = model.GetGroupKey(model.EveryoneGroup)

// everyoneGrants has what one page of ListSubjects knows about the grants to model.EveryoneGroup at the first page.
type everyoneGrants struct {
	// listings have the grants that cover the path. Those up to lastExaminedID are in firstIDs.
	listings       []keyspace.Listing
	lastExaminedID model.ID
	// firstIDs has the oldest allowing grant for each set of conditions.
	firstIDs map[string]model.ID
}

// addEveryone lists a grant to model.EveryoneGroup under that name, because the cluster does not know all subjects.
// Without all_grants it lists the grant that decides for a subject without groups. If there is none, the grants that require
// groups allow different subjects, so it lists one for each set of conditions.
func (p *lookupPage) addEveryone(id model.ID, query model.Query) {
	if p.allGrants == nil {
		query.Subject = everyoneKey
		findAccess := func(s *index.Snapshot) index.Access { return s.FindGrantedAccess(query) }
		if findAccess(p.first).Reason == pb.Reason_ALLOWED {
			p.addIfChosen(model.EveryoneGroup, query.Action, findAccess, func(a index.Access) bool { return a.GrantID == id })
			return
		}
		if !p.isFirstWithConditions(id, query.Action) {
			return
		}
		id = p.findPresentEveryoneGrant(id, query.Action)
	}
	if _, _, isValid := p.current.FindValidGrant(id, query.Action); isValid {
		record, _ := p.current.FindRecord(id)
		p.addResult(model.EveryoneGroup, query.Action, index.Access{Decision: model.Decision{GrantID: id, ExpiresAt: record.ExpiresAt}})
	}
}

// isFirstWithConditions reports whether the expressions of the grant with id hold, and no earlier one to everyone has the same conditions.
func (p *lookupPage) isFirstWithConditions(id model.ID, action string) bool {
	evaluateConditions := func(id model.ID) (names string, isAllowed bool) {
		outcome := p.first.EvaluateConditions(id, index.ConditionQuery{Context: p.checkContext})
		return strings.Join(outcome.Names, " "), outcome.Reason == pb.Reason_ALLOWED
	}
	names, isAllowed := evaluateConditions(id)
	if !isAllowed {
		return false
	}
	known := &p.everyone
	if known.firstIDs == nil {
		known.firstIDs = map[string]model.ID{}
	}
	for earlierID := range p.records.WalkIDs(known.lastExaminedID, known.listings...) {
		if !known.firstIDs[names].IsZero() {
			break
		}
		known.lastExaminedID = earlierID
		if grantee, _, _ := p.first.FindValidGrant(earlierID, action); grantee == everyoneKey {
			if earlierNames, _ := evaluateConditions(earlierID); known.firstIDs[earlierNames].IsZero() {
				known.firstIDs[earlierNames] = earlierID
			}
		}
	}
	return known.firstIDs[names] == id
}

// findPresentEveryoneGrant returns id or, if that grant has ended since the first page, one to everyone with the same conditions.
func (p *lookupPage) findPresentEveryoneGrant(id model.ID, action string) model.ID {
	if _, _, isValid := p.current.FindValidGrant(id, action); isValid {
		return id
	}
	query := index.ConditionQuery{SkipsExpressions: true}
	names := p.first.EvaluateConditions(id, query).Names
	for otherID := range p.records.WalkIDs(model.ID{}, p.everyone.listings...) {
		grantee, _, _ := p.current.FindValidGrant(otherID, action)
		if grantee == everyoneKey && slices.Equal(p.current.EvaluateConditions(otherID, query).Names, names) {
			return otherID
		}
	}
	return id
}
