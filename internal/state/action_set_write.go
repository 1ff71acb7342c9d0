package state

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/wire"
)

const expectedChangedIndexField = "expected_changed_index"

// actionSetOperation is what replacing and removing actions have in common.
type actionSetOperation struct{ *pb.ActionSetRequest }

func (o actionSetOperation) validate() *apierror.Error {
	failure := validateActionSetName("name", o.GetName())
	switch actions := o.GetActions(); {
	case failure != nil:
		return failure
	case len(actions) == 0:
		return apierror.NewInvalid("actions", "must contain at least one action")
	case len(actions) > maxSetActionCount:
		return apierror.NewForField(apierror.LimitExceeded, "actions", "has %d actions, and the limit is %d", len(actions), maxSetActionCount)
	}
	// A set lists its actions, so "*" is refused like any other asterisk.
	for position, action := range o.GetActions() {
		failure = cmp.Or(failure, validateActionSetName(fmt.Sprintf("actions[%d]", position), action))
	}
	return failure
}

// storeActionSet replaces a set. The change lists the removed actions, which a replay after a data loss removes again.
func storeActionSet(e *execution, name string, next *wire.StoredActionSet) {
	removed := omitActions(e.actionSets.getSet(name).Actions, next.Actions)
	next.ChangedIndex = e.summary.Index
	e.putValue(newActionSetKey(name), next)
	delete(e.actionSetsByName, name)
	e.index.PutActionSet(model.ActionSet{Name: name, Actions: next.Actions, ChangedIndex: next.ChangedIndex})
	e.change = &pb.Change{
		Kind: pb.Change_ACTION_SET_CHANGED, ActionSets: []string{name}, Actions: next.Actions, RemovedActions: removed, Cascades: true,
	}
}

func omitActions(actions, omitted []string) []string {
	omitted = sortDistinct(omitted)
	return slices.DeleteFunc(slices.Clone(actions), func(action string) bool { return containsSorted(omitted, action) })
}

// findPrecondition returns the name of a precondition that the request sets, or "".
func (o actionSetOperation) findPrecondition() string {
	switch {
	case o.GetCreateOnly():
		return "create_only"
	case o.GetExpectedChangedIndex() != 0:
		return expectedChangedIndexField
	default:
		return ""
	}
}

type putActionSetOperation struct{ actionSetOperation }

func (o putActionSetOperation) validateProposal() *apierror.Error {
	if o.CreateOnly && o.ExpectedChangedIndex != 0 {
		return apierror.NewInvalid(expectedChangedIndexField, "cannot be combined with create_only")
	}
	return nil
}

func (o putActionSetOperation) findFormat3Feature() string { return o.findPrecondition() }

func (o putActionSetOperation) checkPrecondition(current *wire.StoredActionSet) *apierror.Error {
	switch {
	case o.CreateOnly && current.ChangedIndex != 0:
		return apierror.NewForField(apierror.FailedPrecondition, "name", "action set %s already exists", model.Quote(o.Name))
	case o.ExpectedChangedIndex == 0, o.ExpectedChangedIndex == current.ChangedIndex:
		return nil
	case current.ChangedIndex == 0:
		return newMissingSetError("name", o.Name)
	default:
		return apierror.NewForField(apierror.FailedPrecondition, expectedChangedIndexField,
			"is %d, and action set %s was changed at index %d; read it again and repeat the change",
			o.ExpectedChangedIndex, model.Quote(o.Name), current.ChangedIndex)
	}
}

// execute needs an admin: a new action reaches every resource on which the set is granted.
func (o putActionSetOperation) execute(e *execution) *apierror.Error {
	if refusal := e.summary.Access.RequireRole(e.caller, access.RoleAdmin, "change an action set"); refusal != nil {
		return refusal
	}
	current := e.actionSets.getSet(o.Name)
	if current.Deleted {
		return apierror.NewForField(apierror.FailedPrecondition, "name",
			"action set %s was deleted, and a name is never used again", model.Quote(o.Name))
	}
	if refusal := o.checkPrecondition(current); refusal != nil && e.hasFormat3() {
		return refusal
	}
	storeActionSet(e, o.Name, &wire.StoredActionSet{Actions: sortDistinct(o.Actions)})
	return nil
}

type removeActionsOperation struct{ actionSetOperation }

func (o removeActionsOperation) validateProposal() *apierror.Error {
	if field := o.findPrecondition(); field != "" {
		return apierror.NewInvalid(field, "is valid only in PutActionSet, because a removal has no precondition")
	}
	return nil
}

func (o removeActionsOperation) execute(e *execution) *apierror.Error {
	refusal := e.summary.Access.RequireRole(e.caller, access.RoleAdmin, "change an action set")
	if refusal = cmp.Or(refusal, e.actionSets.checkNames("name", []string{o.Name})); refusal != nil {
		return refusal
	}
	storeActionSet(e, o.Name, &wire.StoredActionSet{Actions: omitActions(e.actionSets.getSet(o.Name).Actions, o.Actions)})
	if removed := e.change.RemovedActions; len(removed) > 0 {
		e.recordRemoval(describeMatch(&pb.Removal{}, "removed %s from action set %q", model.Quote(strings.Join(removed, ",")), o.Name))
	} else {
		e.recordRemoval(describeNoMatch("action set %q had none of these actions; actions are matched exactly", o.Name))
	}
	return nil
}

func (removeActionsOperation) describeRemoval(_ *removalReporter, result *pb.WriteResult) *pb.Removal {
	return result.GetRemoval()
}

type deleteActionSetOperation struct{ *pb.DeleteActionSetRequest }

func (o deleteActionSetOperation) validate() *apierror.Error {
	return validateActionSetName("name", o.GetName())
}

func (o deleteActionSetOperation) execute(e *execution) *apierror.Error {
	refusal := e.summary.Access.RequireRole(e.caller, access.RoleAdmin, "delete an action set")
	if refusal = cmp.Or(refusal, e.actionSets.checkNames("name", []string{o.Name})); refusal == nil {
		storeActionSet(e, o.Name, &wire.StoredActionSet{Deleted: true})
	}
	return refusal
}

func (o deleteActionSetOperation) describeRemoval(*removalReporter, *pb.WriteResult) *pb.Removal {
	return describeMatch(&pb.Removal{}, "deleted action set %q; no grant allows through it any more", o.Name)
}
