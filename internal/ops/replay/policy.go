package replay

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/condition"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/writes/conditions"
)

// trackDenyRule keeps in h.revocations the last lost version of each deny rule, with an absolute end.
// A lost deletion is not repeated, because it adds access. It reports whether event concerns a deny rule.
func (h *lostHistory) trackDenyRule(event *pb.AuditEvent) bool {
	put := event.GetWrite().GetPutDenyRule()
	name := cmp.Or(put.GetName(), event.GetWrite().GetDeleteDenyRule().GetName())
	if name == "" {
		for _, extended := range event.GetChange().GetDenyRules() {
			h.addedActionsByRule[extended] = model.CanonicalizeActions(append(h.addedActionsByRule[extended], event.Change.Actions...))
		}
		return false
	}
	delete(h.addedActionsByRule, name)
	delete(h.rulePositions, name)
	h.revocations = slices.DeleteFunc(h.revocations, func(write *pb.Write) bool { return write.GetPutDenyRule().GetName() == name })
	if put != nil {
		write := newRepetition(event)
		request := write.GetPutDenyRule()
		request.Ttl, request.ExpiresAt, request.CreateOnly = nil, event.GetChange().GetExpiresAt(), false
		request.Actions = event.GetChange().GetActions() // The restored action sets may lack some.
		h.revocations, h.rulePositions[name] = append(h.revocations, write), h.position
	}
	return true
}

// isSupersededRule reports whether an earlier run has repeated a later put of the deny rule name than the export has.
func (h *lostHistory) isSupersededRule(name string, repeatedPositions map[uint64]uint64) bool {
	position, isPut := h.rulePositions[name]
	return isPut && position < repeatedPositions[hashRuleName(name)]
}

// repeatRuleActions gives each rule the actions that it gained through lost changes of action sets. Those changes are not repeated.
func (r *replay) repeatRuleActions(ctx context.Context) error {
	if !hasFormat(r.status, migration.Format5) {
		return nil // The cluster has no rule, and the put of each lost one is a failure.
	}
	for _, name := range slices.Sorted(maps.Keys(r.lost.addedActionsByRule)) {
		page, err := r.cluster.ListDenyRules(ctx, &pb.ListDenyRulesRequest{Name: name})
		for _, rule := range page.GetDenyRules() {
			actions := model.CanonicalizeActions(slices.Concat(rule.Actions, r.lost.addedActionsByRule[name]))
			if len(actions) > len(rule.Actions) {
				err = putRuleActions(ctx, r, rule, actions)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// putRuleActions puts rule again with actions. A rule still lists its deleted action sets, which no put may name.
func putRuleActions(ctx context.Context, r *replay, rule *pb.DenyRule, actions []string) error {
	request := &pb.PutDenyRuleRequest{
		Name: rule.Name, Resource: rule.Resource, Actions: actions, ExceptGroups: rule.ExceptGroups,
		NotBefore: rule.NotBefore, ExpiresAt: rule.ExpiresAt, Reason: rule.Reason,
	}
	for _, set := range rule.ActionSets {
		page, err := r.cluster.ListActionSets(ctx, &pb.ListActionSetsRequest{Name: set})
		if err != nil {
			return err
		}
		if len(page.GetActionSets()) > 0 {
			request.ActionSets = append(request.ActionSets, set)
		}
	}
	return r.sendBatch(ctx, []*pb.Write{{Operation: &pb.Write_PutDenyRule{PutDenyRule: request}}})
}

// trackCondition keeps in h.revocations the last lost write of each condition, because any of them can have narrowed it.
// It reports whether event concerns a condition.
func (h *lostHistory) trackCondition(event *pb.AuditEvent) bool {
	write := event.GetWrite()
	if write.GetPutCondition() == nil && write.GetDeleteCondition() == nil {
		return false
	}
	if name := getConditionName(write); name != "" {
		h.conditionsByName[name] = write.GetPutCondition()
		h.revocations = slices.DeleteFunc(h.revocations, func(earlier *pb.Write) bool { return getConditionName(earlier) == name })
	}
	h.revocations = append(h.revocations, newRepetition(event))
	return true
}

// conjoinConditions makes each lost put of a condition also require the present version, because that put can have widened it.
// It drops the put of an absent condition, which never holds. One that requires a deleted group never holds either, and is deleted.
func (r *replay) conjoinConditions(ctx context.Context) error {
	if !hasFormat(r.status, migration.Format5) {
		return nil
	}
	for position, write := range r.lost.revocations {
		put := write.GetPutCondition()
		if put == nil {
			continue
		}
		// An earlier run or the operator has put it, so planWrites finds that write among the executed ones.
		if index := slices.IndexFunc(
			r.own.conditionPuts,
			func(own *pb.PutConditionRequest) bool { return includesCondition(own, put) },
		); index >= 0 {
			r.lost.revocations[position] = &pb.Write{Operation: &pb.Write_PutCondition{PutCondition: r.own.conditionPuts[index]}}
			continue
		}
		page, err := r.cluster.ListConditions(ctx, &pb.ListConditionsRequest{Name: put.Name})
		if err != nil {
			return err
		}
		if len(page.GetConditions()) == 0 {
			r.lost.revocations[position] = nil
		}
		for _, present := range page.GetConditions() {
			if isUnsatisfiable, err := r.lost.requiresDeletedGroup(ctx, r.cluster, present); err != nil {
				return err
			} else if isUnsatisfiable {
				deletion := &pb.DeleteConditionRequest{Name: put.Name}
				r.lost.revocations[position] = &pb.Write{Operation: &pb.Write_DeleteCondition{DeleteCondition: deletion}}
				break
			}
			put.RequiredGroups = model.CanonicalizeActions(slices.Concat(present.RequiredGroups, put.RequiredGroups))
			if put.Expression == "" || present.Expression == "" || put.Expression == present.Expression {
				put.Expression = cmp.Or(put.Expression, present.Expression)
			} else {
				put.Expression = conjoinExpressions(present.Expression, put.Expression)
			}
		}
	}
	r.lost.revocations = slices.DeleteFunc(r.lost.revocations, func(write *pb.Write) bool { return write == nil })
	return nil
}

// requiresDeletedGroup reports whether a required group of present is absent, or will be after the replay.
func (h *lostHistory) requiresDeletedGroup(ctx context.Context, cluster Cluster, present *pb.Condition) (bool, error) {
	for _, group := range present.RequiredGroups {
		stored, err := cluster.ListGroups(ctx, &pb.ListGroupsRequest{Group: group})
		if err != nil || len(stored.GetGroups()) == 0 || h.deletedGroups[group] {
			return err == nil, err
		}
	}
	return false, nil
}

// explainRefusal returns the failure of write. For a condition, whose conjunction can exceed a limit, it says how to continue.
func (h *lostHistory) explainRefusal(write *pb.Write, refusal error) error {
	lost := h.conditionsByName[write.GetPutCondition().GetName()]
	if lost == nil {
		return fmt.Errorf("repeat %v: %w", write, refusal)
	}
	return fmt.Errorf("condition %q cannot require both its restored and its lost version: %w; note the restored version, "+
		"put the lost one, which has the required groups %q and the expression below, run the command again, "+
		"and put the version that you intend before accept-grants\n%s", lost.Name, refusal, lost.RequiredGroups, lost.Expression)
}

const conjunction = " && "

// conjoinExpressions returns an expression that requires both. It repeats them as written, unless that exceeds a limit.
func conjoinExpressions(present, lost string) string {
	plain := formatOperand(present) + conjunction + formatOperand(lost)
	if len(plain) <= conditions.MaxExpressionBytes && condition.Validate("expression", plain) == nil {
		return plain
	}
	compact := condition.ConjoinCompactly(present, lost)
	switch compact {
	case "":
		return plain
	case condition.ConjoinCompactly(lost, lost):
		return lost
	case condition.ConjoinCompactly(present, present):
		compact = present
	}
	if marked := compact + formatMarker(lost); len(marked) <= conditions.MaxExpressionBytes {
		return marked
	}
	return compact
}

// formatMarker returns the comment by which a later run recognizes an expression that already requires lost.
func formatMarker(lost string) string {
	digest := sha256.Sum256([]byte(lost))
	return fmt.Sprintf(" // replay-audit %x", digest[:8])
}

func formatOperand(expression string) string {
	if strings.Contains(expression, "//") {
		expression += "\n" // It may end with a comment.
	}
	return "(" + expression + ")"
}

// includesCondition reports whether put is lost, or a result of conjoinConditions for it.
func includesCondition(put, lost *pb.PutConditionRequest) bool {
	isConjoined := strings.HasSuffix(put.Expression, conjunction+formatOperand(lost.Expression)) ||
		strings.HasSuffix(put.Expression, formatMarker(lost.Expression))
	return put.Name == lost.Name &&
		!slices.ContainsFunc(lost.RequiredGroups, func(group string) bool { return !slices.Contains(put.RequiredGroups, group) }) &&
		(lost.Expression == "" || put.Expression == lost.Expression || isConjoined)
}

func getConditionName(write *pb.Write) string {
	return cmp.Or(write.GetPutCondition().GetName(), write.GetDeleteCondition().GetName())
}

// putsPolicy reports whether write is still needed if a group that it names is absent.
func putsPolicy(write *pb.Write) bool {
	return write.GetPutDenyRule() != nil || write.GetPutCondition() != nil
}

// hasRuleExpired reports whether failure refuses a deny rule only because its end has passed.
func hasRuleExpired(write *pb.Write, failure *pb.Error) bool {
	return write.GetPutDenyRule() != nil && failure.GetMetadata()["field"] == "expires_at"
}
