package index

import (
	"math/bits"
	"slices"
	"sort"
	"sync/atomic"
	"unsafe"
)

// maxListNodeLength bounds what an edit of a sortedList copies at each level.
const maxListNodeLength = 40

const minCachedItemCount, listCacheBytes = 16, int(unsafe.Sizeof(endedEdges{}))

// sortedList is a copy-on-write B+ tree in the arena. T holds no pointers. An edit copies
// the path from the root, so a reader sees one version throughout. A short list is one array.
type sortedList[T any] struct{ root atomic.Uint32 }

// listNode is followed by its elements if its height is 0, and otherwise by a listBranch for each child.
type listNode struct{ length, height uint32 }

type listBranch[T any] struct {
	// last is a copy of the child's last element, without the changes that the writer has made to it in place.
	last         T
	child        reference
	elementCount uint32
}

// comparison returns a negative number for an element before the one searched for, and a positive one for an element after it.
type comparison[T any] func(element *T) int

func (a *arena) getListNode(ref reference) *listNode { return (*listNode)(a.GetAddress(ref)) }

func getNodeItems[Item any](node *listNode) []Item {
	return unsafe.Slice((*Item)(unsafe.Add(unsafe.Pointer(node), wordBytes)), node.length)
}

// getListNodeBytes rounds up to a power of two, so that growing lists leave free blocks of few size classes.
func getListNodeBytes[Item any](length int) int {
	var item Item
	size := wordBytes + length*int(unsafe.Sizeof(item))
	if length >= minCachedItemCount {
		size += listCacheBytes
	}
	return 1 << bits.Len(uint(size-1))
}

// getListCache returns the listCacheBytes at the end of a long node, which start as zeros and belong to readers, or nil.
func getListCache[T any](node *listNode) unsafe.Pointer {
	switch {
	case node.length < minCachedItemCount:
		return nil
	case node.height == 0:
		return unsafe.Add(unsafe.Pointer(node), getListNodeBytes[T](int(node.length))-listCacheBytes)
	default:
		return unsafe.Add(unsafe.Pointer(node), getListNodeBytes[listBranch[T]](int(node.length))-listCacheBytes)
	}
}

func (l *sortedList[T]) getRoot() reference { return reference(l.root.Load()) }

func (l *sortedList[T]) isEmpty() bool { return l.root.Load() == 0 }

func (l *sortedList[T]) getLength(a *arena) int {
	if root := l.getRoot(); root != 0 {
		return int(countElements[T](a.getListNode(root)))
	}
	return 0
}

func countElements[T any](node *listNode) (elementCount uint32) {
	if node.height == 0 {
		return node.length
	}
	for _, branch := range getNodeItems[listBranch[T]](node) {
		elementCount += branch.elementCount
	}
	return elementCount
}

// getShortList returns the elements if they are in one node, and otherwise nil.
func (l *sortedList[T]) getShortList(a *arena) []T {
	if root := l.getRoot(); root != 0 && a.getListNode(root).height == 0 {
		return getNodeItems[T](a.getListNode(root))
	}
	return nil
}

func (l *sortedList[T]) prefetchRoot(r *reader, size uintptr) {
	if root := l.getRoot(); root != 0 {
		r.arena.PrefetchBlock(r.prefetches, root, size)
	}
}

func searchElements[T any](elements []T, compare comparison[T]) int {
	return sort.Search(len(elements), func(position int) bool { return compare(&elements[position]) >= 0 })
}

// searchBranches returns the last position if every element is before the one searched for.
func searchBranches[T any](branches []listBranch[T], compare comparison[T]) int {
	return sort.Search(len(branches)-1, func(position int) bool { return compare(&branches[position].last) >= 0 })
}

// findFirst returns the first element that is not before the one searched for, or nil.
// The writer may change in place those fields of it that neither order it nor concern readers.
func (l *sortedList[T]) findFirst(a *arena, compare comparison[T]) *T {
	root := l.getRoot()
	if root == 0 {
		return nil
	}
	node := a.getListNode(root)
	for node.height > 0 {
		branches := getNodeItems[listBranch[T]](node)
		node = a.getListNode(branches[searchBranches(branches, compare)].child)
	}
	elements := getNodeItems[T](node)
	if position := searchElements(elements, compare); position < len(elements) {
		return &elements[position]
	}
	return nil
}

// walkElements calls visit for each element in order. It stops and returns false once visit does.
func (l *sortedList[T]) walkElements(a *arena, visit func(*T) bool) bool {
	root := l.getRoot()
	return root == 0 || walkListNode(a, root, visit)
}

func walkListNode[T any](a *arena, ref reference, visit func(*T) bool) bool {
	node := a.getListNode(ref)
	for position := range node.length {
		if node.height == 0 && !visit(&getNodeItems[T](node)[position]) ||
			node.height > 0 && !walkListNode(a, getNodeItems[listBranch[T]](node)[position].child, visit) {
			return false
		}
	}
	return true
}

// putElement inserts element, or replaces the one that compares equal.
func (l *sortedList[T]) putElement(a *arena, compare comparison[T], element T) {
	l.editList(a, compare, []T{element})
}

// deleteElement removes the element that compares equal.
func (l *sortedList[T]) deleteElement(a *arena, compare comparison[T]) { l.editList(a, compare, nil) }

func (l *sortedList[T]) editList(a *arena, compare comparison[T], inserted []T) {
	if l.isEmpty() {
		l.root.Store(uint32(newListNode(a, 0, inserted)))
		return
	}
	root, sibling := editListNode(a, l.getRoot(), compare, inserted)
	if sibling != 0 {
		root = newListNode(a, a.getListNode(root).height+1, []listBranch[T]{newBranch[T](a, root), newBranch[T](a, sibling)})
	}
	for root != 0 && a.getListNode(root).height > 0 && a.getListNode(root).length == 1 {
		child := getNodeItems[listBranch[T]](a.getListNode(root))[0].child
		a.RetireBlock(root, getListNodeBytes[listBranch[T]](1))
		root = child
	}
	l.root.Store(uint32(root))
}

// editListNode returns the nodes that replace ref. The second, or both, may be 0.
func editListNode[T any](a *arena, ref reference, compare comparison[T], inserted []T) (first, second reference) {
	node := a.getListNode(ref)
	if node.height == 0 {
		elements := getNodeItems[T](node)
		start := searchElements(elements, compare)
		end := start
		if start < len(elements) && compare(&elements[start]) == 0 {
			end++
		}
		return spliceListNode(a, ref, start, end, inserted)
	}
	branches := getNodeItems[listBranch[T]](node)
	position := searchBranches(branches, compare)
	first, second = editListNode(a, branches[position].child, compare, inserted)
	replacements := make([]listBranch[T], 0, 2)
	for _, child := range [...]reference{first, second} {
		if child != 0 {
			replacements = append(replacements, newBranch[T](a, child))
		}
	}
	return spliceListNode(a, ref, position, position+1, replacements)
}

// spliceListNode retires a node, and returns up to two that have inserted in place of its items in [start, end).
func spliceListNode[Item any](a *arena, ref reference, start, end int, inserted []Item) (first, second reference) {
	node := a.getListNode(ref)
	old := getNodeItems[Item](node)
	items := make([]Item, 0, maxListNodeLength+1)
	items = append(append(append(items, old[:start]...), inserted...), old[end:]...)
	defer a.RetireBlock(ref, getListNodeBytes[Item](len(old)))
	if len(items) <= maxListNodeLength {
		return newListNode(a, node.height, items), 0
	}
	return newListNode(a, node.height, items[:len(items)/2]), newListNode(a, node.height, items[len(items)/2:])
}

// newListNode returns 0 if there are no items.
func newListNode[Item any](a *arena, height uint32, items []Item) reference {
	if len(items) == 0 {
		return 0
	}
	ref := a.AllocateBlock(getListNodeBytes[Item](len(items)))
	*a.getListNode(ref) = listNode{uint32(len(items)), height}
	copy(getNodeItems[Item](a.getListNode(ref)), items)
	return ref
}

func newBranch[T any](a *arena, child reference) listBranch[T] {
	node := a.getListNode(child)
	if node.height == 0 {
		return listBranch[T]{getNodeItems[T](node)[node.length-1], child, node.length}
	}
	return listBranch[T]{getNodeItems[listBranch[T]](node)[node.length-1].last, child, countElements[T](node)}
}

// retireList frees the nodes of a list whose owner is being freed.
func (l *sortedList[T]) retireList(a *arena) {
	if !l.isEmpty() {
		retireListNode[T](a, l.getRoot())
	}
}

func retireListNode[T any](a *arena, ref reference) {
	node := a.getListNode(ref)
	if node.height == 0 {
		a.RetireBlock(ref, getListNodeBytes[T](int(node.length)))
		return
	}
	for _, branch := range getNodeItems[listBranch[T]](node) {
		retireListNode[T](a, branch.child)
	}
	a.RetireBlock(ref, getListNodeBytes[listBranch[T]](int(node.length)))
}

// fillList stores elements, which are sorted, in an empty list. Unlike a series of putElement, it retires no node.
func (l *sortedList[T]) fillList(a *arena, elements []T) {
	if len(elements) == 0 {
		return
	}
	branches := newBranches[T](a, 0, elements)
	for height := uint32(1); len(branches) > 1; height++ {
		branches = newBranches[T](a, height, branches)
	}
	l.root.Store(uint32(branches[0].child))
}

// newBranches stores items in full nodes of height, and returns a branch for each node.
func newBranches[T, Item any](a *arena, height uint32, items []Item) (branches []listBranch[T]) {
	for nodeItems := range slices.Chunk(items, maxListNodeLength) {
		branches = append(branches, newBranch[T](a, newListNode(a, height, nodeItems)))
	}
	return branches
}
