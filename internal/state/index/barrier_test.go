package index

import (
	"slices"
	"testing"
	"time"
	"unsafe"
)

// span is a range of words in a region.
type span struct{ region, offset, wordCount uint32 }

// findSpan returns the words that cover size bytes from start on.
func (m *memory) findSpan(start unsafe.Pointer, size uintptr) span {
	for number, region := range slices.Backward(m.regions) {
		if offset := uintptr(start) - uintptr(unsafe.Pointer(&region[0])); offset < uintptr(len(region))*wordBytes {
			return span{uint32(number), uint32(offset / wordBytes), uint32((offset%wordBytes + size + wordBytes - 1) / wordBytes)}
		}
	}
	panic("index: the address is in no region")
}

func (m *memory) getWords(s span) []uint64 { return m.regions[s.region][s.offset:][:s.wordCount] }

// requireMarkedWrites runs write, and fails if it changes a word that it does not pass to the barrier.
func requireMarkedWrites(t *testing.T, x *Index, shadow *memory, write func(*Index)) {
	x.arena.barrier = writeBarrier{isEnabled: true}
	write(x)
	live := x.arena.memory
	for _, region := range live.regions[len(shadow.regions):] {
		shadow.regions = append(shadow.regions, make([]uint64, len(region)))
	}
	for _, written := range x.arena.barrier.written {
		marked := live.findSpan(written.start, written.size)
		copy(shadow.getWords(marked), live.getWords(marked))
	}
	for number, region := range live.regions {
		if !slices.Equal(region, shadow.regions[number]) {
			t.Fatalf("a write to region %d lacks a call of markWritten", number)
		}
	}
}

func TestBarrierCoversEveryWrite(t *testing.T) {
	for seed := range uint64(24) {
		for _, appendEntry := range []func() []func(*Index){newHistory(seed).appendEntry, newGraphHistory(seed).appendEntry} {
			x, shadow := New(), &memory{}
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
	}
}
