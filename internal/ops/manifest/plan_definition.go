package manifest

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

// This file plans the action sets, conditions and deny rules, and says in which direction each put changes access.

func (p *planner) addDefinition(target phase, planned plannedWrite) {
	p.writesByPhase[target] = append(p.writesByPhase[target], planned)
}

// planActionSet takes nil for a set that does not exist or is empty.
func (p *planner) planActionSet(change *Change, declared, present *pb.ActionSet) {
	if p.state.deletedKeys[change.Key] {
		p.errors.addError(change.Line, "%s was deleted, and the name of an action set is never used again; choose another name", change.Key)
	}
	request := &pb.ActionSetRequest{Name: declared.Name, Actions: declared.Actions}
	planned := plannedWrite{change: change, write: &pb.Write{Operation: &pb.Write_PutActionSet{PutActionSet: request}}, direction: narrowing}
	if p.state.emptiedKeys[change.Key] {
		change.Effect = "gives its actions to the earlier grants that still name it"
	} else if present == nil {
		request.CreateOnly = p.Owner == ""
		p.addDefinition(phaseDefine, planned)
		return
	}
	if removed := omitValues(present.GetActions(), declared.Actions); len(removed) > 0 {
		removal := &pb.ActionSetRequest{Name: declared.Name, Actions: removed}
		planned.narrowingPart = &pb.Write{Operation: &pb.Write_RemoveActions{RemoveActions: removal}}
	}
	if len(omitValues(declared.Actions, present.GetActions())) > 0 {
		if planned.direction = widening; p.isNamedByDenyRule(declared.Name) {
			planned.direction = mixed
		}
	}
	p.addDefinition(phaseRedefine, planned)
}

// isNamedByDenyRule covers the present rules and the declared ones.
func (p *planner) isNamedByDenyRule(set string) bool {
	if p.deniedSets == nil {
		p.deniedSets = map[string]bool{}
		addRule := func(item Item) {
			rule, _ := item.Spec.(*pb.PutDenyRuleRequest)
			for _, name := range rule.GetActionSets() {
				p.deniedSets[name] = true
			}
		}
		for _, items := range p.itemsByKey {
			addRule(items[0])
		}
		for _, records := range p.state.recordsByKey {
			addRule(records[0].Item)
		}
	}
	return p.deniedSets[set]
}

func (p *planner) planCondition(change *Change, declared *pb.Condition, exists bool) {
	request := &pb.PutConditionRequest{Name: declared.Name, Expression: declared.Expression, RequiredGroups: declared.RequiredGroups}
	planned := plannedWrite{change: change, write: &pb.Write{Operation: &pb.Write_PutCondition{PutCondition: request}}}
	if !exists {
		planned.direction = widening // Putting a deleted condition again restores the grants that name it.
		if p.state.ownersByKey[change.Key] != "" {
			change.Effect = "restores the earlier grants that still name it"
		}
	}
	p.addDefinition(phaseRedefine, planned)
}

// planDenyRule takes nil for a rule that does not exist.
func (p *planner) planDenyRule(change *Change, declared, present *pb.PutDenyRuleRequest) {
	declared.CreateOnly = present == nil && p.Owner == ""
	planned := plannedWrite{change: change, write: &pb.Write{Operation: &pb.Write_PutDenyRule{PutDenyRule: declared}}}
	planned.direction = p.classifyDenyRule(declared, present)
	isMissing := func(key string) bool { return len(p.state.recordsByKey[key]) == 0 }
	switch {
	case present == nil && len(declared.ActionSets) == 0:
		p.addDefinition(phaseDeny, planned)
	case present != nil && planned.direction == narrowing && len(change.Differences) == 1 && change.Differences[0].Field == "expires_at" &&
		!slices.ContainsFunc(listReferencedKeys(change.item), isMissing) &&
		len(omitValues(p.state.listPresentActions(declared.ActionSets), p.listSetActions(declared.ActionSets))) == 0:
		p.addDefinition(phaseExtendDeny, planned)
	default:
		p.addDefinition(phaseRedeny, planned)
	}
}

// listDeniedActions returns the actions of the stored deny rule with the key of item, if there is one.
func (s *State) listDeniedActions(item Item) []string {
	if records := s.recordsByKey[item.GetKey()]; item.Kind == DenyRule && len(records) > 0 {
		return records[0].Spec.(*pb.PutDenyRuleRequest).Actions
	}
	return nil
}

// keepActionsOfRemovedSets lets a stored rule be renewed after somebody else has emptied or deleted one of its sets. It changes rule.Spec.
func (p *planner) keepActionsOfRemovedSets(rule Item) {
	spec, deniedActions := rule.Spec.(*pb.PutDenyRuleRequest), p.state.listDeniedActions(rule)
	spec.ActionSets = slices.DeleteFunc(spec.ActionSets, func(name string) bool {
		key := newNamedKey(ActionSet, name)
		isRemoved := p.state.emptiedKeys[key] || p.state.deletedKeys[key]
		if p.Owner == "" || len(deniedActions) == 0 || len(p.itemsByKey[key]) > 0 || !isRemoved {
			return false
		}
		spec.Actions = append(spec.Actions, omitValues(deniedActions, spec.Actions)...)
		p.Withheld = append(p.Withheld, formatOmission(rule, "a change of the actions of "+rule.GetKey(),
			key+" was removed; name another set, or list the actions"))
		return p.state.deletedKeys[key]
	})
}

func (s *State) listPresentActions(sets []string) (actions []string) {
	for _, name := range sets {
		for _, record := range s.recordsByKey[newNamedKey(ActionSet, name)] {
			actions = append(actions, record.Spec.(*pb.ActionSet).Actions...)
		}
	}
	return actions
}

// classifyDenyRule assumes that a narrowing put follows the removals from action sets, and precedes the additions to them.
func (p *planner) classifyDenyRule(declared, present *pb.PutDenyRuleRequest) direction {
	earlyActions := slices.Clone(declared.Actions)
	for _, name := range declared.ActionSets {
		key, actions := newNamedKey(ActionSet, name), p.listSetActions([]string{name})
		if len(p.state.recordsByKey[key]) > 0 || p.state.emptiedKeys[key] {
			actions = omitValues(actions, omitValues(actions, p.state.listPresentActions([]string{name})))
		}
		if len(actions) == 0 {
			return mixed
		}
		earlyActions = append(earlyActions, actions...)
	}
	if present == nil {
		return narrowing
	}
	isSubset := func(inner, outer []string) bool { return len(omitValues(inner, outer)) == 0 }
	coversScope := func(outer, inner *pb.PutDenyRuleRequest) bool {
		return model.NewPattern(outer.Resource).Covers(model.NewPattern(inner.Resource)) && isSubset(outer.ExceptGroups, inner.ExceptGroups)
	}
	next, previous := p.state.resolveValidity(Item{Spec: declared}), p.state.resolveValidity(Item{Spec: present})
	switch {
	case coversScope(declared, present) && isSubset(present.Actions, earlyActions) &&
		!next.start.After(previous.start) && !next.end.Before(previous.end):
		return narrowing
	case coversScope(present, declared) && !next.start.Before(previous.start) &&
		isSubset(slices.Concat(declared.Actions, p.listSetActions(declared.ActionSets)), present.Actions):
		return widening
	default:
		return mixed
	}
}
