package index

import "unsafe"

// maxWrittenRangeCount bounds the memory of a barrier.
const maxWrittenRangeCount = 1 << 17

// writeBarrier records the memory that the writer changes while it is enabled.
// Only tests enable it, to bound the work of a write. A mark may also follow its write.
type writeBarrier struct {
	isEnabled bool
	written   []writtenRange
}

type writtenRange struct {
	start unsafe.Pointer
	size  uintptr
}

func (b *writeBarrier) markRange(start unsafe.Pointer, size uintptr) {
	if b.isEnabled {
		b.written = append(b.written, writtenRange{start, size})
		b.isEnabled = len(b.written) < maxWrittenRangeCount
	}
}

// markWritten returns target. The writer calls it for all that it changes, except in a block that the same call allocated.
func markWritten[T any](a *arena, target *T) *T {
	a.barrier.markRange(unsafe.Pointer(target), unsafe.Sizeof(*target))
	return target
}

func (a *arena) editName(ref reference) *name { return markWritten(a, a.getName(ref)) }

func (a *arena) editGrant(ref reference) *storedGrant { return markWritten(a, a.getGrant(ref)) }
