package index

import (
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"polaris.example/grantd/internal/state/index/allocator"
)

// groupNode precedes the name of a group.
type groupNode struct {
	// ancestors has the group and all that stored memberships lead to from it, ended ones included, except those
	// that are still propagating (ancestors.go). It only prunes searches, so it needs no versions, and a revocation does not touch it.
	ancestors signature
	// descendants has the group and those that have been below it.
	descendants descendantFilter
	// propagationRound is the last round in which the groups below this one may have lacked it among their ancestors.
	propagationRound atomic.Uint64
	// subjects and subgroups are the trees of the group's direct memberships.
	subjects, subgroups atomic.Uint32
	// subgroupEdges has the edges that lead to the group from groups, with the member in place of the group.
	subgroupEdges sortedList[edge]
	// hash is unseeded, because it orders searches, and every replica has to choose the same path.
	hash uint32

	// The remaining fields belong to the writer. See nesting.go for heightBound.
	heightBound uint8
	// isQueued is set while the group is in Index.propagation, hasChanged if its subgroups have
	// to be visited once more, and isReleased if the queue holds a use of its name.
	isQueued, hasChanged, isReleased bool
}

func (a *arena) editGroup(name reference) *groupNode {
	return allocator.MarkWritten(&a.Allocator, a.getGroup(name))
}

// prefetchGroup prefetches a group's name, and its node without the signature.
func (r *reader) prefetchGroup(name reference) {
	r.arena.PrefetchBlock(r.prefetches, name-groupWords+signatureWords, uintptr(groupWords)*wordBytes-signatureBytes+uintptr(nameBytes))
}

// prefetchSignature prefetches the half of a group's signature that mayIntersect reads first.
func (r *reader) prefetchSignature(name reference) {
	r.arena.PrefetchBlock(r.prefetches, name-groupWords+signatureWords/2, signatureBytes/2)
}

func (g *groupNode) initializeGroup(key string) {
	g.hash, g.heightBound = uint32(xxhash.Sum64String(key)), 1
	g.ancestors.addGroup(g.hash)
	g.descendants.addGroup(g.hash)
}

// editMembership applies edit to the trees that have the link of a membership.
func (x *Index) editMembership(ref reference, edit treeEdit) {
	a := &x.arena
	x.membershipVersion.Add(1)
	groupName, memberName := a.getLink(ref).name, a.getLink(ref).getGrant().subject
	group, member := a.editGroup(groupName), a.editName(memberName)
	members := &group.subjects
	if member.isGroup {
		members = &group.subgroups
	}
	members.Store(uint32(edit(a, reference(members.Load()), ref)))

	old := a.findEdge(memberName, groupName)
	edited := edge{group.hash, groupName, edit(a, old.memberships, ref)}
	a.storeEdge(&member.edges, edited)
	if !member.isGroup {
		return
	}
	a.storeEdge(&group.subgroupEdges, edge{a.getGroup(memberName).hash, memberName, edited.memberships})
	if edited.memberships == 0 {
		filterWriter{x}.updateAncestors(memberName, groupName)
		return
	}
	a.inheritHeightBounds(reference(members.Load()))
	a.raiseHeightBounds(memberName, edited, a.graphStepCount+maxExactRaiseSteps)
	if old.memberships == 0 {
		filterWriter{x}.propagateDescendants(memberName, groupName)
		filterWriter{x}.propagateNewEdge(memberName, groupName)
	}
}
