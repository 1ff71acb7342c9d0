package validation

import (
	"cmp"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

const (
	// MaxSetActionCount bounds the work of a change to one set.
	MaxSetActionCount = 256
	// MaxActionSetCount bounds the sets of one grant or entitlement, and so the work of expanding them.
	MaxActionSetCount = 16
)

// ValidateActionSetName checks the name of an action set, or of an action in one.
func ValidateActionSetName(field, name string) *apierror.Error {
	return cmp.Or(model.ValidateText(field, name, model.MaxActionBytes), ValidateStoredName(field, name))
}

// ValidateActionsAndSets checks the fields "actions" and "action_sets", of which at least one must have an element.
func ValidateActionsAndSets(fieldPrefix string, actions, sets []string) (failure *apierror.Error) {
	if len(actions) > 0 || len(sets) == 0 {
		failure = model.ValidateActions(fieldPrefix+"actions", actions)
		if failure != nil || len(sets) == 0 {
			return failure
		}
	}
	if len(sets) > MaxActionSetCount || len(actions)+len(sets) > model.MaxActions {
		return apierror.NewForField(apierror.LimitExceeded, fieldPrefix+ActionSetsField,
			"has %d sets beside %d actions; the limits are %d sets and %d of both", len(sets), len(actions), MaxActionSetCount, model.MaxActions)
	}
	for _, name := range sets {
		failure = cmp.Or(failure, ValidateActionSetName(fieldPrefix+ActionSetsField, name))
	}
	return failure
}

// CheckExpandedActions refuses a result of ExpandActions that one grant cannot store.
func CheckExpandedActions(actions []string) *apierror.Error {
	switch {
	case len(actions) == 0:
		return apierror.NewForField(apierror.FailedPrecondition, "actions", "the action sets have no actions")
	case len(actions) > model.MaxActions:
		return apierror.NewForField(apierror.LimitExceeded, "actions",
			"the action sets expand to %d actions, and the limit is %d; list the actions that are needed", len(actions), model.MaxActions)
	}
	return nil
}
