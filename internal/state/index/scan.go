package index

import (
	"cmp"
	"sync/atomic"

	"polaris.example/grantd/internal/state/index/allocator"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

// rank orders what one grant can answer, by precedence.
type rank uint8

const (
	rankNone rank = iota
	rankEnded
	rankNotYetValid
	rankConditionFailed
	rankContextMissing
	rankUncertain
	rankAllowed
)

// reader reads the index as of one log index and time. Its goroutine is in an epoch.
type reader struct {
	index      *Index
	arena      *arena
	horizon    model.Horizon
	interval   model.Interval
	suspension suspension
	// startedThrough is 0, or a time after interval. The records that start by then count as started.
	startedThrough model.Time
	// lacksVersion is set once the horizon has needed a discarded version of an action set.
	lacksVersion bool
	meter        stepMeter
	// firstDescentSteps is the constant, except in tests.
	firstDescentSteps int
	// prefetches is nil except during the passes over a batch.
	prefetches *allocator.PrefetchQueue
	// isFuture is set if interval is in the future. The reader then stores nothing in the caches, which serve the present.
	isFuture bool
	// With recordsMemberships, requiredMemberships collects the memberships that allows depend on, apart from the paths to their grants.
	recordsMemberships  bool
	requiredMemberships []model.ID
	conditions          conditionScope
	// lacksContext is set once a grant has answered CONTEXT_MISSING.
	lacksContext bool
	// hasReadDelegatorGroups is set once a condition has required a group of a delegator.
	hasReadDelegatorGroups bool
}

func newReader(x *Index, at model.Horizon, interval model.Interval) reader {
	return reader{
		index: x, arena: &x.arena, horizon: at, interval: interval, suspension: x.findSuspension(at.Index),
		meter: unlimitedMeter, firstDescentSteps: firstDescentSteps,
	}
}

func (r *reader) findName(text string) reference {
	return r.index.findName(text, r.index.hasher.hashText(text))
}

// getRevokedIndex returns 0 unless a grant is revoked at the horizon.
func (r *reader) getRevokedIndex(grant *storedGrant) uint64 {
	if revokedIndex := r.resolveRevocation(grant); revokedIndex != neverRevoked && revokedIndex <= r.horizon.Index {
		return revokedIndex
	}
	return 0
}

// candidate is the grant that decides a check, among those seen so far.
type candidate struct {
	sequence uint64
	link     reference
	rank     rank
}

// keepBetter keeps the higher rank. Among ended grants it keeps the newest.
// Among others it keeps the oldest, whose answer has held for longest.
func (c *candidate) keepBetter(other candidate) {
	if other.rank > c.rank || other.rank == c.rank && other.rank != rankNone && (other.sequence > c.sequence) == (c.rank == rankEnded) {
		*c = other
	}
}

// conditions describe the readers for which no grant seen so far ranks higher than it did.
type conditions struct {
	minIndex uint64
	// actionSetIndex, unless 0, is the last index that may have changed an action set.
	actionSetIndex uint64
	// suspendedThrough is the lowest sequence through which grants have to be suspended.
	suspendedThrough         uint64
	minFloor                 model.Time
	minEarliest, maxEarliest model.Time
	minLatest, maxLatest     model.Time
}

var noConditions = conditions{0, 0, 0, model.MinTime, model.MinTime, model.MaxTime, model.MinTime, model.MaxTime}

func (c *conditions) includesReader(r *reader) bool {
	return r.horizon.Index >= c.minIndex && r.horizon.Floor >= c.minFloor && r.suspension.throughSequence >= c.suspendedThrough &&
		r.interval.Earliest >= c.minEarliest && r.interval.Earliest <= c.maxEarliest &&
		r.interval.Latest >= c.minLatest && r.interval.Latest <= c.maxLatest && r.startedThrough <= min(c.maxEarliest, c.maxLatest) &&
		(c.actionSetIndex == 0 || c.actionSetIndex == r.index.actionSetIndex.Load())
}

func (c *conditions) addConditions(other *conditions) {
	c.minIndex, c.minFloor = max(c.minIndex, other.minIndex), max(c.minFloor, other.minFloor)
	c.suspendedThrough = max(c.suspendedThrough, other.suspendedThrough)
	// The first value that a scan has seen is the lowest.
	c.actionSetIndex = cmp.Or(c.actionSetIndex, other.actionSetIndex)
	c.minEarliest, c.maxEarliest = max(c.minEarliest, other.minEarliest), min(c.maxEarliest, other.maxEarliest)
	c.minLatest, c.maxLatest = max(c.minLatest, other.minLatest), min(c.maxLatest, other.maxLatest)
}

// scanResult is the outcome of ranking the links of a tree, up to the first that allows.
type scanResult struct {
	best     candidate
	required conditions
	// editCount is that of the node's cache before the scan.
	editCount uint64
	// representativesHash identifies the links whose conditions the query must evaluate, which best leaves out. It is 0 if there are none.
	representativesHash uint64
}

type scan struct {
	scanResult
	// isOutdated is set if a grant with conditions has allowed, or a write that the reader must not see has affected a link.
	// The result is then not cached.
	isOutdated bool
	// isFinished is set if no later link can change the result.
	isFinished bool
}

// findBest returns the grant that decides among those of a tree, and the latest index that lowered the rank of another.
func (r *reader) findBest(tree reference) (best candidate, endedIndex uint64) {
	var current scan
	current.required = noConditions
	if r.arena.getNode(tree) == nil {
		if best = r.rankLink(tree, &current); (policyReader{r}).needsConditions(best) {
			var conditional conditionalScan
			policyReader{r}.evaluateLink(best, &current, &conditional)
			return conditional.best, max(current.required.minIndex, conditional.changedIndex)
		}
		return best, current.required.minIndex
	}
	policyReader{r}.scanRoot(tree, &current)
	return current.best, current.required.minIndex
}

// walkLiveLinks calls visit for the links of a tree that rank above rankEnded, oldest first, and skips the
// nodes whose cached scan has none. It returns the latest index that lowered the rank of another link.
func (r *reader) walkLiveLinks(tree reference, visit func(candidate)) (endedIndex uint64) {
	if tree == 0 {
		return 0
	}
	best, endedIndex := r.findBest(tree)
	node := r.arena.getNode(tree)
	switch {
	case best.rank <= rankEnded:
	case node == nil:
		visit(best)
	default:
		for position := range int(node.childCount) {
			endedIndex = max(endedIndex, r.walkLiveLinks(node.getChild(position), visit))
		}
	}
	return endedIndex
}

// scanTree adds the links of a tree to current, or to conditional if they need their conditions. It descends only into the nodes
// in which the rank of a link has changed since the last scan, so each change costs one path from the root, once.
func (r *reader) scanTree(tree reference, current *scan, conditional *conditionalScan) {
	node := r.arena.getNode(tree)
	if node == nil {
		if found := r.rankLink(tree, current); (policyReader{r}).needsConditions(found) {
			policyReader{r}.addConditionalLink(found, current, conditional)
		} else {
			current.best.keepBetter(found)
		}
		return
	}
	r.meter.countStep()
	var inner scan
	if !r.restoreScan(node, &inner, conditional) {
		firstPosition := conditional.countRepresentatives()
		inner = scan{scanResult: scanResult{required: noConditions}}
		if node.hasCache() {
			inner.editCount = node.getCache().editCount.Load()
		}
		for position := 0; position < int(node.childCount) && !inner.isFinished; position++ {
			r.scanTree(node.getChild(position), &inner, conditional)
		}
		if node.hasCache() && !inner.isOutdated && !r.isFuture {
			if conditional.countRepresentatives() > firstPosition {
				inner.representativesHash = policyReader{r}.storeRepresentatives(conditional.buffers, firstPosition)
			}
			node.getCache().storeResult(&inner.scanResult, r.index)
		}
	}
	current.best.keepBetter(inner.best)
	current.required.addConditions(&inner.required)
	current.isOutdated, current.isFinished = current.isOutdated || inner.isOutdated, inner.isFinished
}

// restoreScan fills restored and returns true if the node has a cached result that holds for this reader.
func (r *reader) restoreScan(node *treeNode, restored *scan, conditional *conditionalScan) bool {
	if !node.hasCache() || !node.getCache().loadResult(&restored.scanResult, r.index.emptyCacheVersion) ||
		!restored.required.includesReader(r) {
		return false
	}
	// No link has risen in rank, but the best may have fallen.
	if restored.best.rank != rankNone && r.rankLink(restored.best.link, restored).rank != restored.best.rank {
		return false
	}
	return restored.representativesHash == 0 || policyReader{r}.restoreRepresentatives(restored, conditional)
}

// rankLink returns what one link answers before its conditions, and narrows current.required to the readers for which it ranks no higher.
func (r *reader) rankLink(ref reference, current *scan) candidate {
	r.meter.countStep()
	member := r.arena.getLink(ref)
	grant := member.getGrant()
	if grant.getCreatedIndex() > r.horizon.Index {
		current.isOutdated, current.isFinished = true, true
		return candidate{}
	}
	if grant.hasFlag(flagActionSets) && grant.parent != 0 {
		actionSetIndex := r.index.actionSetIndex.Load()
		if isIncluded, removedIndex := r.findInGrantChain(grant, member.name); !isIncluded {
			current.required.minIndex = max(current.required.minIndex, removedIndex)
			current.required.actionSetIndex = cmp.Or(current.required.actionSetIndex, actionSetIndex)
			current.isOutdated = current.isOutdated || actionSetIndex > r.horizon.Index || actionSetIndex == 0
			return candidate{}
		}
	}
	expiresAt, expiryIndex, isSuperseded := r.getExpiry(grant)
	if expiresAt <= r.interval.Latest {
		// The write at expiryIndex may have shortened the grant.
		current.required.minIndex = max(current.required.minIndex, expiryIndex)
	}
	grantRank := r.rankGrant(grant, expiresAt, &current.required)
	current.isOutdated, current.isFinished = current.isOutdated || isSuperseded, grantRank == rankAllowed && !grant.hasFlag(flagConditions)
	return candidate{grant.sequence, ref, grantRank}
}

func (r *reader) rankGrant(grant *storedGrant, expiresAt model.Time, required *conditions) rank {
	validity := model.EvaluateValidity(grant.notBefore, expiresAt, r.interval)
	if r.startedThrough != 0 && grant.notBefore <= r.startedThrough {
		validity = model.EvaluateValidity(model.MinTime, expiresAt, r.interval)
	}
	if validity == pb.Reason_EXPIRED {
		required.minEarliest = max(required.minEarliest, expiresAt)
		if r.horizon.Floor.Add(-model.RetryWindow) < expiresAt {
			return rankEnded
		}
		required.minFloor = max(required.minFloor, expiresAt.Add(model.RetryWindow))
		return rankNone
	}
	if grant.sequence <= r.suspension.throughSequence {
		required.suspendedThrough = max(required.suspendedThrough, grant.sequence)
		return rankEnded
	}
	if revokedIndex := r.getRevokedIndex(grant); revokedIndex != 0 {
		required.minIndex = max(required.minIndex, revokedIndex)
		return rankEnded
	}
	switch {
	case validity == pb.Reason_ALLOWED:
		return rankAllowed
	case validity == pb.Reason_NOT_YET_VALID:
		required.maxLatest = min(required.maxLatest, grant.notBefore-1)
		return rankNotYetValid
	case r.interval.Latest >= expiresAt:
		required.minLatest = max(required.minLatest, expiresAt)
	default:
		required.maxEarliest = min(required.maxEarliest, grant.notBefore-1)
	}
	return rankUncertain
}

// During a store, the remainder of a scanCache's version by cacheOwnerCount names the process that stores. Otherwise it is 0.
const (
	localCacheOwner         = 1
	firstExternalCacheOwner = 2
	cacheOwnerCount         = 16
)

func (h *header) getExternalCacheOwner() uint64 {
	return firstExternalCacheOwner + h.externalGeneration.Load()%(cacheOwnerCount-firstExternalCacheOwner)
}

// scanCache is a sequence lock that nobody waits for: a load or a store that meets a concurrent store gives up.
type scanCache struct {
	// editCount rises after each edit below the node, and before the memory of a removed link is reused.
	editCount atomic.Uint64
	version   atomic.Uint64 // At most Index.emptyCacheVersion before the first store since the index was loaded.
	words     [scanResultWords]atomic.Uint64
}

func (c *scanCache) loadResult(result *scanResult, emptyVersion uint64) bool {
	version := c.version.Load()
	words := result.getWords()
	for position := range words {
		words[position] = c.words[position].Load()
	}
	return version > emptyVersion && version%cacheOwnerCount == 0 && c.version.Load() == version && result.editCount == c.editCount.Load()
}

// storeResult takes over the lock of a process that was killed during a store.
func (c *scanCache) storeResult(result *scanResult, x *Index) {
	storedVersion := c.version.Load()
	version := max(storedVersion, x.emptyCacheVersion)
	owner := version % cacheOwnerCount
	version -= owner
	if owner == localCacheOwner || owner == x.getExternalCacheOwner() {
		return
	}
	// No version recurs, so that a paused reader cannot take the lock from a later owner.
	version += cacheOwnerCount
	if !c.version.CompareAndSwap(storedVersion, version+x.cacheOwner) {
		return
	}
	for position, word := range result.getWords() {
		if c.words[position].Load() != word {
			c.words[position].Store(word)
		}
	}
	c.version.Store(version)
}
