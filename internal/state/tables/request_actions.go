package tables

import (
	"slices"

	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/migration"
)

// ListRemainingActions returns the actions of the pending request q that neither it nor the grant that it extends has lost through a set.
func (t RequestTable) ListRemainingActions(q entity.Request, source entity.Entitlement) []string {
	if !t.view.HasRule(migration.ApprovalsDropLostActions) || len(source.ActionSets) == 0 {
		return q.Actions
	}
	originID := q.ID
	if extended, isExtension := t.FindExtendedRequest(q); isExtension {
		originID = extended.ParseGrantID()
	}
	return slices.DeleteFunc(slices.Clone(q.Actions), func(action string) bool {
		return !entity.HasAction(source.Actions, action) && !t.view.ActionSets.HasActionSince(source.ActionSets, action, originID)
	})
}
