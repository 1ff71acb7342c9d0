package importer

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	maxRowBytes   = 1 << 20
	byteOrderMark = "\ufeff"
)

// jsonStart also matches an array, and an object after a few other lines, so that their errors name the cause.
var jsonStart = regexp.MustCompile(`^(?:.*\n){0,3}[\s\x{feff}]*(?:\[\s*)?\{\s*"[^"]`)

// Format holds what a file cannot say about itself. Its zero value refuses what is ambiguous.
type Format struct {
	// Location is the zone of times that name none.
	Location  *time.Location
	DateOrder DateOrder
	// IgnoredColumns names CSV columns and JSON members.
	IgnoredColumns []string
	// HasUnixTimes reads ten digits as Unix seconds even if they also spell a date and an hour.
	HasUnixTimes bool
	// AllowedNames are subjects, resources and actions that look like a placeholder, such as NULL, and are none.
	AllowedNames []string
	CommentRows  CommentRows
}

// readRows calls visit for each row of a CSV or JSON Lines input. The row is valid during the call.
func (f *Format) readRows(input io.Reader, visit func(*row) error) error {
	text, isJSON, err := decodeText(input)
	if err != nil {
		return err
	}
	if isJSON {
		return f.readJSONLines(text, visit)
	}
	return f.readCSV(text, visit)
}

// decodeText returns input as UTF-8 whose lines end in a line feed, and whether it starts like JSON.
func decodeText(input io.Reader) (text *bufio.Reader, isJSON bool, _ error) {
	text = bufio.NewReaderSize(transform.NewReader(input, unicode.BOMOverride(transform.Nop)), maxRowBytes)
	start, err := text.Peek(maxRowBytes)
	if errors.Is(err, io.EOF) {
		text = bufio.NewReaderSize(bytes.NewReader(start), maxRowBytes) // Another read of a terminal would wait for more input.
	} else if err != nil {
		return nil, false, err
	}
	if !bytes.ContainsRune(start, '\n') {
		text = bufio.NewReaderSize(carriageReturnReader{text}, maxRowBytes)
	}
	return text, jsonStart.Match(start), nil
}

// carriageReturnReader reads the lines of a spreadsheet's "CSV (Macintosh)", which end in a carriage return alone.
type carriageReturnReader struct{ input io.Reader }

func (r carriageReturnReader) Read(buffer []byte) (int, error) {
	count, err := r.input.Read(buffer)
	for index, value := range buffer[:count] {
		if value == '\r' {
			buffer[index] = '\n'
		}
	}
	return count, err
}

// readLine returns a line that is valid until the next read, or io.EOF after the last.
func readLine(input *bufio.Reader, lineNumber int) ([]byte, error) {
	line, err := input.ReadSlice('\n')
	switch {
	case errors.Is(err, bufio.ErrBufferFull):
		return nil, fmt.Errorf("line %d has more than %d bytes", lineNumber, maxRowBytes)
	case errors.Is(err, io.EOF) && len(line) > 0:
		return line, nil
	}
	return line, err
}
