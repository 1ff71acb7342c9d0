package actionsets

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/removals"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/state/validation"
	"polaris.example/grantd/internal/state/writes/denyrules"
	"polaris.example/grantd/internal/wire"
)

const expectedChangedIndexField = "expected_changed_index"

// actionSetOperation is what replacing and removing actions have in common.
type actionSetOperation struct{ *pb.ActionSetRequest }

func (o actionSetOperation) ValidateRequest() *apierror.Error {
	failure := validation.ValidateActionSetName("name", o.GetName())
	switch actions := o.GetActions(); {
	case failure != nil:
		return failure
	case len(actions) == 0:
		return apierror.NewInvalid("actions", "must contain at least one action")
	case len(actions) > validation.MaxSetActionCount:
		return apierror.NewForField(apierror.LimitExceeded, "actions",
			"has %d actions, and the limit is %d", len(actions), validation.MaxSetActionCount)
	}
	// A set lists its actions, so "*" is refused like any other asterisk.
	for position, action := range o.GetActions() {
		failure = cmp.Or(failure, validation.ValidateActionSetName(fmt.Sprintf("actions[%d]", position), action))
	}
	return failure
}

// storeActionSet replaces a set. The change lists the removed actions, which a replay after a data loss removes again.
func storeActionSet(e *execution.Context, name string, next *wire.StoredActionSet) {
	previous := e.ActionSets.GetSet(name)
	removed := omitActions(previous.Actions, next.Actions)
	if e.HasRule(migration.RemovedActionsStayRemoved) {
		next.AddedSequences = listAddedSequences(previous, next.Actions, e.NewGrantID().GetSequence())
	}
	next.BelongsToTenant = previous.BelongsToTenant || e.Summary.Access.TenantNames.Contains(name)
	e.ActionSets.PutActionSet(name, next)
	e.Change = &pb.Change{
		Kind: pb.Change_ACTION_SET_CHANGED, ActionSets: []string{name}, Actions: next.Actions, RemovedActions: removed, Cascades: true,
	}
}

// listAddedSequences returns sequence for each of actions that previous lacks, and keeps the others'.
func listAddedSequences(previous *wire.StoredActionSet, actions []string, sequence uint64) []uint64 {
	sequences := make([]uint64, len(actions))
	for index, action := range actions {
		if previousIndex, wasIncluded := slices.BinarySearch(previous.Actions, action); !wasIncluded {
			sequences[index] = sequence
		} else if len(previous.AddedSequences) > 0 {
			sequences[index] = previous.AddedSequences[previousIndex]
		}
	}
	return sequences
}

func omitActions(actions, omitted []string) []string {
	omitted = entity.SortDistinct(omitted)
	return slices.DeleteFunc(slices.Clone(actions), func(action string) bool { return entity.ContainsSorted(omitted, action) })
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

// NewPutActionSet returns the operation of Write.PutActionSet.
func NewPutActionSet(request *pb.ActionSetRequest) execution.Operation {
	return putActionSetOperation{actionSetOperation{request}}
}

func (o putActionSetOperation) ValidateProposal() *apierror.Error {
	if o.CreateOnly && o.ExpectedChangedIndex != 0 {
		return apierror.NewInvalid(expectedChangedIndexField, "cannot be combined with create_only")
	}
	return nil
}

func (o putActionSetOperation) FindFormat3Feature() string { return o.findPrecondition() }

func (o putActionSetOperation) checkPrecondition(current *wire.StoredActionSet) *apierror.Error {
	switch {
	case o.CreateOnly && current.ChangedIndex != 0:
		return apierror.NewForField(apierror.FailedPrecondition, "name", "action set %s already exists", model.Quote(o.Name))
	case o.ExpectedChangedIndex == 0, o.ExpectedChangedIndex == current.ChangedIndex:
		return nil
	case current.ChangedIndex == 0:
		return tables.NewMissingSetError("name", o.Name)
	default:
		return apierror.NewForField(apierror.FailedPrecondition, expectedChangedIndexField,
			"is %d, and action set %s was changed at index %d; read it again and repeat the change",
			o.ExpectedChangedIndex, model.Quote(o.Name), current.ChangedIndex)
	}
}

// ExecuteWrite needs an admin or the owner of the name prefix: a new action reaches every resource on which the set is granted.
func (o putActionSetOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	if refusal := e.AuthorizeForName(access.ChangeActionSet, o.Name); refusal != nil {
		return refusal
	}
	current := e.ActionSets.GetSet(o.Name)
	if current.Deleted {
		return apierror.NewForField(apierror.FailedPrecondition, "name",
			"action set %s was deleted, and a name is never used again", model.Quote(o.Name))
	}
	if refusal := o.checkPrecondition(current); refusal != nil && e.HasRule(migration.ActionSetsHavePreconditions) {
		return refusal
	}
	if current.ChangedIndex == 0 { // No deny rule names a new set, so no refusal follows the count.
		if refusal := e.Policy.CountTenantName(e.Caller, access.ChangeActionSet, o.Name); refusal != nil {
			return refusal
		}
	}
	changedRules, refusal := denyrules.AddSetActions(e, o.Name, o.Actions)
	if refusal != nil {
		return refusal
	}
	storeActionSet(e, o.Name, &wire.StoredActionSet{Actions: entity.SortDistinct(o.Actions)})
	e.Change.DenyRules = changedRules
	return nil
}

type removeActionsOperation struct{ actionSetOperation }

// NewRemoveActions returns the operation of Write.RemoveActions.
func NewRemoveActions(request *pb.ActionSetRequest) execution.Operation {
	return removeActionsOperation{actionSetOperation{request}}
}

func (o removeActionsOperation) ValidateProposal() *apierror.Error {
	if field := o.findPrecondition(); field != "" {
		return apierror.NewInvalid(field, "is valid only in PutActionSet, because a removal has no precondition")
	}
	return nil
}

func (o removeActionsOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	refusal := e.AuthorizeForName(access.ChangeActionSet, o.Name)
	if refusal = cmp.Or(refusal, e.ActionSets.CheckNames("name", []string{o.Name})); refusal != nil {
		return refusal
	}
	storeActionSet(e, o.Name, &wire.StoredActionSet{Actions: omitActions(e.ActionSets.GetSet(o.Name).Actions, o.Actions)})
	if removed := e.Change.RemovedActions; len(removed) > 0 {
		e.RecordRemoval(removals.DescribeMatch(&pb.Removal{}, "removed %s from action set %q", model.Quote(strings.Join(removed, ",")), o.Name))
	} else {
		e.RecordRemoval(removals.DescribeNoMatch("action set %q had none of these actions; actions are matched exactly", o.Name))
	}
	return nil
}

func (removeActionsOperation) DescribeRemoval(_ *removals.Reporter, result *pb.WriteResult) *pb.Removal {
	return result.GetRemoval()
}

type deleteActionSetOperation struct{ *pb.DeleteActionSetRequest }

// NewDeleteActionSet returns the operation of Write.DeleteActionSet.
func NewDeleteActionSet(request *pb.DeleteActionSetRequest) execution.Operation {
	return deleteActionSetOperation{request}
}

func (o deleteActionSetOperation) ValidateRequest() *apierror.Error {
	return validation.ValidateActionSetName("name", o.GetName())
}

func (o deleteActionSetOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	refusal := e.AuthorizeForName(access.DeleteActionSet, o.Name)
	refusal = cmp.Or(refusal, e.ActionSets.CheckNames("name", []string{o.Name}))
	if refusal == nil {
		storeActionSet(e, o.Name, &wire.StoredActionSet{Deleted: true})
	}
	return refusal
}

func (o deleteActionSetOperation) DescribeRemoval(*removals.Reporter, *pb.WriteResult) *pb.Removal {
	return removals.DescribeMatch(&pb.Removal{}, "deleted action set %q; no grant allows through it any more", o.Name)
}
