package grant

import (
	"container/heap"
	"time"

	"polaris.example/grantd/internal/clock"
)

const (
	// reclaimSlack keeps a grant for readers whose horizon has an older floor.
	reclaimSlack = time.Minute
	// Grants are queued by period of expiry. A period is 2^periodBits ns, about 17 s.
	periodBits = 34
)

// expiryQueue yields grants by period of expiry, and within a period newest
// first. A child therefore always leaves before its parent.
type expiryQueue struct {
	newestByPeriod map[int64]reference
	periods        periodHeap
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

// pushGrant queues a grant and returns the one that follows it in its period.
func (q *expiryQueue) pushGrant(expiresAt clock.Time, ref reference) reference {
	if q.newestByPeriod == nil {
		q.newestByPeriod = map[int64]reference{}
	}
	period := int64(expiresAt) >> periodBits
	next := q.newestByPeriod[period]
	if next == 0 {
		heap.Push(&q.periods, period)
	}
	q.newestByPeriod[period] = ref
	return next
}

// Reclaim frees up to budget grants that ceased to exist at least a minute
// before floor. It changes no decision at a horizon with a floor in that minute or later.
func (x *Index) Reclaim(floor clock.Time, budget int) {
	limit := int64(floor.Add(-RetryWindow-reclaimSlack)) >> periodBits
	queue := &x.expiries
	for remaining := budget; remaining > 0 && len(queue.periods) > 0 && queue.periods[0] < limit; remaining-- {
		period := queue.periods[0]
		ref := queue.newestByPeriod[period]
		if next := x.getGrant(ref).nextExpiring; next != 0 {
			queue.newestByPeriod[period] = next
		} else {
			delete(queue.newestByPeriod, period)
			heap.Pop(&queue.periods)
		}
		x.removeGrant(ref)
	}
	if len(queue.periods) > 0 {
		limit = min(limit, queue.periods[0])
	}
	x.reclaimedBefore = clock.Time(limit << periodBits)

	for ; budget > 0 && len(x.markedSubjects) > 0; budget-- {
		last := len(x.markedSubjects) - 1
		x.releaseName(x.markedSubjects[last])
		x.markedSubjects = x.markedSubjects[:last]
	}
	x.arena.recycleBlocks(&x.readers)
}

func (x *Index) removeGrant(ref reference) {
	grant := x.getGrant(ref)
	// The ID goes first: a checkpoint takes a grant that it finds by ID to be in its chains.
	x.grants.replaceEntry(ref, 0)
	actionCount := int(grant.actionCount)
	for distance := range actionCount {
		linkReference := getLinkReference(ref, distance)
		x.removeLink(linkReference)
		x.releaseName(x.getLink(linkReference).action)
	}
	x.releaseName(grant.subject)
	x.arena.retireBlock(getLinkReference(ref, actionCount-1), getGrantBlockBytes(actionCount, int(grant.rootLength)))
	x.grantCount.Add(-1)
}
