package auditlog

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/wire"
)

const (
	// maxObservationDistance is how many records back a record may refer to an
	// observation, and so how long an observation outlives the record that stored it.
	maxObservationDistance = 256
	digestLength           = 16
)

// Message is a stored value.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	UnmarshalVT(data []byte) error
}

// Writer is a transaction of the state machine.
type Writer interface {
	// EncodeValue returns bytes that are valid until the transaction ends.
	EncodeValue(value Message) []byte
	// PutValue retains value.
	PutValue(key, value []byte)
	DeleteKey(key []byte)
}

func newObservationKey(sequence uint64, position uint32) []byte {
	return binary.BigEndian.AppendUint32(newSequencePrefix(keyspace.PrefixObservation, sequence), position)
}

// storeRecord adds a sealed record to its windows, and strips it in doing so.
func (c *Chain) storeRecord(writer Writer, record *pb.AuditRecord, evidence []*wire.Evidence) {
	record.Hash = nil
	audit.OmitRepeatedFields(record)
	if record.Security {
		c.security.putRecord(writer, &wire.StoredAuditRecord{Record: record})
	}
	record.Evidence = nil
	c.complete.putRecord(writer, &wire.StoredAuditRecord{Record: record, Evidence: c.storeObservations(writer, record.Sequence, evidence)})
}

func (w *window) putRecord(writer Writer, stored *wire.StoredAuditRecord) {
	encoded := writer.EncodeValue(stored)
	writer.PutValue(
		recordPosition{stored.Record.Sequence, model.TimeFromProto(stored.Record.TimeFloor), w.totalBytes}.toKey(w.prefix),
		encoded,
	)
	w.totalBytes += uint64(len(encoded))
}

// storeObservations stores those that the previous record did not have. A witness
// signs ten a second, so under load most records add none.
func (c *Chain) storeObservations(writer Writer, sequence uint64, evidence []*wire.Evidence) (references []*wire.StoredEvidenceReference) {
	previous := c.recentObservations
	c.recentObservations = make([]*wire.StoredRecentObservation, len(evidence))
	for position, element := range evidence {
		encoded := writer.EncodeValue(element.GetObservation())
		digest := sha256.Sum256(encoded)
		var recent *wire.StoredRecentObservation
		for _, candidate := range previous {
			if bytes.Equal(candidate.Digest, digest[:digestLength]) && sequence-candidate.Sequence <= maxObservationDistance {
				recent = candidate
			}
		}
		if recent == nil {
			recent = &wire.StoredRecentObservation{Digest: bytes.Clone(digest[:digestLength]), Sequence: sequence, Position: uint32(position)}
			writer.PutValue(newObservationKey(sequence, recent.Position), encoded)
			c.complete.totalBytes += uint64(len(encoded))
		}
		c.recentObservations[position] = recent
		references = append(references, &wire.StoredEvidenceReference{
			Distance: uint32(
				sequence - recent.Sequence,
			),
			Position:    recent.Position,
			MinAgeNanos: element.GetMinAgeNanos(),
			MaxAgeNanos: element.GetMaxAgeNanos(),
		})
	}
	return references
}

// decodeRecord restores the record's events, which is enough for a query or a watch.
func (r *Reader) decodeRecord(key, value []byte) (stored *wire.StoredAuditRecord, isDecoded bool) {
	stored = &wire.StoredAuditRecord{Record: &pb.AuditRecord{}}
	isDecoded = r.decodeValue(key, value, stored)
	audit.RestoreRepeatedFields(stored.Record)
	return stored, isDecoded
}

// evidenceReader reads each observation once.
type evidenceReader struct {
	*Reader
	// observations is keyed by the sequence and the position in an observation's key.
	observations map[[2]uint64]*wire.Observation
}

func (r *Reader) newEvidenceReader() evidenceReader {
	return evidenceReader{r, map[[2]uint64]*wire.Observation{}}
}

// fillEvidence sets target to the evidence that the record with the given sequence refers to, and returns it.
func (r evidenceReader) fillEvidence(target *pb.ClockEvidence, sequence uint64, reference *wire.StoredEvidenceReference) *pb.ClockEvidence {
	storedAt := [2]uint64{sequence - uint64(reference.Distance), uint64(reference.Position)}
	observation := r.observations[storedAt]
	if observation == nil {
		observation = &wire.Observation{}
		if key := newObservationKey(storedAt[0], reference.Position); !r.getValue(key, observation) {
			r.setError(fmt.Errorf("%w: audit record %d refers to the missing key %q", kv.ErrCorrupt, sequence, key))
		}
		r.observations[storedAt] = observation
	}
	evidence := wire.Evidence{Observation: observation, MinAgeNanos: reference.MinAgeNanos, MaxAgeNanos: reference.MaxAgeNanos}
	return audit.FillEvidence(target, &evidence)
}

// completeRecords restores the evidence and the hashes of decoded records.
func (r *Reader) completeRecords(storedRecords []*wire.StoredAuditRecord) (records []*pb.AuditRecord) {
	evidence := r.newEvidenceReader()
	for _, stored := range storedRecords {
		record := stored.Record
		for _, reference := range stored.Evidence {
			record.Evidence = append(record.Evidence, evidence.fillEvidence(&pb.ClockEvidence{}, record.Sequence, reference))
		}
		r.setError(audit.SealRecord(record))
		records = append(records, record)
	}
	return records
}
