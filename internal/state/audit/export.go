package audit

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"

	pb "polaris.example/grantd/api/grantdv1"
)

const (
	// maxLineBytes holds a log entry whose writes all have the maximum size.
	maxLineBytes  = 512 << 20
	linePrefix    = `{"sequence":"`
	byteOrderMark = "\xef\xbb\xbf"
)

var errLaterVersion = errors.New("is from a later version of grantd; export it with that version")

// checkKnownFields fails if record has a field that this version lacks. JSON would omit it, although the hash covers it.
func checkKnownFields(record *pb.AuditRecord) error {
	return protorange.Range(record.ProtoReflect(), func(values protopath.Values) error {
		if values.Index(-1).Step.Kind() == protopath.UnknownAccessStep {
			return fmt.Errorf("has an unknown field in %s, so it %w", values.Path[:values.Len()-1], errLaterVersion)
		}
		return nil
	})
}

// WriteRecord writes record as one line of an export, or nothing if the line would not verify.
func WriteRecord(writer io.Writer, record *pb.AuditRecord) error {
	if err := checkKnownFields(record); err != nil {
		return fmt.Errorf("record %d %w", record.GetSequence(), err)
	}
	encoded, err := MarshalJSON(protojson.MarshalOptions{UseProtoNames: true}, record)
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

// Decoder reads an export. It accepts a byte order mark, CRLF and empty lines. It ignores
// a torn last line: the unterminated start of a record, which an interrupted write leaves.
type Decoder struct {
	scanner    *bufio.Scanner
	lineNumber int
	// isUnterminated is true if the last line had no line feed. tornBytes is its size if it was torn.
	isUnterminated bool
	tornBytes      int
}

// NewDecoder returns a Decoder of reader.
func NewDecoder(reader io.Reader) *Decoder {
	scanner := bufio.NewScanner(reader)
	scanner.Buffer(nil, maxLineBytes)
	d := &Decoder{scanner: scanner}
	scanner.Split(func(data []byte, isAtEnd bool) (advance int, line []byte, err error) {
		advance, line, err = bufio.ScanLines(data, isAtEnd)
		if advance > 0 {
			d.isUnterminated = data[advance-1] != '\n'
		}
		return advance, line, err
	})
	return d
}

// GetTornBytes returns the size of the torn last line, or 0, once Decode has returned io.EOF.
func (d *Decoder) GetTornBytes() int { return d.tornBytes }

// isTorn accepts trailing zeros, which a file system can leave after a power loss.
func isTorn(line []byte) bool {
	line = bytes.TrimRight(line, "\x00")
	length := min(len(line), len(linePrefix))
	return string(line[:length]) == linePrefix[:length] && !json.Valid(line)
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
		if err := unmarshalRecord(line, record); err != nil {
			if d.isUnterminated && isTorn(line) {
				d.tornBytes = len(d.scanner.Bytes())
				continue
			}
			return nil, fmt.Errorf("line %d is not an audit record: %w", d.lineNumber, err)
		}
		return record, nil
	}
	if err := d.scanner.Err(); err != nil {
		return nil, fmt.Errorf("read line %d: %w", d.lineNumber+1, err)
	}
	return nil, io.EOF
}
