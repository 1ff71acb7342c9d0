package queries

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/index"
	"polaris.example/grantd/internal/state/tables"
)

// listFollowedSets returns the action sets of g, of its ancestors, and of the entitlement of an elevation.
func listFollowedSets(view *tables.Snapshot, g entity.Grant) (sets []string) {
	for exists := true; exists; g, exists = view.Grants.FindStoredRecord(entity.ParseOptionalID(g.ParentKey)) {
		sets = slices.Concat(sets, g.ActionSets, g.RequestedActionSets)
		if len(g.ParentKey) == 0 {
			break
		}
	}
	return sets
}

// hasActionThroughSet reports whether g is a delegation or an elevation that follows set, and still has one of its actions.
func hasActionThroughSet(r *Reader, snapshot *index.Snapshot, g entity.Grant, set string) bool {
	isFromSet := func(action string) bool {
		return entity.ContainsSorted(r.view.ActionSets.GetSet(set).Actions, action) && snapshot.HasAction(g.ID, action)
	}
	return len(g.ParentKey) > 0 && slices.ContainsFunc(g.Actions, isFromSet) && slices.Contains(listFollowedSets(r.view, g), set)
}

// markLostActions sets the LostActions of listed, which describes g.
func (r *Reader) markLostActions(g entity.Grant, listed *pb.Grant) {
	for remaining := g.Actions; len(g.ParentKey) > 0; {
		lostIndex := r.view.Graph.FindLostAction(g.ID, remaining, r.summary.GetHorizon())
		if lostIndex < 0 {
			return
		}
		listed.LostActions, remaining = append(listed.LostActions, remaining[lostIndex]), remaining[lostIndex+1:]
		r.changedIndex = r.summary.Index
	}
}
