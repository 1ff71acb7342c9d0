package pebblekv

import (
	"bufio"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// writeBufferSize saves system calls, of which Pebble would make one for each 4 KiB of a table.
const writeBufferSize = 64 << 10

// bufferedFile is a file that is only appended to. Every sync includes the buffered bytes.
type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer
}

func newBufferedFile(file vfs.File) bufferedFile {
	return bufferedFile{file, bufio.NewWriterSize(file, writeBufferSize)}
}

func (f bufferedFile) Write(data []byte) (int, error) { return f.buffer.Write(data) }
func (f bufferedFile) Sync() error                    { return errors.Join(f.buffer.Flush(), f.File.Sync()) }
func (f bufferedFile) SyncData() error                { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }
func (f bufferedFile) Close() error                   { return errors.Join(f.buffer.Flush(), f.File.Close()) }

func (f bufferedFile) SyncTo(length int64) (isFullSync bool, err error) {
	if err := f.buffer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}
