package importer

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"polaris.example/grantd/internal/model"
)

const (
	// maxTitleLines is how many lines may precede the header.
	maxTitleLines = 100
	separators    = ",;\t|"
	// minValueCount is the number of values that a grant needs: a subject, a resource, actions and an expiry.
	minValueCount = 4
	// maxTitleBytes bounds the title lines that are kept, to be searched for grants.
	maxTitleBytes = 64 << 10
)

// unnamedColumnPattern matches an empty name, and the name that pandas gives such a column when it reads a file.
var unnamedColumnPattern = regexp.MustCompile(`^(?:Unnamed: \d+(?:\.\d+)?)?$`)

// header describes the rows of a CSV file.
type header struct {
	line      int
	separator rune
	names     []string
	// columns is parallel to names. A column without a name is columnIgnored, and must be empty.
	columns []column
	// indexColumnCount counts the columns without a name before all others. They may hold a data frame's row numbers.
	indexColumnCount int
}

func newCSVReader(input io.Reader, separator rune) *csv.Reader {
	reader := csv.NewReader(input)
	reader.Comma = separator
	reader.FieldsPerRecord = -1
	reader.ReuseRecord = true
	// With tabs, trimming would remove the separator after an empty field.
	reader.TrimLeadingSpace = separator != '\t'
	return reader
}

// readHeader consumes the lines up to the first one that names a subject column, or resource and actions columns, among others.
func (f *Format) readHeader(input *bufio.Reader) (*header, error) {
	var titles [][]byte
	for lineNumber := 1; lineNumber <= maxTitleLines+1; lineNumber++ {
		line, err := readLine(input, lineNumber)
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		for _, separator := range separators {
			names, _ := newCSVReader(bytes.NewReader(line), separator).Read() // A title need not be valid CSV.
			hasColumn := func(c column) bool {
				return slices.ContainsFunc(names, func(name string) bool { return normalizeName(name) == normalizeName(columnNames[c]) })
			}
			if len(names) > 2 &&
				(hasColumn(columnSubject) || hasColumn(columnMemberGroup) || hasColumn(columnResource) && (hasColumn(columnActions) ||
					hasColumn(columnActionSets))) {
				result := &header{line: lineNumber, separator: separator, names: names}
				if err := f.mapColumns(result); err != nil {
					return nil, fmt.Errorf("line %d: %w", lineNumber, err)
				}
				return result, f.checkTitles(result, titles)
			}
		}
		titles = append(titles, bytes.Clone(line[:min(len(line), maxTitleBytes)]))
	}
	return nil, errors.New(`found no header such as "subject,resource,actions,expires_at", and no JSON object; ` +
		`the input must be CSV or JSON Lines, in UTF-8, or in UTF-16 with a byte order mark`)
}

// checkTitles refuses a grant above the header, where sorting the file's lines puts it, and where it would be dropped.
func (f *Format) checkTitles(h *header, titles [][]byte) error {
	for index, title := range titles {
		fields, err := newCSVReader(bytes.NewReader(title), h.separator).Read()
		if r := new(row); err == nil && f.fillRow(h, r, fields) {
			if _, err := f.parseRow(r); err == nil {
				return fmt.Errorf("line %d is a grant, but the header is in line %d; move the header above the rows", index+1, h.line)
			}
		}
	}
	return nil
}

func (f *Format) mapColumns(h *header) error {
	for index, name := range h.names {
		h.names[index] = strings.TrimSpace(name)
		meaning := columnIgnored
		if unnamedColumnPattern.MatchString(h.names[index]) && !f.isIgnored(h.names[index]) {
			h.names[index] = ""
		}
		if h.names[index] != "" {
			var err error
			if meaning, err = f.findColumn(h.names[index]); err != nil {
				return err
			}
		} else if index == h.indexColumnCount {
			h.indexColumnCount++
		}
		if meaning != columnIgnored && slices.Contains(h.columns, meaning) {
			return fmt.Errorf("the header has two columns for %s", columnNames[meaning])
		}
		h.columns = append(h.columns, meaning)
	}
	hasColumn := func(c column) bool { return slices.Contains(h.columns, c) }
	// The header needs one column of each list.
	required := [][]column{{columnSubject, columnGroup}, {columnResource}, {columnActions, columnActionSets}, {columnExpiresAt, columnTTL}}
	if (hasColumn(columnGroup) || hasColumn(columnMemberGroup)) &&
		!slices.ContainsFunc([]column{columnResource, columnActions, columnActionSets}, hasColumn) {
		required = [][]column{{columnGroup}, {columnSubject, columnMemberGroup}, {columnExpiresAt, columnTTL}}
	}
	for _, alternatives := range required {
		if !slices.ContainsFunc(alternatives, hasColumn) {
			return fmt.Errorf("the header has no column %q", columnNames[alternatives[0]])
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
			*current = row{line: h.line + line}
			if isHeader(fields) {
				if err := f.checkRepeatedHeader(h, &header{line: current.line, names: fields}); err != nil {
					return err
				}
				continue
			}
			if !f.fillRow(h, current, fields) {
				continue
			}
		}
		if err := visit(current); err != nil {
			return err
		}
	}
}

// isHeader reports whether a line among the rows names the columns again, as in concatenated files.
func isHeader(fields []string) bool {
	hasName := func(c column) bool {
		return slices.ContainsFunc(fields, func(field string) bool { return strings.EqualFold(trimField(field), columnNames[c]) })
	}
	return hasName(columnSubject) && hasName(columnResource) ||
		hasName(columnGroup) && (hasName(columnSubject) || hasName(columnResource) || hasName(columnMemberGroup))
}

// checkRepeatedHeader refuses other columns, because the rows below would be read by the first header.
func (f *Format) checkRepeatedHeader(first, repeated *header) error {
	if err := f.mapColumns(repeated); err != nil || !slices.Equal(first.columns, repeated.columns) {
		return fmt.Errorf("line %d is a header with other columns than line %d; import the two parts separately", repeated.line, first.line)
	}
	return nil
}

func trimField(field string) string {
	return strings.TrimSpace(strings.TrimPrefix(field, byteOrderMark))
}

// fillRow returns false for an empty row and for a comment.
func (f *Format) fillRow(h *header, r *row, fields []string) bool {
	valueCount := 0
	for index, field := range fields {
		value := trimField(field)
		switch {
		case value == "", index < h.indexColumnCount && strings.Trim(value, "0123456789") == "":
			continue
		case index >= len(h.names) || h.names[index] == "":
			r.err = fmt.Errorf(
				"field %d, %s, has no column in the header; a value that contains %q must be in double quotes",
				index+1,
				model.Quote(value),
				h.separator,
			)
		case h.columns[index] != columnIgnored:
			r.values[h.columns[index]] = value
		}
		valueCount++
	}
	// In a spreadsheet, people also put the marker into the subject's cell.
	if f.CommentRows == ImportCommentRows || !isComment(trimField(fields[0])) && !isComment(r.values[columnSubject]) {
		return valueCount > 0
	}
	r.err = fmt.Errorf("the row looks commented out; give --comment-rows %s, or --comment-rows %s if the marker is part of a value",
		SkipCommentRows, ImportCommentRows)
	return f.CommentRows != SkipCommentRows && (valueCount >= minValueCount || r.isMembership() && r.hasAnyValue(columnExpiresAt))
}
