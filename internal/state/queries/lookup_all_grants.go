package queries

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/index"
)

// allGrantsLookup makes a lookup judge each grant by itself, so that it lists those that a check would not choose.
type allGrantsLookup struct {
	// grant is the one that the lookup is at, and actions are its present ones.
	grant   entity.Grant
	actions []string
	// hasRequestedAction is false if the lookup is for any action.
	hasRequestedAction bool
}

// newAllGrantsLookup returns nil unless isRequested.
func newAllGrantsLookup(r *Reader, isRequested bool) *allGrantsLookup {
	if !isRequested {
		return nil
	}
	r.changedIndex = r.summary.Index
	return &allGrantsLookup{}
}

func validateLookupAction(action string, listsAllGrants bool) *apierror.Error {
	if action == "" && listsAllGrants {
		return nil
	}
	return model.ValidateCheckedAction(action)
}

// listTokenFields leaves the tokens of other lookups as the previous release makes them.
func listTokenFields(listsAllGrants bool, fields ...string) []string {
	if listsAllGrants {
		return append(fields, "all_grants")
	}
	return fields
}

// selectGrant moves the lookup to the grant with id, and returns the action to judge it by: requested, or else any
// that it has both now and at the first page. It returns "" for a membership, and for a grant without such an action.
func (p *lookupPage) selectGrant(id model.ID, requested string) string {
	l := p.allGrants
	l.actions, l.hasRequestedAction = nil, requested != ""
	g, exists := p.records.FindGrant(id)
	if !exists {
		return ""
	}
	l.grant = g
	for _, action := range p.records.ExpandActions(g.Actions, g.ActionSets) {
		if p.current.HasAction(id, action) {
			l.actions = append(l.actions, action)
		}
	}
	p.remainingSteps -= len(g.ActionSets)
	for _, action := range l.actions {
		if requested == "" && p.first.HasAction(id, action) {
			return action
		}
	}
	return requested
}

// findAccess returns what the selected grant alone allows to subject, which is its grantee or a member of that.
func (l *allGrantsLookup) findAccess(s *index.Snapshot, subject, action string) index.Access {
	if len(l.actions) == 0 {
		return index.Access{}
	}
	grantee, _, isValid := s.FindValidGrant(l.grant.ID, action)
	if !isValid {
		return index.Access{}
	}
	found := findPathToGrantee(s, subject, grantee)
	found.GrantID = l.grant.ID
	found.ExpiresAt = min(found.ExpiresAt, l.grant.GetValidity().ExpiresAt)
	return found
}

// describeAccess sets the fields of result that only all_grants has.
func (p *lookupPage) describeAccess(result *pb.Access) {
	if g := p.allGrants.grant; len(g.ParentKey) > 0 {
		described := g.ToProto(0)
		result.ParentGrantId, result.RequestId = described.ParentGrantId, described.RequestId
	}
	if len(result.Path) == 0 {
		return
	}
	groups, examinedCount := p.current.ListDirectGroupsBelow(result.Subject, result.Path[len(result.Path)-1].Group)
	result.OtherGroups = slices.DeleteFunc(groups, func(group string) bool { return group == result.Path[0].Group })
	p.remainingSteps -= examinedCount
}
