package state

import (
	"cmp"
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/wire"
)

const (
	actionSetsField = "action_sets"
	// maxSetActionCount bounds the work of a change to one set.
	maxSetActionCount = 256
	// maxActionSetCount bounds the sets of one grant or entitlement, and so the work of expanding them.
	maxActionSetCount = 16
	// maxCachedSetCount bounds the decoded sets of one transaction or Reader to about 2 MiB.
	maxCachedSetCount = 4 * maxActionSetCount
)

// validateStoredName checks the name of a group or an action set.
func validateStoredName(field, name string) *apierror.Error {
	if strings.Contains(name, "*") {
		return apierror.NewInvalid(field, `%s has a "*", which is not a wildcard here`, model.Quote(name))
	}
	return cmp.Or(model.ValidateText(field, name, maxStoredNameBytes), model.ValidateSubject(field, name))
}

func validateActionSetName(field, name string) *apierror.Error {
	return cmp.Or(model.ValidateText(field, name, model.MaxActionBytes), validateStoredName(field, name))
}

func validateActionsAndSets(fieldPrefix string, actions, sets []string) (failure *apierror.Error) {
	if len(actions) > 0 || len(sets) == 0 {
		if failure = model.ValidateActions(fieldPrefix+"actions", actions); failure != nil || len(sets) == 0 {
			return failure
		}
	}
	if len(sets) > maxActionSetCount || len(actions)+len(sets) > model.MaxActions {
		return apierror.NewForField(apierror.LimitExceeded, fieldPrefix+actionSetsField,
			"has %d sets beside %d actions; the limits are %d sets and %d of both", len(sets), len(actions), maxActionSetCount, model.MaxActions)
	}
	for _, name := range sets {
		failure = cmp.Or(failure, validateActionSetName(fieldPrefix+actionSetsField, name))
	}
	return failure
}

// checkExpandedActions refuses a result of expandActions that one grant cannot store.
func checkExpandedActions(actions []string) *apierror.Error {
	switch {
	case len(actions) == 0:
		return apierror.NewForField(apierror.FailedPrecondition, "actions", "the action sets have no actions")
	case len(actions) > model.MaxActions:
		return apierror.NewForField(apierror.LimitExceeded, "actions",
			"the action sets expand to %d actions, and the limit is %d; list the actions that are needed", len(actions), model.MaxActions)
	}
	return nil
}

// actionSetTable reads action sets.
type actionSetTable struct{ *storeReader }

func newActionSetKey(name string) []byte { return []byte(string(prefixActionSet) + name) }

// getSet returns an empty value for a name that no set has had. The caller must not modify the result, whose actions are sorted.
func (t actionSetTable) getSet(name string) *wire.StoredActionSet {
	if cached := t.actionSetsByName[name]; cached != nil {
		return cached
	}
	if t.actionSetsByName == nil || len(t.actionSetsByName) == maxCachedSetCount {
		t.actionSetsByName = map[string]*wire.StoredActionSet{}
	}
	stored := &wire.StoredActionSet{}
	t.getValue(newActionSetKey(name), stored)
	t.actionSetsByName[name] = stored
	return stored
}

func newMissingSetError(field, name string) *apierror.Error {
	return apierror.NewForField(apierror.NotFound, field, "there is no action set %s", model.Quote(name))
}

// checkNames refuses a name that is not that of an existing set.
func (t actionSetTable) checkNames(field string, names []string) *apierror.Error {
	for _, name := range names {
		if stored := t.getSet(name); stored.ChangedIndex == 0 || stored.Deleted {
			return newMissingSetError(field, name)
		}
	}
	return nil
}

// expandActions returns actions together with the present actions of sets.
func (t actionSetTable) expandActions(actions, sets []string) []string {
	if len(sets) == 0 {
		return actions
	}
	actions = slices.Clip(actions)
	for _, name := range sets {
		actions = append(actions, t.getSet(name).Actions...)
	}
	t.meter.CountSteps(stepsPerAction * len(actions))
	return sortDistinct(actions)
}

// hasAction reports whether sortedActions cover action. Only "*" covers "*".
func hasAction(sortedActions []string, action string) bool {
	return containsSorted(sortedActions, action) || containsSorted(sortedActions, model.AllActions)
}

func containsSorted(sorted []string, value string) bool {
	_, found := slices.BinarySearch(sorted, value)
	return found
}

// findMissingAction returns the index of the first of required that neither sortedActions nor sets cover, or -1.
func (t actionSetTable) findMissingAction(sortedActions, sets, required []string) int {
	t.meter.CountSteps(len(sets) * len(required))
	return slices.IndexFunc(required, func(action string) bool {
		return !hasAction(sortedActions, action) &&
			!slices.ContainsFunc(sets, func(name string) bool { return containsSorted(t.getSet(name).Actions, action) })
	})
}

// quoteActions returns the quoted list of the expanded actions. It reads only as many of each set as model.Quote can show.
func (t actionSetTable) quoteActions(actions, sets []string) string {
	const separator = ", "
	actions = slices.Clip(actions)
	for _, name := range sets {
		joinedBytes := -len(separator)
		for _, action := range t.getSet(name).Actions {
			if joinedBytes > model.MaxQuotedBytes {
				break
			}
			actions = append(actions, action)
			joinedBytes += len(separator) + len(action)
		}
	}
	return model.Quote(strings.Join(sortDistinct(actions), separator))
}

// scanSets visits the sets whose names follow after, deleted ones too.
func (t actionSetTable) scanSets(after string, visit func(set model.ActionSet, isDeleted bool) bool) {
	t.scanRange(getKeyAfter(newActionSetKey(after)), []byte{prefixActionSet + 1}, func(key, value []byte) bool {
		var stored wire.StoredActionSet
		return t.decodeValue(key, value, &stored) &&
			visit(model.ActionSet{Name: string(key[1:]), Actions: stored.Actions, ChangedIndex: stored.ChangedIndex}, stored.Deleted)
	})
}

// ListActionSets returns one page of action sets, sorted by name. Anyone who holds a grant needs them to understand it.
func (r *Reader) ListActionSets(_ *wire.Caller, request *pb.ListActionSetsRequest) (*pb.ListActionSetsResponse, error) {
	result, refusal := newPage[*pb.ActionSet](request.GetPageSize())
	if refusal != nil {
		return nil, r.finishQuery(0, refusal)
	}
	r.actionSets.scanSets(request.GetPageToken(), func(set model.ActionSet, isDeleted bool) bool {
		return result.addCandidate(&pb.ActionSet{Name: set.Name, Actions: set.Actions, ChangedIndex: set.ChangedIndex}, set.Name, !isDeleted)
	})
	return &pb.ListActionSetsResponse{ActionSets: result.items, NextPageToken: result.nextToken}, r.finishQuery(r.summary.Index, nil)
}
