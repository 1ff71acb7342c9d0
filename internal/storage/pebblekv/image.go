package pebblekv

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"polaris.example/grantd/internal/base/background"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/wire/frame"
)

// An image is the files of a checkpoint. Each is a frame with its name, frames
// with its contents, and an empty frame. An empty name ends the image.
// Each table is first announced as an empty file, so that the receiver can open the database before the tables arrive.
const (
	imageChunkSize    = 256 << 10
	maxFileNameSize   = 128
	maxImageFileCount = 1 << 20
	// unpacedBurstSize lets an export make up for the time in which it had no core.
	unpacedBurstSize = 16 * imageChunkSize
	// stepsPerKeepAlive steps of a verification take about 0.2 s on an idle core.
	stepsPerKeepAlive = 4096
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
	var sendErr error
	inspectionErr := s.recordFileError(s.inspectDatabase(directory, func(db *pebble.DB) error {
		if err := sortImageFiles(db, names); err != nil {
			return err
		}
		var isSent atomic.Bool
		var verification errgroup.Group
		pacer, stepCount := newPacer(), 0
		endStep := func() {
			if !isSent.Load() {
				pacer.YieldIfDue()
			} else if stepCount++; stepCount%stepsPerKeepAlive == 0 && sendErr == nil {
				sendErr = s.writeKeepAlive(writer, directory, names)
			}
		}
		if verify != nil {
			verification.Go(func() error { return verify(&steppedReader{db: db, endStep: endStep}) })
		}
		sendErr = s.writeFiles(writer, directory, names)
		isSent.Store(true)
		return verification.Wait()
	}))
	if err := errors.Join(sendErr, inspectionErr); err != nil {
		return err
	}
	return frame.Write(writer, nil)
}

// writeKeepAlive repeats the small OPTIONS file among names, and flushes writer if that has a buffer.
// The receiver replaces its copy. It would end a transfer that has no data for long.
func (s *store) writeKeepAlive(writer io.Writer, directory string, names []string) error {
	optionsNames := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.HasPrefix(name, "OPTIONS-") })
	err := s.writeFiles(writer, directory, optionsNames)
	if buffered, isBuffered := writer.(*bufio.Writer); isBuffered && err == nil {
		return buffered.Flush()
	}
	return err
}

func newPacer() *background.Pacer { return &background.Pacer{IsUrgent: func() bool { return false }} }

// sortImageFiles puts first what the receiver needs to build its check index: the files that are no tables,
// the tables with the state's progress, and then those with grants, by their first key.
func sortImageFiles(db *pebble.DB, names []string) error {
	levels, err := db.SSTables()
	sortKeys := map[string]string{}
	for _, info := range slices.Concat(levels...) {
		hasPrefix := func(prefix byte) bool {
			return bytes.Compare(info.Smallest.UserKey, []byte{prefix + 1}) < 0 && bytes.Compare(info.Largest.UserKey, []byte{prefix}) >= 0
		}
		rank := "3"
		if hasPrefix(keyspace.PrefixMetadata) {
			rank = "1"
		} else if hasPrefix(keyspace.PrefixGrant) {
			rank = "2"
		}
		sortKeys[info.BackingSSTNum.String()+tableSuffix] = rank + string(info.Smallest.UserKey)
	}
	slices.SortFunc(names, func(a, b string) int { return cmp.Or(cmp.Compare(sortKeys[a], sortKeys[b]), cmp.Compare(a, b)) })
	return err
}

func (s *store) writeFiles(writer io.Writer, directory string, names []string) error {
	v := s.volume
	for _, name := range names {
		if !strings.HasSuffix(name, tableSuffix) {
			continue
		}
		if _, err := writer.Write(frame.Append(frame.Append(nil, []byte(name)), nil)); err != nil {
			return err
		}
	}
	buffer := make([]byte, imageChunkSize)
	pacer := newPacer()
	waitForTurn := func(size int) error {
		if !v.unpacedLimiter.AllowN(time.Now(), size) {
			pacer.YieldIfDue()
		}
		return v.exportLimiter.WaitN(context.Background(), size)
	}
	for _, name := range names {
		if err := frame.Write(writer, []byte(name)); err != nil {
			return err
		}
		if err := s.writeFile(writer, v.options.FS.PathJoin(directory, name), buffer, waitForTurn); err != nil {
			return fmt.Errorf("export file %s: %w", name, err)
		}
	}
	return nil
}

func (s *store) writeFile(writer io.Writer, path string, buffer []byte, waitForTurn func(size int) error) error {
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
		if err := waitForTurn(size); err != nil {
			return err
		}
		if err := frame.Write(writer, buffer[:size]); err != nil || size == 0 {
			return err
		}
	}
}
