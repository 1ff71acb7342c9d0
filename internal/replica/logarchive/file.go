package logarchive

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/wire"
)

// minParallelFileCount hides the latency of an object store on a machine with few processors.
const minParallelFileCount = 8

// maxClockError is the tolerated lag of the clock of a machine that reads an archive.
const maxClockError = time.Minute

// Source is a tree that has archive files at any depth. Files are only listed and read sequentially, as an object store allows.
type Source struct {
	fs.FS
	// Name is the tree's location in messages.
	Name string
}

// OpenDirectory returns the Source for a local directory.
func OpenDirectory(directory string) Source { return Source{os.DirFS(directory), directory} }

// TrustFunc reports whether signatures by a public key are trusted.
type TrustFunc func(publicKey []byte) bool

// file describes the intact prefix of an archive file.
type file struct {
	source Source
	path   string
	// previous precedes the first entry. Both positions are zero if no segment is intact.
	previous, last storage.Position
	lastHeader     *wire.LogSegmentHeader
	// firstFloor is that of the first segment.
	firstFloor model.Time
	// trustedIndex is the end of the last segment with a trusted signature, or 0.
	trustedIndex uint64
	// segmentHashes has the last hash of each segment, by which a second read detects a replaced file.
	segmentHashes [][32]byte
	// restoreIndexes has the index of each restore entry.
	restoreIndexes []uint64
	// damage is the reason why the rest of the file is unreadable, or nil.
	damage error
	// isDeleted is set once a read finds that the file is a part that no longer exists.
	isDeleted atomic.Bool
}

func (f *file) String() string { return strings.TrimSuffix(f.source.Name, "/") + "/" + f.path }

func (f *file) getFloor() model.Time { return model.Time(f.lastHeader.GetFloorUnixNanos()) }

// precedesLowering reports whether f has entries of the wrong time that lowering has corrected. It is false for a file of version 0.5.0.
// A later restore of an earlier backup also lacks lowering, so the floor of f must be the lowered one, or still in the future.
func (f *file) precedesLowering(lowering *wire.FloorLowering) bool {
	own, wrongFloor := f.lastHeader.GetFloorLowering(), model.Time(lowering.GetWrongFloorUnixNanos())
	return own != nil && own.LoweredUnixNanos < lowering.GetLoweredUnixNanos() &&
		(f.getFloor() == wrongFloor || f.getFloor() < wrongFloor && isInFuture(f.getFloor()))
}

// isInFuture reports whether floor is ahead of this machine's clock by more than maxClockError.
func isInFuture(floor model.Time) bool { return time.Until(time.Unix(0, int64(floor))) > maxClockError }

func (f *file) hasOnlyRestore() bool {
	return f.last.Index == f.previous.Index+1 && len(f.restoreIndexes) == 1
}

// readSegments yields the file's segments. An error is the last element.
func (f *file) readSegments() iter.Seq2[*Segment, error] {
	return func(yield func(*Segment, error) bool) {
		opened, err := f.source.Open(f.path)
		if err != nil {
			yield(nil, f.markDeletedPart(fmt.Errorf("%s cannot be read: %w", f, err)))
			return
		}
		defer opened.Close()
		reader := bufio.NewReaderSize(opened, 256<<10)
		var last storage.Position
		for number := 1; ; number++ {
			if _, err := reader.Peek(1); errors.Is(err, io.EOF) {
				return
			} else if err != nil {
				yield(nil, f.markDeletedPart(fmt.Errorf("%s cannot be read: %w", f, err)))
				return
			}
			segment, err := ReadSegment(reader)
			if err == nil && number > 1 && segment.Previous != last {
				err = fmt.Errorf("it follows entry %s, expected %s", segment.Previous, last)
			}
			if err != nil {
				yield(nil, fmt.Errorf("%s is damaged in segment %d: %w", f, number, err))
				return
			}
			if last = segment.Last; !yield(segment, nil) {
				return
			}
		}
	}
}

// scanFile verifies a whole file. A nil isTrusted trusts no key.
func scanFile(source Source, path string, isTrusted TrustFunc) *file {
	f := &file{source: source, path: path}
	for segment, err := range f.readSegments() {
		if f.damage = err; err != nil {
			break
		}
		if f.lastHeader == nil {
			f.previous, f.firstFloor = segment.Previous, model.Time(segment.Header.FloorUnixNanos)
		}
		f.last, f.lastHeader = segment.Last, segment.Header
		f.segmentHashes = append(f.segmentHashes, segment.Last.Hash)
		for _, entry := range segment.Entries {
			if storage.IsRestoreEntry(entry) {
				f.restoreIndexes = append(f.restoreIndexes, entry.GetIndex())
			}
		}
		if isTrusted != nil && isTrusted(segment.Header.SignerKey) {
			f.trustedIndex = segment.Last.Index
		}
	}
	return f
}

// scanSource verifies the files of source in parallel, and returns them in lexical order.
func scanSource(source Source, isTrusted TrustFunc) ([]*file, error) {
	var paths []string
	err := fs.WalkDir(source.FS, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.Name() == "lost+found":
			return fs.SkipDir // Only root can read this directory of a mount point.
		case !entry.IsDir() && IsFileName(name):
			paths = append(paths, name)
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("list the archive %s: %w", source.Name, err)
	}
	files := make([]*file, len(paths))
	var group errgroup.Group
	group.SetLimit(max(runtime.GOMAXPROCS(0), minParallelFileCount))
	for index, name := range paths {
		group.Go(func() error {
			files[index] = scanFile(source, name, isTrusted)
			return nil
		})
	}
	err = group.Wait()
	return replaceDeletedParts(files, isTrusted), err
}

// readVerifiedRange yields the entries in (afterIndex, lastIndex], which scanFile has verified. An error is the last element.
func (f *file) readVerifiedRange(afterIndex, lastIndex uint64) iter.Seq2[*Segment, error] {
	return func(yield func(*Segment, error) bool) {
		remainingHashes := f.segmentHashes
		for segment, err := range f.readSegments() {
			if err != nil {
				yield(nil, err)
				return
			}
			if segment.Last.Hash != remainingHashes[0] {
				break
			}
			if remainingHashes = remainingHashes[1:]; segment.Last.Index <= afterIndex {
				continue
			}
			if segment.Span = segment.selectRange(afterIndex, lastIndex); !yield(segment, nil) || segment.Last.Index == lastIndex {
				return
			}
		}
		yield(nil, fmt.Errorf("%s has changed since it was verified", f))
	}
}

// findPosition returns the position at index, if that is an entry of the file or precedes its first.
func (f *file) findPosition(index uint64) (p storage.Position, exists bool) {
	switch {
	case index == f.previous.Index:
		return f.previous, true
	case index == f.last.Index:
		return f.last, true
	case f.previous.Index < index && index < f.last.Index:
		for segment, err := range f.readVerifiedRange(index-1, index) {
			if err == nil {
				return segment.Last, true
			}
		}
	}
	return p, false
}

func (f *file) containsPosition(p storage.Position) bool {
	found, exists := f.findPosition(p.Index)
	return exists && found == p
}
