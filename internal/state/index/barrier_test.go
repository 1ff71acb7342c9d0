package index

import (
	"fmt"
	"slices"
	"testing"
	"time"
	"unsafe"

	"polaris.example/grantd/internal/state/index/allocator"
)

// span is a range of words in a region.
type span struct{ region, offset, wordCount uint32 }

// regionList has the words of each region of an index.
type regionList [][]uint64

// findSpan returns the words that cover size bytes from start on.
func (l regionList) findSpan(start unsafe.Pointer, size uintptr) span {
	for number, region := range slices.Backward(l) {
		if offset := uintptr(start) - uintptr(unsafe.Pointer(&region[0])); offset < uintptr(len(region))*wordBytes {
			return span{uint32(number), uint32(offset / wordBytes), uint32((offset%wordBytes + size + wordBytes - 1) / wordBytes)}
		}
	}
	panic("index: the address is in no region")
}

func (l regionList) getWords(s span) []uint64 { return l[s.region][s.offset:][:s.wordCount] }

// requireMarkedWrites runs write, and fails if it changes a word that it does not pass to the barrier.
func requireMarkedWrites(t *testing.T, x *Index, shadow *regionList, write func(*Index)) {
	x.arena.Barrier = allocator.WriteBarrier{IsEnabled: true}
	write(x)
	live := regionList(x.arena.Memory.ListRegions())
	for _, region := range live[len(*shadow):] {
		*shadow = append(*shadow, make([]uint64, len(region)))
	}
	for _, written := range x.arena.Barrier.Written {
		marked := live.findSpan(written.Start, written.Size)
		copy(shadow.getWords(marked), live.getWords(marked))
	}
	for number, region := range live {
		if !slices.Equal(region, (*shadow)[number]) {
			t.Fatalf("a write to region %d lacks a call of allocator.MarkWritten", number)
		}
	}
}

func TestBarrierCoversEveryWrite(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			for _, appendEntry := range []func() []func(*Index){newHistory(seed).appendEntry, newGraphHistory(seed).appendEntry} {
				x, shadow := New(), &regionList{}
				for index := range uint64(600) {
					for _, write := range appendEntry() {
						requireMarkedWrites(t, x, shadow, write)
					}
					if id := newTestID(index/2+1, 0); index%8 == 0 {
						requireMarkedWrites(t, x, shadow, func(x *Index) { x.Remove(id) })
					}
				}
				for x.GetGrantCount() > 0 {
					requireMarkedWrites(t, x, shadow, func(x *Index) { x.Reclaim(startTime.Add(1000*time.Hour), 1) })
				}
			}
		})
	}
}
