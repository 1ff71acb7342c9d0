package manifest

import (
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
)

// deletedGroupFilter keeps a group that another owner or SCIM has deleted from blocking the other changes of a file.
type deletedGroupFilter struct{ *planner }

// isDeletedGroup reports whether the group name was deleted, and the file does not create it again.
func (p deletedGroupFilter) isDeletedGroup(name string) bool {
	key := newNamedKey(Group, name)
	return p.Owner != "" && p.state.deletedKeys[key] && len(p.itemsByKey[key]) == 0 && len(p.state.recordsByKey[key]) == 0
}

func formatDeletedGroupCause(name string) string {
	return newNamedKey(Group, name) + " was deleted; remove it from the file, or create it again"
}

// withholdForDeletedGroup reports the omission of item if it names a deleted group.
func (p deletedGroupFilter) withholdForDeletedGroup(item Item) (isWithheld bool) {
	groups := listNamedGroups(item)
	index := slices.IndexFunc(groups, p.isDeletedGroup)
	if index >= 0 {
		p.Withheld = append(p.Withheld, formatOmission(item, item.GetKey(), formatDeletedGroupCause(groups[index])))
	}
	return index >= 0
}

// withholdDisabledCondition omits item only if present requires a deleted group too, and thus never holds. present may be nil.
func (p deletedGroupFilter) withholdDisabledCondition(item Item, present *pb.Condition) (isWithheld bool) {
	isDeleted := func(group string) bool { return strings.HasSuffix(group, deletedGroupSuffix) }
	return slices.ContainsFunc(present.GetRequiredGroups(), isDeleted) && p.withholdForDeletedGroup(item)
}

// omitDeletedExceptions removes the deleted groups from the exceptions of rule, so that the rule can be renewed. It changes rule.Spec.
func (p deletedGroupFilter) omitDeletedExceptions(rule Item) {
	spec := rule.Spec.(*pb.PutDenyRuleRequest)
	spec.ExceptGroups = p.omitDeletedGroups(rule, "an exception", spec.ExceptGroups)
}

// omitDeletedGroups removes the deleted groups from groups, and reports each as a part of item.
func (p deletedGroupFilter) omitDeletedGroups(item Item, part string, groups []string) []string {
	return slices.DeleteFunc(groups, func(name string) bool {
		isDeleted := p.isDeletedGroup(name)
		if isDeleted {
			p.Withheld = append(p.Withheld, formatOmission(item, part+" of "+item.GetKey(), formatDeletedGroupCause(name)))
		}
		return isDeleted
	})
}
