package pebblekv

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"polaris.example/grantd/internal/base/background"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/wire/frame"
)

// An image is the files of a checkpoint. Each is a frame with its name, frames
// with its contents, and an empty frame. An empty name ends the image.
const (
	imageChunkSize    = 256 << 10
	maxFileNameSize   = 128
	maxImageFileCount = 1 << 20
	// importSyncSize spreads the writeback of an import, which would otherwise delay the log's syncs.
	importSyncSize = 1 << 20
)

// fileNamePattern matches the files of a checkpoint, and no path.
var fileNamePattern = regexp.MustCompile(`^(\d+\.(sst|blob|log)|(MANIFEST|OPTIONS)-\d+|marker\.[a-z-]+\.\d+\.[A-Z0-9-]+)$`)

// Export implements kv.Store. A checkpoint consists of hard links, so the cost is
// one flush and reading the files.
func (s *store) Export(writer io.Writer, verify func(kv.Reader) error) error {
	return s.runOperation(func() error {
		if err := s.db.Flush(); err != nil {
			return err
		}
		v := s.volume
		path := v.newTemporaryPath()
		if err := s.db.Checkpoint(path); err != nil {
			return s.recordFileError(err)
		}
		return errors.Join(s.writeImage(writer, path, verify), s.files.RemoveAll(path))
	})
}

// recordFileError is classifyFileError for an open store, which it marks if it is corrupt.
func (s *store) recordFileError(err error) error {
	if err = classifyFileError(err); errors.Is(err, kv.ErrCorrupt) {
		s.markCorrupt(err)
	}
	return err
}

// writeImage inspects the checkpoint in directory while it sends the files, and ends the image only if both succeed.
// The checkpoint's MANIFEST comes from the disk, so it may differ from what the open database holds in memory.
func (s *store) writeImage(writer io.Writer, directory string, verify func(kv.Reader) error) error {
	// The inspection adds a lock file, which is no part of the image.
	names, err := s.volume.options.FS.List(directory)
	if err != nil {
		return err
	}
	var isSent atomic.Bool
	var inspection errgroup.Group
	inspection.Go(func() error {
		return s.recordFileError(s.inspectDatabase(directory, func(db *pebble.DB) error {
			if verify == nil {
				return nil
			}
			return verify(&pacedReader{db: db, pacer: background.Pacer{IsUrgent: isSent.Load}})
		}))
	})
	err = s.writeFiles(writer, directory, names)
	isSent.Store(true)
	if err := errors.Join(err, inspection.Wait()); err != nil {
		return err
	}
	return frame.Write(writer, nil)
}

func (s *store) writeFiles(writer io.Writer, directory string, names []string) error {
	v := s.volume
	slices.Sort(names)
	buffer := make([]byte, imageChunkSize)
	for _, name := range names {
		if err := frame.Write(writer, []byte(name)); err != nil {
			return err
		}
		if err := s.writeFile(writer, v.options.FS.PathJoin(directory, name), buffer); err != nil {
			return fmt.Errorf("export file %s: %w", name, err)
		}
	}
	return nil
}

func (s *store) writeFile(writer io.Writer, path string, buffer []byte) error {
	v := s.volume
	file, err := s.files.Open(path, vfs.SequentialReadsOption)
	if err != nil {
		return err
	}
	defer file.Close()
	var verifier tableVerifier
	if strings.HasSuffix(path, tableSuffix) {
		if verifier, err = s.newTableVerifier(path); err != nil {
			return err
		}
	}
	for {
		size, err := file.Read(buffer)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if err := verifier.verifyChunk(buffer[:size]); err != nil {
			return err
		}
		if err := v.exportLimiter.WaitN(context.Background(), size); err != nil {
			return err
		}
		if err := frame.Write(writer, buffer[:size]); err != nil || size == 0 {
			return err
		}
	}
}

// Import implements kv.Volume.
func (v *Volume) Import(name string, reader io.Reader) error {
	if err := v.checkAbsent(name); err != nil {
		return err
	}
	path := v.newTemporaryPath()
	err := v.readImage(reader, path)
	if err == nil {
		err = v.renameDurably(path, v.getPath(name))
	}
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		err = fmt.Errorf("%w: %w", kv.ErrNoSpace, err)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("import store %q: %w", name, err), v.options.FS.RemoveAll(path))
	}
	return nil
}

func (v *Volume) checkAbsent(name string) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if err := v.checkUnused(name); err != nil {
		return err
	}
	if _, err := v.options.FS.Stat(v.getPath(name)); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(fmt.Errorf("store %q already exists", name), err)
	}
	return nil
}

func (v *Volume) readImage(reader io.Reader, directory string) error {
	if err := v.options.FS.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	buffer := make([]byte, imageChunkSize)
	for range maxImageFileCount {
		name, err := frame.Read(reader, nil, maxFileNameSize)
		if err != nil {
			return err
		}
		if len(name) == 0 {
			return v.syncDirectory(directory)
		}
		if !fileNamePattern.Match(name) {
			return fmt.Errorf("file name %q is not that of a database file", name)
		}
		if err := v.readFile(reader, v.options.FS.PathJoin(directory, string(name)), buffer); err != nil {
			return err
		}
	}
	return fmt.Errorf("image has more than %d files", maxImageFileCount)
}

func (v *Volume) readFile(reader io.Reader, path string, buffer []byte) (err error) {
	file, err := v.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: importSyncSize})
	defer func() { err = errors.Join(err, file.Close()) }()
	for {
		chunk, err := frame.Read(reader, buffer, imageChunkSize)
		if err != nil {
			return err
		}
		if len(chunk) == 0 {
			return file.Sync()
		}
		if _, err := file.Write(chunk); err != nil {
			return err
		}
	}
}
