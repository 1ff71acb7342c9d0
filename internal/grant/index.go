package grant

import (
	"fmt"
	"hash/maphash"
	"math"
	"runtime"
	"slices"
	"sync/atomic"

	"polaris.example/grantd/internal/clock"
)

// recycleThreshold is the number of retired blocks at which the writer tries to free them.
const recycleThreshold = 256

// Index decides checks from memory. Decide, DecideBatch, GetRevokedIndex and
// GetGrantCount may be called from any goroutine, and the other methods from one
// writer. The writer applies changes in log order, except that it may load
// existing state in any order before the first read and the first Reclaim.
// The memory is released when the Index becomes unreachable.
type Index struct {
	// The seed keeps callers from choosing colliding keys. No result depends on it.
	seed           maphash.Seed
	allActionsHash uint64
	checkpoints    atomic.Pointer[checkpointCache]
	suspension     atomic.Pointer[suspension]
	// cascadeCount starts at 1 and rises after each mark that can revoke descendants.
	cascadeCount atomic.Uint64
	subjectMarks markDirectory

	arena                 arena
	names, grants, chains table
	readers               epochs
	grantCount            atomic.Int64

	// The remaining fields belong to the writer.
	lastSequence uint64
	expiries     expiryQueue
	// reclaimedBefore is a time such that no grant with an earlier expiry is stored.
	reclaimedBefore clock.Time
	// markedSubjects hold one use each until Reclaim, because a subject's mark
	// may be loaded before its grants.
	markedSubjects []reference
}

// NewIndex returns an empty index.
func NewIndex() *Index {
	x := &Index{seed: maphash.MakeSeed(), reclaimedBefore: math.MinInt64}
	x.allActionsHash = x.hashText(AllActions)
	x.cascadeCount.Store(1)
	x.arena.memory = &memory{}
	x.names.initializeTable(&x.arena, func(ref reference) uint64 { return uint64(x.getName(ref).hash) })
	x.grants.initializeTable(&x.arena, func(ref reference) uint64 { return x.hashSequence(x.getGrant(ref).sequence) })
	x.chains.initializeTable(&x.arena, func(ref reference) uint64 { return uint64(x.getLink(ref).packed) })
	runtime.AddCleanup(x, (*memory).unmapRegions, x.arena.memory)
	return x
}

// Size counts the entries of an index's large tables.
type Size struct{ GrantCount, ChainCount uint64 }

// GetSize returns the argument for Reserve that fits the present content.
func (x *Index) GetSize() Size { return Size{uint64(x.grants.entryCount), uint64(x.chains.entryCount)} }

// Reserve spares an index the growth of its tables up to size. It must precede
// every other call. A wrong size costs time or memory, and changes no result.
func (x *Index) Reserve(size Size) {
	x.grants.reserveBuckets(size.GrantCount)
	x.chains.reserveBuckets(size.ChainCount)
}

// GetGrantCount returns the number of stored grants, including ended ones not yet reclaimed.
func (x *Index) GetGrantCount() int { return int(x.grantCount.Load()) }

// addition is a record with its hashes.
type addition struct {
	root                          string
	isSubtree                     bool
	actions                       []string
	idHash, subjectHash, rootHash uint64
}

// Add stores a valid grant, whose ID must be above all earlier ones. A grant
// whose parent is missing is dropped: it has no authority, and since it expired
// no later than that parent, it is past retention as well.
func (x *Index) Add(record Record) {
	var prepared addition
	x.prepareAddition(&prepared, &record)
	x.storeGrant(&prepared, &record)
}

// AddBatch calls Add for each record. It is faster, because it overlaps the
// cache misses of several records.
func (x *Index) AddBatch(records []Record) {
	var additions [batchWidth]addition
	for batch := range slices.Chunk(records, batchWidth) {
		for position := range batch {
			x.prepareAddition(&additions[position], &batch[position])
		}
		for position := range batch {
			x.names.prefetchEntry(additions[position].subjectHash)
			if parent := batch[position].Parent; !parent.IsZero() {
				x.grants.prefetchEntry(x.hashSequence(parent.sequence))
			}
		}
		for position := range batch {
			x.storeGrant(&additions[position], &batch[position])
		}
	}
}

// prepareAddition hashes a record and prefetches the buckets that storeGrant needs.
func (x *Index) prepareAddition(a *addition, record *Record) {
	a.root, a.isSubtree = splitPattern(record.Resource)
	a.actions = selectChainActions(record.Actions)
	a.idHash, a.subjectHash, a.rootHash = x.hashSequence(record.ID.sequence), x.hashText(record.Subject), x.hashText(a.root)
	x.names.prefetchBucket(a.subjectHash)
	x.grants.prefetchBucket(a.idHash)
	for _, action := range a.actions {
		x.chains.prefetchBucket(hashChain(a.subjectHash, a.rootHash, x.hashText(action), a.isSubtree))
	}
	if !record.Parent.IsZero() {
		x.grants.prefetchBucket(x.hashSequence(record.Parent.sequence))
	}
}

func (x *Index) storeGrant(a *addition, record *Record) {
	if record.ID.sequence <= x.lastSequence {
		panic(fmt.Sprintf("grant: %v is added out of ID order", record.ID))
	}
	x.lastSequence = record.ID.sequence

	expiresAt := record.ExpiresAt
	var parentReference reference
	if !record.Parent.IsZero() {
		if parentReference = x.findGrant(record.Parent); parentReference == 0 {
			return
		}
		parent := x.getGrant(parentReference)
		parent.hasChildren, x.getName(parent.subject).hasDelegated = true, true
		// Reclaim's memory safety depends on this bound, so it is not left to the caller.
		expiresAt = min(expiresAt, parent.expiresAt)
	}
	key := chainKey{subject: x.acquireName(record.Subject, a.subjectHash), isSubtree: a.isSubtree, root: a.root}

	ref := x.arena.allocateBlock(getGrantBlockBytes(len(a.actions), len(key.root))) + reference(len(a.actions))*linkWords
	grant := x.getGrant(ref)
	grant.sequence, grant.salt = record.ID.sequence, record.ID.salt
	grant.notBefore, grant.expiresAt = record.NotBefore, expiresAt
	grant.subject, grant.parent = key.subject, parentReference
	grant.rootLength, grant.isSubtree, grant.actionCount = uint16(len(key.root)), key.isSubtree, uint8(len(a.actions))
	copy(grant.getRootBytes(), key.root)
	if record.RevokedIndex != 0 {
		grant.revocation.Store(stateMarked | record.RevokedIndex)
	}
	x.retainSubjectMark(grant)
	grant.nextExpiring = x.expiries.pushGrant(grant.expiresAt, ref)

	for distance, action := range a.actions {
		actionHash := x.hashText(action)
		key.action, key.hash = action, hashChain(a.subjectHash, a.rootHash, actionHash, key.isSubtree)
		x.addPatternLength(&key)
		linkReference := getLinkReference(ref, distance)
		added := x.getLink(linkReference)
		added.action = x.acquireName(action, actionHash)
		added.packed = uint32(distance)<<bucketHashBits | uint32(key.hash)&(1<<bucketHashBits-1)
		x.appendLink(&key, linkReference)
	}
	x.grants.insertEntry(a.idHash, ref)
	x.growCheckpoints(int(x.grantCount.Add(1)))
	if len(x.arena.retired) >= recycleThreshold {
		x.arena.recycleBlocks(&x.readers)
	}
}

// selectChainActions returns the distinct actions under which a grant has to be found.
func selectChainActions(actions []string) []string {
	if position := slices.Index(actions, AllActions); position >= 0 {
		return actions[position : position+1]
	}
	for position := 1; position < len(actions); position++ {
		if actions[position-1] >= actions[position] {
			return CanonicalizeActions(actions)
		}
	}
	return actions
}

// addPatternLength makes the subject's checks probe for chains like key.
func (x *Index) addPatternLength(key *chainKey) {
	kind := 0
	if key.isSubtree {
		kind |= kindSubtree
	}
	if key.action == AllActions {
		kind |= kindAllActions
	}
	lengths, bit := &x.getName(key.subject).patternLengths[kind], uint32(1)<<(len(key.root)%32)
	if lengths.Load()&bit == 0 {
		lengths.Or(bit)
	}
}
