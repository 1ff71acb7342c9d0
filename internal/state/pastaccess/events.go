package pastaccess

import (
	"cmp"
	"maps"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/state/auditlog"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/wire"
)

// applyEvent repeats the effect that a write had on the check index. A revocation deletes its record.
// The ends by cascade are events of their own, so no record needs the memberships that it depended on.
func (s *State) applyEvent(event auditlog.Event) {
	switch kind := event.Kind; {
	case audit.IsGrantChange(kind):
		id, _ := model.ParseID(event.GrantId)
		s.applyRecordEvent(id, event, kind == pb.Change_GRANT_REVOKED)
	case audit.IsMembershipChange(kind):
		for _, text := range event.MembershipIds {
			id, _ := entity.MembershipIDKind.ParseID(text)
			s.applyRecordEvent(id, event, kind == pb.Change_MEMBER_REMOVED)
		}
	case audit.IsSubjectRevocation(kind):
		s.revokeHolder(event.Subject)
	case kind == pb.Change_GROUP_DELETED:
		s.deleteGroup(event.Group)
	case kind == pb.Change_ENTITLEMENT_CREATED:
		id, _ := entity.EntitlementIDKind.ParseID(event.EntitlementId)
		s.putRecord(entity.Entitlement{ID: id, Entitlement: &pb.Entitlement{Actions: event.Actions, ActionSets: event.ActionSets}}.NewRoot())
	case kind == pb.Change_ACTION_SET_CHANGED:
		s.putActionSet(event)
	case kind == pb.Change_CONDITION_CHANGED && event.Write.GetPutCondition() == nil:
		delete(s.conditions, event.Condition)
	case kind == pb.Change_CONDITION_CHANGED:
		request := event.Write.GetPutCondition()
		s.conditions[event.Condition] = model.Condition{
			Name: event.Condition, Expression: request.Expression, RequiredGroups: model.CanonicalizeActions(request.RequiredGroups),
			ChangedIndex: policyIndex, CoercesValues: true,
		}
	case kind == pb.Change_DENY_RULE_DELETED:
		delete(s.denyRules, event.DenyRules[0])
	case kind == pb.Change_DENY_RULE_PUT:
		request := event.Write.GetPutDenyRule()
		s.denyRules[event.DenyRules[0]] = &pb.DenyRule{
			Name:         event.DenyRules[0],
			Resource:     event.Resource,
			Actions:      event.Actions,
			ExceptGroups: model.CanonicalizeActions(request.GetExceptGroups()),
			NotBefore:    request.GetNotBefore(),
			ExpiresAt:    event.ExpiresAt,
			ChangedIndex: policyIndex,
		}
	}
}

// applyRecordEvent accepts a renewal of a record whose creation was not selected, because that had expired by the time of s.
func (s *State) applyRecordEvent(id model.ID, event auditlog.Event, isRevocation bool) {
	g, exists := s.records[id]
	switch {
	case isRevocation:
		delete(s.records, id)
	case exists:
		g.ExpiresAtUnixNanos = int64(model.TimeFromProto(event.ExpiresAt))
		if request, isElevation := entity.RequestIDKind.ParseID(event.RequestId); isElevation {
			g.RequestKey = request.AppendKey(nil) // An extension takes the grant over.
		}
	default:
		s.putRecord(entity.Grant{ID: id, StoredGrant: newRecord(event)})
	}
}

func (s *State) putRecord(g entity.Grant) {
	s.records[g.ID], s.idsByHolder[g.Subject] = g, append(s.idsByHolder[g.Subject], g.ID)
	s.lastSequence = max(s.lastSequence, g.ID.GetSequence())
}

func newRecord(event auditlog.Event) *wire.StoredGrant {
	write, delegation := event.Write, event.Write.GetDelegate()
	record := &wire.StoredGrant{
		Subject: audit.GetHolder(event.Change), Resource: event.Resource, HasWildcards: event.HasWildcards, Condition: event.Condition,
		Issuer:  event.Caller,
		Actions: event.Actions, ActionSets: event.ActionSets,
		NotBeforeUnixNanos: int64(event.Floor), ExpiresAtUnixNanos: int64(model.TimeFromProto(event.ExpiresAt)),
	}
	if start := cmp.Or(write.GetGrant().GetNotBefore(), delegation.GetNotBefore(), write.GetAddMember().GetNotBefore()); start != nil {
		record.NotBeforeUnixNanos = int64(model.TimeFromProto(start))
	}
	if audit.IsMembershipChange(event.Kind) {
		record.MemberOf = event.Group
	}
	if len(delegation.GetActionSets()) > 0 && !slices.Contains(delegation.Actions, model.AllActions) {
		record.RequestedActions, record.RequestedActionSets = entity.SortDistinct(delegation.Actions), entity.SortDistinct(delegation.ActionSets)
	}
	if parent, err := model.ParseID(event.ParentGrantId); err == nil {
		record.ParentKey = parent.AppendKey(nil)
	} else if request, isElevation := entity.RequestIDKind.ParseID(event.RequestId); isElevation {
		root, _ := entity.EntitlementIDKind.ParseID(event.EntitlementId)
		record.ParentKey, record.RequestKey = root.AppendKey(nil), request.AppendKey(nil)
	}
	return record
}

func (s *State) revokeHolder(holder string) {
	for _, id := range s.idsByHolder[holder] {
		delete(s.records, id)
	}
	delete(s.idsByHolder, holder)
}

func (s *State) deleteGroup(group string) {
	s.revokeHolder(model.GetGroupKey(group))
	maps.DeleteFunc(s.conditions, func(_ string, c model.Condition) bool { return slices.Contains(c.RequiredGroups, group) })
	for _, rule := range s.denyRules {
		rule.ExceptGroups = slices.DeleteFunc(slices.Clone(rule.ExceptGroups), func(excepted string) bool { return excepted == group })
	}
}

// putActionSet gives an added action a sequence that is at least that of every earlier ID, and below that of every later one.
func (s *State) putActionSet(event auditlog.Event) {
	addedSequence := event.Write.GetPutActionSet().GetExpectedChangedIndex() // Only a baseline's event has the index 0.
	if event.Index > 0 {
		s.lastSequence = max(s.lastSequence, event.Index<<model.PositionBits-1)
		addedSequence = s.lastSequence
	}
	name := event.ActionSets[0]
	previous, next := s.actionSets[name], model.ActionSet{Name: name, Actions: event.Actions, ChangedIndex: policyIndex}
	for _, action := range next.Actions {
		sequence := addedSequence
		if position, wasIncluded := slices.BinarySearch(previous.Actions, action); wasIncluded {
			sequence = previous.AddedSequences[position]
		}
		next.AddedSequences = append(next.AddedSequences, sequence)
	}
	s.actionSets[name] = next
	for _, changed := range event.DenyRules {
		if rule := s.denyRules[changed]; rule != nil {
			rule.Actions = model.CanonicalizeActions(slices.Concat(rule.Actions, next.Actions))
		}
	}
}
