package importer

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"polaris.example/grantd/internal/model"
)

// jsonParser uses jsontext because encoding/json silently replaces invalid UTF-8,
// which would import a subject that the file does not name.
type jsonParser struct {
	format  *Format
	line    bytes.Buffer
	decoder jsontext.Decoder
}

// visitJSONLines calls visit for each line that is neither blank nor a comment.
func visitJSONLines(input *bufio.Reader, visit func(lineNumber int, line []byte) error) error {
	for lineNumber := 1; ; lineNumber++ {
		line, err := readLine(input, lineNumber)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		line = bytes.TrimSpace(bytes.TrimPrefix(line, []byte(byteOrderMark)))
		if len(line) == 0 || line[0] != '{' && isComment(string(line)) {
			continue
		}
		if err := visit(lineNumber, line); err != nil {
			return err
		}
	}
}

func (f *Format) readJSONLines(input *bufio.Reader, visit func(*row) error) error {
	parser, current := &jsonParser{format: f}, new(row)
	return visitJSONLines(input, func(lineNumber int, line []byte) error {
		*current = row{line: lineNumber}
		current.err = parser.parseObject(line, current)
		if _, isSyntaxError := errors.AsType[*jsontext.SyntacticError](current.err); isSyntaxError {
			current.err = fmt.Errorf("expected one whole JSON object on each line: %w", current.err)
		}
		return visit(current)
	})
}

func (p *jsonParser) parseObject(line []byte, r *row) error {
	p.line.Reset()
	p.line.Write(line)
	// isSet also detects names that differ only in spelling.
	p.decoder.Reset(&p.line, jsontext.AllowDuplicateNames(true))
	if token, err := p.decoder.ReadToken(); err != nil || token.Kind() != '{' {
		return errors.New(`expected one whole JSON object on each line; "jq -c '.[]'" converts an array`)
	}
	var isSet [columnCount]bool
	for {
		name, err := p.decoder.ReadToken()
		if err != nil {
			return err
		}
		if name.Kind() == '}' {
			break
		}
		meaning, err := p.format.findColumn(name.String())
		switch {
		case err != nil:
		case meaning == columnIgnored:
			err = p.decoder.SkipValue()
		case isSet[meaning]:
			err = fmt.Errorf("%s: occurs twice", columnNames[meaning])
		default:
			isSet[meaning], err = true, p.parseValue(meaning, r)
		}
		if err != nil {
			return err
		}
	}
	if offset := p.decoder.InputOffset(); offset < int64(len(line)) {
		return fmt.Errorf("unexpected text after the object, at byte %d; expected one object on each line", offset+1)
	}
	return nil
}

func (p *jsonParser) parseValue(meaning column, r *row) error {
	token, err := p.decoder.ReadToken()
	switch kind := token.Kind(); {
	case err != nil || kind == 'n':
		return err
	case kind == '"' || kind == '0':
		r.values[meaning] = token.String()
		return checkNoPadding(meaning, r.values[meaning])
	case kind != '[' || meaning != columnActions && meaning != columnActionSets:
		return fmt.Errorf("%s: found %s, expected a string", columnNames[meaning], token)
	}
	for r.lists[meaning] = []string{}; ; r.lists[meaning] = append(r.lists[meaning], token.String()) {
		if token, err = p.decoder.ReadToken(); err != nil || token.Kind() == ']' {
			return err
		}
		if token.Kind() != '"' {
			return fmt.Errorf("%s: found %s in the list, expected a string", columnNames[meaning], token)
		}
		if err := checkNoPadding(meaning, token.String()); err != nil {
			return err
		}
	}
}

// checkNoPadding refuses a name that is legal but is more likely a mistake. CSV cannot express one.
func checkNoPadding(meaning column, value string) error {
	if meaning != columnReason && value != strings.TrimSpace(value) {
		return fmt.Errorf("%s: %s starts or ends with white space", columnNames[meaning], model.Quote(value))
	}
	return nil
}
