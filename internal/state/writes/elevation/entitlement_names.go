package elevation

import (
	"cmp"
	"slices"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
)

// checkAddedNames refuses a group that is given as a subject, and an action set that is given as an action.
// It accepts the names that previous has, so that an update can always narrow an entitlement.
func checkAddedNames(e *execution.Context, updated, previous entity.Entitlement) (refusal *apierror.Error) {
	listAdded := func(names, previousNames []string) []string {
		return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return entity.ContainsSorted(previousNames, name) })
	}
	for _, subject := range listAdded(updated.GetRequesters().GetSubjects(), previous.GetRequesters().GetSubjects()) {
		refusal = cmp.Or(refusal, e.CheckSubjectIsNoGroup("entitlement.requesters.subjects", subject, "a stored group"))
	}
	for _, subject := range listAdded(updated.GetApprovers().GetSubjects(), previous.GetApprovers().GetSubjects()) {
		refusal = cmp.Or(refusal, e.CheckSubjectIsNoGroup("entitlement.approvers.subjects", subject, "a stored group"))
	}
	listActions := func(source entity.Entitlement) []string {
		actions := slices.Clone(source.GetActions())
		for _, part := range source.GetAdditionalResources() {
			actions = append(actions, part.Actions...)
		}
		return entity.SortDistinct(actions)
	}
	return cmp.Or(refusal, e.CheckActionsAreNoSets("entitlement.actions", listAdded(listActions(updated), listActions(previous))))
}
