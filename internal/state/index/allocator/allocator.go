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
	// maxFreedBlocksPerCall spreads over many writes the blocks that a paused reader has held back.
	maxFreedBlocksPerCall = 2048

	// In a SharedMemory each chunk has a fixed offset, after one huge page for the owner's header.
	firstChunkOffset = hugePageBytes
	// SharedEndOffset is the end of the last chunk in a SharedMemory.
	SharedEndOffset = firstChunkOffset + maxChunkCount*maxChunkBytes
)

// Reference addresses a word of the arena. The zero reference is nil.
type Reference uint32

// Block is a range of words.
type Block struct {
	start     Reference
	wordCount uint32
}

// Allocator allocates blocks of less than maxChunkBytes from chunks that never move.
// A freed block is reused for the next block of its size class.
type Allocator struct {
	// An element of chunks is set before any reference into it is published.
	chunks [maxChunkCount]unsafe.Pointer
	_      [CacheLineBytes - 8]byte

	// The remaining fields belong to the writer. mutex guards them during a load, which has several.
	mutex                  sync.Mutex
	Memory                 *Memory
	chunkCount, chunkBytes int
	unused                 Block // The rest of the writer's chunk.
	// freeLists[n] is a free block of n words, whose first word refers to the next.
	freeLists []Reference
	// retired blocks were unlinked in this epoch, draining ones in an earlier one, and no reader holds drained ones.
	retired, draining, drained []Block
	// retiredWordCount is the size of the blocks in all three.
	retiredWordCount int64
	Barrier          WriteBarrier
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

// getSizeClass returns the words allocated for size bytes: exact up to 16
// words, and then in steps of at most an eighth.
func getSizeClass(size int) uint32 {
	wordCount := uint32(size+WordBytes-1) / WordBytes
	step := uint32(1) << max(bits.Len32(wordCount)-4, 0)
	return (wordCount + step - 1) &^ (step - 1)
}

// AllocateBlock returns size zeroed bytes.
func (a *Allocator) AllocateBlock(size int) Reference {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	wordCount := getSizeClass(size)
	if int(wordCount) < len(a.freeLists) && a.freeLists[wordCount] != 0 {
		start := a.freeLists[wordCount]
		words := unsafe.Slice((*uint64)(a.GetAddress(start)), wordCount)
		a.freeLists[wordCount] = Reference(words[0])
		clear(words)
		a.Barrier.markRange(a.GetAddress(start), uintptr(wordCount)*WordBytes)
		return start
	}
	if a.unused.wordCount < wordCount {
		a.unused = a.addChunk(wordCount)
	}
	a.Barrier.markRange(a.GetAddress(a.unused.start), uintptr(wordCount)*WordBytes)
	return a.takeWords(&a.unused, wordCount)
}

// AllocatePrivateBlock returns size zeroed bytes from unused, the rest of a chunk that belongs to the caller.
func (a *Allocator) AllocatePrivateBlock(unused *Block, size int) Reference {
	wordCount := getSizeClass(size)
	if unused.wordCount < wordCount {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		*unused = a.addChunk(wordCount)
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
func (a *Allocator) RecycleBlocks(readers *Epochs, minCount int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.drained) == 0 && len(a.retired)+len(a.draining) >= minCount && readers.advanceEpoch() {
		emptied := a.drained
		if cap(emptied) > maxFreedBlocksPerCall {
			emptied = nil // A paused reader has made it grow.
		}
		a.drained, a.draining = a.draining, a.retired
		a.retired = emptied
	}
	keptCount := max(len(a.drained)-maxFreedBlocksPerCall, 0)
	for _, freed := range a.drained[keptCount:] {
		a.retiredWordCount -= int64(freed.wordCount)
		for int(freed.wordCount) >= len(a.freeLists) {
			a.freeLists = append(a.freeLists, 0)
		}
		*MarkWritten(a, (*uint64)(a.GetAddress(freed.start))) = uint64(a.freeLists[freed.wordCount])
		a.freeLists[freed.wordCount] = freed.start
	}
	a.drained = a.drained[:keptCount]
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
}

// GetUsage may be called from any goroutine.
func (a *Allocator) GetUsage() Usage {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return Usage{ChunkCount: a.chunkCount, FirstUnused: a.unused.start, RetiredBytes: a.retiredWordCount * WordBytes}
}

// IsNearlyFull reports whether the reserved chunks are in use. Free blocks do not count, since each serves only its own size class.
func (a *Allocator) IsNearlyFull() bool {
	return a.GetUsage().ChunkCount > maxChunkCount-reservedChunkCount
}
