package auditlog

import (
	"math"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/wire"
)

// AllSealed is the sealed sequence of a replica that archives nothing.
const AllSealed = math.MaxUint64 - 1

// Archive is a replica's sealed audit records. It is not replicated, and changes no result of
// Apply. The argument historyID keeps it from answering for a history that it has not been compared with.
type Archive interface {
	// GetSealedSequence returns the last record that the state may delete. Apply calls it, so it must not block.
	GetSealedSequence(historyID uint64) uint64
	// FindSpan returns the segment or the gap that contains sequence.
	FindSpan(historyID, sequence uint64) Span
	// FindCompleteSequence returns the lowest sequence from which the archive has every record below end.
	FindCompleteSequence(historyID, end uint64) uint64
	// SearchSegment returns at least the records that have keys and contain text, and the cost in bytes.
	SearchSegment(header *wire.SegmentHeader, keys audit.SearchKeys, text []byte) ([]*wire.SegmentRecord, int, error)
	// ReadSegment returns all records with their hashes. The caller must not modify them.
	ReadSegment(header *wire.SegmentHeader) ([]*wire.SegmentRecord, error)
}

// Baseline is the grants, memberships and policy that were in effect after one record, in the form of segments whose events create them.
// A past lookup starts from it, and so needs no earlier record. The zero value is the empty state before the first record.
type Baseline struct {
	Sequence uint64
	Floor    model.Time
	// Parts are valid arguments of Archive.SearchSegment.
	Parts []*wire.SegmentHeader
}

// BaselineArchive is an Archive that has baselines.
type BaselineArchive interface {
	// ListBaselines returns them in ascending order. The caller must not modify them.
	ListBaselines(historyID uint64) []*Baseline
}

// Span is a segment if Absence is unspecified. Otherwise the header has only the sequences and floors that bound a gap.
type Span struct {
	*wire.SegmentHeader
	Absence pb.AuditGap_Cause
}

func (s Span) isSegment() bool { return s.Absence == pb.AuditGap_CAUSE_UNSPECIFIED }

func (s Span) toGap(cause pb.AuditGap_Cause) *pb.AuditGap {
	return &pb.AuditGap{
		Cause:         cause,
		FirstSequence: s.FirstSequence,
		LastSequence:  s.LastSequence,
		EndTime:       model.Time(s.MaxFloorUnixNanos).ToProto(),
	}
}

// NoArchive is the default Archive. It has no segment to search or read.
type NoArchive struct{ Archive }

// GetSealedSequence implements Archive.
func (NoArchive) GetSealedSequence(uint64) uint64 { return AllSealed }

// FindCompleteSequence implements Archive.
func (NoArchive) FindCompleteSequence(_, end uint64) uint64 { return end }

// FindSpan implements Archive.
func (NoArchive) FindSpan(_, _ uint64) Span {
	return Span{
		&wire.SegmentHeader{FirstSequence: 1, LastSequence: AllSealed, MaxFloorUnixNanos: int64(model.MaxTime)},
		pb.AuditGap_EXPIRED,
	}
}

// getReadableWindow returns the complete window. On a replica that archives it includes
// the records that are past its retention and not deleted, since they may be unsealed.
func (r *Reader) getReadableWindow() *window {
	readable := r.Chain.complete
	if r.Archive.GetSealedSequence(r.HistoryID) != AllSealed {
		readable.minOffset, readable.minFloor = 0, 0
	}
	return &readable
}

// findSpan is FindSpan, with a gap ending before stored, the first record of the readable window.
func (r *Reader) findSpan(sequence uint64, stored recordPosition) Span {
	span := r.Archive.FindSpan(r.HistoryID, sequence)
	if !span.isSegment() && span.LastSequence >= stored.sequence-1 {
		span.LastSequence, span.MaxFloorUnixNanos = stored.sequence-1, int64(stored.floor)
	}
	return span
}

// Head describes the audit log as of one log index.
type Head struct {
	HistoryID, LastSequence uint64
	MaxAge                  time.Duration
}

// GetHead returns the end and the retention of the log.
func (c *Chain) GetHead(historyID uint64) Head {
	return Head{HistoryID: historyID, LastSequence: c.lastSequence, MaxAge: c.complete.maxAge}
}
