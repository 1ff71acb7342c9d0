package tables

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/wire"
)

// delegationsMigratedKey exists once a leader has searched the audit log for the action sets of the delegations from before format 4.
var delegationsMigratedKey = []byte{keyspace.PrefixMetadata, 'A'}

// GetFormat4Index returns the index of the entry that raised the format to 4 or beyond, or 0 if the cluster began in such a format.
func (s *Summary) GetFormat4Index() uint64 { return s.format4Index }

// MayLackActionSets reports whether g is a delegation that may have named action sets without storing them.
func (t GrantTable) MayLackActionSets(g entity.Grant) bool {
	return g.ID.GetIndex() < t.view.Summary.format4Index && len(g.ParentKey) > 0 && len(g.RequestKey) == 0 &&
		len(g.RequestedActionSets) == 0 && len(g.Actions) > 0 && !slices.Contains(g.Actions, model.AllActions)
}

// IsDelegationMigrationDue reports whether the cluster may have delegations for which MayLackActionSets is true, and has not examined them.
func (t GrantTable) IsDelegationMigrationDue() bool {
	hasActionSet := false
	t.view.ActionSets.ScanSets("", func(model.ActionSet, *wire.StoredActionSet) bool {
		hasActionSet = true
		return false
	})
	return hasActionSet && t.view.Summary.format4Index != 0 && !t.view.getValue(delegationsMigratedKey, &pb.MigrateDelegationsRequest{})
}

// FinishDelegationMigration makes IsDelegationMigrationDue false.
func FinishDelegationMigration(t *Transaction) {
	t.putValue(delegationsMigratedKey, &pb.MigrateDelegationsRequest{Last: true})
}

// LimitDelegation stores the requested actions and action sets that the caller has set in target, and applies them to its descendants.
func LimitDelegation(t *Transaction, target entity.Grant) {
	t.putValue(newGrantKey(target.ID), target.StoredGrant)
	limit := model.ActionLimit{
		ID: target.ID, Index: t.Summary.Index, RequestedActions: target.RequestedActions, RequestedActionSets: target.RequestedActionSets,
	}
	parentIDs := []model.ID{target.ID}
	for depth := target.DelegationDepth; depth > 0 && len(parentIDs) > 0; depth-- {
		var listings []keyspace.Listing
		for _, id := range parentIDs {
			listings = append(listings, keyspace.NewListing(keyspace.ListingByParent, id.String()))
		}
		parentIDs = t.ListUnexpiredIDs(listings...)
		limit.DescendantIDs = append(limit.DescendantIDs, parentIDs...)
	}
	t.index.LimitActions(limit)
}
