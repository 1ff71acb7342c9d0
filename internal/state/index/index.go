package index

import (
	"runtime"
	"sync/atomic"

	"polaris.example/grantd/internal/model"
)

// recycleThreshold is the number of retired blocks at which the writer tries to free them.
const recycleThreshold = 256

// The sizes of blocks with a subject of 32 bytes and a resource of 46, which is what is prefetched.
const typicalNameBytes, typicalGrantBytes = 80, 120

// Index decides checks from memory. GetGrantCount and the methods that read as of a log index
// may be called from any goroutine, and the other methods from one
// writer. The writer applies changes in log order, except that it may load
// existing state in any order before the first read and the first Reclaim.
// AddBatch lets several goroutines share that load.
// The memory is released when the Index becomes unreachable.
type Index struct {
	hasher hasher
	// actionSetIndex is the last log index that changed an action set.
	actionSetIndex atomic.Uint64
	// emptyCacheVersion is the highest version of a scanCache that holds no result.
	emptyCacheVersion uint64
	suspensions       sortedList[suspension]
	// cascadeCount starts at 1 and rises after each revocation that can revoke descendants.
	cascadeCount atomic.Uint64

	arena         arena
	names, chains table
	grants        grantTable
	patterns      patternTable
	readers       epochs
	grantCount    atomic.Int64

	// The remaining fields belong to the writer.
	lastSequence uint64
	expiries     expiryQueue
	// reclaimedBefore is a time such that no grant with an earlier expiry is stored.
	reclaimedBefore model.Time
	versions        versionWindow
	// excessUses has the part of a storedGrant.useCount that exceeds its range.
	excessUses map[reference]int
	// droppedGrants lacked a parent or a membership, and wait for Reclaim.
	droppedGrants []reference
	// heldNames are revoked subjects. Each holds one use until Reclaim, because its grants may be loaded later.
	heldNames      []reference
	writerBatch    Batch
	lastCompletion *stageCompletion
}

// New returns an empty index.
func New() *Index {
	x := &Index{hasher: newHasher(), excessUses: map[reference]int{}, lastCompletion: &stageCompletion{}}
	x.expiries = expiryQueue{arena: &x.arena, pages: map[int64]*expiryPage{}}
	x.reclaimedBefore = model.MinTime
	x.cascadeCount.Store(1)
	x.arena.memory = &memory{}
	x.writerBatch = Batch{index: x, allocateBlock: x.arena.allocateBlock}
	x.names.initializeTable(&x.arena, typicalNameBytes, func(ref reference) uint64 { return uint64(x.arena.getName(ref).hash) })
	x.grants.initializeGrants(&x.arena, &x.hasher)
	x.patterns.initializePatterns(&x.arena, &x.hasher)
	x.chains.initializeTable(&x.arena, typicalGrantBytes, func(ref reference) uint64 { return uint64(x.arena.getLink(ref).packed) })
	runtime.AddCleanup(x, (*memory).unmapRegions, x.arena.memory)
	return x
}

// Size counts the entries of an index's large tables.
type Size struct{ GrantCount, ChainCount uint64 }

// GetSize returns the argument for Reserve that fits the present content.
func (x *Index) GetSize() Size {
	return Size{uint64(x.grants.entries.entryCount), uint64(x.chains.entryCount)}
}

// Reserve spares an index the growth of its tables up to size. It must precede
// every other call. A wrong size costs time or memory, and changes no result.
func (x *Index) Reserve(size Size) {
	x.grants.entries.reserveBuckets(size.GrantCount)
	x.chains.reserveBuckets(size.ChainCount)
}

// GetGrantCount returns the number of stored grants and memberships, including ended ones not yet reclaimed.
func (x *Index) GetGrantCount() int { return int(x.grantCount.Load()) }
