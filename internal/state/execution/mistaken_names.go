package execution

import (
	"slices"
	"strings"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/migration"
)

// CheckSubjectIsNoGroup refuses a subject such as "group:eng" or "team:eng#member", which is how other
// products name a group, if the group "eng" exists. groupField is the field of the request that takes a group.
func (e *Context) CheckSubjectIsNoGroup(field, subject, groupField string) *apierror.Error {
	kind, qualifiedName, _ := strings.Cut(subject, ":")
	name, _, hasRelation := strings.Cut(qualifiedName, "#")
	if !hasRelation && !strings.EqualFold(kind, "group") || !e.HasRule(migration.MistakenNamesAreRefused) {
		return nil
	}
	for _, candidate := range slices.Compact([]string{qualifiedName, name, kind + ":" + name}) {
		if group := e.Groups.GetGroup(candidate); group.CreatedIndex != 0 && group.DeletedIndex == 0 {
			return apierror.NewForField(apierror.FailedPrecondition, field,
				"%s would name one subject, and not the members of the group %s; give that name as %s instead",
				model.Quote(subject), model.Quote(candidate), groupField)
		}
	}
	return nil
}

// CheckActionsAreNoSets refuses an action that is the name of an action set, unless that set has an action of its own name.
func (e *Context) CheckActionsAreNoSets(field string, actions []string) *apierror.Error {
	if !e.HasRule(migration.MistakenNamesAreRefused) {
		return nil
	}
	for _, action := range actions {
		if e.AtomicPass != TrialPass && !e.Graph.MayBeActionSet(action, e.Summary.GetHorizon()) {
			continue
		}
		if set := e.ActionSets.GetSet(action); set.ChangedIndex != 0 && !set.Deleted && !entity.ContainsSorted(set.Actions, action) {
			return apierror.NewForField(apierror.FailedPrecondition, field,
				"%s is an action set, and as an action it would allow none of the set's actions; give it in action_sets (--action-set) instead",
				model.Quote(action))
		}
	}
	return nil
}
