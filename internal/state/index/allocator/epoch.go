package allocator

import (
	"sync/atomic"
	"unsafe"
)

const (
	// CacheLineBytes is the unit of prefetching and of false sharing.
	CacheLineBytes  = 64
	readerShardBits = 5
	// shardMultiplier is the constant of Fibonacci hashing.
	shardMultiplier = 0x9e3779b97f4a7c15
)

// Epochs tells the writer when no reader can still hold a block that it has
// unlinked. A paused reader delays the reuse of memory and nothing else.
type Epochs struct {
	current atomic.Uint64
	_       [CacheLineBytes - 8]byte
	// Local counts the readers of the writer's process, and External those of all others.
	Local, External ReaderShards
}

// ReaderShards counts readers. They are only ever in the current epoch or the one before it, so two
// counts, selected by the epoch's parity, are enough.
type ReaderShards [1 << readerShardBits]struct {
	readerCounts [2]atomic.Int64
	_            [CacheLineBytes - 16]byte
}

func (s *ReaderShards) hasReaders(epoch uint64) bool {
	for index := range s {
		if s[index].readerCounts[epoch&1].Load() != 0 {
			return true
		}
	}
	return false
}

// ResetCounts forgets all readers, which must have exited.
func (s *ReaderShards) ResetCounts() {
	for index := range s {
		s[index].readerCounts[0].Store(0)
		s[index].readerCounts[1].Store(0)
	}
}

// EnterEpoch registers a reader in shards, which is e.Local or e.External. The reader decrements the result when it has finished.
func (e *Epochs) EnterEpoch(shards *ReaderShards) *atomic.Int64 {
	// The stack address tells goroutines apart, so cores rarely share a shard.
	var marker byte
	shard := &shards[uint64(uintptr(unsafe.Pointer(&marker))>>11)*shardMultiplier>>(64-readerShardBits)]
	for {
		epoch := e.current.Load()
		readerCount := &shard.readerCounts[epoch&1]
		readerCount.Add(1)
		if e.current.Load() == epoch {
			return readerCount
		}
		readerCount.Add(-1)
	}
}

// advanceEpoch starts a new epoch unless a reader is still in the previous one.
// After it succeeds, nothing unlinked before the preceding success is in use.
func (e *Epochs) advanceEpoch() bool {
	next := e.current.Load() + 1
	if e.Local.hasReaders(next) || e.External.hasReaders(next) {
		return false
	}
	e.current.Store(next)
	return true
}
