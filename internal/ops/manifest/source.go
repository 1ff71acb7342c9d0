package manifest

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"go.yaml.in/yaml/v3"

	"polaris.example/grantd/internal/model"
)

// This file refuses valid YAML whose value differs from what its author sees.

// lineBreaks are those that the YAML library counts.
const lineBreaks = "\n\r\u0085\u2028\u2029"

// position counts lines and characters from 1, as yaml.Node does.
type position struct{ line, column int }

// sourceCursor moves forward through the text of a file.
type sourceCursor struct {
	position
	remaining []byte
}

func (c *sourceCursor) skipCharacter() {
	character, size := utf8.DecodeRune(c.remaining)
	c.remaining = c.remaining[size:]
	if strings.ContainsRune(lineBreaks, character) && (character != '\r' || !bytes.HasPrefix(c.remaining, []byte("\n"))) {
		c.position = position{c.line + 1, 1}
	} else {
		c.column++
	}
}

func (c *sourceCursor) advanceTo(target position) {
	for len(c.remaining) > 0 && (c.line < target.line || c.line == target.line && c.column < target.column) {
		c.skipCharacter()
	}
}

const separatorSyntax = `(?:[\s` + lineBreaks + `]|#[^` + lineBreaks + `]*)*`

var (
	// propertiesPattern matches the anchor and the tag that precede a value. Its group is the tag.
	propertiesPattern = regexp.MustCompile(`^(?:&[\w-]+` + separatorSyntax + `|(![^\s` + lineBreaks + `]*)` + separatorSyntax + `){0,2}`)
	// singleLineQuotePattern matches a quoted scalar that ends on its first line.
	singleLineQuotePattern = regexp.MustCompile(
		`^(?:"(?:[^"\\` + lineBreaks + `]|\\[^` + lineBreaks + `])*"|'(?:[^'` + lineBreaks + `]|'')*'(?:[^']|$))`)
	// expressionTokenPattern matches the string literals of CEL, and the start of a comment outside them.
	expressionTokenPattern = regexp.MustCompile(
		`(?s)[rR](?:""".*?"""|'''.*?'''|"[^"]*"|'[^']*')|"""(?:\\.|.)*?"""|'''(?:\\.|.)*?'''|"(?:\\.|[^"\\])*"|'(?:\\.|[^'\\])*'|//`)
	// subjectListPattern matches two subjects with prefixes, such as "user:alice user:bob".
	subjectListPattern = regexp.MustCompile(`:\S*\s+(- )?\w+:`)
)

// inspectSource visits node and its descendants in the order of the text. name is the nearest key.
// It refuses the tags that the library drops, and records the scalars whose lines the library joins.
func (p *parser) inspectSource(cursor *sourceCursor, name string, node *yaml.Node) {
	start := position{node.Line, node.Column}
	cursor.advanceTo(start)
	source, tag := cursor.remaining, ""
	if len(source) > 0 && (source[0] == '&' || source[0] == '!') {
		match := propertiesPattern.FindSubmatch(source)
		source, tag = source[len(match[0]):], string(match[1])
	}
	// The tag at the start of a mapping without braces can be that of its first key.
	isTagOfKey := node.Kind == yaml.MappingNode && node.Style == 0 && len(node.Content) > 0 && node.Content[0].Line == node.Line
	if tag != "" && !isTagOfKey && (node.Style&yaml.TaggedStyle == 0 || !strings.HasPrefix(node.Tag, "!!")) {
		p.addTagError(node.Line, name, tag)
	}
	if node.Kind == yaml.ScalarNode && isFolded(node, source) {
		p.foldedPositions[start] = true
	}
	for index, child := range node.Content {
		if node.Kind == yaml.MappingNode {
			name = node.Content[index&^1].Value
		}
		p.inspectSource(cursor, name, child)
	}
}

func (p *parser) addTagError(line int, name, tag string) {
	p.errors.addError(line, `%s: %s is read as a YAML tag; quote a value that starts with "!"`, name, model.Quote(tag))
}

func isUnquoted(node *yaml.Node) bool { return node.Style&^yaml.TaggedStyle == 0 }

// isFolded reports whether the library may have replaced a line break of a scalar with a space. source starts at the scalar's value.
func isFolded(node *yaml.Node, source []byte) bool {
	switch {
	case isUnquoted(node):
		return !bytes.HasPrefix(source, []byte(node.Value))
	case node.Style&(yaml.SingleQuotedStyle|yaml.DoubleQuotedStyle) != 0:
		return strings.Contains(node.Value, " ") && !singleLineQuotePattern.Match(source)
	default:
		return node.Style&yaml.FoldedStyle != 0
	}
}

// identifierFields have names that are matched exactly, so a typing error in one makes its item apply to nothing.
var identifierFields = []string{
	"action", "action_sets", "actions", "condition", "delegates", "except_groups", "group", "groups", "member_group", "name",
	"name_prefix", "required_groups", "resource", "stored_groups", "subject", "subjects",
}

// findMisreading returns why the scalar of the field name is probably not the one value that its author meant, or "".
func (p *parser) findMisreading(name string, node *yaml.Node) string {
	const listAdvice = `; write a list as [a, b], or quote the value if it is one name`
	text, hasJoinedLines := node.Value, p.foldedPositions[position{node.Line, node.Column}]
	firstCharacter, _ := utf8.DecodeRuneInString(text)
	switch {
	case name == "expression" && hasJoinedLines && slices.Contains(expressionTokenPattern.FindAllString(text, -1), "//"):
		return `has a comment, which would also remove the following lines, because YAML joins them; start the value with "|"`
	case name == "expression" || MayBeEmpty(name) || !isUnquoted(node):
	case hasJoinedLines:
		return `continues on the next line; start each element of a list with "- " in the same column, or quote the value`
	case !slices.Contains(identifierFields, name):
	case unicode.Is(unicode.Quotation_Mark, firstCharacter):
		return `starts with a typographic quotation mark; use " instead`
	case firstCharacter == '-':
		return `starts with "-"; put a space after the dash of a list, or quote the value`
	case strings.Contains(text, ", ") || strings.HasSuffix(text, ",") || name == "resource" && strings.Contains(text, ","):
		if name == "resource" {
			return "has a comma; declare one item for each resource, or quote the value if it is one name"
		}
		return "has a comma" + listAdvice
	case (name == "action" || name == "actions") && strings.ContainsFunc(text, unicode.IsSpace),
		strings.HasPrefix(name, "subject") && subjectListPattern.MatchString(text):
		return "has white space" + listAdvice
	}
	return ""
}
