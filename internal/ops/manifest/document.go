package manifest

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"sort"
	"strings"
	"unicode"
	"unicode/utf8"

	"go.yaml.in/yaml/v3"
	encoding "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// readDocument returns the root node of the one document in input, which is YAML or JSON.
func (p *parser) readDocument(input io.Reader) (*yaml.Node, error) {
	content, err := io.ReadAll(io.LimitReader(input, maxFileBytes+1))
	if err != nil {
		return nil, err
	}
	if len(content) > maxFileBytes {
		return nil, fmt.Errorf("the file exceeds the limit of %d MiB; split it into files with different owners", maxFileBytes>>20)
	}
	if content, _, err = transform.Bytes(encoding.BOMOverride(transform.Nop), content); err != nil {
		return nil, err
	}
	isJSON := json.Valid(content)
	if err := validateCharacters(content, isJSON); err != nil {
		return nil, err
	}
	var documents []*yaml.Node
	if isJSON {
		reader := &jsonReader{content: content, decoder: json.NewDecoder(bytes.NewReader(content)), line: 1}
		reader.decoder.UseNumber()
		if root, err := reader.readNode(); err != nil || !isAbsent(root) {
			return root, err
		}
	} else if documents, err = decodeDocuments(content); err != nil {
		return nil, locateSyntaxError(content, err)
	}
	switch len(documents) {
	case 0:
		return nil, errors.New(`the file is empty; expected at least a line such as "owner: payments"`)
	case 1:
		p.inspectSource(&sourceCursor{remaining: content, position: position{1, 1}}, "the file", documents[0].Content[0])
		return documents[0].Content[0], nil
	default:
		return nil, fmt.Errorf(`line %d: a second document starts here; remove its "---"`, documents[1].Line)
	}
}

// validateCharacters refuses what the YAML library would report without a line.
func validateCharacters(content []byte, isJSON bool) error {
	for cursor := (sourceCursor{remaining: content, position: position{1, 1}}); len(cursor.remaining) > 0; cursor.skipCharacter() {
		switch character, size := utf8.DecodeRune(cursor.remaining); {
		case character == utf8.RuneError && size == 1:
			return fmt.Errorf("line %d: the byte %#x is not valid UTF-8; save the file as UTF-8", cursor.line, cursor.remaining[0])
		case !isJSON && (unicode.IsControl(character) && !unicode.IsSpace(character) || strings.ContainsRune("\v\f\ufffe\uffff", character)):
			return fmt.Errorf("line %d: the control character %U is not allowed; remove it", cursor.line, character)
		}
	}
	return nil
}

// decodeDocuments returns the first two documents that are not empty.
func decodeDocuments(content []byte) (documents []*yaml.Node, _ error) {
	for decoder := yaml.NewDecoder(bytes.NewReader(content)); len(documents) < 2; {
		document := &yaml.Node{}
		if err := decoder.Decode(document); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		if !isAbsent(document.Content[0]) {
			documents = append(documents, document)
		}
	}
	return documents, nil
}

var syntaxErrorPrefixPattern = regexp.MustCompile(`^yaml: (line \d+: )?`)

// locateSyntaxError names the last line of the shortest prefix of content that fails with failure.
// The library names the line at which the enclosing list or mapping starts, or none.
func locateSyntaxError(content []byte, failure error) error {
	var lineEnds []int
	for cursor := (sourceCursor{remaining: content, position: position{1, 1}}); len(cursor.remaining) > 0; {
		cursor.advanceTo(position{cursor.line + 1, 1})
		lineEnds = append(lineEnds, len(content)-len(cursor.remaining))
	}
	lineIndex := sort.Search(len(lineEnds)-1, func(index int) bool {
		_, err := decodeDocuments(content[:lineEnds[index]])
		return err != nil && err.Error() == failure.Error()
	})
	return fmt.Errorf(`line %d: %s (indent with spaces, and quote a value that starts with "*", "!" or "@")`,
		lineIndex+1, syntaxErrorPrefixPattern.ReplaceAllString(failure.Error(), ""))
}

// jsonReader converts valid JSON to nodes. The YAML library refuses some of its escapes and white space.
type jsonReader struct {
	content []byte
	decoder *json.Decoder
	line    int
}

// readNode returns nil at the end of an array or an object.
func (r *jsonReader) readNode() (*yaml.Node, error) {
	start := r.decoder.InputOffset()
	token, err := r.decoder.Token()
	if err != nil {
		return nil, err
	}
	source := r.content[start:r.decoder.InputOffset()]
	r.line += bytes.Count(source, []byte("\n"))
	node := &yaml.Node{Kind: yaml.ScalarNode, Line: r.line}
	switch value := token.(type) {
	case json.Delim:
		if node.Kind = map[json.Delim]yaml.Kind{'{': yaml.MappingNode, '[': yaml.SequenceNode}[value]; node.Kind == 0 {
			return nil, nil
		}
		for {
			child, err := r.readNode()
			if child == nil {
				return node, err
			}
			if err != nil {
				return nil, err
			}
			node.Content = append(node.Content, child)
		}
	case string:
		const replacement = string(utf8.RuneError)
		if strings.Contains(value, replacement) && !bytes.Contains(source, []byte(replacement)) &&
			!bytes.Contains(bytes.ToLower(source), []byte(`\ufffd`)) {
			return nil, fmt.Errorf("line %d: a string has an escaped surrogate without its pair", r.line)
		}
		node.Tag, node.Style, node.Value = "!!str", yaml.DoubleQuotedStyle, value
	case nil:
		node.Value = "null"
	default:
		node.Value = fmt.Sprint(value)
	}
	return node, nil
}
