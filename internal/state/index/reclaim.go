package index

import (
	"container/heap"
	"math"

	"polaris.example/grantd/internal/model"
)

const (
	// Grants are queued by period of expiry. A period is 2^periodBits ns, about 17 s.
	periodBits = 34
	// A page of 2^pageBits periods spans 18 minutes, so the pages of a week stay in the CPU's cache.
	pageBits = 6
	// recycleCallsPerReclaim frees the blocks that a paused reader has held back, also while there are no writes.
	recycleCallsPerReclaim = 64
)

// expiryQueue has a doubly linked list of grants for each period of expiry.
type expiryQueue struct {
	arena *arena
	pages map[int64]*expiryPage
	// periods has those that are set in a page's queuedPeriods.
	periods periodHeap
}

type expiryPage struct {
	// heads has the first grant of each period, or 0.
	heads         [1 << pageBits]reference
	queuedPeriods uint64
}

type periodHeap []int64

func (h periodHeap) Len() int           { return len(h) }
func (h periodHeap) Less(i, j int) bool { return h[i] < h[j] }
func (h periodHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *periodHeap) Push(period any)   { *h = append(*h, period.(int64)) }

func (h *periodHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// getHead returns the head of a period's list, and queues the period.
func (q *expiryQueue) getHead(period int64) *reference {
	page, position := q.pages[period>>pageBits], period&(1<<pageBits-1)
	if page == nil {
		page = &expiryPage{}
		q.pages[period>>pageBits] = page
	}
	if page.queuedPeriods>>position&1 == 0 {
		page.queuedPeriods |= 1 << position
		heap.Push(&q.periods, period)
	}
	return &page.heads[position]
}

func (q *expiryQueue) getPeriod(grant *storedGrant) int64 {
	return int64(q.arena.getLatestExpiry(grant)) >> periodBits
}

func (q *expiryQueue) pushGrant(ref reference) {
	grant := q.arena.editGrant(ref)
	head := q.getHead(q.getPeriod(grant))
	if grant.previousExpiring, grant.nextExpiring = 0, *head; *head != 0 {
		q.arena.editGrant(*head).previousExpiring = ref
	}
	*head = ref
}

func (q *expiryQueue) removeGrant(ref reference) {
	grant := q.arena.getGrant(ref)
	if grant.previousExpiring == 0 {
		*q.getHead(q.getPeriod(grant)) = grant.nextExpiring
	} else {
		q.arena.editGrant(grant.previousExpiring).nextExpiring = grant.nextExpiring
	}
	if grant.nextExpiring != 0 {
		q.arena.editGrant(grant.nextExpiring).previousExpiring = grant.previousExpiring
	}
}

// findFirstGrant returns a grant of the earliest period and that period, or 0 and limit if none is below limit.
func (q *expiryQueue) findFirstGrant(limit int64) (ref reference, period int64) {
	for len(q.periods) > 0 && q.periods[0] < limit {
		if period = q.periods[0]; *q.getHead(period) != 0 {
			return *q.getHead(period), period
		}
		heap.Pop(&q.periods)
		page := q.pages[period>>pageBits]
		if page.queuedPeriods &^= 1 << (period & (1<<pageBits - 1)); page.queuedPeriods == 0 {
			delete(q.pages, period>>pageBits)
		}
	}
	return 0, limit
}

// GetLastReclaimedExpiry returns the latest expiry of a grant that Reclaim has begun to free, or 0. Any goroutine may call it.
func (x *Index) GetLastReclaimedExpiry() model.Time { return model.Time(x.lastReclaimedExpiry.Load()) }

// Reclaim frees up to budget grants that ceased to exist at least a minute before floor, and
// versions that were replaced by then. It changes no decision at a horizon that was applied
// in that minute or later. At an older one, a decision can have a ChangedIndex above the horizon.
func (x *Index) Reclaim(floor model.Time, budget int) {
	limit := int64(model.GetReclaimTime(floor)) >> periodBits
	ref, period := x.expiries.findFirstGrant(limit)
	for remaining := budget; remaining > 0 && ref != 0; remaining-- {
		if expiry := x.arena.getLatestExpiry(x.arena.getGrant(ref)); expiry > x.GetLastReclaimedExpiry() {
			x.lastReclaimedExpiry.Store(int64(expiry))
		}
		x.removeGrant(ref)
		ref, period = x.expiries.findFirstGrant(limit)
	}
	x.reclaimedBefore = model.Time(period << periodBits)
	x.versions.advanceFloor(floor, x.actionSetIndex.Load())
	x.versions.discardRenewals(&x.grants, budget)
	x.discardActionChanges(budget)
	x.discardDenyRules(budget)
	x.discardConditions(budget)
	filterWriter{x}.propagateAncestors(propagationStepsPerReclaim)
	x.heldNames = releaseLast(x.heldNames, budget, x.releaseName)
	x.droppedGrants = releaseLast(x.droppedGrants, budget, x.releaseGrant)
	for range recycleCallsPerReclaim {
		if !x.arena.RecycleBlocks(&x.readers, 1) {
			break
		}
	}
	x.arena.ReturnPages()
}

// releaseLast calls release for up to count references, and returns the others.
func releaseLast(references []reference, count int, release func(reference)) []reference {
	keptCount := max(len(references)-count, 0)
	for _, ref := range references[keptCount:] {
		release(ref)
	}
	return references[:keptCount]
}

// Remove deletes a revoked grant or membership before its expiry, for readers at every horizon.
// Its descendants stay revoked, and its memory is reused once they are removed too.
func (x *Index) Remove(id model.ID) {
	if ref := x.grants.findID(id); ref != 0 {
		x.removeGrant(ref)
	}
}

func (x *Index) removeGrant(ref reference) {
	x.expiries.removeGrant(ref)
	x.grants.entries.replaceEntry(ref, 0)
	x.editTrees(ref, removeLink)
	x.grantCount.Add(-1)
	x.releaseGrant(ref)
	x.arena.RecycleBlocks(&x.readers, recycleThreshold)
}

// MayHaveDependents is false only if id is a stored grant, and no grant that was added to x has had it as its parent.
func (x *Index) MayHaveDependents(id model.ID) bool {
	ref := x.grants.findID(id)
	return ref == 0 || x.arena.getGrant(ref).hasFlag(flagMembership) || x.arena.getName(x.arena.getGrant(ref).subject).hasDelegated
}

// acquireGrant counts one more grant that depends on id. It returns 0 if id is not stored.
func (x *Index) acquireGrant(id model.ID) reference {
	ref := x.grants.findID(id)
	if ref == 0 {
		return 0
	}
	grant := x.arena.editGrant(ref)
	x.arena.editName(grant.subject).hasDelegated = true
	if grant.useCount < math.MaxUint8 {
		grant.useCount++
	} else {
		x.excessUses[ref]++
	}
	return ref
}

// releaseGrant ends one use of a grant unless ref is 0, and frees the grant with its last use.
func (x *Index) releaseGrant(ref reference) {
	if ref == 0 {
		return
	}
	grant := x.arena.editGrant(ref)
	if grant.useCount == math.MaxUint8 {
		if x.excessUses[ref]--; x.excessUses[ref] >= 0 {
			return
		}
		delete(x.excessUses, ref)
	}
	if grant.useCount--; grant.useCount > 0 {
		return
	}
	x.patterns.countGrant(grant, -1)
	for _, member := range grant.getLinks() {
		x.releaseName(member.name)
	}
	for _, name := range grant.getHeldNames() {
		x.releaseName(name)
	}
	releaseActionLimits(x, grant.sequence)
	x.releaseName(grant.subject)
	for _, membership := range grant.getPath() {
		x.releaseGrant(membership)
	}
	x.releaseGrant(grant.parent)
	x.arena.retireRenewals(grant.expiry.Load())
	prefixWords := getPrefixWords(int(grant.linkCount), len(grant.getReferences()))
	x.arena.RetireBlock(ref-reference(prefixWords), prefixWords*wordBytes+rootOffset+int(grant.rootLength))
}
