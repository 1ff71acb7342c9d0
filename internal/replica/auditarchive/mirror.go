package auditarchive

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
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
	response.Segment = decoded.encoded
	return response, nil
}

// Mirror is a copy of the voters' archives on another machine, in the same layout. It is not safe for concurrent use.
type Mirror struct {
	archive  *Archive
	segments []*segment
}

// OpenMirror creates directory if it is absent.
func OpenMirror(directory string, logger *slog.Logger) (mirror *Mirror, err error) {
	mirror = &Mirror{archive: New(Options{Directory: directory, Logger: logger})}
	mirror.segments, err = mirror.archive.listSegments()
	return mirror, err
}

// GetLastSequence returns the sequence of the last stored record, or 0.
func (m *Mirror) GetLastSequence() uint64 { return getSealedSequence(m.segments) }

// AppendSegment stores the records of encoded that follow GetLastSequence. If they continue other records
// than the stored ones, it rejects the last stored segment instead, so that the next request starts earlier.
func (m *Mirror) AppendSegment(encoded []byte) error {
	header, err := audit.ReadSegmentHeader(bytes.NewReader(encoded))
	if err != nil {
		return err
	}
	records, err := audit.DecodeSegment(encoded)
	if err != nil {
		return err
	}
	lastSequence := m.GetLastSequence()
	records = slices.DeleteFunc(records, func(r *wire.SegmentRecord) bool { return r.Record.Sequence <= lastSequence })
	if len(records) == 0 {
		return fmt.Errorf("the audit segment ends with record %d, expected one after %d", header.LastSequence, lastSequence)
	}
	first, lastIndex := records[0].Record, len(m.segments)-1
	switch {
	case lastIndex < 0:
	case first.Sequence > lastSequence+1:
		m.archive.options.Logger.Warn("the voter no longer has some audit records, so the copy lacks them",
			"first_sequence", lastSequence+1, "last_sequence", first.Sequence-1)
	case !bytes.Equal(first.PreviousHash, m.segments[lastIndex].LastHash):
		path := m.archive.getPath(m.segments[lastIndex].SegmentHeader)
		if err = m.archive.rejectFile(path, causeAbandoned); err == nil {
			m.segments = m.segments[:lastIndex]
		}
		return err
	}
	if first.Sequence != header.FirstSequence {
		if encoded, err = audit.EncodeSegment(records, header.HistoryId); err != nil {
			return err
		}
	}
	added, err := m.archive.writeSegment(encoded)
	if err == nil {
		m.segments = append(m.segments, added)
	}
	return err
}

// DeleteExpiredSegments deletes the oldest segments whose records all precede expiryTime. It keeps the newest
// segment with an expired record, which shows a restored voter that the records before it are not missing.
func (m *Mirror) DeleteExpiredSegments(expiryTime model.Time) error {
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
		m.segments = m.segments[1:]
	}
	return err
}
