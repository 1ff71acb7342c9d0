package index

import (
	"math/bits"
	"sync"
	"unsafe"
)

const (
	wordBytes = 8
	// A reference is a chunk number followed by chunkBits of word offset.
	chunkBits       = 22
	maxChunkBytes   = wordBytes << chunkBits
	maxChunkCount   = 1 << (32 - chunkBits)
	firstChunkBytes = 4096
	// reservedChunkCount leaves 2 GiB for the writes that are in progress when new grants are refused, and for revocations.
	reservedChunkCount = maxChunkCount / 16
	// maxFreedBlocksPerCall spreads over many writes the blocks that a paused reader has held back.
	maxFreedBlocksPerCall = 2048
)

// reference addresses a word of the arena. The zero reference is nil.
type reference uint32

type block struct {
	start     reference
	wordCount uint32
}

// arena allocates blocks of less than maxChunkBytes from chunks that never move.
// A freed block is reused for the next block of its size class.
type arena struct {
	// An element of chunks is set before any reference into it is published.
	chunks [maxChunkCount]unsafe.Pointer
	_      [cacheLineBytes - 8]byte

	// The remaining fields belong to the writer. mutex guards them during a load, which has several.
	mutex                  sync.Mutex
	memory                 *memory
	chunkCount, chunkBytes int
	unused                 block // The rest of the writer's chunk.
	// freeLists[n] is a free block of n words, whose first word refers to the next.
	freeLists []reference
	// retired blocks were unlinked in this epoch, draining ones in an earlier one, and no reader holds drained ones.
	retired, draining, drained []block
	// retiredWordCount is the size of the blocks in all three.
	retiredWordCount int64
	// graphStepCount counts the groups and edges that the writer has visited.
	graphStepCount int
	barrier        writeBarrier
}

func (a *arena) getAddress(ref reference) unsafe.Pointer {
	return unsafe.Add(a.chunks[ref>>chunkBits], uintptr(ref&(1<<chunkBits-1))*wordBytes)
}

// setAddress precedes the atomic store that leads readers to target. In a shared index that store is
// outside the Go heap, where the race detector ignores synchronization and so would report this write.
//
//go:norace
func setAddress(target *unsafe.Pointer, address unsafe.Pointer) { *target = address }

// getSizeClass returns the words allocated for size bytes: exact up to 16
// words, and then in steps of at most an eighth.
func getSizeClass(size int) uint32 {
	wordCount := uint32(size+wordBytes-1) / wordBytes
	step := uint32(1) << max(bits.Len32(wordCount)-4, 0)
	return (wordCount + step - 1) &^ (step - 1)
}

// allocateBlock returns size zeroed bytes.
func (a *arena) allocateBlock(size int) reference {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	wordCount := getSizeClass(size)
	if int(wordCount) < len(a.freeLists) && a.freeLists[wordCount] != 0 {
		start := a.freeLists[wordCount]
		words := unsafe.Slice((*uint64)(a.getAddress(start)), wordCount)
		a.freeLists[wordCount] = reference(words[0])
		clear(words)
		a.barrier.markRange(a.getAddress(start), uintptr(wordCount)*wordBytes)
		return start
	}
	if a.unused.wordCount < wordCount {
		a.unused = a.addChunk(wordCount)
	}
	a.barrier.markRange(a.getAddress(a.unused.start), uintptr(wordCount)*wordBytes)
	return a.takeWords(&a.unused, wordCount)
}

// allocatePrivateBlock returns size zeroed bytes from unused, the rest of a chunk that belongs to the caller.
func (a *arena) allocatePrivateBlock(unused *block, size int) reference {
	wordCount := getSizeClass(size)
	if unused.wordCount < wordCount {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		*unused = a.addChunk(wordCount)
	}
	return a.takeWords(unused, wordCount)
}

func getSharedOffset(ref reference) int64 { return firstChunkOffset + int64(ref)*wordBytes }

func (a *arena) takeWords(unused *block, wordCount uint32) reference {
	start := unused.start
	*unused = block{start + reference(wordCount), unused.wordCount - wordCount}
	a.memory.prepareRange(getSharedOffset(start), int64(wordCount)*wordBytes)
	return start
}

func (a *arena) addChunk(minWordCount uint32) block {
	if a.chunkCount == maxChunkCount {
		panic("index: the check index has reached its limit of 32 GiB")
	}
	a.chunkBytes = min(max(2*a.chunkBytes, firstChunkBytes, wordBytes<<bits.Len32(minWordCount)), maxChunkBytes)
	// The first word is skipped, so that no block has the nil reference.
	added := block{reference(a.chunkCount)<<chunkBits + 1, uint32(a.chunkBytes/wordBytes) - 1}
	offset := getSharedOffset(added.start - 1)
	setAddress(&a.chunks[a.chunkCount], a.memory.allocateRegion(offset, a.chunkBytes))
	if a.chunkBytes >= hugePageBytes {
		a.memory.prepareRange(offset, wordBytes)
	}
	a.chunkCount++
	return added
}

// retireBlock schedules an unlinked block for reuse. Its content stays intact until then.
func (a *arena) retireBlock(start reference, size int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.retired = append(a.retired, block{start, getSizeClass(size)})
	a.retiredWordCount += int64(getSizeClass(size))
}

// recycleBlocks frees retired blocks that no reader can hold any more, if at least minCount are waiting.
func (a *arena) recycleBlocks(readers *epochs, minCount int) {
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
		*markWritten(a, (*uint64)(a.getAddress(freed.start))) = uint64(a.freeLists[freed.wordCount])
		a.freeLists[freed.wordCount] = freed.start
	}
	a.drained = a.drained[:keptCount]
}

// prefetchBlock prefetches size bytes, at most 128, from ref on.
func (a *arena) prefetchBlock(queue *prefetchQueue, ref reference, size uintptr) {
	queue.addRange(a.getAddress(ref), size)
}
