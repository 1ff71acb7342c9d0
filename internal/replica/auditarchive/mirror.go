package auditarchive

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path"
	"slices"
	"sync"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/durable"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// ReadNextSegment returns, for a Mirror, the first segment with a record after afterSequence. summary is the voter's state.
// It fails with a retryable error if another voter may have an earlier segment.
func (a *Archive) ReadNextSegment(summary *tables.Summary, afterSequence uint64) (*pb.ReadAuditSegmentResponse, error) {
	head, c := summary.GetAuditHead(), a.catalog.Load()
	if c.historyID != head.HistoryID {
		return nil, apierror.New(apierror.Recovering, "this replica is not a voter, or has not loaded its audit archive yet")
	}
	response := &pb.ReadAuditSegmentResponse{}
	if !summary.GrantsSuspended {
		response.ExpiredBefore = getExpiryTime(summary, a.maintainer.readClock()).ToProto()
	}
	position := findPosition(c.segments, afterSequence+1)
	if position == len(c.segments) {
		response.IsOverdue = head.LastSequence > afterSequence &&
			(summary.Floor.Sub(c.backlogFloor) >= maxUnsealedAge || c.status.GetError() != "")
		return response, nil
	}
	next := c.segments[position]
	if next.FirstSequence > afterSequence+1 && c.absencesByLast[next.FirstSequence-1] == pb.AuditGap_FETCHING {
		return nil, apierror.New(apierror.Recovering, "this voter is still fetching audit record %d", next.FirstSequence-1)
	}
	decoded, err := a.decodeSegment(next.SegmentHeader)
	if err != nil {
		return nil, apierror.New(apierror.Recovering, "this voter cannot read audit record %d: %v", next.FirstSequence, err)
	}
	response.Segment, response.FirstSequence = decoded.encoded, next.FirstSequence
	return response, nil
}

// Mirror is a copy of the voters' archives on another machine, in the same layout. It is safe for concurrent use.
type Mirror struct {
	archive *Archive

	mutex    sync.Mutex
	segments []*segment
	// damagedSequence is the first record of the oldest segment that was rejected as damaged, or 0.
	damagedSequence uint64
}

// OpenMirror creates directory if it is absent.
func OpenMirror(directory string, logger *slog.Logger) (m *Mirror, err error) {
	m = &Mirror{archive: New(Options{Directory: directory, Logger: logger})}
	if err = durable.CreateDirectory(directory); err == nil {
		m.segments, err = m.archive.readHeaders(m.rejectDamagedFile)
	}
	return m, err
}

func (m *Mirror) rejectDamagedFile(filePath, cause string) error {
	if first := ParseSegmentName(path.Base(filePath)); first != 0 {
		m.damagedSequence = min(cmp.Or(m.damagedSequence, first), first)
	}
	return m.archive.rejectFile(filePath, cause)
}

// RejectSegment moves the damaged file name out of the copy, so that its records are fetched again.
func (m *Mirror) RejectSegment(name string, cause error) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	err := m.rejectDamagedFile(m.archive.options.Directory+"/"+name, cause.Error())
	if err == nil {
		m.segments = slices.DeleteFunc(m.segments, func(s *segment) bool { return getFileName(s.SegmentHeader) == name })
	}
	return err
}

// GetLastSequence returns the sequence of the last stored record, or 0.
func (m *Mirror) GetLastSequence() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return getSealedSequence(m.segments)
}

// SelectRecords returns a segment with the records of encoded from firstSequence to lastSequence, or nil if it has none of them.
func SelectRecords(encoded []byte, firstSequence, lastSequence uint64) ([]byte, error) {
	header, err := audit.ReadSegmentHeader(bytes.NewReader(encoded))
	if err != nil {
		return nil, err
	}
	records, err := audit.DecodeSegment(encoded)
	if err != nil {
		return nil, err
	}
	recordCount := len(records)
	records = slices.DeleteFunc(records, func(r *wire.SegmentRecord) bool {
		return r.Record.Sequence < firstSequence || r.Record.Sequence > lastSequence
	})
	switch len(records) {
	case 0:
		return nil, nil
	case recordCount:
		return encoded, nil
	default:
		return audit.EncodeSegment(records, header.HistoryId)
	}
}

// AppendSegment stores the records of encoded that follow GetLastSequence. If they continue other records
// than the stored ones, it rejects the last stored segment instead, so that the next request starts earlier.
func (m *Mirror) AppendSegment(encoded []byte) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	lastSequence, lastIndex := getSealedSequence(m.segments), len(m.segments)-1
	encoded, err := SelectRecords(encoded, lastSequence+1, math.MaxUint64)
	if err != nil || encoded == nil {
		return cmp.Or(err, fmt.Errorf("the audit segment has no record after %d", lastSequence))
	}
	header, err := audit.ReadSegmentHeader(bytes.NewReader(encoded))
	switch {
	case err != nil:
		return err
	case lastIndex < 0:
	case header.FirstSequence > lastSequence+1:
		m.archive.options.Logger.Warn("no reachable voter has some audit records, so the copy lacks them",
			"first_sequence", lastSequence+1, "last_sequence", header.FirstSequence-1)
	case !bytes.Equal(header.PreviousHash, m.segments[lastIndex].LastHash):
		if err = m.archive.rejectFile(m.archive.getPath(m.segments[lastIndex].SegmentHeader), causeAbandoned); err == nil {
			m.segments = m.segments[:lastIndex]
		}
		return err
	}
	return m.insertSegment(len(m.segments), encoded)
}

func (m *Mirror) insertSegment(position int, encoded []byte) error {
	added, err := m.archive.writeSegment(encoded)
	if err == nil {
		m.segments = slices.Insert(m.segments, position, added)
	}
	return err
}

// ListGapStarts returns the first sequence of each range of missing records that a segment follows.
func (m *Mirror) ListGapStarts() (sequences []uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	next := m.damagedSequence
	for _, s := range m.segments {
		if next != 0 && next < s.FirstSequence {
			sequences = append(sequences, next)
		}
		next = s.LastSequence + 1
	}
	return sequences
}

// FillGap stores the records of encoded that are in the gap which starts with firstSequence, if their hashes fit the adjacent records.
func (m *Mirror) FillGap(firstSequence uint64, encoded []byte) (isShortened bool, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	position := findPosition(m.segments, firstSequence)
	if position == len(m.segments) {
		return false, nil
	}
	next := m.segments[position]
	if encoded, err = SelectRecords(encoded, firstSequence, next.FirstSequence-1); err != nil || encoded == nil {
		return false, err
	}
	header, err := audit.ReadSegmentHeader(bytes.NewReader(encoded))
	if err != nil || isOtherHistory(header, next.SegmentHeader) ||
		position > 0 && isOtherHistory(m.segments[position-1].SegmentHeader, header) {
		return false, err
	}
	err = m.insertSegment(position, encoded)
	return err == nil, err
}

// isOtherHistory reports whether next directly follows the sequences of previous, but not its hash.
func isOtherHistory(previous, next *wire.SegmentHeader) bool {
	return previous.LastSequence+1 == next.FirstSequence && !bytes.Equal(previous.LastHash, next.PreviousHash)
}

// DeleteExpiredSegments deletes the oldest segments whose records all precede expiryTime. It keeps the newest
// segment with an expired record, which shows a restored voter that the records before it are not missing.
func (m *Mirror) DeleteExpiredSegments(expiryTime model.Time) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for len(m.segments) > 1 && model.Time(max(m.segments[0].MaxFloorUnixNanos, m.segments[1].MinFloorUnixNanos)) < expiryTime {
		if err := m.deleteOldestSegment(); err != nil {
			return err
		}
	}
	return nil
}

// DeleteUploadedSegments deletes the oldest segments while isUploaded accepts their file names.
// It keeps the newest keptCount, which is positive.
func (m *Mirror) DeleteUploadedSegments(keptCount int, isUploaded func(name string) bool) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for len(m.segments) > keptCount && isUploaded(getFileName(m.segments[0].SegmentHeader)) {
		if err := m.deleteOldestSegment(); err != nil {
			return err
		}
	}
	return nil
}

func (m *Mirror) deleteOldestSegment() error {
	err := ignoreAbsence(os.Remove(m.archive.getPath(m.segments[0].SegmentHeader)))
	if err == nil {
		m.segments, m.damagedSequence = m.segments[1:], 0
	}
	return err
}
