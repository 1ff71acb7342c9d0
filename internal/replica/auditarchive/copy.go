package auditarchive

import (
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"log/slog"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/state/auditlog"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/wire"
)

// Copy reads an archive without a cluster. It is not safe for concurrent use.
type Copy struct {
	archive  *Archive
	segments []*segment
}

// OpenCopy reads the header of every segment in files, whose files must implement io.ReaderAt. name is their location in messages.
func OpenCopy(files fs.FS, name string) (c *Copy, err error) {
	c = &Copy{archive: New(Options{Directory: name, Logger: slog.New(slog.DiscardHandler)})}
	c.archive.files = files
	c.segments, err = c.archive.readHeaders(newDamageError)
	c.archive.catalog.Store(&catalog{isVoter: true, segments: c.segments})
	return c, err
}

// IsEmpty reports whether the copy has no segment.
func (c *Copy) IsEmpty() bool { return len(c.segments) == 0 }

// GetUnavailableCount returns the number of segments that the copy has omitted because IsUnavailable was true.
func (c *Copy) GetUnavailableCount() int { return int(c.archive.unavailableCount.Load()) }

// GetLastHeader describes the newest segment of a copy that is not empty.
func (c *Copy) GetLastHeader() *wire.SegmentHeader {
	return c.segments[len(c.segments)-1].SegmentHeader
}

func (c *Copy) countRecords() (recordCount uint64) {
	for _, s := range c.segments {
		recordCount += s.LastSequence - s.FirstSequence + 1
	}
	return recordCount
}

func (c *Copy) wrapError(header *wire.SegmentHeader, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("read audit segment %s/%s: %w", c.archive.options.Directory, getFileName(header), err)
}

// getParallelDecodeCount is low because a decoded segment takes up to about 100 MiB.
func getParallelDecodeCount() int { return min(runtime.GOMAXPROCS(0), 8) }

func (c *Copy) readVerifiedSegment(header *wire.SegmentHeader) (*decodedSegment, error) {
	decoded, err := c.archive.decodeSegment(header)
	if err == nil {
		err = audit.VerifySummary(decoded.encoded, decoded.records)
	}
	if _, isReadError := errors.AsType[*fs.PathError](err); err != nil && !isReadError {
		return nil, newDamageError(c.archive.options.Directory+"/"+getFileName(header), err.Error())
	}
	return decoded, c.wrapError(header, err)
}

func newDamageError(path, cause string) error {
	return fmt.Errorf("audit segment %s is damaged: %s; move it away to continue without its records", path, cause)
}

// QueryAudit returns one page of events, as a cluster does for an auditor. It fails if it cannot read a segment.
func (c *Copy) QueryAudit(request *pb.QueryAuditRequest) (*pb.QueryAuditResponse, error) {
	searched := &searchedCopy{Archive: c.archive, source: c}
	response, err := queries.QueryAuditArchive(searched, c.GetLastHeader(), request)
	if searched.err != nil {
		return nil, searched.err
	}
	return response, err
}

// searchedCopy is the auditlog.Archive of one query of a Copy.
type searchedCopy struct {
	*Archive
	source *Copy
	err    error
}

func (s *searchedCopy) FindSpan(historyID, sequence uint64) auditlog.Span {
	span := s.Archive.FindSpan(historyID, sequence)
	if span.Absence != pb.AuditGap_CAUSE_UNSPECIFIED {
		span.Absence = pb.AuditGap_NOT_COPIED
	}
	return span
}

func (s *searchedCopy) SearchSegment(header *wire.SegmentHeader, keys audit.SearchKeys, text []byte) ([]*wire.SegmentRecord, int, error) {
	if s.err != nil {
		return nil, 0, s.err
	}
	records, costBytes, err := s.Archive.SearchSegment(header, keys, text)
	s.err = s.source.wrapError(header, err)
	return records, costBytes, err
}

// ReadRecords yields the records from firstSequence with their hashes, oldest first. An error is the last element.
func (c *Copy) ReadRecords(firstSequence uint64) iter.Seq2[*pb.AuditRecord, error] {
	return func(yield func(*pb.AuditRecord, error) bool) {
		for batch := range slices.Chunk(c.segments[findPosition(c.segments, firstSequence):], getParallelDecodeCount()) {
			var group errgroup.Group
			decoded := make([]*decodedSegment, len(batch))
			for index, s := range batch {
				group.Go(func() (err error) {
					decoded[index], err = c.readVerifiedSegment(s.SegmentHeader)
					return err
				})
			}
			if err := group.Wait(); err != nil {
				yield(nil, err)
				return
			}
			for _, s := range decoded {
				for _, record := range s.records {
					if record.Record.Sequence >= firstSequence && !yield(record.Record, nil) {
						return
					}
				}
			}
		}
	}
}
