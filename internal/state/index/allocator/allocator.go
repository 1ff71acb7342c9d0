// Package allocator manages the memory of the check index: blocks that the garbage collector does not scan, the epochs that
// delay their reuse until no reader holds them, and prefetching. It does not interpret the content of a block.
package allocator

import (
	"math/bits"
	"sync"
	"unsafe"
)

const (
	// WordBytes is the alignment of a block, and the unit of a Reference.
	WordBytes = 8
	// A reference is a chunk number followed by chunkBits of word offset.
	chunkBits       = 22
	maxChunkBytes   = WordBytes << chunkBits
	maxChunkCount   = 1 << (32 - chunkBits)
	firstChunkBytes = 4096
	// reservedChunkCount leaves 2 GiB for the writes that are in progress when new grants are refused, and for revocations.
	reservedChunkCount = maxChunkCount / 16
	// maxFreedBlocksPerCall spreads the freeing of blocks over many writes.
	maxFreedBlocksPerCall = 32
	// maxKeptBlockCapacity is exceeded by a list of retired blocks only after a reader was paused.
	maxKeptBlockCapacity = 2048

	// In a SharedMemory each chunk has a fixed offset, after one huge page for the owner's header.
	firstChunkOffset = hugePageBytes
	// SharedEndOffset is the end of the last chunk in a SharedMemory.
	SharedEndOffset = firstChunkOffset + maxChunkCount*maxChunkBytes
)

// Reference addresses a word of the arena. The zero reference is nil.
type Reference uint32

func (r Reference) getChunkNumber() int { return int(r >> chunkBits) }

func (r Reference) getChunkOffset() uint32 { return uint32(r & (1<<chunkBits - 1)) }

// Block is a range of words.
type Block struct {
	start     Reference
	wordCount uint32
}

func (b Block) getLast() Reference { return b.start + Reference(b.wordCount) - 1 }

// Allocator allocates blocks of less than maxChunkBytes from chunks that never move.
type Allocator struct {
	// An element of chunks is set before any reference into it is published.
	chunks [maxChunkCount]unsafe.Pointer
	_      [CacheLineBytes - 8]byte

	// The remaining fields belong to the writer. mutex guards them during a load, which has several.
	mutex                  sync.Mutex
	Memory                 *Memory
	chunkCount, chunkBytes int
	unused                 Block // The rest of the writer's chunk.
	chunkWordCounts        []uint32
	// free is nil until the first block is freed.
	free *freeMemory
	// allocatedWordCount is the size of the blocks that are in use or retired. It includes the rest of each private chunk.
	allocatedWordCount int64
	// retired blocks were unlinked in this epoch, draining ones in an earlier one, and no reader holds drained ones.
	retired, draining, drained []Block
	// retiredWordCount is the size of the blocks in all three.
	retiredWordCount int64
	Barrier          WriteBarrier
}

// freeMemory tracks the freed blocks.
type freeMemory struct {
	runs  freeRuns
	pages freePages
}

// GetAddress returns the address of the word at ref. Any goroutine may call it.
func (a *Allocator) GetAddress(ref Reference) unsafe.Pointer {
	return unsafe.Add(a.chunks[ref>>chunkBits], uintptr(ref&(1<<chunkBits-1))*WordBytes)
}

// SetAddress precedes the atomic store that leads readers to target. In a shared index that store is
// outside the Go heap, where the race detector ignores synchronization and so would report this write.
//
//go:norace
func SetAddress(target *unsafe.Pointer, address unsafe.Pointer) { *target = address }

// AllocateBlock returns size zeroed bytes.
func (a *Allocator) AllocateBlock(size int) Reference {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	wordCount := getSizeClass(size)
	a.allocatedWordCount += int64(wordCount)
	if start := a.reuseBlock(wordCount); start != 0 {
		return start
	}
	if a.unused.wordCount < wordCount {
		a.unused = a.addChunk(wordCount)
	}
	a.Barrier.markRange(a.GetAddress(a.unused.start), uintptr(wordCount)*WordBytes)
	return a.takeWords(&a.unused, wordCount)
}

// reuseBlock returns 0 if no free run has wordCount words.
func (a *Allocator) reuseBlock(wordCount uint32) Reference {
	if a.free == nil {
		return 0
	}
	start := a.free.runs.takeBlock(wordCount)
	if start != 0 {
		a.free.pages.markInUse(Block{start, wordCount})
		clear(unsafe.Slice((*uint64)(a.GetAddress(start)), wordCount))
		a.Barrier.markRange(a.GetAddress(start), uintptr(wordCount)*WordBytes)
	}
	return start
}

// AllocatePrivateBlock returns size zeroed bytes from unused, the rest of a chunk that belongs to the caller.
func (a *Allocator) AllocatePrivateBlock(unused *Block, size int) Reference {
	wordCount := getSizeClass(size)
	if unused.wordCount < wordCount {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		*unused = a.addChunk(wordCount)
		a.allocatedWordCount += int64(unused.wordCount)
	}
	return a.takeWords(unused, wordCount)
}

func getSharedOffset(ref Reference) int64 { return firstChunkOffset + int64(ref)*WordBytes }

func (a *Allocator) takeWords(unused *Block, wordCount uint32) Reference {
	start := unused.start
	*unused = Block{start + Reference(wordCount), unused.wordCount - wordCount}
	a.Memory.PrepareRange(getSharedOffset(start), int64(wordCount)*WordBytes)
	return start
}

func (a *Allocator) addChunk(minWordCount uint32) Block {
	if a.chunkCount == maxChunkCount {
		panic("index: the check index has reached its limit of 32 GiB")
	}
	a.chunkBytes = min(max(2*a.chunkBytes, firstChunkBytes, WordBytes<<bits.Len32(minWordCount)), maxChunkBytes)
	// The first word is skipped, so that no block has the nil reference.
	added := Block{Reference(a.chunkCount)<<chunkBits + 1, uint32(a.chunkBytes/WordBytes) - 1}
	offset := getSharedOffset(added.start - 1)
	SetAddress(&a.chunks[a.chunkCount], a.Memory.AllocateRegion(offset, a.chunkBytes))
	if a.chunkBytes >= hugePageBytes {
		a.Memory.PrepareRange(offset, WordBytes)
	}
	a.chunkCount++
	a.chunkWordCounts = append(a.chunkWordCounts, added.wordCount+1)
	return added
}

// RetireBlock schedules an unlinked block for reuse. Its content stays intact until then.
func (a *Allocator) RetireBlock(start Reference, size int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.retired = append(a.retired, Block{start, getSizeClass(size)})
	a.retiredWordCount += int64(getSizeClass(size))
}

// RecycleBlocks frees retired blocks that no reader can hold any more, if at least minCount are waiting.
// It frees a bounded number, and reports whether more can be freed at once.
func (a *Allocator) RecycleBlocks(readers *Epochs, minCount int) (hasMore bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.drained) == 0 && len(a.retired)+len(a.draining) >= minCount && readers.advanceEpoch() {
		emptied := a.drained
		if cap(emptied) > maxKeptBlockCapacity {
			emptied = nil
		}
		a.drained, a.draining = a.draining, a.retired
		a.retired = emptied
	}
	keptCount := max(len(a.drained)-maxFreedBlocksPerCall, 0)
	for _, freed := range a.drained[keptCount:] {
		a.retiredWordCount -= int64(freed.wordCount)
		a.allocatedWordCount -= int64(freed.wordCount)
		if a.free == nil {
			a.free = &freeMemory{freeRuns{arena: a}, freePages{arena: a}}
		}
		a.free.pages.markFree(freed, a.free.runs.addBlock(freed))
	}
	a.drained = a.drained[:keptCount]
	return keptCount > 0
}

// ReturnPages gives a bounded number of free pages back to the operating system, if the arena has more than it keeps for reuse.
func (a *Allocator) ReturnPages() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.free != nil {
		a.free.pages.returnExcess(a.allocatedWordCount)
	}
}

// PrefetchBlock prefetches size bytes, at most 128, from ref on.
func (a *Allocator) PrefetchBlock(queue *PrefetchQueue, ref Reference, size uintptr) {
	queue.AddRange(a.GetAddress(ref), size)
}

// AttachSharedChunks gives a reader in another process the addresses of all chunks, including those that the writer adds later.
func (a *Allocator) AttachSharedChunks() {
	for number := range a.chunks {
		a.chunks[number] = a.Memory.GetSharedAddress(getSharedOffset(Reference(number) << chunkBits))
	}
}

// Usage describes the memory of an Allocator.
type Usage struct {
	ChunkCount int
	// FirstUnused is the first word of the writer's chunk that has never been allocated.
	FirstUnused Reference
	// RetiredBytes is the size of the blocks that are retired and not yet free.
	RetiredBytes int64
	// AllocatedBytes includes RetiredBytes.
	AllocatedBytes int64
	// FreeBytes is the size of the freed blocks. FreePageBytes is the part that fills whole pages,
	// and ReturnedBytes the part of that which the operating system has got back.
	FreeBytes, FreePageBytes, ReturnedBytes int64
}

// GetUsage may be called from any goroutine.
func (a *Allocator) GetUsage() Usage {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	usage := Usage{
		ChunkCount: a.chunkCount, FirstUnused: a.unused.start,
		RetiredBytes: a.retiredWordCount * WordBytes, AllocatedBytes: a.allocatedWordCount * WordBytes,
	}
	if a.free != nil {
		usage.FreeBytes, usage.ReturnedBytes = a.free.runs.wordCount*WordBytes, a.free.pages.counts[pageReturned]*pageBytes
		usage.FreePageBytes = usage.ReturnedBytes + a.free.pages.counts[pageFree]*pageBytes
	}
	return usage
}

// GetAvailableBytes returns how much the arena can still allocate before its reserve. It is negative within the reserve.
// Free pages count for nothing once half of the reserved chunks are in use, because a block can be larger than any free run.
func (a *Allocator) GetAvailableBytes() int64 {
	usage := a.GetUsage()
	availableChunkCount := int64(maxChunkCount - reservedChunkCount - usage.ChunkCount)
	if availableChunkCount < -reservedChunkCount/2 {
		return availableChunkCount * maxChunkBytes
	}
	return availableChunkCount*maxChunkBytes + usage.FreePageBytes
}

// IsNearlyFull reports whether the reserve is in use.
func (a *Allocator) IsNearlyFull() bool { return a.GetAvailableBytes() < 0 }
