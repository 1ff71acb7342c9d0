package index

import (
	"fmt"
	"math"
	"slices"
	"sync"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/index/allocator"
)

// A grant is added by filling its block (batch.go) and then passing it through
// these stages, the last of which makes it visible to checks. Each stage has its own
// table and its own fields to write, so during a load each can work on a different batch.
var stages = [len(stageCompletion{})]func(x *Index, queue *allocator.PrefetchQueue, group []addition){
	acquireNames, insertIDs, queueExpiries, appendLinks,
}

// stageCompletion has an element for each stage, which is done once a batch has left that stage.
type stageCompletion [4]sync.WaitGroup

// Add stores a valid grant, whose ID must be above all earlier ones. A grant
// whose parent is missing is dropped: it has no authority, and since it expired
// no later than that parent, it is past retention as well.
func (x *Index) Add(record model.Record) {
	batch := &x.writerBatch
	batch.Append(&record)
	// These cache misses overlap those of the first stage.
	prefetchIDBuckets(x, nil, batch.additions)
	prefetchChainBuckets(x, nil, batch.additions)
	for _, runStage := range stages {
		runStage(x, nil, batch.additions)
	}
	batch.reset()
}

// AddBatch loads the grants of batch as Add would, and empties it. It must precede
// the first read. Once it has called admitNext, another goroutine may add the next batch.
func (x *Index) AddBatch(batch *Batch, admitNext func()) {
	previous, current := x.lastCompletion, &stageCompletion{}
	for number := range current {
		current[number].Add(1)
	}
	x.lastCompletion = current
	admitNext()
	for number, runStage := range stages {
		previous[number].Wait()
		for group := range slices.Chunk(batch.additions, batchWidth) {
			runStage(x, &batch.prefetches, group)
		}
		if number == len(stages)-1 {
			filterWriter{x}.propagateAncestors(math.MaxInt)
		}
		current[number].Done()
	}
	batch.reset()
}

// acquireNames sets the subject and the actions of each grant.
func acquireNames(x *Index, queue *allocator.PrefetchQueue, group []addition) {
	for position := range group {
		x.names.prefetchBucket(queue, group[position].subject.hash)
	}
	queue.IssuePrefetches()
	for position := range group {
		x.names.prefetchEntry(queue, group[position].subject.hash)
	}
	queue.IssuePrefetches()
	for position := range group {
		added := &group[position]
		grant := x.arena.getGrant(added.grant)
		grant.subject = x.acquireName(added.subject.text, added.subject.hash)
		x.arena.retainRevocation(grant)
		for distance, action := range added.actions {
			x.arena.getLink(getLinkReference(added.grant, distance)).name = x.acquireName(action.text, action.hash)
		}
		for number, held := range added.heldNames {
			grant.getHeldNames()[number] = x.acquireName(held.text, held.hash)
		}
		if added.subject.text == everyoneKey && x.everyone.Load() == 0 {
			x.everyone.Store(uint32(x.acquireName(added.subject.text, added.subject.hash)))
		}
		x.patterns.countGrant(grant, 1)
	}
}

func prefetchIDBuckets(x *Index, queue *allocator.PrefetchQueue, group []addition) {
	for position := range group {
		x.grants.entries.prefetchBucket(queue, group[position].idHash)
		if parent := group[position].parent; !parent.IsZero() {
			x.grants.entries.prefetchBucket(queue, x.hasher.hashSequence(parent.GetSequence()))
		}
	}
}

// insertIDs links each grant to its parent, and makes it findable by ID.
func insertIDs(x *Index, queue *allocator.PrefetchQueue, group []addition) {
	prefetchIDBuckets(x, queue, group)
	queue.IssuePrefetches()
	for position := range group {
		if parent := group[position].parent; !parent.IsZero() {
			x.grants.entries.prefetchEntry(queue, x.hasher.hashSequence(parent.GetSequence()))
		}
	}
	queue.IssuePrefetches()
	// The next stage reads the cache line of x.lastSequence, so that is written once.
	storedCount, lastSequence := 0, x.lastSequence
	for position := range group {
		added := &group[position]
		grant := x.arena.getGrant(added.grant)
		if grant.sequence <= lastSequence {
			panic(fmt.Sprintf("index: %v is added out of ID order", grant.getID()))
		}
		lastSequence = grant.sequence
		if !added.parent.IsZero() && !linkDependencies(x, grant, added) {
			// Reclaim frees the block, because its names belong to another stage.
			x.droppedGrants, added.isDropped = append(x.droppedGrants, added.grant), true
			continue
		}
		x.grants.entries.insertEntry(added.idHash, added.grant)
		storedCount++
	}
	x.lastSequence = lastSequence
	x.grantCount.Add(int64(storedCount))
}

// queueExpiries makes each stored grant findable by its expiry.
func queueExpiries(x *Index, _ *allocator.PrefetchQueue, group []addition) {
	for position := range group {
		if added := &group[position]; !added.isDropped {
			x.expiries.pushGrant(added.grant)
		}
	}
}

// linkDependencies sets a grant's parent and path, and reports whether all are stored.
func linkDependencies(x *Index, grant *storedGrant, added *addition) bool {
	if grant.parent = x.acquireGrant(added.parent); grant.parent == 0 {
		return false
	}
	parent := x.arena.getGrant(grant.parent)
	grant.flags |= parent.flags & (flagActionSets | flagConditions)
	for position, id := range added.path {
		if grant.getPath()[position] = x.acquireGrant(id); grant.getPath()[position] == 0 {
			return false
		}
	}
	return true
}

func prefetchChainBuckets(x *Index, queue *allocator.PrefetchQueue, group []addition) {
	for position := range group {
		for _, action := range group[position].actions {
			x.chains.prefetchBucket(queue, action.chainHash)
		}
	}
}

// appendLinks publishes each grant in the chain of each of its actions.
func appendLinks(x *Index, queue *allocator.PrefetchQueue, group []addition) {
	prefetchChainBuckets(x, queue, group)
	queue.IssuePrefetches()
	for position := range group {
		for _, action := range group[position].actions {
			x.chains.prefetchEntry(queue, action.chainHash)
		}
	}
	queue.IssuePrefetches()
	for position := range group {
		added := &group[position]
		grant := x.arena.getGrant(added.grant)
		switch {
		case added.isDropped || len(added.actions) == 0:
		case grant.hasFlag(flagMembership):
			x.editMembership(getLinkReference(added.grant, 0), appendLink)
		default:
			for distance, action := range added.actions {
				x.editChain(getLinkReference(added.grant, distance), action.chainHash, appendLink)
			}
			if _, isGroup := model.ParseGroupKey(added.subject.text); isGroup {
				groupGrantWriter{x}.addGroupGrant(added.grant)
			}
		}
	}
	x.arena.RecycleBlocks(&x.readers, recycleThreshold)
}
