package index

import (
	"sync/atomic"
	"unsafe"

	"polaris.example/grantd/internal/state/index/allocator"
)

// This file converts between arena memory and Go types. Beside it, only the containers in table.go and sorted_list.go use package unsafe.

// The sizes of the structs in the arena.
const (
	wordBytes             = allocator.WordBytes
	cacheLineBytes        = allocator.CacheLineBytes
	edgeBytes             = unsafe.Sizeof(edge{})
	rootOffset            = int(unsafe.Offsetof(storedGrant{}.useCount)) + 1
	actionSetWords        = reference(unsafe.Sizeof(actionSet{}) / wordBytes)
	groupWords            = reference(unsafe.Sizeof(groupNode{}) / wordBytes)
	nameBytes             = int(unsafe.Sizeof(name{}))
	trieNodeBytes         = int(unsafe.Sizeof(trieNode{}))
	renewalBytes          = int(unsafe.Sizeof(renewal{}))
	conditionHeadWords    = reference(unsafe.Sizeof(conditionHead{}) / wordBytes)
	conditionVersionBytes = int(unsafe.Sizeof(conditionVersion{}))
	denyRuleBytes         = int(unsafe.Sizeof(storedDenyRule{}))
	nodeBytes             = int(unsafe.Sizeof(treeNode{}))
	scanResultWords       = unsafe.Sizeof(scanResult{}) / wordBytes
	scanCacheBytes        = int(unsafe.Sizeof(scanCache{}))
)

// headerFormat tells an index from other memory. It is no version: a reader must run the writer's executable.
const headerFormat = 0x6772616e7464<<16 | uint64(unsafe.Sizeof(header{}))

// reference addresses a word of the arena. The zero reference is nil.
type reference = allocator.Reference

// arena is the index's allocator, with typed access to its blocks.
type arena struct {
	allocator.Allocator
	// graphStepCount counts the groups and edges that the writer has visited.
	graphStepCount int
}

func (a *arena) getLink(ref reference) *link { return (*link)(a.GetAddress(ref)) }

func (a *arena) getName(ref reference) *name { return (*name)(a.GetAddress(ref)) }

func (a *arena) getGroup(name reference) *groupNode {
	return (*groupNode)(a.GetAddress(name - groupWords))
}

func (a *arena) getActionSet(name reference) *actionSet {
	return (*actionSet)(a.GetAddress(name - actionSetWords))
}

func (a *arena) getDenyRule(ref reference) *storedDenyRule {
	return (*storedDenyRule)(a.GetAddress(ref))
}

func (a *arena) getConditionHead(name reference) *conditionHead {
	return (*conditionHead)(a.GetAddress(name - conditionHeadWords))
}

func (a *arena) getConditionVersion(ref reference) *conditionVersion {
	return (*conditionVersion)(a.GetAddress(ref))
}

// getRenewal decodes a negative storedGrant.expiry.
func (a *arena) getRenewal(expiry int64) *renewal {
	return (*renewal)(a.GetAddress(reference(-expiry)))
}

// getNode returns nil if a tree, which is not empty, is a link.
func (a *arena) getNode(tree reference) *treeNode {
	address := a.GetAddress(tree)
	if (*link)(address).name != 0 {
		return nil
	}
	return (*treeNode)(address)
}

func (a *arena) editName(ref reference) *name {
	return allocator.MarkWritten(&a.Allocator, a.getName(ref))
}

func (a *arena) editGrant(ref reference) *storedGrant {
	return allocator.MarkWritten(&a.Allocator, a.getGrant(ref))
}

func (g *storedGrant) getRootBytes() []byte {
	if g.rootLength == 0 {
		return nil
	}
	return unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(g), rootOffset)), g.rootLength)
}

// getRoot returns a string that is valid for as long as the grant's block.
func (g *storedGrant) getRoot() string { return aliasAsString(g.getRootBytes()) }

// getLinks returns the links by descending distance.
func (g *storedGrant) getLinks() []link {
	return unsafe.Slice((*link)(unsafe.Add(unsafe.Pointer(g), -int(g.linkCount)*wordBytes)), g.linkCount)
}

func (g *storedGrant) getReferences() []reference {
	referenceCount := int(g.pathLength) + int(g.requestedCount)
	if g.hasFlag(flagOwnCondition) {
		referenceCount++
	}
	offset := -getPrefixWords(int(g.linkCount), referenceCount) * wordBytes
	return unsafe.Slice((*reference)(unsafe.Add(unsafe.Pointer(g), offset)), referenceCount)
}

func (l *link) getGrant() *storedGrant {
	return (*storedGrant)(unsafe.Add(unsafe.Pointer(l), int(l.packed>>bucketHashBits+1)*wordBytes))
}

func (a *arena) getGrant(ref reference) *storedGrant { return (*storedGrant)(a.GetAddress(ref)) }

func (n *name) getText() string {
	return unsafe.String((*byte)(unsafe.Add(unsafe.Pointer(n), nameBytes)), n.textLength)
}

func (n *treeNode) getChildren() []atomic.Uint32 {
	return unsafe.Slice((*atomic.Uint32)(unsafe.Add(unsafe.Pointer(n), nodeBytes)), n.childCount)
}

func (n *treeNode) getCache() *scanCache {
	return (*scanCache)(unsafe.Add(unsafe.Pointer(n), n.getCacheOffset()))
}

// GetHeapBytes returns the memory that the batch's grants occupy outside the arena.
func (b *Batch) GetHeapBytes() int {
	return len(b.additions)*int(unsafe.Sizeof(addition{})) + len(b.actions)*int(unsafe.Sizeof(addedAction{})) + len(b.texts)
}

// setText copies text behind a new name, whose block must have room for it.
func (n *name) setText(text string) {
	copy(unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(n), nameBytes)), len(text)), text)
}

// initializeChildren fills a node that is not published yet, and so needs no atomic stores.
func (n *treeNode) initializeChildren(firstLink reference, children []reference) {
	*(*reference)(unsafe.Pointer(&n.first)) = firstLink
	copy(unsafe.Slice((*reference)(unsafe.Pointer(&n.getChildren()[0])), len(children)), children)
}

func (r *scanResult) getWords() *[scanResultWords]uint64 {
	return (*[scanResultWords]uint64)(unsafe.Pointer(r))
}

func (g *groupNode) prefetchFirstLine(queue *allocator.PrefetchQueue) {
	queue.AddLine(unsafe.Pointer(g))
}

// aliasAsBytes returns the bytes of text without a copy. The caller must not modify them.
func aliasAsBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }

// aliasAsString returns a string that is valid until content is modified.
func aliasAsString(content []byte) string {
	return unsafe.String(unsafe.SliceData(content), len(content))
}
