package allocator

import "bytes"

const (
	pageBytes        = 4096
	pageWords        = pageBytes / WordBytes
	pagesPerHugePage = hugePageBytes / pageBytes
	// Free pages stay resident up to minKeptPageCount plus 1/keptPageDivisor of the allocated memory,
	// so a steady workload makes no system call and keeps its huge pages.
	minKeptPageCount = 32 << 20 / pageBytes
	keptPageDivisor  = 16
	// maxReturnsPerCall bounds the system calls of one ReturnPages. Each covers at most one huge page.
	maxReturnsPerCall = 8
)

// The states of a page. A free or returned page lies between the boundary tags of one free run.
const (
	pageInUse byte = iota
	pageFree
	pageReturned
)

// freePages gives the pages inside free runs back to the operating system.
type freePages struct {
	arena *Allocator
	// states has an element for each page of a chunk. It is nil until the chunk has a free page.
	states [maxChunkCount][]byte
	// counts has the number of pages that are pageFree and pageReturned.
	counts [pageReturned + 1]int64
	// The search for a free page continues at nextPage of nextChunk.
	nextChunk, nextPage int
}

func (p *freePages) setState(state *byte, next byte) {
	p.counts[*state]--
	p.counts[next]++
	*state = next
}

// markFree follows the merge of freed into run. Only freed and the tags beside it were in use.
func (p *freePages) markFree(freed, run Block) {
	first := max((freed.start.getChunkOffset()-1)/pageWords, run.start.getChunkOffset()/pageWords+1)
	end := min((freed.getLast().getChunkOffset()+1)/pageWords+1, run.getLast().getChunkOffset()/pageWords)
	number := run.start.getChunkNumber()
	for page := first; page < end; page++ {
		if p.states[number] == nil {
			p.states[number] = make([]byte, p.arena.chunkWordCounts[number]/pageWords)
		}
		p.setState(&p.states[number][page], pageFree)
	}
}

// markInUse covers taken and the word after it, which can be the new tag of its run.
func (p *freePages) markInUse(taken Block) {
	number := taken.start.getChunkNumber()
	states := p.states[number]
	end := min(int(taken.getLast().getChunkOffset()+1)/pageWords+1, len(states))
	for page := int(taken.start.getChunkOffset()) / pageWords; page < end; page++ {
		wasReturned := states[page] == pageReturned
		p.setState(&states[page], pageInUse)
		if first := page &^ (pagesPerHugePage - 1); wasReturned && first+pagesPerHugePage <= len(states) &&
			bytes.IndexByte(states[first:][:pagesPerHugePage], pageReturned) < 0 {
			p.arena.Memory.PrepareRange(getSharedOffset(getPageReference(number, first)), WordBytes)
		}
	}
}

func getPageReference(chunkNumber, page int) Reference {
	return Reference(chunkNumber<<chunkBits + page*pageWords)
}

// returnExcess returns some of the free pages that exceed what an arena with allocatedWordCount words keeps.
func (p *freePages) returnExcess(allocatedWordCount int64) {
	keptCount := minKeptPageCount + allocatedWordCount/pageWords/keptPageDivisor
	for remaining := maxReturnsPerCall; remaining > 0 && p.counts[pageFree] > keptCount; remaining-- {
		states := p.states[p.nextChunk]
		distance := bytes.IndexByte(states[p.nextPage:], pageFree)
		if distance < 0 {
			p.nextChunk, p.nextPage = (p.nextChunk+1)%p.arena.chunkCount, 0
			continue
		}
		first := p.nextPage + distance
		end := min(first&^(pagesPerHugePage-1)+pagesPerHugePage, len(states))
		for p.nextPage = first; p.nextPage < end && states[p.nextPage] == pageFree; p.nextPage++ {
			p.setState(&states[p.nextPage], pageReturned)
		}
		if len(states) >= pagesPerHugePage { // A smaller chunk can be on the Go heap.
			p.arena.Memory.discardRange(p.arena.GetAddress(getPageReference(p.nextChunk, first)), (p.nextPage-first)*pageBytes)
		}
	}
}
