package audit

import (
	"bytes"
	"cmp"
	"fmt"
	"io"

	"polaris.example/grantd/internal/wire"
	"polaris.example/grantd/internal/wire/frame"
)

const (
	segmentFormatVersion = 1
	maxHeaderBytes       = 1 << 10
	// MaxSegmentBytes exceeds the size of a segment whose last record is the largest log entry.
	MaxSegmentBytes = 1 << 30
)

// ReadSegmentHeader reads the first frame of a segment.
func ReadSegmentHeader(segment io.Reader) (*wire.SegmentHeader, error) {
	header := &wire.SegmentHeader{}
	encoded, err := frame.Read(segment, nil, maxHeaderBytes)
	if err == nil {
		err = header.UnmarshalVT(encoded)
	}
	if err == nil && header.FormatVersion != segmentFormatVersion {
		err = fmt.Errorf("the segment's format version is %d, expected %d", header.FormatVersion, segmentFormatVersion)
	}
	return header, err
}

// SearchSegment returns the records, without hashes, one of whose strings contains text, and the number of bytes that it has searched.
// text can be a result of Selection.NewText, which has alternatives.
func SearchSegment(segment, text []byte) (records []*wire.SegmentRecord, searchedBytes int, err error) {
	reader := bytes.NewReader(segment)
	header, err := ReadSegmentHeader(reader)
	var payload []byte
	for frameCount := uint32(0); err == nil && frameCount <= header.FilterBlockCount; frameCount++ {
		payload, err = frame.Read(reader, payload, MaxSegmentBytes)
	}
	if err != nil {
		return nil, 0, err
	}
	var columns columnSet
	if err := columns.decompressColumns(payload, func() {}); err != nil {
		return nil, 0, err
	}
	var encoded []byte
	search, columnBytes := newColumnSearch(&columns, text)
	for sequence := header.FirstSequence; sequence <= header.LastSequence && search.canMatchAgain(); sequence++ {
		encoded = columns.appendMessage(encoded[:0], &columns.root)
		if columns.isInvalid {
			return nil, 0, errMalformedColumns
		}
		searchedBytes += len(encoded)
		if search.containsText(encoded) {
			record, err := decodeSegmentRecord(encoded)
			if err != nil {
				return nil, 0, err
			}
			records = append(records, record)
		}
	}
	return records, max(searchedBytes, columnBytes), nil
}

func decodeSegmentRecord(encoded []byte) (*wire.SegmentRecord, error) {
	record := &wire.SegmentRecord{}
	if err := record.UnmarshalVT(encoded); err != nil || record.Record == nil {
		return nil, cmp.Or(err, errMalformedColumns)
	}
	restoreTimes(record.Record)
	RestoreRepeatedFields(record.Record)
	return record, nil
}

// DecodeSegment returns all records with their hashes, and verifies that they lead from the header's previous hash to its last.
func DecodeSegment(segment []byte) ([]*wire.SegmentRecord, error) {
	header, headerError := ReadSegmentHeader(bytes.NewReader(segment))
	records, _, err := SearchSegment(segment, nil)
	return records, cmp.Or(headerError, err, verifyChain(header, header.PreviousHash, records...))
}

// verifyChain sets the hashes of records, which follow hash and must end the segment with the given header.
func verifyChain(header *wire.SegmentHeader, hash []byte, records ...*wire.SegmentRecord) error {
	for _, record := range records {
		record.Record.PreviousHash = hash
		if err := SealRecord(record.Record); err != nil {
			return err
		}
		hash = record.Record.Hash
	}
	if len(records) == 0 || !bytes.Equal(hash, header.LastHash) {
		return fmt.Errorf("records %d to %d end with the hash %x, expected %x", header.FirstSequence, header.LastSequence, hash, header.LastHash)
	}
	return nil
}
