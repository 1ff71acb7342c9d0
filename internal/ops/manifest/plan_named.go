package manifest

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/entity"
)

func (p *planner) planNamedItem(item Item, records []Record) {
	if slices.ContainsFunc(records, func(record Record) bool { return record.isDormant }) {
		p.addWarning(item, `the role is dormant until "grantd person confirm"`)
		return
	}
	var change *Change
	var present proto.Message
	if len(records) > 0 {
		present = records[0].Spec
	}
	item, isUsable := p.resolvePrincipals(item, present)
	if !isUsable {
		p.revokeOutdatedEntitlement(item, records)
		return
	}
	condition, _ := present.(*pb.Condition)
	filter := deletedGroupFilter{p}
	if item.Kind == Role && present == nil && p.withholdCreation(item) || filter.withholdDisabledCondition(item, condition) ||
		present == nil && (creationTracker{p}).withholdRemovedObject(item) {
		return
	}
	if item.Kind == DenyRule {
		item.Spec = proto.Clone(item.Spec)
		filter.omitDeletedExceptions(item)
		p.keepActionsOfRemovedSets(item)
		p.markDeclaredEnd(item)
	}
	if present == nil {
		change = p.addCreation(item)
	} else {
		differences := p.compareNamedItem(item, records[0])
		entitlement, _ := present.(*pb.Entitlement)
		reportDepartedAuthor(p, item, entitlement)
		if len(differences) == 0 && p.findRecreatedGroup(entitlement) == "" && !revivesEntitlement(p, item, entitlement) {
			return
		}
		// An admin may have given that role to another user of the subject, with other scopes.
		if item.Kind == Role && p.withholdFromSubject(item, item.GetKey(), item.GetText("subject")) {
			return
		}
		change = p.addChange(Update, item, differences)
	}
	switch spec := proto.Clone(item.Spec).(type) {
	case *pb.Group:
		group, _ := present.(*pb.Group)
		p.planGroup(change, spec, group)
	case *pb.ActionSet:
		set, _ := present.(*pb.ActionSet)
		p.planActionSet(change, spec, set)
	case *pb.Condition:
		p.planCondition(change, spec, present != nil)
	case *pb.PutDenyRuleRequest:
		rule, _ := present.(*pb.PutDenyRuleRequest)
		p.planDenyRule(change, spec, rule)
	case *pb.Entitlement:
		entitlement, _ := present.(*pb.Entitlement)
		p.planEntitlement(change, spec, entitlement)
	case *pb.RoleBinding:
		binding, _ := present.(*pb.RoleBinding)
		p.planRole(change, spec, binding)
	}
}

func (p *planner) compareNamedItem(item Item, record Record) []Difference {
	declared, present := flattenSpec(item.Spec), flattenSpec(record.Spec)
	switch spec := item.Spec.(type) {
	case *pb.Entitlement:
		completed := proto.CloneOf(spec)
		completed.MaxTtl = cmp.Or(spec.MaxTtl, durationpb.New(entity.DefaultMaxTTL))
		completed.ApprovalTimeout = cmp.Or(spec.ApprovalTimeout, durationpb.New(entity.DefaultApprovalTimeout))
		declared = flattenSpec(completed)
	case *pb.PutDenyRuleRequest:
		// A stored rule also lists the actions of its sets.
		setActions := p.listSetActions(spec.ActionSets)
		declared["actions"], present["actions"] = omitValues(declared["actions"], setActions), omitValues(present["actions"], setActions)
		differences, _ := p.state.compareValidity(item, record)
		return append(listDifferences(present, declared, "ttl", "expires_at", "not_before"), differences...)
	}
	return listDifferences(present, declared)
}

// listSetActions returns the actions that sets have after the plan.
func (p *planner) listSetActions(sets []string) (actions []string) {
	for _, name := range sets {
		key := newNamedKey(ActionSet, name)
		if items, records := p.itemsByKey[key], p.state.recordsByKey[key]; len(items) > 0 {
			actions = append(actions, items[0].Spec.(*pb.ActionSet).Actions...)
		} else if len(records) > 0 {
			actions = append(actions, records[0].Spec.(*pb.ActionSet).Actions...)
		}
	}
	return actions
}

// planGroup takes nil for a group that does not exist.
func (p *planner) planGroup(change *Change, declared, present *pb.Group) {
	if present == nil {
		request := &pb.CreateGroupRequest{Group: declared.Name, Description: declared.Description, Admins: declared.Admins}
		if request.ReuseName = p.state.deletedKeys[change.Key]; request.ReuseName {
			p.planNameReuse(change, declared.Name)
		}
		p.addWrite(phaseGroups, change, &pb.Write{Operation: &pb.Write_CreateGroup{CreateGroup: request}})
		return
	}
	if len(declared.Admins.GetStoredGroups()) > 0 {
		p.errors.addError(
			change.Line,
			"%s: admins.stored_groups must be empty, because only a credential group can administer a group",
			change.Key,
		)
	}
	if declared.Description != present.Description {
		request := &pb.UpdateGroupRequest{Group: declared.Name, Description: declared.Description}
		p.addWrite(phaseGroups, change, &pb.Write{Operation: &pb.Write_UpdateGroup{UpdateGroup: request}})
	}
	listAdded := func(next, previous *pb.Principals) (requests []*pb.GroupAdminRequest) {
		for _, subject := range omitValues(next.GetSubjects(), previous.GetSubjects()) {
			requests = append(requests, &pb.GroupAdminRequest{Group: declared.Name, Subject: subject})
		}
		for _, group := range omitValues(next.GetGroups(), previous.GetGroups()) {
			requests = append(requests, &pb.GroupAdminRequest{Group: declared.Name, CredentialGroup: group})
		}
		return requests
	}
	for _, request := range listAdded(present.Admins, declared.Admins) {
		p.addWrite(phaseClear, change, &pb.Write{Operation: &pb.Write_RemoveGroupAdmin{RemoveGroupAdmin: request}})
	}
	for _, request := range listAdded(declared.Admins, present.Admins) {
		p.addWrite(phaseAuthorize, change, &pb.Write{Operation: &pb.Write_AddGroupAdmin{AddGroupAdmin: request}})
	}
}

// planNameReuse removes what still refers to a deleted group. The state machine refuses the name otherwise.
func (p *planner) planNameReuse(change *Change, name string) {
	change.Effect = "reuses the name of a deleted group, without its members and grants"
	for _, membership := range p.state.formerMembersByGroup[name] {
		p.addMemberRemoval(phaseClear, change, membership, "")
	}
	for _, key := range slices.Compact(slices.Sorted(slices.Values(p.state.entitlementKeysByGroup[name]))) {
		switch records := p.state.recordsByKey[key]; {
		case len(p.itemsByKey[key]) > 0 || p.Prune && p.isUndeclared(key):
		case p.Owner == "" && isOnlyRequester(name, records[0].Spec.(*pb.Entitlement)):
			// Terraform does not replace the entitlement with the group. Nobody can request it, and its access has ended with the group.
			p.planDeletions(records)
		default:
			p.errors.addError(change.Line, "%s was deleted, and %s still names it; update or revoke that first", change.Key, key)
		}
	}
}

func isOnlyRequester(group string, entitlement *pb.Entitlement) bool {
	return entity.CountPrincipals(entitlement.Requesters) == 1 && slices.Contains(entitlement.Requesters.GetStoredGroups(), group)
}

func listStoredGroups(entitlement *pb.Entitlement) []string {
	return slices.Concat(entitlement.GetRequesters().GetStoredGroups(), entitlement.GetApprovers().GetStoredGroups())
}

// findRecreatedGroup returns a deleted group that entitlement names and that the plan creates again, or "". entitlement may be nil.
func (p *planner) findRecreatedGroup(entitlement *pb.Entitlement) string {
	for _, group := range listStoredGroups(entitlement) {
		if key := newNamedKey(Group, group); p.state.deletedKeys[key] && len(p.itemsByKey[key]) > 0 {
			return group
		}
	}
	return ""
}

// planRole takes nil for a binding that does not exist. It removes a changed scope first, because AddRole never narrows one.
func (p *planner) planRole(change *Change, declared, present *pb.RoleBinding) {
	listMissing := func(scopes, others []*pb.RoleScope) []*pb.RoleScope {
		return slices.DeleteFunc(slices.Clone(scopes), func(scope *pb.RoleScope) bool {
			return slices.ContainsFunc(others, func(other *pb.RoleScope) bool { return proto.Equal(scope, other) })
		})
	}
	for index, scope := range declared.Scopes {
		if slices.ContainsFunc(declared.Scopes[:index], func(other *pb.RoleScope) bool { return other.Resource == scope.Resource }) {
			p.errors.addError(change.Line, "%s: the scope %q is repeated", change.Key, scope.Resource)
			return
		}
	}
	if present != nil && (len(present.Scopes) == 0 || len(declared.Scopes) == 0) {
		p.addWrite(phaseClear, change, &pb.Write{Operation: &pb.Write_RemoveRole{RemoveRole: newRoleRequest(present)}})
	} else if removed := listMissing(present.GetScopes(), declared.Scopes); len(removed) > 0 {
		request := newRoleRequest(present)
		for _, scope := range removed {
			request.Scopes = append(request.Scopes, scope.Resource)
		}
		p.addWrite(phaseClear, change, &pb.Write{Operation: &pb.Write_RemoveRole{RemoveRole: request}})
	}
	if len(declared.Scopes) == 0 {
		p.addWrite(phaseAuthorize, change, &pb.Write{Operation: &pb.Write_AddRole{AddRole: newRoleRequest(declared)}})
	}
	for _, scope := range listMissing(declared.Scopes, present.GetScopes()) {
		request := newRoleRequest(declared)
		request.Scopes, request.MaxTtl, request.NamePrefix = []string{scope.Resource}, scope.MaxTtl, scope.NamePrefix
		target := phaseAuthorize
		if scope.NamePrefix != "" {
			target = phaseReservePrefix
		}
		p.addWrite(target, change, &pb.Write{Operation: &pb.Write_AddRole{AddRole: request}})
	}
}

func newRoleRequest(binding *pb.RoleBinding) *pb.RoleRequest {
	return &pb.RoleRequest{Subject: binding.Subject, Group: binding.Group, Role: binding.Role}
}

func (p *planner) planNamedDeletion(change *Change, record Record) {
	switch spec := record.Spec.(type) {
	case *pb.Group:
		change.Effect = "ends all of its memberships and grants, whoever created them"
		// The group then gives no access, so its deletion can follow the additions that replace it.
		for _, foreign := range p.state.foreignMembersByGroup[spec.Name] {
			membership := foreign.Spec.(*pb.AddMemberRequest)
			p.addMemberRemoval(getRemovalPhase(membership), change, membership, "")
		}
		p.addWrite(phaseDelete, change, &pb.Write{Operation: &pb.Write_DeleteGroup{DeleteGroup: &pb.DeleteGroupRequest{Group: spec.Name}}})
	case *pb.ActionSet:
		// DeleteActionSet would retire the name for good.
		change.Effect = "removes its actions from every grant that names it"
		request := &pb.ActionSetRequest{Name: spec.Name, Actions: spec.Actions}
		target := phaseDelete
		if p.state.sharedSetKeys[change.Key] {
			target = phaseEmptySharedSet
		}
		p.addWrite(target, change, &pb.Write{Operation: &pb.Write_RemoveActions{RemoveActions: request}})
	case *pb.Condition:
		change.Effect = "the grants that name it allow nothing"
		request := &pb.DeleteConditionRequest{Name: spec.Name}
		p.addWrite(phaseRevoke, change, &pb.Write{Operation: &pb.Write_DeleteCondition{DeleteCondition: request}})
	case *pb.PutDenyRuleRequest:
		request := &pb.DeleteDenyRuleRequest{Name: spec.Name}
		p.addWrite(phaseUndeny, change, &pb.Write{Operation: &pb.Write_DeleteDenyRule{DeleteDenyRule: request}})
	case *pb.Entitlement:
		change.Effect = entitlementEffect
		p.addEntitlementRevocation(change, spec)
	case *pb.RoleBinding:
		if caller := p.state.Caller; spec.Role == "admin" && (spec.Subject == caller.Subject || slices.Contains(caller.Groups, spec.Group)) {
			p.errors.addError(0, "%s makes the caller an admin, so another admin must remove it", change.Key)
		}
		p.addWrite(phaseRemoveRole, change, &pb.Write{Operation: &pb.Write_RemoveRole{RemoveRole: newRoleRequest(spec)}})
	}
}
