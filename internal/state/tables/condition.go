package tables

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
)

func newConditionKey(name string) []byte { return []byte(string(keyspace.PrefixCondition) + name) }

// ListConditions returns the conditions, sorted by name. The caller must not modify them.
func (s *Summary) ListConditions() []*pb.Condition { return s.conditions }

func (s *Summary) searchCondition(name string) (position int, exists bool) {
	return slices.BinarySearchFunc(s.conditions, name, func(c *pb.Condition, name string) int { return strings.Compare(c.Name, name) })
}

// CheckConditionName refuses a request whose field is neither empty nor the name of a condition.
func (s *Summary) CheckConditionName(field, name string) *apierror.Error {
	if name == "" {
		return nil
	}
	if _, exists := s.searchCondition(name); !exists {
		return apierror.NewForField(apierror.NotFound, field, "there is no condition %s", model.Quote(name))
	}
	return nil
}

func (l loader) loadConditions() (loaded []*pb.Condition) {
	l.scanPrefix(newConditionKey(""), func(key, value []byte) bool {
		loaded = append(loaded, &pb.Condition{})
		return l.decodeValue(key, value, loaded[len(loaded)-1])
	})
	return loaded
}

func toCondition(s *Summary, stored *pb.Condition) model.Condition {
	return model.Condition{
		Name: stored.Name, Expression: stored.Expression, RequiredGroups: stored.RequiredGroups,
		IsDeleted: len(stored.DeletedGroups) > 0, ChangedIndex: stored.ChangedIndex,
		CoercesValues: s.GetClusterFormat().HasRule(migration.ConditionsCoerceValues),
	}
}

// ConditionWriter changes conditions in the store, the summary and the check index.
type ConditionWriter struct{ transaction *Transaction }

// PutCondition creates or replaces a condition. It retains next, and sets its ChangedIndex.
func (w ConditionWriter) PutCondition(next *pb.Condition) {
	t := w.transaction
	next.ChangedIndex = t.Summary.Index
	w.replaceInSummary(next.Name, next)
	t.putValue(newConditionKey(next.Name), next)
	t.index.PutCondition(toCondition(t.Summary, next))
}

// DeleteCondition deletes an existing condition.
func (w ConditionWriter) DeleteCondition(name string) {
	t := w.transaction
	w.replaceInSummary(name)
	t.deleteKey(newConditionKey(name))
	t.DenyRules.recordPolicyEnd()
	t.index.PutCondition(model.Condition{Name: name, IsDeleted: true, ChangedIndex: t.Summary.Index})
}

// replaceInSummary copies the list, which earlier summaries share.
func (w ConditionWriter) replaceInSummary(name string, replacements ...*pb.Condition) {
	s := w.transaction.Summary
	position, exists := s.searchCondition(name)
	rest := s.conditions[position:]
	if exists {
		rest = rest[1:]
	}
	s.conditions = slices.Concat(s.conditions[:position], replacements, rest)
}

// recordGroupDeletion accompanies the deletion of a group, whose memberships stay valid in the check index.
func (w ConditionWriter) recordGroupDeletion(group string) {
	stored := w.transaction.Summary.conditions
	w.transaction.Meter.CountSteps(len(stored))
	for _, previous := range stored {
		if entity.ContainsSorted(previous.RequiredGroups, group) && !slices.Contains(previous.DeletedGroups, group) {
			next := proto.CloneOf(previous)
			next.DeletedGroups = append(next.DeletedGroups, group)
			w.PutCondition(next)
		}
	}
}
