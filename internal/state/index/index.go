package index

import (
	"runtime"
	"sync/atomic"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/index/allocator"
)

// recycleThreshold is the number of retired blocks at which the writer tries to free them.
const recycleThreshold = 256

// The sizes of blocks with a subject of 32 bytes and a resource of 46, which is what is prefetched.
const typicalNameBytes, typicalGrantBytes = 80, 120

// Index decides checks from memory. GetGrantCount, IsNearlyFull and the methods that read as of a log index
// may be called from any goroutine, and the other methods from one
// writer. The writer applies changes in log order, except that it may load
// existing state in any order before the first read and the first Reclaim.
// AddBatch lets several goroutines share that load.
// The memory is released when the Index becomes unreachable.
type Index struct {
	*header
	// ownReaders and cacheOwner tell the readers of this process from those of others.
	ownReaders *allocator.ReaderShards
	cacheOwner uint64

	arena         arena
	names, chains table
	grants        grantTable
	patterns      patternTrie
	// See group_grants.go for these two.
	groupPatterns, groupChains table
	// membershipVersion rises with each write that can change a membership.
	membershipVersion atomic.Uint64
	lastPath          atomic.Pointer[cachedPath]
	grantCount        atomic.Int64
	// lastReclaimedExpiry is the result of GetLastReclaimedExpiry.
	lastReclaimedExpiry atomic.Int64
	representatives     representativeTable

	// The remaining fields belong to the writer.
	DenyRuleWriter
	// nameSetShareCounts has, by root, the owners of a nameSet beyond the first.
	nameSetShareCounts map[reference]int
	ConditionWriter
	SubjectSuspensionWriter
	lastSequence uint64
	expiries     expiryQueue
	// reclaimedBefore is a time such that no grant with an earlier expiry is stored.
	reclaimedBefore model.Time
	versions        versionWindow
	propagation     propagationQueue
	// excessUses has the part of a storedGrant.useCount that exceeds its range.
	excessUses map[reference]int
	// droppedGrants lacked a parent or a membership, and wait for Reclaim.
	droppedGrants []reference
	// heldNames are revoked subjects. Each holds one use until Reclaim, because its grants may be loaded later.
	heldNames      []reference
	writerBatch    Batch
	lastCompletion *stageCompletion
}

// New returns an empty index in the memory of this process alone.
func New() *Index { return newIndex(&allocator.Memory{}, &header{}) }

func newIndex(regions *allocator.Memory, zeroed *header) *Index {
	x := &Index{
		header: zeroed, ownReaders: &zeroed.readers.Local, cacheOwner: localCacheOwner,
		reclaimedBefore: model.MinTime, excessUses: map[reference]int{}, lastCompletion: &stageCompletion{},
	}
	x.format = headerFormat
	x.hasher = newHasher()
	x.nameSetShareCounts = map[reference]int{}
	x.DenyRuleWriter = DenyRuleWriter{index: x, currentVersions: map[string]reference{}}
	x.ConditionWriter = ConditionWriter{index: x}
	x.SubjectSuspensionWriter = SubjectSuspensionWriter{index: x}
	x.cascadeCount.Store(1)
	x.expiries = expiryQueue{arena: &x.arena, pages: map[int64]*expiryPage{}}
	x.writerBatch = Batch{index: x, allocateBlock: x.arena.AllocateBlock}
	x.attachMemory(regions)
	for _, empty := range x.listTables() {
		empty.addFirstBuckets()
	}
	runtime.AddCleanup(x, (*allocator.Memory).ReleaseRegions, regions)
	return x
}

// attachMemory connects the parts of an index to each other. It writes to no region and not to the header.
func (x *Index) attachMemory(regions *allocator.Memory) {
	x.arena.Memory = regions
	x.names.attachTable(x, tableNames, typicalNameBytes, func(ref reference) uint64 { return uint64(x.arena.getName(ref).hash) })
	x.chains.attachTable(x, tableChains, typicalGrantBytes, func(ref reference) uint64 { return uint64(x.arena.getLink(ref).packed) })
	x.grants.attachGrants(x)
	x.patterns.attachPatterns(x)
	x.attachGroupTables()
}

func (x *Index) listTables() [tableCount]*table {
	return [...]*table{&x.names, &x.chains, &x.grants.entries, &x.patterns.entries, &x.groupPatterns, &x.groupChains}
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

// IsNearlyFull reports whether new grants must be refused, because an allocation beyond the arena's limit panics.
func (x *Index) IsNearlyFull() bool { return x.arena.IsNearlyFull() }

// enterEpoch registers a reader, and returns the argument for leaveEpoch.
func (x *Index) enterEpoch() *atomic.Int64 { return x.readers.EnterEpoch(x.ownReaders) }

// leaveEpoch also keeps the index, and so its memory, from being released before the reader has finished.
func (x *Index) leaveEpoch(readerCount *atomic.Int64) {
	readerCount.Add(-1)
	runtime.KeepAlive(x)
}
