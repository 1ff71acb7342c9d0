package audit

import (
	"bytes"
	"crypto/sha256"
	"fmt"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/wire"
	"polaris.example/grantd/internal/wire/fields"
	"polaris.example/grantd/internal/wire/frame"
)

const (
	// maxReusedBytes of records exceed every segment but one that ends with a very large record.
	maxReusedBytes = 32 << 20
	// A record can have thousands of events, so a step is a number of nested messages.
	messagesPerStep = 64
)

// SegmentBuilder encodes consecutive records as a segment: a header, a filter and the columns. It works on
// their encoded form and reuses its memory for the next segment, so it allocates nothing for an event.
type SegmentBuilder struct {
	// AfterStep, if set, is called after each short step, so that the caller can pace the work.
	AfterStep func()
	// PreferSpeed selects a faster compression, whose segments are about 5% larger.
	PreferSpeed bool

	header *wire.SegmentHeader
	// records has one wire.SegmentRecord without cascades for each record. recordEnds has their end offsets.
	records    []byte
	recordEnds []int
	// lastPreviousHash is the previous_hash of the last record.
	lastPreviousHash []byte
	cascades         []*wire.SegmentRecord
	filter           filterBuilder
	// columns is written by Encode, and verifiedColumns is read back from its result.
	columns, verifiedColumns               columnSet
	compressor                             columnCompressor
	scratch, restored, compressed, segment []byte
	messageCount                           int
	// refusals has the refused writes, and the records that have nothing else.
	refusals   []byte
	hasSuccess bool
}

// EncodeSegment returns the segment of consecutive records that have their hashes. It modifies records.
func EncodeSegment(records []*wire.SegmentRecord, historyID uint64) ([]byte, error) {
	var b SegmentBuilder
	b.Reset(historyID)
	return b.EncodeRecords(records)
}

// MarkBaselinePart makes the segment a part of the baseline after the record with sequence.
func (b *SegmentBuilder) MarkBaselinePart(sequence uint64, isLast bool) {
	b.header.BaselineSequence, b.header.IsLastBaselinePart = sequence, isLast
}

// EncodeRecords is EncodeSegment for a builder that has just been reset.
func (b *SegmentBuilder) EncodeRecords(records []*wire.SegmentRecord) ([]byte, error) {
	b.SetLastHash(records[len(records)-1].Record.Hash)
	for _, source := range records {
		record, evidence := source.Record, source.Record.Evidence
		record.Hash, record.Evidence = nil, nil
		OmitRepeatedFields(record)
		if err := b.AddRecord(appendMessage(nil, record), evidence); err != nil {
			return nil, err
		}
	}
	b.cascades = records
	return b.Encode()
}

// Reset starts a segment. It invalidates the result of Encode.
func (b *SegmentBuilder) Reset(historyID uint64) {
	if cap(b.records) > maxReusedBytes {
		*b = SegmentBuilder{AfterStep: b.AfterStep}
	}
	b.header = &wire.SegmentHeader{FormatVersion: segmentFormatVersion, HistoryId: historyID, MinFloorUnixNanos: int64(model.MaxTime)}
	b.records, b.recordEnds = b.records[:0], b.recordEnds[:0]
	b.cascades = nil
	b.refusals, b.hasSuccess = b.refusals[:0], false
	b.filter.reset()
	b.columns.afterMessage = b.countMessage
	b.verifiedColumns.afterMessage = b.countMessage
}

// SetLastHash sets the hash of the last record.
func (b *SegmentBuilder) SetLastHash(hash []byte) { b.header.LastHash = hash }

// GetCascades returns each record that has a cascade, in the form of AddRecord. Encode stores what the caller sets beside each.
func (b *SegmentBuilder) GetCascades() []*wire.SegmentRecord { return b.cascades }

// AddRecord adds the encoding of a record after OmitRepeatedFields, without its hash and its evidence. It modifies evidence.
func (b *SegmentBuilder) AddRecord(record []byte, evidence []*pb.ClockEvidence) error {
	h, sequence := b.header, fields.Find(record, recordSequence).Integer
	b.lastPreviousHash = append(b.lastPreviousHash[:0], FindPreviousHash(record)...)
	if len(b.recordEnds) == 0 {
		h.FirstSequence, h.PreviousHash = sequence, bytes.Clone(b.lastPreviousHash)
	} else if sequence != h.LastSequence+1 {
		return fmt.Errorf("record %d follows record %d", sequence, h.LastSequence)
	}
	h.LastSequence = sequence
	floor := parseTimestamp(fields.Find(record, recordTimeFloor).Content)
	h.MinFloorUnixNanos = min(h.MinFloorUnixNanos, int64(floor.toTime()))
	h.MaxFloorUnixNanos = max(h.MaxFloorUnixNanos, int64(floor.toTime()))

	start := len(b.records)
	b.records = fields.AppendNested(b.records, segmentRecordRecord, func(buffer []byte) []byte {
		return timeShifter{floor}.appendRecord(buffer, record, evidence)
	})
	b.recordEnds = append(b.recordEnds, len(b.records))

	b.filter.floor = floor.toTime()
	events := eventScanner{filter: &b.filter, afterEvent: b.columns.afterMessage, refusals: b.refusals}
	events.scanRecord(record)
	if !events.hasSuccess {
		events.refusedBytes = len(b.records) - start + 2*sha256.Size
		events.refusals = append(events.refusals[:len(b.refusals)], b.records[start:]...)
	}
	b.refusals, b.hasSuccess = events.refusals, b.hasSuccess || events.hasSuccess
	h.RefusedBytes += uint64(events.refusedBytes)
	if !events.hasCascade {
		return nil
	}
	decoded := &pb.AuditRecord{}
	b.cascades = append(b.cascades, &wire.SegmentRecord{Record: decoded})
	return decoded.UnmarshalVT(record)
}

// FinishStep calls AfterStep.
func (b *SegmentBuilder) FinishStep() {
	if b.AfterStep != nil {
		b.AfterStep()
	}
}

func (b *SegmentBuilder) countMessage() {
	b.messageCount++
	if b.messageCount%messagesPerStep == 0 {
		b.FinishStep()
	}
}

// Encode returns the segment of at least one record, and verifies it.
func (b *SegmentBuilder) Encode() ([]byte, error) {
	for _, record := range b.cascades {
		b.header.HasUnknownCascade = b.header.HasUnknownCascade || record.HasUnknownCascade
		b.filter.floor = model.TimeFromProto(record.Record.TimeFloor)
		for _, end := range record.CascadeEnds {
			b.scratch = appendMessage(b.scratch[:0], end.Change)
			b.filter.addChange(parseChange(b.scratch, nil))
		}
	}
	b.header.HasValidityKeys, b.header.HasPolicyChange = true, b.filter.hasPolicyChange
	b.header.BroadGrantsEndUnixNanos = int64(b.filter.broadGrantsEnd)
	b.columns.reset()
	descriptor := (*wire.SegmentRecord)(nil).ProtoReflect().Descriptor()
	b.visitRecords(func(record []byte) { b.columns.addMessage(&b.columns.root, descriptor, record) })
	var err error
	b.compressor.selectLevel(b.PreferSpeed)
	b.compressed, err = b.compressor.appendColumns(b.compressed[:0], &b.columns, b.FinishStep)
	if err != nil {
		return nil, err
	}
	if b.hasSuccess {
		// The budget subtracts RefusedBytes from a compressed size, so an uncompressed one would hide the other records.
		if err := b.compressor.compressColumn(b.refusals, b.FinishStep); err != nil {
			return nil, err
		}
		b.header.RefusedBytes = uint64(b.compressor.output.Len())
	}
	blocks := b.filter.buildBlocks(b.FinishStep)
	b.header.FilterBlockCount = uint32(len(blocks))
	b.segment = frame.Append(b.segment[:0], appendMessage(nil, b.header))
	for position := range blocks {
		b.segment = frame.Append(b.segment, blocks[position][:])
	}
	b.segment = frame.Append(b.segment, b.compressed)
	return b.segment, b.verifyColumns()
}

// visitRecords calls visit with each encoded wire.SegmentRecord, which is valid during the call.
func (b *SegmentBuilder) visitRecords(visit func(record []byte)) {
	start, cascades := 0, b.cascades
	for position, end := range b.recordEnds {
		record := b.records[start:end]
		if len(cascades) > 0 && cascades[0].Record.Sequence == b.header.FirstSequence+uint64(position) {
			suffix := &wire.SegmentRecord{CascadeEnds: cascades[0].CascadeEnds, HasUnknownCascade: cascades[0].HasUnknownCascade}
			b.scratch = appendMessage(append(b.scratch[:0], record...), suffix)
			record, cascades = b.scratch, cascades[1:]
		}
		visit(record)
		start = end
	}
}

// verifyColumns requires that the compressed columns reproduce every record, and that the last one decodes to its hash.
func (b *SegmentBuilder) verifyColumns() error {
	columns := &b.verifiedColumns
	if err := columns.decompressColumns(b.compressed, b.FinishStep); err != nil {
		return err
	}
	b.visitRecords(func(record []byte) {
		b.restored = columns.appendMessage(b.restored[:0], &columns.root)
		columns.isInvalid = columns.isInvalid || !bytes.Equal(b.restored, record)
	})
	if columns.isInvalid {
		return errMalformedColumns
	}
	last, err := decodeSegmentRecord(b.restored)
	if err != nil {
		return err
	}
	return verifyChain(b.header, b.lastPreviousHash, last)
}

// eventScanner collects what a segment needs from the events of one encoded record.
type eventScanner struct {
	filter       *filterBuilder
	afterEvent   func()
	refusedBytes int
	refusals     []byte
	hasSuccess   bool
	hasCascade   bool
}

func (s *eventScanner) scanRecord(record []byte) {
	for field := range fields.Iterate(record) {
		if field.Number == recordCalls {
			s.scanCall(field.Content)
		} else if field.Number == recordSecurity && field.Integer != 0 {
			s.hasSuccess = true
			s.filter.addKey(keySecurity, nil)
		}
	}
}

func (s *eventScanner) scanCall(call []byte) {
	caller := fields.Find(call, callCaller).Content
	s.filter.addKey(keySubject, fields.Find(caller, callerSubject).Content)
	uncountedCaller := caller
	for event := range fields.Iterate(call) {
		if event.Number != callEvents {
			continue
		}
		isRefused := s.scanEvent(event.Content)
		if isRefused {
			s.refusedBytes += len(event.Content) + len(caller)
			s.refusals = append(append(s.refusals, uncountedCaller...), event.Content...)
			uncountedCaller = nil
		}
		s.hasSuccess = s.hasSuccess || !isRefused
		s.afterEvent()
	}
}

func (s *eventScanner) scanEvent(event []byte) (isRefused bool) {
	for field := range fields.Iterate(event) {
		switch field.Number {
		case eventErrorReason:
			isRefused = true
		case eventChange:
			change := parseChange(field.Content, fields.Find(event, eventWrite).Content)
			s.filter.addChange(change)
			if change.isCascading && isRevocation(change.kind) {
				s.hasCascade = true
			}
		case eventAdditionalChanges:
			s.filter.addChange(parseChange(field.Content, nil))
		default:
		}
	}
	return isRefused
}
