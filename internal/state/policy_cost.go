package state

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/metering"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/state/writes/denyrules"
)

const (
	// versionStepCount is about the work of a new version of a deny rule or a condition, without its actions.
	versionStepCount = 100
	// largestVersionStepCount is that of a deny rule with the most actions.
	largestVersionStepCount = versionStepCount + denyrules.MaxActionCount*metering.StepsPerAction
)

// estimatePolicySteps predicts the work of searching the deny rules and conditions for write, and of the versions that it adds to them.
func estimatePolicySteps(s *tables.Summary, write *pb.Write) int {
	if removal := write.GetDeprovision(); removal != nil && removal.Kind != pb.DirectoryEntry_GROUP {
		return 0
	}
	// Only the store has the name of a provisioned group, so it can be any.
	losesGroup := func(sortedGroups []string) bool {
		return write.GetDeprovision() != nil && len(sortedGroups) > 0 ||
			write.GetDeleteGroup() != nil && entity.ContainsSorted(sortedGroups, write.GetDeleteGroup().Group)
	}
	stepCount := len(s.ListDenyRules())
	for _, rule := range s.ListDenyRules() {
		if set := write.GetPutActionSet(); set != nil && slices.Contains(rule.ActionSets, set.Name) {
			// The writes that are not applied yet can have filled the rule.
			stepCount += largestVersionStepCount
		} else if losesGroup(rule.ExceptGroups) {
			stepCount += versionStepCount + len(rule.Actions)*metering.StepsPerAction
		}
	}
	for _, condition := range s.ListConditions() {
		if losesGroup(condition.RequiredGroups) {
			stepCount += versionStepCount
		}
	}
	return stepCount
}
