package index

import "polaris.example/grantd/internal/model"

// Estimator tries the searches of a write before it is sequenced. It changes no result, and may be used from any goroutine.
type Estimator struct {
	Index   *Index
	Horizon model.Horizon
	// A search is abandoned once it has passed MaxStepCount, so a result above that is only a lower bound.
	MaxStepCount int
}

func (e Estimator) countSteps(search func(*reader)) int {
	defer e.Index.leaveEpoch(e.Index.enterEpoch())
	r := newFloorReader(e.Index, e.Horizon)
	r.meter.runInSlices(func() bool { return r.meter.stepCount <= e.MaxStepCount }, func() { search(&r) })
	if r.meter.stepCount < MinCountedSteps {
		return 0
	}
	return r.meter.stepCount
}

// CountPathSteps returns the steps of FindPath without its cache.
func (e Estimator) CountPathSteps(member, group string) int {
	return e.countSteps(func(r *reader) { r.findLatestPath(r.findName(member), r.findName(model.GetGroupKey(group)), false) })
}

// CountGranteePathSteps is CountPathSteps for the grantee of a grant. It returns 0 unless that is a group.
func (e Estimator) CountGranteePathSteps(member string, grantID model.ID) int {
	return e.countSteps(func(r *reader) {
		grant := r.index.grants.findID(grantID)
		if grant == 0 {
			return
		}
		grantee := r.arena.getGrant(grant).subject
		if _, isGroup := model.ParseGroupKey(r.arena.getName(grantee).getText()); isGroup {
			r.findLatestPath(r.findName(member), grantee, false)
		}
	})
}

// CountAscentSteps returns the steps of one visit to every group above member, a subject or a group key.
func (e Estimator) CountAscentSteps(member string) int {
	space := acquireWorkspace()
	defer space.releaseWorkspace()
	space.ascent.clearStates()
	return e.countSteps(func(r *reader) { nestingSearch{r}.measureDepth(r.findName(member), &space.ascent) })
}

// MayReachMember reports whether isTarget accepts member, a subject or a group key, or a group above it.
// It is also true if the search is abandoned. isTarget must not retain its argument.
func (e Estimator) MayReachMember(member string, isTarget func(key string) bool) (isReached bool) {
	if isTarget(member) {
		return true
	}
	space := acquireWorkspace()
	defer space.releaseWorkspace()
	space.ascent.clearStates()
	stepCount := e.countSteps(func(r *reader) { isReached = r.hasAncestor(r.findName(member), &space.ascent, isTarget) })
	return isReached || stepCount > e.MaxStepCount
}

func (r *reader) hasAncestor(member reference, visited *groupStates, isTarget func(key string) bool) (isFound bool) {
	if member == 0 {
		return false
	}
	r.walkLiveEdges(&r.arena.getName(member).edges, func(parent *edge, _ rank) bool {
		if _, isNew := visited.getState(parent.group); isNew {
			isFound = isFound || isTarget(r.arena.getName(parent.group).getText()) || r.hasAncestor(parent.group, visited, isTarget)
		}
		return !isFound
	})
	return isFound
}
