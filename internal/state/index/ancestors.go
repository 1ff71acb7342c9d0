package index

const (
	// propagationStepsPerWrite is enough to finish at once below a group with some dozens of descendants.
	propagationStepsPerWrite = 128
	// propagationStepsPerReclaim take 0.1 to 0.3 ms.
	propagationStepsPerReclaim = 2048
)

// propagationQueue has the groups whose signatures have changed since their subgroups last took them over.
// It lets later calls of the writer do the work for a group's descendants, a bounded amount each.
type propagationQueue struct {
	groups []reference
	// nextSequence is that of the first group's next membership to visit.
	nextSequence uint64
}

// isPropagating reports whether the signature of a group's descendant may lack it. A round ends when the queue is empty.
func (x *Index) isPropagating(group *groupNode) bool {
	return group.propagationRound.Load() > x.finishedRoundCount.Load()
}

// filterWriter propagates a change of the nesting to the groups' filters of ancestors and descendants.
type filterWriter struct{ *Index }

// propagateNewEdge takes the smaller of two efforts: it updates the descendants of member, or flags the ancestors of group.
func (w filterWriter) propagateNewEdge(member, group reference) {
	w.updateAncestors(member, group)
	w.propagateAncestors(propagationStepsPerWrite)
	w.flagAncestors(group)
}

// flagAncestors makes isPropagating true for a group and all above it. It returns false once that is no longer needed.
func (w filterWriter) flagAncestors(name reference) bool {
	if w.propagateAncestors(1) {
		return false
	}
	group := w.arena.editGroup(name)
	if w.isPropagating(group) {
		return true
	}
	group.propagationRound.Store(w.finishedRoundCount.Load() + 1)
	return w.arena.getName(name).edges.walkElements(&w.arena, func(parent *edge) bool { return w.flagAncestors(parent.group) })
}

// updateAncestors updates the signature of a group after a change of one parent, and queues the group if it has subgroups.
func (w filterWriter) updateAncestors(name, changedParent reference) {
	a := &w.arena
	group, edges := a.editGroup(name), &a.getName(name).edges
	var ancestors groupMask
	if edges.getLength(a) > maxListNodeLength {
		// So many parents fill a signature anyway, so it only grows.
		ancestors.addSignature(&group.ancestors)
		ancestors.addSignature(&a.getGroup(changedParent).ancestors)
	} else {
		ancestors.addGroup(group.hash)
		edges.walkElements(a, func(parent *edge) bool {
			a.graphStepCount++
			ancestors.addSignature(&a.getGroup(parent.group).ancestors)
			return true
		})
	}
	if !group.ancestors.setMask(&ancestors) || group.subgroups.Load() == 0 {
		return
	}
	if !group.isQueued {
		w.propagation.groups = append(w.propagation.groups, name)
	}
	group.isQueued, group.hasChanged = true, true
}

// propagateAncestors works on the queue for about stepCount steps, and reports whether it is empty.
func (w filterWriter) propagateAncestors(stepCount int) (isFinished bool) {
	a, queue := &w.arena, &w.propagation
	for start := a.graphStepCount; len(queue.groups) > 0; {
		name := queue.groups[0]
		group := a.editGroup(name)
		if queue.nextSequence == 0 {
			group.hasChanged = false
		}
		a.graphStepCount++
		isVisited := a.walkTree(reference(group.subgroups.Load()), queue.nextSequence, func(membership *storedGrant) bool {
			a.graphStepCount++
			w.updateAncestors(membership.subject, name)
			queue.nextSequence = membership.sequence + 1
			return a.graphStepCount-start < stepCount
		})
		if isVisited {
			w.dequeueGroup()
		}
		if a.graphStepCount-start >= stepCount {
			break
		}
	}
	return len(queue.groups) == 0
}

func (w filterWriter) dequeueGroup() {
	queue := &w.propagation
	name := queue.groups[0]
	group := w.arena.editGroup(name)
	*queue = propagationQueue{groups: queue.groups[1:]}
	if group.hasChanged {
		queue.groups = append(queue.groups, name)
		return
	}
	group.isQueued = false
	if group.isReleased {
		group.isReleased = false
		w.releaseName(name)
	}
	if len(queue.groups) == 0 {
		w.finishedRoundCount.Add(1)
	}
}
