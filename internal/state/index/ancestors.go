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

// propagateNewEdge takes the smaller of two efforts: it updates the descendants of member, or flags the ancestors of group.
func (x *Index) propagateNewEdge(member, group reference) {
	x.updateAncestors(member, group)
	x.propagateAncestors(propagationStepsPerWrite)
	x.flagAncestors(group)
}

// flagAncestors makes isPropagating true for a group and all above it. It returns false once that is no longer needed.
func (x *Index) flagAncestors(name reference) bool {
	if x.propagateAncestors(1) {
		return false
	}
	group := x.arena.editGroup(name)
	if x.isPropagating(group) {
		return true
	}
	group.propagationRound.Store(x.finishedRoundCount.Load() + 1)
	return x.arena.getName(name).edges.walkElements(&x.arena, func(parent *edge) bool { return x.flagAncestors(parent.group) })
}

// updateAncestors updates the signature of a group after a change of one parent, and queues the group if it has subgroups.
func (x *Index) updateAncestors(name, changedParent reference) {
	a := &x.arena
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
		x.propagation.groups = append(x.propagation.groups, name)
	}
	group.isQueued, group.hasChanged = true, true
}

// propagateAncestors works on the queue for about stepCount steps, and reports whether it is empty.
func (x *Index) propagateAncestors(stepCount int) (isFinished bool) {
	a, queue := &x.arena, &x.propagation
	for start := a.graphStepCount; len(queue.groups) > 0; {
		name := queue.groups[0]
		group := a.editGroup(name)
		if queue.nextSequence == 0 {
			group.hasChanged = false
		}
		a.graphStepCount++
		isVisited := a.walkTree(reference(group.subgroups.Load()), queue.nextSequence, func(membership *storedGrant) bool {
			a.graphStepCount++
			x.updateAncestors(membership.subject, name)
			queue.nextSequence = membership.sequence + 1
			return a.graphStepCount-start < stepCount
		})
		if isVisited {
			x.dequeueGroup()
		}
		if a.graphStepCount-start >= stepCount {
			break
		}
	}
	return len(queue.groups) == 0
}

func (x *Index) dequeueGroup() {
	queue := &x.propagation
	name := queue.groups[0]
	group := x.arena.editGroup(name)
	*queue = propagationQueue{groups: queue.groups[1:]}
	if group.hasChanged {
		queue.groups = append(queue.groups, name)
		return
	}
	group.isQueued = false
	if group.isReleased {
		group.isReleased = false
		x.releaseName(name)
	}
	if len(queue.groups) == 0 {
		x.finishedRoundCount.Add(1)
	}
}
