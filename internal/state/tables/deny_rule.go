package tables

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/keyspace"
)

func newDenyRuleKey(name string) []byte { return []byte(string(keyspace.PrefixDenyRule) + name) }

// ListDenyRules returns the stored deny rules, expired ones too, sorted by name. The caller must not modify them.
func (s *Summary) ListDenyRules() []*pb.DenyRule { return s.denyRules }

func (s *Summary) searchDenyRule(name string) (position int, exists bool) {
	return slices.BinarySearchFunc(s.denyRules, name, func(rule *pb.DenyRule, name string) int { return strings.Compare(rule.Name, name) })
}

// FindDenyRule returns nil unless a rule has name and has not expired by the floor. The caller must not modify the result.
func (s *Summary) FindDenyRule(name string) *pb.DenyRule {
	if position, exists := s.searchDenyRule(name); exists && !s.HasDenyRuleExpired(s.denyRules[position]) {
		return s.denyRules[position]
	}
	return nil
}

// HasDenyRuleExpired reports whether rule has expired by the floor.
func (s *Summary) HasDenyRuleExpired(rule *pb.DenyRule) bool {
	return model.TimeFromProto(rule.ExpiresAt) <= s.Floor
}

func (l loader) loadDenyRules() (rules []*pb.DenyRule) {
	l.scanRange(getKeyAfter(newDenyRuleKey("")), []byte{keyspace.PrefixDenyRule + 1}, func(key, value []byte) bool {
		rules = append(rules, &pb.DenyRule{})
		return l.decodeValue(key, value, rules[len(rules)-1])
	})
	return rules
}

// indexDenyRules also passes on the last end of a version. That write may not be released yet, and allows must wait for it.
func (l loader) indexDenyRules(target indexWriter) {
	var lastEnd pb.DenyRule
	if l.getValue(newDenyRuleKey(""), &lastEnd) {
		target.EndDenyRule(model.DenyRule{ChangedIndex: lastEnd.ChangedIndex})
	}
	for _, rule := range l.Summary.denyRules {
		target.AddDenyRule(ToIndexedDenyRule(rule))
	}
}

// ToIndexedDenyRule returns the form of rule in the check index.
func ToIndexedDenyRule(rule *pb.DenyRule) model.DenyRule {
	return model.DenyRule{
		Name: rule.Name, Resource: rule.Resource, Actions: rule.Actions, ExceptGroups: rule.ExceptGroups,
		NotBefore: model.TimeFromProto(rule.NotBefore), ExpiresAt: model.TimeFromProto(rule.ExpiresAt), ChangedIndex: rule.ChangedIndex,
	}
}

// DenyRuleWriter changes deny rules in the store, the summary and the check index.
type DenyRuleWriter struct{ transaction *Transaction }

// PutDenyRule creates or replaces a rule. It retains rule, and sets its ChangedIndex.
func (w DenyRuleWriter) PutDenyRule(rule *pb.DenyRule) {
	t := w.transaction
	rule.ChangedIndex = t.Summary.Index
	rules := w.getMutableRules()
	if position, exists := t.Summary.searchDenyRule(rule.Name); exists {
		w.endVersion(rules[position])
		rules[position] = rule
	} else {
		t.Summary.denyRules = slices.Insert(rules, position, rule)
	}
	t.putValue(newDenyRuleKey(rule.Name), rule)
	t.index.AddDenyRule(ToIndexedDenyRule(rule))
}

// DeleteDenyRules deletes the rules that isDeleted accepts.
func (w DenyRuleWriter) DeleteDenyRules(isDeleted func(*pb.DenyRule) bool) {
	t := w.transaction
	t.Meter.CountSteps(len(t.Summary.denyRules))
	t.Summary.denyRules = slices.DeleteFunc(w.getMutableRules(), func(rule *pb.DenyRule) bool {
		if !isDeleted(rule) {
			return false
		}
		w.endVersion(rule)
		t.deleteKey(newDenyRuleKey(rule.Name))
		return true
	})
}

// removeExceptGroup accompanies the deletion of a group, whose memberships stay valid in the check index.
func (w DenyRuleWriter) removeExceptGroup(group string) {
	rules := w.transaction.Summary.denyRules
	w.transaction.Meter.CountSteps(len(rules))
	for _, rule := range rules {
		if position, isExcepted := slices.BinarySearch(rule.ExceptGroups, group); isExcepted {
			next := proto.CloneOf(rule)
			next.ExceptGroups = slices.Delete(next.ExceptGroups, position, position+1)
			w.PutDenyRule(next)
		}
	}
}

// recordPolicyEnd stores the index at which a deny rule or a condition has left the store.
func (w DenyRuleWriter) recordPolicyEnd() {
	w.transaction.putValue(newDenyRuleKey(""), &pb.DenyRule{ChangedIndex: w.transaction.Summary.Index})
}

func (w DenyRuleWriter) endVersion(rule *pb.DenyRule) {
	t := w.transaction
	w.recordPolicyEnd()
	t.index.EndDenyRule(model.DenyRule{Name: rule.Name, Resource: rule.Resource, ChangedIndex: t.Summary.Index})
}

func (w DenyRuleWriter) getMutableRules() []*pb.DenyRule {
	t := w.transaction
	if !t.ownsDenyRules {
		t.Summary.denyRules, t.ownsDenyRules = slices.Clone(t.Summary.denyRules), true
	}
	return t.Summary.denyRules
}

// keepDenyRulesStarted precedes the lowering of the floor, after which a rule that has started would wait for its start again.
func (w RestoreWriter) keepDenyRulesStarted() {
	t := w.transaction
	for _, rule := range t.Summary.denyRules {
		if rule.NotBefore != nil && model.TimeFromProto(rule.NotBefore) <= t.Summary.Floor {
			next := proto.CloneOf(rule)
			next.NotBefore = nil
			t.putValue(newDenyRuleKey(rule.Name), next)
		}
	}
}
