package actionsets

import (
	"cmp"
	"fmt"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/state/validation"
)

type migrateDelegationsOperation struct{ *pb.MigrateDelegationsRequest }

// NewMigrateDelegations returns the operation of Write.MigrateDelegations.
func NewMigrateDelegations(request *pb.MigrateDelegationsRequest) execution.Operation {
	return migrateDelegationsOperation{request}
}

func (o migrateDelegationsOperation) ValidateRequest() (failure *apierror.Error) {
	if count := len(o.GetDelegations()) + len(o.GetUnverifiedGrantIds()); count > model.MaxMigratedDelegations {
		return apierror.NewForField(apierror.LimitExceeded, "delegations",
			"has %d elements together with unverified_grant_ids, and the limit is %d", count, model.MaxMigratedDelegations)
	}
	for position, delegation := range o.GetDelegations() {
		prefix := fmt.Sprintf("delegations[%d].", position)
		_, invalidID := validation.ParseGrantID(prefix+validation.GrantIDField, delegation.GetGrantId())
		failure = cmp.Or(failure, invalidID, validation.ValidateActionsAndSets(prefix, delegation.GetActions(), delegation.GetActionSets()))
		if len(delegation.GetActionSets()) == 0 {
			failure = cmp.Or(failure, apierror.NewInvalid(prefix+validation.ActionSetsField, "must contain at least one action set"))
		}
	}
	for position, id := range o.GetUnverifiedGrantIds() {
		_, invalidID := validation.ParseGrantID(fmt.Sprintf("unverified_grant_ids[%d]", position), id)
		failure = cmp.Or(failure, invalidID)
	}
	return failure
}

// ExecuteWrite skips a grant that no longer exists or already has its sets, so a new leader can repeat the migration.
// The change lists the actions that the delegations lose at once, which ends their sessions.
func (o migrateDelegationsOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	if refusal := e.Authorize(access.MigrateDelegations, access.Cluster); refusal != nil {
		return refusal
	}
	for position, delegation := range o.Delegations {
		if refusal := checkSetsExisted(e, fmt.Sprintf("delegations[%d].action_sets", position), delegation.ActionSets); refusal != nil {
			return refusal
		}
	}
	var lostActions, sets []string
	for _, delegation := range o.Delegations {
		if lost := migrateDelegation(e, delegation); len(lost) > 0 {
			lostActions, sets = append(lostActions, lost...), append(sets, delegation.ActionSets...)
		}
	}
	if len(lostActions) > 0 {
		e.Change = &pb.Change{
			Kind: pb.Change_ACTION_SET_CHANGED, Cascades: true,
			ActionSets: entity.SortDistinct(sets), RemovedActions: entity.SortDistinct(lostActions),
		}
	}
	e.IsSecurityEvent = o.Last || len(o.UnverifiedGrantIds) > 0
	if o.Last {
		tables.FinishDelegationMigration(e.Transaction)
	}
	return nil
}

// checkSetsExisted accepts a deleted set, because a delegation must lose the actions of that too.
func checkSetsExisted(e *execution.Context, field string, names []string) *apierror.Error {
	for _, name := range names {
		if e.ActionSets.GetSet(name).ChangedIndex == 0 {
			return tables.NewMissingSetError(field, name)
		}
	}
	return nil
}

func migrateDelegation(e *execution.Context, delegation *pb.MigrateDelegationsRequest_Delegation) (lostActions []string) {
	id, _ := model.ParseID(delegation.GrantId)
	target, exists := e.Grants.FindGrant(id)
	if !exists || !e.Grants.MayLackActionSets(target) {
		return nil
	}
	target.RequestedActions, target.RequestedActionSets = entity.SortDistinct(delegation.Actions), entity.SortDistinct(delegation.ActionSets)
	tables.LimitDelegation(e.Transaction, target)
	for _, action := range target.Actions {
		if !entity.ContainsSorted(target.RequestedActions, action) && !e.ActionSets.HasActionSince(target.RequestedActionSets, action, id) {
			lostActions = append(lostActions, action)
		}
	}
	return lostActions
}
