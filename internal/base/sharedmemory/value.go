package sharedmemory

import (
	"sync/atomic"
	"unsafe"
)

// Value passes a T from one writer to any number of readers, also in other processes. The writer fills the
// inactive slot and then increments the generation that selects it. A writer that is paused or killed at any
// instruction thus leaves a complete value and blocks no reader, and no reader blocks the writer.
//
// T must have the alignment of a uint64, and any pointer in it must be nil. The zero Value holds the zero T.
// The witness page contains a Value, so its layout must stay the same across releases.
type Value[T any] struct {
	generation atomic.Uint64
	slots      [2]T
}

func getWords[T any](value *T) []uint64 {
	return unsafe.Slice((*uint64)(unsafe.Pointer(value)), unsafe.Sizeof(*value)/unsafe.Sizeof(uint64(0)))
}

// Store makes every later Load return a copy of source, or a later value.
func (v *Value[T]) Store(source *T) {
	generation := v.generation.Load() + 1
	slot := getWords(&v.slots[generation%2])
	for index, word := range getWords(source) {
		atomic.StoreUint64(&slot[index], word)
	}
	v.generation.Store(generation)
}

// Load copies the latest value to target. It retries only if a Store completed meanwhile.
func (v *Value[T]) Load(target *T) {
	words := getWords(target)
	for {
		generation := v.generation.Load()
		slot := getWords(&v.slots[generation%2])
		for index := range words {
			words[index] = atomic.LoadUint64(&slot[index])
		}
		if v.generation.Load() == generation {
			return
		}
	}
}
