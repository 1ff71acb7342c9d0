package pebblekv

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// pageSize is the part of a table that one checksum covers.
const pageSize = 4 << 10

var (
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	pageBuffers     = sync.Pool{New: func() any { return new([]byte) }}
)

// checksumFS keeps a checksum of each page of one store's tables in memory, and verifies every read by it.
// Pebble stores a block's checksum in the block, so it accepts a sector that has the contents of an earlier table.
//
// The checksums of a table that precedes this process are those of its first reads, which the inspection at the open verifies.
type checksumFS struct {
	vfs.FS
	directory string
	// checksumsByPath holds a pageChecksums for each table.
	checksumsByPath sync.Map
}

// pageChecksums has 0 for a page that was neither written nor read.
type pageChecksums []atomic.Uint32

func (fs *checksumFS) isTable(path string) bool {
	return strings.HasSuffix(path, tableSuffix) && fs.PathDir(path) == fs.directory
}

func (fs *checksumFS) Unwrap() vfs.FS { return fs.FS }

func (fs *checksumFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	if err != nil || !fs.isTable(path) {
		return file, err
	}
	return &checksumWriter{File: newBufferedFile(file), fs: fs, path: path}, nil
}

func (fs *checksumFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	checksums, found := fs.checksumsByPath.Load(path)
	if err != nil || !found && !fs.isTable(path) {
		return file, err
	}
	if !found {
		info, err := file.Stat()
		if err != nil {
			return nil, errors.Join(err, file.Close())
		}
		checksums, _ = fs.checksumsByPath.LoadOrStore(path, make(pageChecksums, countPages(int(info.Size()))))
	}
	return &checksumReader{File: file, path: path, checksums: checksums.(pageChecksums)}, nil
}

func (fs *checksumFS) Remove(path string) error {
	fs.checksumsByPath.Delete(path)
	return fs.FS.Remove(path)
}

// Link lets the checksums cover the tables of an export.
func (fs *checksumFS) Link(oldPath, newPath string) error {
	if checksums, found := fs.checksumsByPath.Load(oldPath); found {
		fs.checksumsByPath.Store(newPath, checksums)
	}
	return fs.FS.Link(oldPath, newPath)
}

func (fs *checksumFS) RemoveAll(directory string) error {
	for path := range fs.checksumsByPath.Range {
		if fs.PathDir(path.(string)) == directory {
			fs.checksumsByPath.Delete(path)
		}
	}
	return fs.FS.RemoveAll(directory)
}

// renameDirectory follows a rename of fs.directory. No file may be open.
func (fs *checksumFS) renameDirectory(directory string) *checksumFS {
	renamed := &checksumFS{FS: fs.FS, directory: directory}
	for path, checksums := range fs.checksumsByPath.Range {
		renamed.checksumsByPath.Store(fs.PathJoin(directory, fs.PathBase(path.(string))), checksums)
	}
	return renamed
}

func countPages(size int) int { return (size + pageSize - 1) / pageSize }

// checksumWriter is a new table, which Pebble writes sequentially and closes before it reads it.
type checksumWriter struct {
	vfs.File
	fs        *checksumFS
	path      string
	size      int
	checksums []uint32
}

func (w *checksumWriter) Write(data []byte) (int, error) {
	for remaining := data; len(remaining) > 0; {
		if w.size%pageSize == 0 {
			w.checksums = append(w.checksums, 0)
		}
		length, checksum := min(len(remaining), pageSize-w.size%pageSize), &w.checksums[w.size/pageSize]
		*checksum = crc32.Update(*checksum, castagnoliTable, remaining[:length])
		w.size, remaining = w.size+length, remaining[length:]
	}
	return w.File.Write(data)
}

func (w *checksumWriter) Close() error {
	checksums := make(pageChecksums, len(w.checksums))
	for page, checksum := range w.checksums {
		checksums[page].Store(max(checksum, 1))
	}
	w.fs.checksumsByPath.Store(w.path, checksums)
	return w.File.Close()
}

type checksumReader struct {
	vfs.File
	path      string
	checksums pageChecksums
	// offset is that of the next Read.
	offset int64
}

func (r *checksumReader) Read(output []byte) (int, error) {
	size, err := r.ReadAt(output, r.offset)
	if r.offset += int64(size); size > 0 {
		return size, nil
	}
	return 0, err
}

// ReadAt reads the whole pages that overlap the range.
func (r *checksumReader) ReadAt(output []byte, offset int64) (int, error) {
	page, skippedSize := int(offset/pageSize), int(offset%pageSize)
	alignedSize := countPages(skippedSize+len(output)) * pageSize
	buffer := pageBuffers.Get().(*[]byte)
	defer pageBuffers.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], alignedSize)[:alignedSize]
	readSize, err := r.File.ReadAt(*buffer, offset-int64(skippedSize))
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	for contents := range slices.Chunk((*buffer)[:readSize], pageSize) {
		checksum := max(crc32.Checksum(contents, castagnoliTable), 1)
		if page >= len(r.checksums) || !r.checksums[page].CompareAndSwap(0, checksum) && r.checksums[page].Load() != checksum {
			return 0, fmt.Errorf("%w: the page at offset %d of %s has changed", pebble.ErrCorruption, page*pageSize, r.path)
		}
		page++
	}
	if copiedSize := copy(output, (*buffer)[min(skippedSize, readSize):readSize]); copiedSize < len(output) {
		return copiedSize, io.EOF
	}
	return len(output), nil
}
