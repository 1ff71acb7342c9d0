package auditarchive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"weak"

	"golang.org/x/sync/errgroup"

	"polaris.example/grantd/internal/base/durable"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/wire"
)

const (
	segmentSuffix = ".segment"
	// RejectedDirectoryName receives damaged segments, and those of a history that the cluster has abandoned.
	RejectedDirectoryName = "rejected"
	causeAbandoned        = "it has records that the cluster lost in a recovery or a restore"
	// filterCostBytes is what a lookup in a filter counts toward the size of a page.
	filterCostBytes = 4 << 10
	// headerReadBytes exceeds the frame of the largest header.
	headerReadBytes = 2 << 10
	// parallelHeaderCount hides the latency of a disk or an object store.
	parallelHeaderCount = 16
)

// IsSegmentName reports whether name is that of a segment's file.
func IsSegmentName(name string) bool { return strings.HasSuffix(name, segmentSuffix) }

// GetSegmentName returns the name of the file whose first record has firstSequence.
func GetSegmentName(firstSequence uint64) string {
	return fmt.Sprintf("%020d%s", firstSequence, segmentSuffix)
}

// ParseSegmentName is the inverse of GetSegmentName. It returns 0 for any other name.
func ParseSegmentName(name string) (firstSequence uint64) {
	if _, err := fmt.Sscanf(name, "%d", &firstSequence); err != nil || name != GetSegmentName(firstSequence) {
		return 0
	}
	return firstSequence
}

func getFileName(header *wire.SegmentHeader) string { return GetSegmentName(header.FirstSequence) }

func (a *Archive) getPath(header *wire.SegmentHeader) string {
	return filepath.Join(a.options.Directory, getFileName(header))
}

// listSegments creates the directory if it is absent, reads the header of every file, and rejects the invalid files.
func (a *Archive) listSegments() ([]*segment, error) {
	if err := durable.CreateDirectory(a.options.Directory); err != nil {
		return nil, err
	}
	return a.readHeaders(a.rejectFile)
}

// IsUnavailable reports whether err means that a retention has deleted a listed file, or moved it to a tier that cannot be read.
func IsUnavailable(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, errors.ErrUnsupported)
}

// skipUnavailable counts the file whose read has returned err, and returns nil, if that file is unavailable.
func (a *Archive) skipUnavailable(err error) error {
	if !IsUnavailable(err) {
		return err
	}
	a.unavailableCount.Add(1)
	return nil
}

// readHeaders returns the valid segments in ascending order, and calls reject for each other file that is available.
func (a *Archive) readHeaders(reject func(path, cause string) error) (segments []*segment, err error) {
	entries, err := fs.ReadDir(a.files, ".")
	if err != nil {
		return nil, err
	}
	entries = slices.DeleteFunc(entries, func(entry fs.DirEntry) bool { return !IsSegmentName(entry.Name()) })
	listed, headerErrors := make([]segment, len(entries)), make([]error, len(entries))
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(parallelHeaderCount)
	for index := 0; index < len(entries) && ctx.Err() == nil; index++ {
		group.Go(func() error {
			start, sizeBytes, err := a.readFileStart(entries[index])
			if err != nil {
				return a.skipUnavailable(err)
			}
			listed[index].SegmentHeader, headerErrors[index] = audit.ReadSegmentHeader(bytes.NewReader(start))
			listed[index].sizeBytes = sizeBytes
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for index, entry := range entries {
		header, headerError := listed[index].SegmentHeader, headerErrors[index]
		if header == nil {
			continue
		}
		if headerError == nil && (entry.Name() != getFileName(header) || header.FirstSequence <= getSealedSequence(segments)) {
			headerError = fmt.Errorf("records %d to %d do not match its name, or overlap another segment", header.FirstSequence, header.LastSequence)
		}
		if headerError == nil {
			segments = append(segments, &listed[index])
		} else if err := reject(a.options.Directory+"/"+entry.Name(), headerError.Error()); err != nil {
			return nil, err
		}
	}
	return segments, nil
}

// readFileStart reads the part of a file that contains its header, with a single request to an object store.
func (a *Archive) readFileStart(entry fs.DirEntry) (start []byte, sizeBytes uint64, err error) {
	information, err := entry.Info()
	if err != nil {
		return nil, 0, err
	}
	file, err := a.files.Open(entry.Name())
	if err != nil {
		return nil, 0, err
	}
	defer file.Close()
	start = make([]byte, min(information.Size(), headerReadBytes))
	if _, err = io.ReadFull(io.NewSectionReader(file.(io.ReaderAt), 0, int64(len(start))), start); err != nil {
		err = fmt.Errorf("read %s/%s: %w", a.options.Directory, entry.Name(), err)
	}
	return start, uint64(information.Size()), err
}

// writeSegment returns once the file is durable.
func (a *Archive) writeSegment(encoded []byte) (*segment, error) {
	header, err := audit.ReadSegmentHeader(bytes.NewReader(encoded))
	if err != nil {
		return nil, err
	}
	err = durable.WriteFile(a.getPath(header), bytes.NewReader(encoded))
	return &segment{SegmentHeader: header, sizeBytes: uint64(len(encoded))}, err
}

// rejectFile moves a file out of the archive. It may be the only evidence of some writes, so only an operator deletes it.
func (a *Archive) rejectFile(path, cause string) error {
	directory := filepath.Join(a.options.Directory, RejectedDirectoryName)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	target := filepath.Join(directory, fmt.Sprintf("%s.%d", filepath.Base(path), a.maintainer.readClock().UnixNano()))
	a.options.Logger.Warn("rejected an audit segment", "path", target, "cause", cause)
	return ignoreAbsence(os.Rename(path, target))
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// readSegment calls read with the file of header. If the file is absent or read fails, the segment will be fetched again.
func (a *Archive) readSegment(header *wire.SegmentHeader, read func(fs.File) error) error {
	if header.BaselineSequence != 0 {
		return a.readBaselinePart(header, read)
	}
	file, err := a.files.Open(getFileName(header))
	if err == nil {
		defer file.Close()
		err = read(file)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	segments := a.catalog.Load().segments
	position := findPosition(segments, header.LastSequence)
	if err != nil && position < len(segments) && segments[position].SegmentHeader == header {
		a.options.Logger.Warn("cannot read an audit segment", "path", a.getPath(header), "error", err)
		segments[position].isDamaged.Store(true)
	}
	return err
}

// SearchSegment implements auditlog.Archive.
func (a *Archive) SearchSegment(
	header *wire.SegmentHeader,
	keys audit.SearchKeys,
	text []byte,
) (records []*wire.SegmentRecord, costBytes int, err error) {
	err = a.readSegment(header, func(file fs.File) error {
		if mayMatch, err := keys.MayMatch(file.(io.ReaderAt), header); !mayMatch {
			return err
		}
		encoded, err := readFile(file)
		if err == nil {
			records, costBytes, err = audit.SearchSegment(encoded, text)
		}
		return err
	})
	return records, costBytes + filterCostBytes, err
}

func readFile(file fs.File) ([]byte, error) {
	var buffer bytes.Buffer
	_, err := buffer.ReadFrom(file)
	return buffer.Bytes(), err
}

type decodedSegment struct {
	header  *wire.SegmentHeader
	encoded []byte
	records []*wire.SegmentRecord
}

// decodeSegment reads a file and verifies its hash chain.
func (a *Archive) decodeSegment(header *wire.SegmentHeader) (*decodedSegment, error) {
	decoded := &decodedSegment{header: header}
	return decoded, a.readSegment(header, func(file fs.File) (err error) {
		if decoded.encoded, err = readFile(file); err == nil {
			decoded.records, err = audit.DecodeSegment(decoded.encoded)
		}
		if err == nil && !bytes.Equal(decoded.records[len(decoded.records)-1].Record.Hash, header.LastHash) {
			err = errors.New("the file was replaced")
		}
		return err
	})
}

// ReadSegment implements auditlog.Archive.
func (a *Archive) ReadSegment(header *wire.SegmentHeader) (records []*wire.SegmentRecord, err error) {
	a.cacheMutex.Lock()
	defer a.cacheMutex.Unlock()
	decoded := a.cache.Value()
	if decoded == nil || decoded.header != header {
		if decoded, err = a.decodeSegment(header); err != nil {
			return nil, err
		}
		a.cache = weak.Make(decoded)
	}
	return decoded.records, nil
}
