package index

import (
	"math"
	"slices"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

// MinCountedSteps hides the steps of a usual search. They vary with the hash seed, which must not affect a simulation.
const MinCountedSteps = 256

// StepCounter receives the steps of a Metered. It may block, which delays only the reuse of memory.
type StepCounter interface {
	CountSteps(stepCount int)
}

// Metered has the queries of an Index whose work depends on the group graph, and counts that work.
type Metered struct {
	index   *Index
	counter StepCounter
	// LimitsPathSearches makes FindPath choose as cluster formats 2 and 3 do, among the first maxPathSearches paths.
	LimitsPathSearches bool
}

// NewMetered returns the form of x that reports to counter.
func (x *Index) NewMetered(counter StepCounter) Metered { return Metered{index: x, counter: counter} }

// GetWriterStepCount returns the groups and edges that all changes so far have visited. It is a call of the writer.
func (x *Index) GetWriterStepCount() int { return x.arena.graphStepCount }

func (m Metered) countSearch(r *reader) {
	if r.meter.stepCount >= MinCountedSteps {
		m.counter.CountSteps(r.meter.stepCount)
	}
}

// FindPath returns memberships that lead from subject, which may be a group key, to group and are valid throughout
// interval. It prefers the path that ends last. Every index with the same content at the horizon chooses the same one.
func (m Metered) FindPath(subject, group string, at model.Horizon, interval model.Interval) (path model.Path, isFound bool) {
	defer m.index.leaveEpoch(m.index.enterEpoch())
	r := newReader(m.index, at, interval)
	path = r.findCachedPath(subject, group, m.LimitsPathSearches)
	m.countSearch(&r)
	return path, len(path.Memberships) > 0
}

// FindLostAction returns the index of the first of actions that the grant with id has lost through an action set, or -1.
func (m Metered) FindLostAction(id model.ID, actions []string, at model.Horizon) int {
	defer m.index.leaveEpoch(m.index.enterEpoch())
	r, ref := newFloorReader(m.index, at), m.index.grants.findID(id)
	if ref == 0 || !r.arena.getGrant(ref).hasFlag(flagActionSets) {
		return -1
	}
	defer m.countSearch(&r)
	return slices.IndexFunc(actions, func(action string) bool {
		isIncluded, _ := r.findInGrantChain(r.arena.getGrant(ref), r.findName(action))
		return !isIncluded
	})
}

// ListMemberships returns the direct memberships in group of member, a subject or
// a group key, that are neither revoked nor expired at the floor, oldest first.
func (m Metered) ListMemberships(member, group string, at model.Horizon) []model.ID {
	defer m.index.leaveEpoch(m.index.enterEpoch())
	r := newFloorReader(m.index, at)
	defer m.countSearch(&r)
	return r.listMemberships(member, group)
}

// HasMembers reports whether group has a direct membership that is neither revoked nor expired at the floor.
func (m Metered) HasMembers(group string, at model.Horizon) bool {
	defer m.index.leaveEpoch(m.index.enterEpoch())
	r := newFloorReader(m.index, at)
	defer m.countSearch(&r)
	name := r.findName(model.GetGroupKey(group))
	if name == 0 {
		return false
	}
	node := r.arena.getGroup(name)
	return r.hasLiveLink(reference(node.subjects.Load())) || r.hasLiveLink(reference(node.subgroups.Load()))
}

// CheckMembership refuses a new membership in group of member, a subject or a group key, if it would close a cycle or exceed
// a limit. It is a call of the writer, at its latest horizon. For a group, it visits the live memberships above group.
func (m Metered) CheckMembership(member, group string, at model.Horizon) *apierror.Error {
	defer m.index.leaveEpoch(m.index.enterEpoch())
	r := newFloorReader(m.index, at)
	defer m.countSearch(&r)
	return nestingSearch{&r}.checkMembership(member, group)
}

// IsAtGroupLimit reports whether member is directly in model.MaxDirectGroups groups, including addedCount that the index does not have yet.
func (m Metered) IsAtGroupLimit(member string, addedCount int, at model.Horizon) bool {
	defer m.index.leaveEpoch(m.index.enterEpoch())
	r := newFloorReader(m.index, at)
	defer m.countSearch(&r)
	return nestingSearch{&r}.isAtGroupLimit(r.findName(member), addedCount)
}

// OpenSnapshot is Index.OpenSnapshot. The snapshot reports each StepsPerSlice as it completes them, also within one search.
func (m Metered) OpenSnapshot(at model.Horizon, interval model.Interval) *Snapshot {
	snapshot := m.index.OpenSnapshot(at, interval)
	snapshot.reader.meter.yield = func() bool {
		m.counter.CountSteps(StepsPerSlice)
		return true
	}
	snapshot.reader.meter.setEnds(StepsPerSlice, math.MaxInt)
	return snapshot
}

// MayBeActionSet returns false if no action set has ever had name. It saves a write a read of the store.
func (m Metered) MayBeActionSet(name string, at model.Horizon) bool {
	defer m.index.leaveEpoch(m.index.enterEpoch())
	r := newFloorReader(m.index, at)
	return r.findName(actionSetPrefix+name) != 0
}
