package index

import (
	"runtime"
	"sync/atomic"
	"unsafe"
)

const (
	cacheLineBytes  = 64
	readerShardBits = 5
)

// epochs tells the writer when no reader can still hold a block that it has
// unlinked. A paused reader delays the reuse of memory and nothing else.
type epochs struct {
	current atomic.Uint64
	_       [cacheLineBytes - 8]byte
	// local counts the readers of the writer's process, and external those of all others.
	local, external readerShards
}

// readerShards counts readers. They are only ever in the current epoch or the one before it, so two
// counts, selected by the epoch's parity, are enough.
type readerShards [1 << readerShardBits]struct {
	readerCounts [2]atomic.Int64
	_            [cacheLineBytes - 16]byte
}

func (s *readerShards) hasReaders(epoch uint64) bool {
	for index := range s {
		if s[index].readerCounts[epoch&1].Load() != 0 {
			return true
		}
	}
	return false
}

func (s *readerShards) resetCounts() {
	for index := range s {
		s[index].readerCounts[0].Store(0)
		s[index].readerCounts[1].Store(0)
	}
}

// enterEpoch registers a reader, and returns the argument for leaveEpoch.
func (x *Index) enterEpoch() *atomic.Int64 {
	// The stack address tells goroutines apart, so cores rarely share a shard.
	var marker byte
	shard := &x.ownReaders[uint64(uintptr(unsafe.Pointer(&marker))>>11)*goldenRatio>>(64-readerShardBits)]
	for {
		epoch := x.readers.current.Load()
		readerCount := &shard.readerCounts[epoch&1]
		readerCount.Add(1)
		if x.readers.current.Load() == epoch {
			return readerCount
		}
		readerCount.Add(-1)
	}
}

// leaveEpoch also keeps the index, and so its memory, from being released before the reader has finished.
func (x *Index) leaveEpoch(readerCount *atomic.Int64) {
	readerCount.Add(-1)
	runtime.KeepAlive(x)
}

// advanceEpoch starts a new epoch unless a reader is still in the previous one.
// After it succeeds, nothing unlinked before the preceding success is in use.
func (e *epochs) advanceEpoch() bool {
	next := e.current.Load() + 1
	if e.local.hasReaders(next) || e.external.hasReaders(next) {
		return false
	}
	e.current.Store(next)
	return true
}
