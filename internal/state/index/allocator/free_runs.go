package allocator

import "math/bits"

const (
	// classStepBits gives each power of two eight size classes.
	classStepBits  = 3
	sizeClassCount = (chunkBits - classStepBits + 2) << classStepBits
	// minBlockWords is the size of the smallest run that has room for both links of a list.
	minBlockWords = 2
)

// getSizeClass returns the words allocated for size bytes: exact up to 16 words, and then in steps of at most an eighth.
func getSizeClass(size int) uint32 {
	wordCount := max(uint32(size+WordBytes-1)/WordBytes, minBlockWords)
	step := uint32(1) << max(bits.Len32(wordCount)-classStepBits-1, 0)
	return (wordCount + step - 1) &^ (step - 1)
}

// getListNumber returns the number of the largest size class that fits in wordCount words.
func getListNumber(wordCount uint32) int {
	shift := max(bits.Len32(wordCount)-classStepBits-1, 0)
	return shift<<classStepBits + int(wordCount>>shift)
}

// boundaryTag is the first and the last word of a free run.
type boundaryTag struct {
	wordCount uint32
	// link is the next run of the list in the first word, and the previous run in the last.
	link Reference
}

// freeRuns has the free memory as maximal runs of words, in one doubly linked list for each size class. A freed
// block merges with its free neighbors, so its memory can serve any size. journal/decisions/churn.md has the measurements.
type freeRuns struct {
	arena *Allocator
	heads [sizeClassCount]Reference
	// nonEmptyLists has a bit for each element of heads that is not 0.
	nonEmptyLists [(sizeClassCount + 63) / 64]uint64
	// boundaries has a bit for each word of a chunk, which is set for a boundaryTag. It is nil until the chunk has a free run.
	boundaries [maxChunkCount][]uint64
	wordCount  int64
}

func (f *freeRuns) getTag(ref Reference) *boundaryTag { return (*boundaryTag)(f.arena.GetAddress(ref)) }

func (f *freeRuns) editTag(ref Reference) *boundaryTag { return MarkWritten(f.arena, f.getTag(ref)) }

func (f *freeRuns) getRun(start Reference) Block { return Block{start, f.getTag(start).wordCount} }

// isBoundary is false for the word after a chunk, which is either unused or the skipped first word of the next chunk.
func (f *freeRuns) isBoundary(ref Reference) bool {
	boundaries, offset := f.boundaries[ref.getChunkNumber()], ref.getChunkOffset()
	return int(offset/64) < len(boundaries) && boundaries[offset/64]>>(offset%64)&1 != 0
}

func (f *freeRuns) toggleBoundaries(run Block) {
	number := run.start.getChunkNumber()
	if f.boundaries[number] == nil {
		f.boundaries[number] = f.arena.Memory.allocateBitmap(int(f.arena.chunkWordCounts[number]))
	}
	first, last := run.start.getChunkOffset(), run.getLast().getChunkOffset()
	f.boundaries[number][first/64] ^= 1 << (first % 64)
	if last != first {
		f.boundaries[number][last/64] ^= 1 << (last % 64)
	}
}

func (f *freeRuns) insertRun(run Block) {
	f.toggleBoundaries(run)
	f.wordCount += int64(run.wordCount)
	*f.editTag(run.getLast()) = boundaryTag{wordCount: run.wordCount}
	if run.wordCount < minBlockWords {
		return
	}
	list := getListNumber(run.wordCount)
	next := f.heads[list]
	*f.editTag(run.start) = boundaryTag{run.wordCount, next}
	if next != 0 {
		f.editTag(f.getRun(next).getLast()).link = run.start
	}
	f.heads[list] = run.start
	f.nonEmptyLists[list/64] |= 1 << (list % 64)
}

func (f *freeRuns) removeRun(run Block) {
	f.toggleBoundaries(run)
	f.wordCount -= int64(run.wordCount)
	if run.wordCount < minBlockWords {
		return
	}
	list, next, previous := getListNumber(run.wordCount), f.getTag(run.start).link, f.getTag(run.getLast()).link
	if next != 0 {
		f.editTag(f.getRun(next).getLast()).link = previous
	}
	if previous != 0 {
		f.editTag(previous).link = next
	} else if f.heads[list] = next; next == 0 {
		f.nonEmptyLists[list/64] &^= 1 << (list % 64)
	}
}

// addBlock frees a block, and returns the run that contains it.
func (f *freeRuns) addBlock(freed Block) Block {
	run := freed
	if f.isBoundary(freed.start - 1) {
		before := f.getRun(freed.start - Reference(f.getTag(freed.start-1).wordCount))
		f.removeRun(before)
		run = Block{before.start, before.wordCount + run.wordCount}
	}
	if f.isBoundary(freed.getLast() + 1) {
		after := f.getRun(freed.getLast() + 1)
		f.removeRun(after)
		run.wordCount += after.wordCount
	}
	f.insertRun(run)
	return run
}

// findRun returns a run of the smallest size class that has one and is not below wordCount, or 0.
func (f *freeRuns) findRun(wordCount uint32) Reference {
	for list := getListNumber(wordCount); list < sizeClassCount; list = (list/64 + 1) * 64 {
		if lists := f.nonEmptyLists[list/64] >> (list % 64); lists != 0 {
			return f.heads[list+bits.TrailingZeros64(lists)]
		}
	}
	return 0
}

// takeBlock returns the start of the smallest run that has wordCount words, which is a size class, or 0. The rest of the run stays free.
func (f *freeRuns) takeBlock(wordCount uint32) Reference {
	start := f.findRun(wordCount)
	if start == 0 {
		return 0
	}
	run := f.getRun(start)
	f.removeRun(run)
	if run.wordCount > wordCount {
		f.insertRun(Block{start + Reference(wordCount), run.wordCount - wordCount})
	}
	return start
}
