package denyrules

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/metering"
	"polaris.example/grantd/internal/state/tables"
)

const (
	// MaxActionCount bounds the actions of one rule, including those of its action sets.
	MaxActionCount = 1024
	// MaxFollowerCount bounds the rules that name action sets, and so the work of a change to one set.
	MaxFollowerCount = 64
)

func checkActionCount(rule *pb.DenyRule) *apierror.Error {
	if len(rule.Actions) > MaxActionCount {
		return apierror.NewForField(apierror.LimitExceeded, "actions",
			"deny rule %s would have %d actions, and the limit is %d", model.Quote(rule.Name), len(rule.Actions), MaxActionCount)
	}
	return nil
}

// AddSetActions adds actions to each rule that names the action set, and returns the names of those that changed.
// No rule loses an action through a set, because a removal from a set is a revocation, which must not add access.
func AddSetActions(e *execution.Context, set string, actions []string) (names []string, refusal *apierror.Error) {
	var changed []*pb.DenyRule
	actions = model.CanonicalizeActions(actions)
	e.Meter.CountSteps(len(e.Summary.ListDenyRules()))
	for _, rule := range e.Summary.ListDenyRules() {
		if !entity.ContainsSorted(rule.ActionSets, set) || e.Summary.HasDenyRuleExpired(rule) {
			continue
		}
		next := tables.CopyDenyRule(rule)
		next.Actions = mergeActions(rule.Actions, actions)
		e.Meter.CountSteps(metering.StepsPerAction * len(actions))
		if refusal := checkActionCount(next); refusal != nil {
			return nil, refusal
		}
		if len(next.Actions) > len(rule.Actions) {
			changed, names = append(changed, next), append(names, rule.Name)
		}
	}
	for _, rule := range changed {
		e.DenyRules.PutDenyRule(rule)
	}
	return names, nil
}

// mergeActions returns the union of two sorted lists. That is present itself if it has all of added.
func mergeActions(present, added []string) []string {
	var merged []string
	remaining := present
	for _, action := range added {
		if position, isPresent := slices.BinarySearch(remaining, action); !isPresent {
			if merged == nil {
				merged = make([]string, 0, len(present)+len(added))
			}
			merged, remaining = append(append(merged, remaining[:position]...), action), remaining[position:]
		}
	}
	if merged == nil {
		return present
	}
	return append(merged, remaining...)
}
