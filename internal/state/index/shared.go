package index

import (
	"fmt"
	"runtime"
	"sync/atomic"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/index/allocator"
)

// A SharedMemory has the header, the chunks and the tables at fixed offsets, each with room for its largest
// size. A reader thus knows every address in advance, and needs no message when the index grows.
const (
	firstTableOffset = allocator.SharedEndOffset
	maxTableBytes    = cacheLineBytes << bucketHashBits

	// SharedMemoryBytes is the size of a SharedMemory, 56 GiB. It is address space: only the pages in use take memory.
	SharedMemoryBytes int64 = firstTableOffset + tableCount*maxTableBytes
)

// The numbers of the tables.
const (
	tableNames = iota
	tableChains
	tableGrants
	tableTrie
	tableGroupPatterns
	tableGroupChains
	tableCount
)

// SharedMemory is a mapping of SharedMemoryBytes that other processes can map too.
type SharedMemory = allocator.SharedMemory

// header has all that a reader needs besides the arena and the buckets. It holds no pointers.
type header struct {
	readers allocator.Epochs
	contentHeader
	format uint64
	// externalGeneration counts the calls of ResetExternalReaders.
	externalGeneration atomic.Uint64
}

// contentHeader is the part of the header that describes the content.
type contentHeader struct {
	hasher hasher
	// actionSetIndex is the last log index that changed an action set.
	actionSetIndex atomic.Uint64
	// actionLimits is sorted by sequence and name. Each holds one use of its name.
	actionLimits sortedList[actionLimit]
	// emptyCacheVersion is the highest version of a scanCache that holds no result.
	emptyCacheVersion uint64
	suspensions       sortedList[suspension]
	// cascadeCount starts at 1 and rises after each revocation that can revoke descendants.
	cascadeCount atomic.Uint64
	// hasGroupGrants is set once a group has had a grant.
	hasGroupGrants atomic.Bool
	// everyone is the name of model.EveryoneGroup once that has had a grant. It holds one use of the name.
	everyone atomic.Uint32
	// finishedRoundCount counts the times that Index.propagation has become empty.
	finishedRoundCount atomic.Uint64
	// unpropagatedDescendants has the groups that the descendantFilter of an ancestor may lack.
	unpropagatedDescendants descendantFilter
	tableHeaders            [tableCount]tableHeader
	patternHeader           patternHeader
	denyRules               denyRuleHeader
	subjectSuspensions      subjectSuspensionHeader
}

// NewShared returns an empty index in zeroed memory, which other processes can pass to OpenReader.
// The index releases the memory when it becomes unreachable, which does not affect those processes.
func NewShared(shared SharedMemory) *Index {
	regions := &allocator.Memory{Shared: shared}
	return newIndex(regions, (*header)(regions.GetSharedAddress(0)))
}

// GetSharedMemory returns the argument of NewShared, or nil for an index from New. Any goroutine may call it.
func (x *Index) GetSharedMemory() SharedMemory { return x.arena.Memory.Shared }

// ResetExternalReaders releases what killed readers held. Any goroutine may call it, but only while
// every process that has passed this index to OpenReader has exited. A paused process has not.
func (x *Index) ResetExternalReaders() {
	defer runtime.KeepAlive(x)
	x.externalGeneration.Add(1)
	x.readers.External.ResetCounts()
}

// GetRetiredBytes returns the memory that is no longer in use and not yet free. It grows for as
// long as a reader is paused inside a check. Any goroutine may call it.
func (x *Index) GetRetiredBytes() int64 { return x.arena.GetUsage().RetiredBytes }

// GetResidentArenaBytes returns the memory of the index's blocks, with the free ones that it has not returned
// to the operating system, and without its hash tables. Any goroutine may call it.
func (x *Index) GetResidentArenaBytes() int64 {
	usage := x.arena.GetUsage()
	return usage.AllocatedBytes + usage.FreeBytes - usage.ReturnedBytes
}

// GetAvailableBytes returns how much the index can grow until IsNearlyFull. Any goroutine may call it.
func (x *Index) GetAvailableBytes() int64 { return x.arena.GetAvailableBytes() }

// Reader decides checks from the index of another process. It may be paused or killed at any instruction.
// The writer has to tell it which horizons have been reached. It is safe for concurrent use.
type Reader struct{ index *Index }

// GetReader returns a Reader for the writer's own process.
func (x *Index) GetReader() Reader { return Reader{x} }

// OpenReader reads an index that NewShared has created in a process of the same executable, and whose load has finished.
// The caller keeps shared mapped for as long as it uses the reader.
func OpenReader(shared SharedMemory) (*Reader, error) {
	if size := int64(len(shared.GetBytes())); size != SharedMemoryBytes {
		return nil, fmt.Errorf("the shared memory of the check index has %d bytes, expected %d", size, SharedMemoryBytes)
	}
	regions := &allocator.Memory{Shared: shared}
	x := &Index{header: (*header)(regions.GetSharedAddress(0))}
	if x.format != headerFormat {
		return nil, fmt.Errorf("the shared memory of the check index has format %#x, expected %#x", x.format, headerFormat)
	}
	x.ownReaders = &x.readers.External
	x.cacheOwner = x.getExternalCacheOwner()
	x.attachMemory(regions)
	x.arena.AttachSharedChunks()
	for _, attached := range x.listTables() {
		for segment := range attached.segments {
			attached.segments[segment] = regions.GetSharedAddress(attached.getSharedOffset(1 << segment >> 1))
		}
	}
	return &Reader{x}, nil
}

// Decide is Index.Decide.
func (r *Reader) Decide(query model.Query, at model.Horizon, interval model.Interval) model.Decision {
	return r.index.Decide(query, at, interval)
}

// DecideBatch is Index.DecideBatch.
func (r *Reader) DecideBatch(queries []model.Query, at model.Horizon, interval model.Interval, decisions []model.Decision) {
	r.index.DecideBatch(queries, at, interval, decisions)
}

// DecideWithinBudget is Index.DecideWithinBudget.
func (r *Reader) DecideWithinBudget(
	queries []model.Query, at model.Horizon, interval model.Interval, decisions []model.Decision, budget *Budget,
) (overBudgetCount int) {
	return r.index.DecideWithinBudget(queries, at, interval, decisions, budget)
}
