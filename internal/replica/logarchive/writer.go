package logarchive

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"polaris.example/grantd/internal/base/durable"
	"polaris.example/grantd/internal/storage"
)

const (
	fileSuffix = ".entries"
	// A file's name has its sequence number within its directory, and the index of its first entry.
	fileNameFormat = "%010d-%020d" + fileSuffix
	// A Writer closes a file at this size or age. Retention deletes whole files.
	maxFileSize = 8 << 20
	maxFileAge  = time.Hour
)

// IsFileName reports whether name is that of an archive file.
func IsFileName(name string) bool { return strings.HasSuffix(name, fileSuffix) }

// storedFile is a file in a directory that a Writer fills.
type storedFile struct {
	fs.DirEntry
	sequence, firstIndex uint64
}

// listStoredFiles returns the files of directory in the order of their creation.
func listStoredFiles(directory string) (files []storedFile, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		file := storedFile{DirEntry: entry}
		_, err := fmt.Sscanf(entry.Name(), fileNameFormat, &file.sequence, &file.firstIndex)
		if err == nil && IsFileName(entry.Name()) {
			files = append(files, file)
		}
	}
	return files, err
}

// Writer appends segments to the files of one directory. It is not safe for concurrent use.
type Writer struct {
	directory    string
	lastSequence uint64
	last         storage.Position
	// openedSequence is lastSequence as of OpenWriter.
	openedSequence uint64

	// file is nil between two files.
	file      *os.File
	fileSize  int64
	createdAt time.Time
}

// OpenWriter creates directory if it is absent. It never appends to an existing file, whose end a crash may have damaged.
func OpenWriter(directory string) (*Writer, error) {
	if err := durable.CreateDirectory(directory); err != nil {
		return nil, err
	}
	files, err := listStoredFiles(directory)
	w := &Writer{directory: directory}
	for index := len(files) - 1; index >= 0 && w.last.Index == 0; index-- {
		w.lastSequence = max(w.lastSequence, files[index].sequence)
		// A killed writer can have left its last segment only in the page cache, and the next file must not outlast it.
		if err := durable.SyncFile(filepath.Join(directory, files[index].Name())); err != nil {
			return nil, err
		}
		w.last = scanFile(OpenDirectory(directory), files[index].Name(), nil).last
	}
	w.openedSequence = w.lastSequence
	return w, err
}

// GetLastPosition returns the last intact entry that was written to the directory, or the zero value.
func (w *Writer) GetLastPosition() storage.Position { return w.last }

// AppendSegment returns once encoded, the segment of span, is durable.
func (w *Writer) AppendSegment(span Span, encoded []byte) error {
	if w.file == nil || span.Previous != w.last || w.fileSize >= maxFileSize || time.Since(w.createdAt) >= maxFileAge {
		if err := w.startFile(span.Previous.Index + 1); err != nil {
			return err
		}
	}
	_, err := w.file.Write(encoded)
	// A write to a deleted or moved file succeeds, but adds nothing to the archive.
	_, statError := os.Stat(w.file.Name())
	if err = cmp.Or(err, w.file.Sync(), statError); err != nil {
		return errors.Join(err, w.discardPartialSegment())
	}
	w.last, w.fileSize = span.Last, w.fileSize+int64(len(encoded))
	return nil
}

func (w *Writer) discardPartialSegment() error {
	if w.fileSize == 0 {
		return errors.Join(os.Remove(w.file.Name()), w.Close())
	}
	return errors.Join(w.file.Truncate(w.fileSize), w.Close())
}

func (w *Writer) startFile(firstIndex uint64) error {
	if err := w.Close(); err != nil {
		return err
	}
	w.lastSequence++
	path := filepath.Join(w.directory, fmt.Sprintf(fileNameFormat, w.lastSequence, firstIndex))
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	w.file, w.fileSize, w.createdAt = file, 0, time.Now()
	if err := durable.SyncDirectory(w.directory); err != nil {
		return errors.Join(err, w.discardPartialSegment())
	}
	return nil
}

// RemoveCreatedFiles closes w, and deletes the files that it has written.
func (w *Writer) RemoveCreatedFiles() error {
	files, err := listStoredFiles(w.directory)
	err = errors.Join(err, w.Close())
	for _, file := range files {
		if file.sequence > w.openedSequence {
			err = errors.Join(err, os.Remove(filepath.Join(w.directory, file.Name())))
		}
	}
	return errors.Join(err, durable.SyncDirectory(w.directory))
}

// Close closes the present file. A later AppendSegment starts another.
func (w *Writer) Close() error {
	file := w.file
	if w.file = nil; file == nil {
		return nil
	}
	return file.Close()
}
