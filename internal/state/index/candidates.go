package index

// candidateGroups includes the groups that a search is for.
type candidateGroups struct {
	mask        groupMask
	descendants descendantMask
	// first is the first candidate. leaf, if set, is the only one and has no subgroups.
	first, leaf  reference
	isUnfiltered bool
}

func (c *candidateGroups) addGroup(x *Index, name reference) {
	group := x.arena.getGroup(name)
	c.mask.addGroup(group.hash)
	c.descendants.addFilter(&group.descendants)
	c.isUnfiltered = c.isUnfiltered || x.isPropagating(group)
	if c.first != 0 {
		if c.leaf != name {
			c.leaf = 0
		}
		return
	}
	c.first = name
	c.descendants.addFilter(&x.unpropagatedDescendants)
	if group.subgroups.Load() == 0 {
		c.leaf = name
	}
}

// selectEdges returns a bit for each of at most 64 edges that the candidates' descendants may include. It reads no group.
func (c *candidateGroups) selectEdges(edges []edge) (positions uint64) {
	if c.isUnfiltered {
		return 1<<len(edges) - 1
	}
	for position := range edges {
		positions |= c.descendants.getBit(edges[position].groupHash) << (position & 63)
	}
	return positions
}

// mayBeAbove reports whether a candidate may be the group of an edge, or above it.
func (c *candidateGroups) mayBeAbove(a *arena, next *edge) bool {
	return c.isUnfiltered || next.group == c.first ||
		c.descendants.getBit(next.groupHash) != 0 && a.getGroup(next.group).ancestors.mayIntersect(&c.mask)
}
