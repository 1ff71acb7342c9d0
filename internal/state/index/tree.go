package index

import (
	"math"
	"sort"
	"sync/atomic"
)

// A tree holds links in creation order. It is 0 if empty, a link if it has one, and
// otherwise a treeNode. The number of a node's children is constant: an edit that changes
// it copies that node, and stores the copy in its parent.
const (
	maxChildCount = 16
	// A node of fewer links than this is scanned as fast as its cache is read, and has none.
	minCachedLinkCount = 4
)

// treeNode is followed by its children, and then possibly by a scanCache.
type treeNode struct {
	// header has the name 0, which tells a node from a link, and the hash of the first link.
	header link
	first  atomic.Uint32
	// height is above that of each child. That of a link is 0.
	height, childCount uint8
	// heightBound belongs to the writer, and is used only in trees of subgroups (nesting.go).
	heightBound uint8
}

// treeEdit returns what replaces a tree after a change to one link, and retires the nodes that it replaces.
type treeEdit func(a *arena, tree, member reference) reference

func (n *treeNode) getChild(position int) reference {
	return reference(n.getChildren()[position].Load())
}

func (n *treeNode) hasCache() bool { return n.height > 1 || n.childCount >= minCachedLinkCount }

func (n *treeNode) getCacheOffset() int { return nodeBytes + int(n.childCount+1)/2*wordBytes }

func (n *treeNode) getBlockBytes() int {
	if n.hasCache() {
		return n.getCacheOffset() + scanCacheBytes
	}
	return n.getCacheOffset()
}

func (a *arena) getFirstLink(tree reference) reference {
	if node := a.getNode(tree); node != nil {
		return reference(node.first.Load())
	}
	return tree
}

// findChild returns the position of the child whose range of sequences includes sequence.
func (a *arena) findChild(node *treeNode, sequence uint64) int {
	return sort.Search(int(node.childCount)-1, func(position int) bool {
		return a.getLink(a.getFirstLink(node.getChild(position+1))).getGrant().sequence > sequence
	})
}

func (a *arena) newNode(height uint8, children ...reference) reference {
	if len(children) == 1 {
		return children[0]
	}
	layout := treeNode{height: height, childCount: uint8(len(children))}
	ref := a.AllocateBlock(layout.getBlockBytes())
	node := a.getNode(ref)
	node.header.packed, node.height, node.childCount = a.getLink(children[0]).packed, height, layout.childCount
	node.initializeChildren(a.getFirstLink(children[0]), children)
	return ref
}

// replaceChild returns the edited node. A position after the last appends child, and a child of 0 deletes.
func (a *arena) replaceChild(tree reference, position int, child reference) reference {
	node := a.getNode(tree)
	if child != 0 && position < int(node.childCount) {
		a.MarkBlock(tree, node.getBlockBytes())
		if node.getChild(position) != child {
			node.getChildren()[position].Store(uint32(child))
		}
		if position == 0 {
			node.first.Store(uint32(a.getFirstLink(child)))
		}
		if node.hasCache() {
			node.getCache().editCount.Add(1)
		}
		return tree
	}
	children := make([]reference, 0, maxChildCount)
	for other := range int(node.childCount) {
		if other != position {
			children = append(children, node.getChild(other))
		}
	}
	if child != 0 {
		children = append(children, child)
	}
	a.RetireBlock(tree, node.getBlockBytes())
	copied := a.newNode(node.height, children...)
	if len(children) > 1 {
		a.getNode(copied).heightBound = node.heightBound
	}
	return copied
}

// appendLink is the treeEdit that adds a link newer than all others.
func appendLink(a *arena, tree, member reference) reference {
	if tree == 0 {
		return member
	}
	return a.appendWithinHeight(tree, member, math.MaxUint8)
}

// appendWithinHeight returns 0 if the result would be higher than maxHeight.
func (a *arena) appendWithinHeight(tree, member reference, maxHeight uint8) reference {
	var height uint8
	if node := a.getNode(tree); node != nil {
		last := int(node.childCount) - 1
		if grown := a.appendWithinHeight(node.getChild(last), member, node.height-1); grown != 0 {
			return a.replaceChild(tree, last, grown)
		}
		if node.childCount < maxChildCount {
			return a.replaceChild(tree, last+1, member)
		}
		height = node.height
	}
	if height == maxHeight {
		return 0
	}
	return a.newNode(height+1, tree, member)
}

// removeLink is the treeEdit that deletes a link.
func removeLink(a *arena, tree, member reference) reference { return a.replaceLink(tree, member, 0) }

// refreshLink is the treeEdit that discards the cached scans of a link.
func refreshLink(a *arena, tree, member reference) reference {
	return a.replaceLink(tree, member, member)
}

func (a *arena) replaceLink(tree, member, replacement reference) reference {
	if tree == member {
		return replacement
	}
	node := a.getNode(tree)
	position := a.findChild(node, a.getLink(member).getGrant().sequence)
	return a.replaceChild(tree, position, a.replaceLink(node.getChild(position), member, replacement))
}

// walkTree calls visit for the grants of a tree from firstSequence on. It stops and returns false once visit does.
func (a *arena) walkTree(tree reference, firstSequence uint64, visit func(*storedGrant) bool) bool {
	if tree == 0 {
		return true
	}
	node := a.getNode(tree)
	if node == nil {
		grant := a.getLink(tree).getGrant()
		return grant.sequence < firstSequence || visit(grant)
	}
	for position := a.findChild(node, firstSequence); position < int(node.childCount); position++ {
		if !a.walkTree(node.getChild(position), firstSequence, visit) {
			return false
		}
	}
	return true
}

// walkNewestLinks calls visit for the links of a tree, which is not empty, newest first. It stops and returns false once visit does.
func (a *arena) walkNewestLinks(tree reference, visit func(reference) bool) bool {
	node := a.getNode(tree)
	if node == nil {
		return visit(tree)
	}
	for position := int(node.childCount) - 1; position >= 0; position-- {
		if !a.walkNewestLinks(node.getChild(position), visit) {
			return false
		}
	}
	return true
}

func (a *arena) getLastSequence(tree reference) uint64 {
	for node := a.getNode(tree); node != nil; node = a.getNode(tree) {
		tree = node.getChild(int(node.childCount) - 1)
	}
	return a.getLink(tree).getGrant().sequence
}
