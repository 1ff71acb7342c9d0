package checkpoint

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"polaris.example/grantd/internal/state/feed"
	"polaris.example/grantd/internal/state/index"
	"polaris.example/grantd/internal/wire"
)

// A file is the size of the index's data, that data, and records: the index's manifest, the cursor at which
// it was taken, and the changes of each later log entry. A record is its size, its checksum and its payload.
// The first checksum is seeded by the key, and each other by its predecessor, so no record is valid in another file.
const (
	fileHeaderSize   = 8
	recordHeaderSize = 16
	// writebackSize keeps dirty pages from accumulating into a burst that delays the log's syncs.
	writebackSize = 256 << 10
	maxShardCount = 8
)

// file is an open checkpoint. What a power loss damages after its last sync fails a checksum.
type file struct {
	vfs.File
	// size is the end of the last record that was read or written. Later bytes are overwritten.
	size, writebackOffset int64
	// The index's data is as of baseIndex. The changes after it start at changesOffset.
	baseIndex     uint64
	changesOffset int64
	checksum      uint64
	// cursor is that of the last record.
	cursor feed.Cursor
	// syncedIndex is the index up to which the state was flushed at the last sync, or 0.
	syncedIndex uint64
	buffer      []byte
}

func newFile(opened vfs.File, key uint64) *file {
	return &file{File: opened, size: fileHeaderSize, checksum: key}
}

func (f *file) appendData(data []byte) error {
	if len(data) == 0 {
		return nil
	}
	if _, err := f.WriteAt(data, f.size); err != nil {
		return err
	}
	if f.size += int64(len(data)); f.size-f.writebackOffset < writebackSize {
		return nil
	}
	f.writebackOffset = f.size
	_, err := f.SyncTo(f.size)
	return err
}

func (f *file) encodeRecord(payload []byte) {
	f.checksum = xxh3.HashSeed(payload, f.checksum)
	f.buffer = binary.BigEndian.AppendUint64(f.buffer, uint64(len(payload)))
	f.buffer = append(binary.BigEndian.AppendUint64(f.buffer, f.checksum), payload...)
}

// appendManifest ends the index's data, which is as of cursor.
func (f *file) appendManifest(manifest []byte, cursor feed.Cursor) error {
	if _, err := f.WriteAt(binary.BigEndian.AppendUint64(nil, uint64(f.size-fileHeaderSize)), 0); err != nil {
		return err
	}
	f.encodeRecord(manifest)
	err := f.appendEntries([]feed.Entry{{Cursor: cursor}})
	f.baseIndex, f.changesOffset = cursor.Index, f.size
	return err
}

func (f *file) appendEntries(entries []feed.Entry) error {
	for _, entry := range entries {
		update := wire.FeedUpdate{Cursor: entry.Cursor.ToProto()}
		for _, change := range entry.Changes {
			update.Changes = append(update.Changes, change.Encoded)
		}
		payload, err := update.MarshalVT()
		if err != nil {
			return err
		}
		f.encodeRecord(payload)
		f.cursor = entry.Cursor
	}
	records := f.buffer
	f.buffer = f.buffer[:0]
	return f.appendData(records)
}

// fileReader advances a file over its records.
type fileReader struct {
	*file
	records    *bufio.Reader
	storedSize int64
	payload    []byte
}

// loadIndex returns the index as of target, and leaves f ready to append the entry after it.
func (f *file) loadIndex(target feed.Cursor, newIndex func() *index.Index) (*index.Index, error) {
	r, err := newFileReader(f)
	if err != nil {
		return nil, err
	}
	data := io.NewSectionReader(f, fileHeaderSize, f.size-fileHeaderSize)
	if err := r.readRecord(); err != nil {
		return nil, fmt.Errorf("the file is damaged, or from another executable or state store: %w", err)
	}
	loader := index.NewCheckpointLoader(newIndex(), data, r.payload)
	if _, err := r.readEntry(); err != nil {
		return nil, err
	}
	if f.baseIndex, f.changesOffset = f.cursor.Index, f.size; f.baseIndex > target.Index {
		return nil, fmt.Errorf("the checkpoint at index %d is ahead of the state at index %d", f.cursor.Index, target.Index)
	}
	loaded, err := loadMemory(loader)
	if err != nil {
		return nil, err
	}
	return loaded, r.replayChanges(loaded, target)
}

func newFileReader(f *file) (*fileReader, error) {
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	var dataSize uint64
	if err := binary.Read(io.NewSectionReader(f, 0, fileHeaderSize), binary.BigEndian, &dataSize); err != nil {
		return nil, fmt.Errorf("read the header: %w", err)
	}
	f.size += int64(min(dataSize, uint64(info.Size()-fileHeaderSize)))
	records := bufio.NewReaderSize(io.NewSectionReader(f, f.size, info.Size()-f.size), 64<<10)
	return &fileReader{file: f, records: records, storedSize: info.Size()}, nil
}

func loadMemory(loader *index.CheckpointLoader) (*index.Index, error) {
	var group errgroup.Group
	shardCount := min(runtime.NumCPU(), maxShardCount)
	for shard := range shardCount {
		group.Go(func() error { return loader.LoadShard(shard, shardCount) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return loader.FinishIndex()
}

func (r *fileReader) replayChanges(loaded *index.Index, target feed.Cursor) error {
	for r.cursor.Index < target.Index {
		changes, err := r.readEntry()
		if err != nil {
			return fmt.Errorf("the changes end at index %d, before the state at index %d: %w", r.cursor.Index, target.Index, err)
		}
		for _, change := range changes {
			if err := feed.ApplyChange(loaded, change); err != nil {
				return err
			}
		}
	}
	if r.cursor != target {
		return fmt.Errorf("the checkpoint and the state have different histories at index %d", target.Index)
	}
	return nil
}

func (r *fileReader) readEntry() (changes [][]byte, err error) {
	if err := r.readRecord(); err != nil {
		return nil, err
	}
	var update wire.FeedUpdate
	err = update.UnmarshalVT(r.payload)
	r.cursor = feed.DecodeCursor(update.Cursor)
	return update.Changes, err
}

// readRecord sets r.payload.
func (r *fileReader) readRecord() error {
	var header [recordHeaderSize]byte
	if _, err := io.ReadFull(r.records, header[:]); err != nil {
		return err
	}
	payloadSize, checksum := binary.BigEndian.Uint64(header[:]), binary.BigEndian.Uint64(header[8:])
	if payloadSize > uint64(r.storedSize-r.size) {
		return io.ErrUnexpectedEOF
	}
	r.payload = slices.Grow(r.payload[:0], int(payloadSize))[:payloadSize]
	if _, err := io.ReadFull(r.records, r.payload); err != nil {
		return err
	}
	if xxh3.HashSeed(r.payload, r.checksum) != checksum {
		return errors.New("a record fails its checksum")
	}
	r.size, r.checksum = r.size+recordHeaderSize+int64(payloadSize), checksum
	return nil
}
