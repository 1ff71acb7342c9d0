package index

import (
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"

	"github.com/zeebo/xxh3"
)

// cacheVersionsPerLoad exceeds what the stores to one scanCache add to its version in the life of a process.
const cacheVersionsPerLoad = 1 << 52

// CheckpointLoader builds an index from the output of a CheckpointWriter.
type CheckpointLoader struct {
	index *Index
	data  io.ReaderAt
	contents
}

// NewCheckpointLoader trusts manifest: the caller has verified that it is intact and from this executable.
// The loader verifies data against it, and fills empty, a result of New or NewShared.
func NewCheckpointLoader(empty *Index, data io.ReaderAt, manifest []byte) *CheckpointLoader {
	l, decoder := &CheckpointLoader{index: empty, data: data}, codec{isDecoding: true, data: manifest}
	decoder.transcodeManifest(l.index, &l.contents)
	return l
}

// LoadShard reads one of shardCount shards of the memory. Different shards may be loaded concurrently.
func (l *CheckpointLoader) LoadShard(shard, shardCount int) error {
	defer runtime.KeepAlive(l.index)
	for _, loaded := range l.extents[len(l.extents)*shard/shardCount : len(l.extents)*(shard+1)/shardCount] {
		l.index.arena.memory.prepareSpan(loaded.target)
		if err := l.readPart(loaded.part, getBytes(l.index.arena.memory.getWords(loaded.target))); err != nil {
			return err
		}
	}
	return nil
}

// FinishIndex returns the index, once every shard is loaded.
func (l *CheckpointLoader) FinishIndex() (*Index, error) {
	var buffer []byte
	for _, patch := range l.patches {
		buffer = slices.Grow(buffer[:0], int(patch.size))[:patch.size]
		if err := l.readPart(patch, buffer); err != nil {
			return nil, err
		}
		for decoder := (&codec{isDecoding: true, data: buffer}); len(decoder.data) > 0; {
			var target span
			transcodeValue(decoder, &target)
			decoder.transcodeBytes(getBytes(l.index.arena.memory.getWords(target)))
		}
	}
	if l.index.emptyCacheVersion += cacheVersionsPerLoad; l.index.emptyCacheVersion == 0 {
		return nil, errors.New("successive loads have exhausted the versions of the scan caches")
	}
	return l.index, nil
}

func (l *CheckpointLoader) readPart(source part, buffer []byte) error {
	if readSize, err := l.data.ReadAt(buffer, source.offset); readSize < len(buffer) {
		return fmt.Errorf("read %d bytes at offset %d: %w", source.size, source.offset, err)
	}
	if xxh3.Hash(buffer) != source.checksum {
		return fmt.Errorf("the %d bytes at offset %d fail their checksum", source.size, source.offset)
	}
	return nil
}
