package auditlog

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/wire"
	"polaris.example/grantd/internal/wire/fields"
)

// The fields of wire.StoredAuditRecord.
const (
	storedRecordField   protowire.Number = 1
	storedEvidenceField protowire.Number = 2
)

// Backlog describes the stored records from some sequence on.
type Backlog struct {
	// FirstSequence, PreviousHash and Floor are those of the first record, or of the next if there is none.
	FirstSequence uint64
	PreviousHash  []byte
	Floor         model.Time
	SizeBytes     uint64
}

// GetBacklog describes the records from first on that have not been deleted.
func (r *Reader) GetBacklog(first uint64) (Backlog, error) {
	chain := r.Chain
	backlog := Backlog{FirstSequence: chain.lastSequence + 1, PreviousHash: chain.lastHash, Floor: r.Floor}
	r.scanRange(newSequencePrefix(keyspace.PrefixAudit, first), []byte{keyspace.PrefixAudit + 1}, func(key, value []byte) bool {
		previousHash := bytes.Clone(audit.FindPreviousHash(fields.Find(value, storedRecordField).Content))
		position := parseRecordKey(key)
		backlog = Backlog{position.sequence, previousHash, position.floor, chain.complete.totalBytes - position.offset}
		return false
	})
	return backlog, r.err
}

// ReadBacklog resets segment to about maxBytes of stored records from first on, with their cascades.
func (r *Reader) ReadBacklog(segment *audit.SegmentBuilder, first uint64, maxBytes int) error {
	segment.Reset(r.HistoryID)
	splitter, next := recordSplitter{evidenceReader: r.newEvidenceReader()}, first
	lower, upper := recordRange{keyspace.PrefixAudit, first, r.Chain.lastSequence}.getKeyBounds()
	r.scanRange(lower, upper, func(key, value []byte) bool {
		sequence := parseRecordKey(key).sequence
		record, evidence := splitter.splitRecord(sequence, key, value)
		r.setError(segment.AddRecord(record, evidence))
		next = sequence + 1
		maxBytes -= len(value) + len(evidence)*observationBytes
		return r.err == nil && maxBytes > 0
	})
	r.setError(r.Cascades.ResolveCascades(segment.GetCascades(), nil, segment.FinishStep))
	// A stored record has no hash, but its successor has.
	rest, err := r.GetBacklog(next)
	segment.SetLastHash(rest.PreviousHash)
	return err
}

// recordSplitter separates stored values without decoding their records.
type recordSplitter struct {
	evidenceReader
	reference wire.StoredEvidenceReference
	evidence  []*pb.ClockEvidence
}

// splitRecord returns the encoded record in value, and its evidence, which is valid until the next call.
func (s *recordSplitter) splitRecord(sequence uint64, key, value []byte) ([]byte, []*pb.ClockEvidence) {
	evidenceCount := 0
	for field := range fields.Iterate(value) {
		if field.Number != storedEvidenceField {
			continue
		}
		if evidenceCount == len(s.evidence) {
			s.evidence = append(s.evidence, &pb.ClockEvidence{})
		}
		s.reference.Reset()
		s.decodeValue(key, field.Content, &s.reference)
		s.fillEvidence(s.evidence[evidenceCount], sequence, &s.reference)
		evidenceCount++
	}
	return fields.Find(value, storedRecordField).Content, s.evidence[:evidenceCount]
}
