package auditarchive

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"weak"

	"polaris.example/grantd/internal/base/durable"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/wire"
)

const (
	segmentSuffix = ".segment"
	// rejectedDirectory receives damaged segments, and those of a history that the cluster has abandoned.
	rejectedDirectory = "rejected"
	causeAbandoned    = "it has records that the cluster lost in a recovery or a restore"
	// filterCostBytes is what a lookup in a filter counts toward the size of a page.
	filterCostBytes = 4 << 10
)

func (a *Archive) getPath(header *wire.SegmentHeader) string {
	return filepath.Join(a.options.Directory, fmt.Sprintf("%020d%s", header.FirstSequence, segmentSuffix))
}

// listSegments creates the directory if it is absent, reads the header of every file, and rejects the invalid files.
func (a *Archive) listSegments() ([]*segment, error) {
	if err := durable.CreateDirectory(a.options.Directory); err != nil {
		return nil, err
	}
	return a.readHeaders(a.rejectFile)
}

// readHeaders returns the valid segments in ascending order, and calls reject for each other file.
func (a *Archive) readHeaders(reject func(path, cause string) error) (segments []*segment, err error) {
	entries, err := os.ReadDir(a.options.Directory)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), segmentSuffix) {
			continue
		}
		path := filepath.Join(a.options.Directory, entry.Name())
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		header, headerError := audit.ReadSegmentHeader(file)
		information, err := file.Stat()
		if err = cmp.Or(err, file.Close()); err != nil {
			return nil, err
		}
		if headerError == nil && (path != a.getPath(header) || header.FirstSequence <= getSealedSequence(segments)) {
			headerError = fmt.Errorf("records %d to %d do not match its name, or overlap another segment", header.FirstSequence, header.LastSequence)
		}
		if headerError == nil {
			segments = append(segments, &segment{SegmentHeader: header, sizeBytes: uint64(information.Size())})
		} else if err := reject(path, headerError.Error()); err != nil {
			return nil, err
		}
	}
	return segments, nil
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
	directory := filepath.Join(a.options.Directory, rejectedDirectory)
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
func (a *Archive) readSegment(header *wire.SegmentHeader, read func(*os.File) error) error {
	file, err := os.Open(a.getPath(header))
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
	err = a.readSegment(header, func(file *os.File) error {
		if mayMatch, err := keys.MayMatch(file, header); !mayMatch {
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

func readFile(file *os.File) ([]byte, error) {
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
	return decoded, a.readSegment(header, func(file *os.File) (err error) {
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
