package importer

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"polaris.example/grantd/internal/grant"
)

const (
	// maxTitleLines is how many lines may precede the header.
	maxTitleLines = 100
	separators    = ",;\t|"
)

// header describes the rows of a CSV file.
type header struct {
	line      int
	separator rune
	names     []string
	// columns is parallel to names. A column without a name is columnIgnored, and must be empty.
	columns []column
}

func newCSVReader(input io.Reader, separator rune) *csv.Reader {
	reader := csv.NewReader(input)
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = separator, -1, true
	// With tabs, trimming would swallow the separator after an empty field.
	reader.TrimLeadingSpace = separator != '\t'
	return reader
}

// readHeader consumes the lines up to the first one that names a subject column among others.
func (f *Format) readHeader(input *bufio.Reader) (*header, error) {
	for lineNumber := 1; lineNumber <= maxTitleLines+1; lineNumber++ {
		line, err := readLine(input, lineNumber)
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		for _, separator := range separators {
			names, _ := newCSVReader(bytes.NewReader(line), separator).Read() // A title need not be valid CSV.
			if len(names) > 2 && slices.ContainsFunc(names, func(name string) bool { return normalizeName(name) == columnNames[columnSubject] }) {
				result := &header{line: lineNumber, separator: separator, names: names}
				if err := f.mapColumns(result); err != nil {
					return nil, fmt.Errorf("line %d: %w", lineNumber, err)
				}
				return result, nil
			}
		}
	}
	return nil, errors.New(`found no header such as "subject,resource,actions,expires_at", and no JSON object; ` +
		`the input must be CSV or JSON Lines, in UTF-8, or in UTF-16 with a byte order mark`)
}

func (f *Format) mapColumns(h *header) error {
	for index, name := range h.names {
		h.names[index] = strings.TrimSpace(name)
		meaning := columnIgnored
		if h.names[index] != "" {
			var err error
			if meaning, err = f.findColumn(h.names[index]); err != nil {
				return err
			}
		}
		if meaning != columnIgnored && slices.Contains(h.columns, meaning) {
			return fmt.Errorf("the header has two columns for %s", columnNames[meaning])
		}
		h.columns = append(h.columns, meaning)
	}
	for _, required := range []column{columnSubject, columnResource, columnActions, columnExpiresAt} {
		if !slices.Contains(h.columns, required) && (required != columnExpiresAt || !slices.Contains(h.columns, columnTTL)) {
			return fmt.Errorf("the header has no column %q", columnNames[required])
		}
	}
	return nil
}

func (f *Format) readCSV(input *bufio.Reader, visit func(*row) error) error {
	h, err := f.readHeader(input)
	if err != nil {
		return err
	}
	// The limit is renewed for each record. Without it, an unclosed quote would load the rest of the file.
	limited := &io.LimitedReader{R: input}
	reader := newCSVReader(limited, h.separator)
	for current := new(row); ; {
		limited.N = maxRowBytes
		fields, err := reader.Read()
		syntaxError, isSyntaxError := errors.AsType[*csv.ParseError](err)
		switch {
		case limited.N == 0:
			return fmt.Errorf("the row after line %d has more than %d bytes; is a closing quote missing?", max(current.line, h.line), maxRowBytes)
		case errors.Is(err, io.EOF):
			return nil
		case isSyntaxError && syntaxError.Line > syntaxError.StartLine:
			return fmt.Errorf("lines %d to %d: %w", h.line+syntaxError.StartLine, h.line+syntaxError.Line, syntaxError.Err)
		case isSyntaxError:
			*current = row{line: h.line + syntaxError.Line, err: fmt.Errorf("byte %d: %w", syntaxError.Column, syntaxError.Err)}
		case err != nil:
			return err
		default:
			line, _ := reader.FieldPos(0)
			if *current = (row{line: h.line + line}); !h.fillRow(current, fields) {
				continue
			}
		}
		if err := visit(current); err != nil {
			return err
		}
	}
}

// fillRow returns false for an empty row, and for the repeated header of concatenated files.
func (h *header) fillRow(r *row, fields []string) bool {
	fields[0] = strings.TrimPrefix(fields[0], byteOrderMark)
	isEmpty := true
	for index := range fields {
		value := strings.TrimSpace(fields[index])
		fields[index], isEmpty = value, isEmpty && value == ""
		switch {
		case value == "":
		case index >= len(h.names) || h.names[index] == "":
			r.err = fmt.Errorf("field %d, %s, has no column in the header; a value that contains %q must be in double quotes", index+1, grant.Quote(value), h.separator)
		case h.columns[index] != columnIgnored:
			r.values[h.columns[index]] = value
		}
	}
	return !isEmpty && !slices.Equal(fields, h.names)
}
