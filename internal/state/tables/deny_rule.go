package tables

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/metering"
	"polaris.example/grantd/internal/state/migration"
)

func newDenyRuleKey(name string) []byte { return []byte(string(keyspace.PrefixDenyRule) + name) }

// exceptionsSuffix follows the name of a rule in the key of its remaining exceptions, which therefore sorts directly after the rule's.
const exceptionsSuffix = "\x00"

// CopyDenyRule returns a copy that shares the lists of rule. The caller may replace them, and must not modify them.
func CopyDenyRule(rule *pb.DenyRule) *pb.DenyRule {
	copied := &pb.DenyRule{}
	rule.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		copied.ProtoReflect().Set(field, value)
		return true
	})
	return copied
}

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
		stored := &pb.DenyRule{}
		if !l.decodeValue(key, value, stored) {
			return false
		}
		if last := len(rules) - 1; last >= 0 && string(key[1:]) == rules[last].Name+exceptionsSuffix {
			rules[last].ExceptGroups, rules[last].ChangedIndex = stored.ExceptGroups, stored.ChangedIndex
		} else {
			rules = append(rules, stored)
		}
		return true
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
	w.addVersion(rule)
	w.storeRule(rule.Name, rule)
}

// storeRule replaces the stored form of the rule with name, or deletes it if rule is nil.
func (w DenyRuleWriter) storeRule(name string, rule *pb.DenyRule) {
	w.deferValue(name, rule)
	if w.transaction.HasRule(migration.RemainingExceptionsAreStoredApart) {
		w.deferValue(name+exceptionsSuffix, nil)
	}
}

// deferValue sets a key, or deletes it if value is nil, when the transaction ends. Only a load reads these keys,
// and a transaction can change a rule of 128 KiB a thousand times, so it encodes only the last version.
func (w DenyRuleWriter) deferValue(keyName string, value *pb.DenyRule) {
	t := w.transaction
	if t.deferredDenyRules == nil {
		t.deferredDenyRules = map[string]*pb.DenyRule{}
	}
	t.deferredBytes += value.SizeVT() - t.deferredDenyRules[keyName].SizeVT()
	t.deferredDenyRules[keyName] = value
	t.Meter.CountSteps(metering.StepsPerChange + value.SizeVT()/metering.BytesPerStep)
}

// putDeferredValues may add its changes in any order, because fillBatch sorts them.
func (w DenyRuleWriter) putDeferredValues() {
	t := w.transaction
	for keyName, value := range t.deferredDenyRules {
		encoded, err := value.MarshalVT()
		t.SetError(err)
		t.changes = append(t.changes, change{key: newDenyRuleKey(keyName), value: encoded, isDelete: value == nil})
	}
}

// addVersion is PutDenyRule without the store.
func (w DenyRuleWriter) addVersion(rule *pb.DenyRule) {
	t := w.transaction
	rule.ChangedIndex = t.Summary.Index
	rules := w.getMutableRules()
	if position, exists := t.Summary.searchDenyRule(rule.Name); exists {
		w.endVersion(rules[position])
		rules[position] = rule
	} else {
		t.Summary.denyRules = slices.Insert(rules, position, rule)
	}
	t.Meter.CountSteps(metering.StepsPerAction * len(rule.Actions))
	w.updateUsage(rule, 1)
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
		w.storeRule(rule.Name, nil)
		return true
	})
}

// removeExceptGroup accompanies the deletion of a group, whose memberships stay valid in the check index.
func (w DenyRuleWriter) removeExceptGroup(group string) {
	rules := w.transaction.Summary.denyRules
	w.transaction.Meter.CountSteps(len(rules))
	for _, rule := range rules {
		position, isExcepted := slices.BinarySearch(rule.ExceptGroups, group)
		if !isExcepted {
			continue
		}
		next := CopyDenyRule(rule)
		next.ExceptGroups = slices.Concat(rule.ExceptGroups[:position], rule.ExceptGroups[position+1:])
		if w.transaction.HasRule(migration.RemainingExceptionsAreStoredApart) {
			w.addVersion(next)
			w.deferValue(next.Name+exceptionsSuffix, &pb.DenyRule{ExceptGroups: next.ExceptGroups, ChangedIndex: next.ChangedIndex})
		} else {
			w.PutDenyRule(next)
		}
	}
}

// recordPolicyEnd stores the index at which a deny rule or a condition has left the store.
func (w DenyRuleWriter) recordPolicyEnd() {
	w.deferValue("", &pb.DenyRule{ChangedIndex: w.transaction.Summary.Index})
}

func (w DenyRuleWriter) endVersion(rule *pb.DenyRule) {
	t := w.transaction
	w.recordPolicyEnd()
	w.updateUsage(rule, -1)
	t.index.EndDenyRule(model.DenyRule{Name: rule.Name, Resource: rule.Resource, ChangedIndex: t.Summary.Index})
}

func (w DenyRuleWriter) getMutableRules() []*pb.DenyRule {
	t := w.transaction
	if !t.ownsDenyRules {
		t.Summary.denyRules, t.ownsDenyRules = slices.Clone(t.Summary.denyRules), true
	}
	return t.Summary.denyRules
}
