package index

import (
	"slices"
	"strings"

	"polaris.example/grantd/internal/model"
)

// FindRecord is the inverse of Batch.Append: it returns the stored grant or membership id as of the snapshot's horizon.
// Unlike in the added record, RevokedIndex also reports the revocation of an ancestor, a membership on the path or the subject.
func (s *Snapshot) FindRecord(id model.ID) (record model.Record, exists bool) {
	grant, blocks := s.findRecord(id), s.reader.arena
	if grant == nil {
		return record, false
	}
	record = model.Record{ID: id, Subject: s.copyName(grant.subject), NotBefore: grant.notBefore}
	record.ExpiresAt, record.RenewedIndex, _ = s.reader.getExpiry(grant)
	record.RevokedIndex = s.reader.index.GetRevokedIndex(id, s.reader.horizon.Index)
	if grant.parent != 0 {
		record.Parent = blocks.getGrant(grant.parent).getID()
	}
	for _, membership := range grant.getPath() {
		record.Path = append(record.Path, blocks.getGrant(membership).getID())
	}
	if grant.hasFlag(flagMembership) {
		record.MemberOf, _ = model.ParseGroupKey(s.copyName(grant.getLinks()[0].name))
	} else {
		record.Permission = s.copyPermission(grant)
	}
	return record, true
}

func (s *Snapshot) copyPermission(grant *storedGrant) model.Permission {
	pattern := grant.copyPattern()
	permission := model.Permission{Resource: pattern.Text, HasWildcards: pattern.HasWildcards}
	appendName := func(actions, sets *[]string, name reference) {
		if text, isSet := strings.CutPrefix(s.copyName(name), actionSetPrefix); isSet {
			*sets = append(*sets, text)
		} else {
			*actions = append(*actions, text)
		}
	}
	for _, member := range slices.Backward(grant.getLinks()) {
		appendName(&permission.Actions, &permission.ActionSets, member.name)
	}
	for _, name := range grant.getRequestedNames() {
		appendName(&permission.RequestedActions, &permission.RequestedActionSets, name)
	}
	for _, name := range grant.getConditions() {
		permission.Condition = s.copyName(name)[len(conditionPrefix):]
	}
	return permission
}

func (g *storedGrant) copyPattern() model.Pattern {
	pattern := model.Pattern{Text: strings.Clone(g.getRoot()), HasWildcards: g.hasFlag(flagWildcards)}
	if g.hasFlag(flagSubtree) {
		pattern.Text = strings.TrimPrefix(pattern.Text+model.SubtreeSuffix, "/")
	}
	return pattern
}
