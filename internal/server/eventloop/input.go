package eventloop

import (
	"slices"
	"sync"
)

const (
	// readBytes is the most that one step reads: a whole TLS record.
	readBytes = 16 << 10
	// maxRetainedRatio bounds the memory that a connection holds between turns, as a multiple of its unconsumed input.
	maxRetainedRatio = 8
)

var inputPool = sync.Pool{New: func() any { return new(make([]byte, 0, 2*readBytes)) }}

// inputBuffer holds what a handler has not consumed. Its memory is pooled, so that an idle connection holds none.
type inputBuffer struct {
	data []byte
	// pooled, unless nil, contains data.
	pooled *[]byte
}

// getFreeSpace returns readBytes that follow data in its array.
func (b *inputBuffer) getFreeSpace() []byte {
	length := len(b.data)
	if cap(b.data)-length < readBytes {
		if b.pooled == nil {
			b.pooled = inputPool.Get().(*[]byte)
		}
		*b.pooled = slices.Grow(*b.pooled, length+readBytes)
		b.data = append(*b.pooled, b.data...)
	}
	return b.data[length : length+readBytes]
}

func (b *inputBuffer) releaseUnusedMemory() {
	if b.pooled != nil && len(b.data)*maxRetainedRatio < cap(*b.pooled) {
		b.data = slices.Clone(b.data)
		inputPool.Put(b.pooled)
		b.pooled = nil
	}
	if len(b.data) == 0 {
		b.data = nil
	}
}
