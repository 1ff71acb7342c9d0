package index

import "sync/atomic"

const (
	descendantWords = 4
	// maxDescendantSteps is the number of edges that one nesting may follow upward.
	maxDescendantSteps = 128
)

// descendantFilter is a Bloom filter with one bit for each group. It only grows. An edge has its
// group's hash, so a search tests the edge against the grantees' filters without reading that group.
//
// For every stored edge between groups, each bit of the member's filter is in the group's filter or in
// header.unpropagatedDescendants. If that one fills up, searches are pruned by the signatures alone.
type descendantFilter [descendantWords]atomic.Uint64

// descendantMask is a descendantFilter that belongs to one goroutine.
type descendantMask [descendantWords]uint64

func (f *descendantFilter) addGroup(groupHash uint32) {
	f[groupHash/64%descendantWords].Or(1 << (groupHash % 64))
}

func (f *descendantFilter) addFilter(other *descendantFilter) {
	for word := range f {
		f[word].Or(other[word].Load())
	}
}

func (f *descendantFilter) includesFilter(other *descendantFilter) bool {
	for word := range f {
		if other[word].Load()&^f[word].Load() != 0 {
			return false
		}
	}
	return true
}

func (m *descendantMask) addFilter(f *descendantFilter) {
	for word := range m {
		m[word] |= f[word].Load()
	}
}

// getBit returns 1 if the mask may have the group, and otherwise 0.
func (m *descendantMask) getBit(groupHash uint32) uint64 {
	return m[groupHash/64%descendantWords] >> (groupHash % 64) & 1
}

// propagateDescendants adds the filter of a new subgroup to those of group and its ancestors.
func (w filterWriter) propagateDescendants(member, group reference) {
	a := &w.arena
	added := &a.getGroup(member).descendants
	if !a.addDescendants(group, added, a.graphStepCount+maxDescendantSteps) {
		w.unpropagatedDescendants.addFilter(added)
	}
}

// addDescendants gives up once graphStepCount exceeds maxStepCount.
func (a *arena) addDescendants(group reference, added *descendantFilter, maxStepCount int) (isComplete bool) {
	a.graphStepCount++
	if a.graphStepCount > maxStepCount {
		return false
	}
	if a.getGroup(group).descendants.includesFilter(added) {
		return true
	}
	a.editGroup(group).descendants.addFilter(added)
	return a.getName(group).edges.walkElements(a, func(parent *edge) bool { return a.addDescendants(parent.group, added, maxStepCount) })
}
