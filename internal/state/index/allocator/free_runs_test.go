package allocator

import (
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"

	"polaris.example/grantd/internal/base/testutil"
)

// blockSet allocates blocks that are filled with their own reference, so that any overlap or discarded page is detected.
type blockSet struct {
	*Allocator
	t       *testing.T
	random  *rand.Rand
	readers Epochs
	blocks  []Block
}

func newBlockSet(t *testing.T, seed uint64) *blockSet {
	s := &blockSet{Allocator: &Allocator{Memory: &Memory{}}, t: t, random: rand.New(rand.NewPCG(seed, 0))}
	t.Cleanup(s.Memory.ReleaseRegions)
	return s
}

func (s *blockSet) getWords(b Block) []uint64 {
	return unsafe.Slice((*uint64)(s.GetAddress(b.start)), b.wordCount)
}

func (s *blockSet) addBlock(size int) {
	added := Block{s.AllocateBlock(size), getSizeClass(size)}
	words := s.getWords(added)
	for position, word := range words {
		if word != 0 {
			s.t.Fatalf("word %d of the new block %#x is %#x, expected 0", position, added.start, word)
		}
		words[position] = uint64(added.start)
	}
	s.blocks = append(s.blocks, added)
}

func (s *blockSet) freeBlock(position int) {
	freed := s.blocks[position]
	if slices.ContainsFunc(s.getWords(freed), func(word uint64) bool { return word != uint64(freed.start) }) {
		s.t.Fatalf("the block %#x of %d words was overwritten", freed.start, freed.wordCount)
	}
	s.blocks[position] = s.blocks[len(s.blocks)-1]
	s.blocks = s.blocks[:len(s.blocks)-1]
	s.RetireBlock(freed.start, int(freed.wordCount)*WordBytes)
	s.RecycleBlocks(&s.readers, 1)
	s.ReturnPages()
}

func (s *blockSet) freeRandomBlocks(keptCount int) {
	for len(s.blocks) > keptCount {
		s.freeBlock(s.random.IntN(len(s.blocks)))
	}
	for s.GetUsage().RetiredBytes > 0 {
		s.RecycleBlocks(&s.readers, 1)
	}
}

func TestFreedBlocksMergeIntoOneRunForEachChunk(t *testing.T) {
	for seed := range uint64(8) {
		s := newBlockSet(t, seed)
		for range 20 {
			for maxSize := 16 << s.random.IntN(11); len(s.blocks) < 1000; {
				s.addBlock(1 + s.random.IntN(maxSize))
			}
			s.freeRandomBlocks(s.random.IntN(1000))
		}
		s.freeRandomBlocks(0)
		var freeWordCount, pageCount int64
		for number := range s.chunkCount {
			if first := getPageReference(number, 0) + 1; s.free.runs.isBoundary(first) {
				run := s.free.runs.getRun(first)
				freeWordCount, pageCount = freeWordCount+int64(run.wordCount), pageCount+max(int64(run.wordCount)/pageWords-1, 0)
			}
		}
		usage := s.GetUsage()
		testutil.RequireEqual(t, "allocated bytes", usage.AllocatedBytes, 0)
		testutil.RequireEqual(t, "free bytes", usage.FreeBytes, freeWordCount*WordBytes)
		testutil.RequireEqual(t, "bytes of free pages", usage.FreePageBytes, pageCount*pageBytes)
	}
}

func TestMemoryOfOneSizeServesOtherSizes(t *testing.T) {
	const liveBytes = 1 << 20
	s := newBlockSet(t, 1)
	for size := 64; size <= 512; size += 32 {
		for range liveBytes / size {
			s.addBlock(size)
		}
		s.freeRandomBlocks(0)
	}
	if arenaBytes := s.GetUsage().FreeBytes; arenaBytes > liveBytes*5/4 {
		t.Errorf("the arena has %d bytes, for at most %d bytes of blocks", arenaBytes, liveBytes)
	}
}

func TestPagesBetweenLiveBlocksAreReturnedAndReused(t *testing.T) {
	const blockBytes, blockCount = 1024, 80_000
	s := newBlockSet(t, 1)
	for range 2 {
		for len(s.blocks) < blockCount {
			s.addBlock(blockBytes)
		}
		usage := s.GetUsage()
		testutil.RequireEqual(t, "free and returned bytes of a full arena", usage.FreeBytes+usage.ReturnedBytes, 0)
		s.freeRandomBlocks(blockCount / 100)
		for range 1000 {
			s.ReturnPages()
		}
		usage = s.GetUsage()
		keptBytes := minKeptPageCount*pageBytes + usage.AllocatedBytes/keptPageDivisor
		if usage.FreePageBytes < blockBytes*blockCount*9/10 || usage.FreePageBytes-usage.ReturnedBytes > keptBytes {
			t.Fatalf("usage after freeing 99%% of the blocks: %+v", usage)
		}
	}
	s.freeRandomBlocks(0)
}

func TestFreePagesEndTheShortageOfAFullArena(t *testing.T) {
	s := newBlockSet(t, 1)
	for range 2 * maxChunkBytes >> 20 {
		s.addBlock(1 << 20)
	}
	s.chunkCount = maxChunkCount - reservedChunkCount + 1
	testutil.RequireEqual(t, "nearly full before the blocks are freed", s.IsNearlyFull(), true)
	s.freeRandomBlocks(0)
	testutil.RequireEqual(t, "nearly full afterwards", s.IsNearlyFull(), false)
}
