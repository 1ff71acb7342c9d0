package allocator

import "unsafe"

// maxWrittenRangeCount bounds the memory of a barrier.
const maxWrittenRangeCount = 1 << 17

// WriteBarrier records the memory that the writer changes while it is enabled.
// Only tests enable it, to bound the work of a write. A mark may also follow its write.
type WriteBarrier struct {
	IsEnabled bool
	Written   []WrittenRange
}

// WrittenRange is the address and the size in bytes of one write.
type WrittenRange struct {
	Start unsafe.Pointer
	Size  uintptr
}

// MarkBlock is MarkWritten for the size bytes from start on.
func (a *Allocator) MarkBlock(start Reference, size int) {
	a.Barrier.markRange(a.GetAddress(start), uintptr(size))
}

func (b *WriteBarrier) markRange(start unsafe.Pointer, size uintptr) {
	if b.IsEnabled {
		b.Written = append(b.Written, WrittenRange{start, size})
		b.IsEnabled = len(b.Written) < maxWrittenRangeCount
	}
}

// MarkWritten returns target. The writer calls it for all that it changes, except in a block that the same call allocated.
func MarkWritten[T any](a *Allocator, target *T) *T {
	a.Barrier.markRange(unsafe.Pointer(target), unsafe.Sizeof(*target))
	return target
}
