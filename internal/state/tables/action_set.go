package tables

import (
	"slices"
	"strings"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/metering"
	"polaris.example/grantd/internal/state/validation"
	"polaris.example/grantd/internal/wire"
)

// maxCachedSetCount bounds the decoded sets of one View to about 2 MiB.
const maxCachedSetCount = 4 * validation.MaxActionSetCount

// ActionSetTable reads action sets.
type ActionSetTable struct{ view *View }

func newActionSetKey(name string) []byte { return []byte(string(keyspace.PrefixActionSet) + name) }

// GetSet returns an empty value for a name that no set has had. The caller must not modify the result, whose actions are sorted.
func (t ActionSetTable) GetSet(name string) *wire.StoredActionSet {
	if cached := t.view.actionSetsByName[name]; cached != nil {
		return cached
	}
	if t.view.actionSetsByName == nil || len(t.view.actionSetsByName) == maxCachedSetCount {
		t.view.actionSetsByName = map[string]*wire.StoredActionSet{}
	}
	stored := &wire.StoredActionSet{}
	t.view.getValue(newActionSetKey(name), stored)
	t.view.actionSetsByName[name] = stored
	return stored
}

// NewMissingSetError returns the refusal for a request whose field names no existing action set.
func NewMissingSetError(field, name string) *apierror.Error {
	return apierror.NewForField(apierror.NotFound, field, "there is no action set %s", model.Quote(name))
}

// CheckNames refuses a name that is not that of an existing set.
func (t ActionSetTable) CheckNames(field string, names []string) *apierror.Error {
	for _, name := range names {
		if stored := t.GetSet(name); stored.ChangedIndex == 0 || stored.Deleted {
			return NewMissingSetError(field, name)
		}
	}
	return nil
}

// ExpandActions returns actions together with the present actions of sets.
func (t ActionSetTable) ExpandActions(actions, sets []string) []string {
	if len(sets) == 0 {
		return actions
	}
	actions = slices.Clip(actions)
	for _, name := range sets {
		actions = append(actions, t.GetSet(name).Actions...)
	}
	t.view.Meter.CountSteps(metering.StepsPerAction * len(actions))
	return entity.SortDistinct(actions)
}

// FindMissingAction returns the index of the first of required that neither sortedActions nor sets cover, or -1.
func (t ActionSetTable) FindMissingAction(sortedActions, sets, required []string) int {
	t.view.Meter.CountSteps(len(sets) * len(required))
	return slices.IndexFunc(required, func(action string) bool {
		return !entity.HasAction(sortedActions, action) &&
			!slices.ContainsFunc(sets, func(name string) bool { return entity.ContainsSorted(t.GetSet(name).Actions, action) })
	})
}

// HasActionSince reports whether one of sets has had action without interruption since before the write with id.
func (t ActionSetTable) HasActionSince(sets []string, action string, id model.ID) bool {
	t.view.Meter.CountSteps(len(sets))
	return slices.ContainsFunc(sets, func(name string) bool {
		stored := t.GetSet(name)
		index, isIncluded := slices.BinarySearch(stored.Actions, action)
		return isIncluded && (len(stored.AddedSequences) == 0 || stored.AddedSequences[index] < id.GetSequence())
	})
}

// QuoteActions returns the quoted list of the expanded actions. It reads only as many of each set as model.Quote can show.
func (t ActionSetTable) QuoteActions(actions, sets []string) string {
	const separator = ", "
	actions = slices.Clip(actions)
	for _, name := range sets {
		joinedBytes := -len(separator)
		for _, action := range t.GetSet(name).Actions {
			if joinedBytes > model.MaxQuotedBytes {
				break
			}
			actions = append(actions, action)
			joinedBytes += len(separator) + len(action)
		}
	}
	return model.Quote(strings.Join(entity.SortDistinct(actions), separator))
}

// ScanSets visits the sets whose names follow after, deleted ones too.
func (t ActionSetTable) ScanSets(after string, visit func(set model.ActionSet, stored *wire.StoredActionSet) bool) {
	t.view.scanRange(getKeyAfter(newActionSetKey(after)), []byte{keyspace.PrefixActionSet + 1}, func(key, value []byte) bool {
		var stored wire.StoredActionSet
		return t.view.decodeValue(key, value, &stored) &&
			visit(toActionSet(string(key[1:]), &stored), &stored)
	})
}

// ActionSetWriter changes action sets, in the store and in the check index.
type ActionSetWriter struct {
	ActionSetTable
	transaction *Transaction
}

// PutActionSet replaces a set, and sets the ChangedIndex of next.
func (w ActionSetWriter) PutActionSet(name string, next *wire.StoredActionSet) {
	t := w.transaction
	next.ChangedIndex = t.Summary.Index
	t.putValue(newActionSetKey(name), next)
	delete(t.actionSetsByName, name)
	t.index.PutActionSet(toActionSet(name, next))
}

func toActionSet(name string, stored *wire.StoredActionSet) model.ActionSet {
	return model.ActionSet{Name: name, Actions: stored.Actions, AddedSequences: stored.AddedSequences, ChangedIndex: stored.ChangedIndex}
}
