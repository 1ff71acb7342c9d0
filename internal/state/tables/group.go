package tables

import (
	"maps"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/validation"
	"polaris.example/grantd/internal/wire"
)

// GroupTable reads groups, and follows memberships in the check index.
type GroupTable struct{ view *View }

func newGroupKey(name string) []byte { return []byte(string(keyspace.PrefixGroup) + name) }

// GetGroup returns an empty value for a name that no group has had.
func (t GroupTable) GetGroup(name string) *pb.Group {
	group := &pb.Group{}
	t.view.getValue(newGroupKey(name), group)
	return group
}

// FindLiveGroup returns the group that the request's field names, and a refusal if it does not exist or is deleted.
func (t GroupTable) FindLiveGroup(field, name string) (*pb.Group, *apierror.Error) {
	switch group := t.GetGroup(name); {
	case group.CreatedIndex == 0:
		return group, apierror.NewForField(apierror.NotFound, field, "there is no group %s", model.Quote(name))
	case group.DeletedIndex != 0:
		return group, apierror.NewForField(apierror.NotFound, field, "group %s was deleted at index %d", model.Quote(name), group.DeletedIndex)
	default:
		return group, nil
	}
}

// IsAdministrator reports whether caller is an admin, an issuer with the name prefix of group, or one of its administrators.
func (t GroupTable) IsAdministrator(caller *wire.Caller, group *pb.Group) bool {
	return t.view.Summary.Access.IsAuthorizedForName(caller, access.AdministerAnyGroup, group.Name) ||
		t.IsListedAdministrator(caller, group)
}

// RequireAdministrator tells only an administrator whether the group exists.
func (t GroupTable) RequireAdministrator(caller *wire.Caller, field, name string) *apierror.Error {
	group, refusal := t.FindLiveGroup(field, name)
	if !t.IsAdministrator(caller, group) && !t.view.Summary.Access.IsAuthorizedForName(caller, access.AdministerAnyGroup, name) {
		return apierror.NewForField(apierror.PermissionDenied, field,
			"group %s does not exist, or %s is not one of its administrators", model.Quote(name), model.Quote(caller.GetSubject()))
	}
	return refusal
}

// AuthorizeMembership accepts a caller that may add a member to group. Nesting lets the
// administrators of memberGroup choose members of group, so it needs an administrator of both.
func (t GroupTable) AuthorizeMembership(caller *wire.Caller, group, memberGroup string) *apierror.Error {
	if refusal := t.RequireAdministrator(caller, validation.GroupField, group); refusal != nil || memberGroup == "" {
		return refusal
	}
	return t.RequireAdministrator(caller, validation.MemberGroupField, memberGroup)
}

// FindPath returns memberships that lead from member, a result of JoinGrantee, to group throughout interval.
func (t GroupTable) FindPath(member, group string, interval model.Interval) (model.Path, bool) {
	graph := t.view.Graph
	graph.LimitsPathSearches = !t.view.HasRule(migration.PathSearchIsComplete)
	return graph.FindPath(member, group, t.view.Summary.GetHorizon(), interval)
}

// FindPathAtFloor is FindPath for a caller without a clock.
func (t GroupTable) FindPathAtFloor(member, group string) (model.Path, bool) {
	return t.FindPath(member, group, model.Interval{Earliest: t.view.Summary.Floor, Latest: t.view.Summary.Floor})
}

// ScanGroups visits the group with name or, if that is empty, the groups whose names follow after. It includes deleted ones.
func (t GroupTable) ScanGroups(name, after string, visit func(*pb.Group) bool) {
	lower, upper := getKeyAfter(newGroupKey(after)), []byte{keyspace.PrefixGroup + 1}
	if name != "" {
		lower, upper = newGroupKey(name), getKeyAfter(newGroupKey(name))
	}
	t.view.scanRange(lower, upper, func(key, value []byte) bool {
		group := &pb.Group{}
		return t.view.decodeValue(key, value, group) && visit(group)
	})
}

// GroupWriter changes groups.
type GroupWriter struct {
	GroupTable
	transaction *Transaction
}

// PutGroup creates or replaces a group.
func (w GroupWriter) PutGroup(group *pb.Group) {
	w.transaction.putValue(newGroupKey(group.Name), group)
	if group.DeletedIndex != 0 {
		w.transaction.DenyRules.removeExceptGroup(group.Name)
		w.transaction.Conditions.recordGroupDeletion(group.Name)
	}
}

// ScanGroupsBeforeEntry visits, by name, every group as it was before the current log entry. A scan of the store
// alone would miss the transaction's earlier entries, and replicas divide the log into transactions differently.
func (w GroupWriter) ScanGroupsBeforeEntry(visit func(*pb.Group) bool) {
	t := w.transaction
	// No write deletes the key of a group.
	changedValues := map[string][]byte{}
	for _, c := range t.changes[:t.earlierChangeCount] {
		if c.key[0] == keyspace.PrefixGroup {
			changedValues[string(c.key)] = c.value
		}
	}
	changedKeys, shouldContinue := slices.Sorted(maps.Keys(changedValues)), true
	visitValue := func(key, value []byte) {
		group := &pb.Group{}
		shouldContinue = t.decodeValue(key, value, group) && visit(group)
	}
	visitChangesThrough := func(lastKey string) {
		for ; shouldContinue && len(changedKeys) > 0 && changedKeys[0] <= lastKey; changedKeys = changedKeys[1:] {
			visitValue([]byte(changedKeys[0]), changedValues[changedKeys[0]])
		}
	}
	t.scanPrefix([]byte{keyspace.PrefixGroup}, func(key, value []byte) bool {
		visitChangesThrough(string(key))
		if _, isChanged := changedValues[string(key)]; shouldContinue && !isChanged {
			visitValue(key, value)
		}
		return shouldContinue
	})
	visitChangesThrough(string([]byte{keyspace.PrefixGroup + 1}))
}
