package audit

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"

	"google.golang.org/protobuf/encoding/protojson"

	pb "polaris.example/grantd/api/grantdv1"
)

const (
	// maxLineBytes holds a log entry whose writes all have the maximum size.
	maxLineBytes  = 512 << 20
	byteOrderMark = "\xef\xbb\xbf"
)

// WriteRecord writes record as one line of an export.
func WriteRecord(writer io.Writer, record *pb.AuditRecord) error {
	encoded, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(record)
	if err != nil {
		return fmt.Errorf("encode record %d: %w", record.GetSequence(), err)
	}
	// protojson varies its white space between builds.
	var line bytes.Buffer
	if err := json.Compact(&line, encoded); err != nil {
		return err
	}
	line.WriteByte('\n')
	_, err = line.WriteTo(writer)
	return err
}

// Decoder reads an export. It accepts a byte order mark, CRLF and empty lines.
type Decoder struct {
	scanner    *bufio.Scanner
	lineNumber int
}

// NewDecoder returns a Decoder of reader.
func NewDecoder(reader io.Reader) *Decoder {
	scanner := bufio.NewScanner(reader)
	scanner.Buffer(nil, maxLineBytes)
	return &Decoder{scanner: scanner}
}

// GetLineNumber returns the line of the last record, counted from 1.
func (d *Decoder) GetLineNumber() int { return d.lineNumber }

// Decode returns the next record, or io.EOF after the last.
func (d *Decoder) Decode() (*pb.AuditRecord, error) {
	for d.scanner.Scan() {
		d.lineNumber++
		line := bytes.TrimSpace(bytes.TrimPrefix(d.scanner.Bytes(), []byte(byteOrderMark)))
		if len(line) == 0 {
			continue
		}
		record := &pb.AuditRecord{}
		if err := protojson.Unmarshal(line, record); err != nil {
			return nil, fmt.Errorf("line %d is not an audit record: %w", d.lineNumber, err)
		}
		return record, nil
	}
	if err := d.scanner.Err(); err != nil {
		return nil, fmt.Errorf("read line %d: %w", d.lineNumber+1, err)
	}
	return nil, io.EOF
}
