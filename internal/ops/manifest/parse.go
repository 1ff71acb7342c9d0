package manifest

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"polaris.example/grantd/internal/base/duration"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/validation"
)

const (
	maxFileBytes = 64 << 20
	// maxValueCount bounds the values of a file after the expansion of its aliases and its lists of subjects.
	maxValueCount = 5_000_000
	// maxErrorCount bounds the errors that one failure lists.
	maxErrorCount = 20
)

// File is a parsed configuration file.
type File struct {
	Owner string
	Items []Item
	// Fixtures stand for what others manage, such as the groups from SCIM. Only the assertions use them.
	Fixtures   []Item
	Assertions []Assertion
	// omittedApprovals has the Spec of each entitlement that is declared without required_approvals.
	omittedApprovals map[proto.Message]bool
}

// TimeParser converts the text of a timestamp.
type TimeParser func(text string) (time.Time, error)

type parser struct {
	parseTime  TimeParser
	defaultTTL *durationpb.Duration
	valueCount int
	errors     errorList
	// foldedPositions has the start of each scalar whose lines YAML joins.
	foldedPositions  map[position]bool
	omittedApprovals map[proto.Message]bool
}

// errorList keeps the errors of the lowest lines.
type errorList struct {
	errors []lineError
	count  int
}

type lineError struct {
	line int
	err  error
}

func (l *errorList) addError(line int, format string, arguments ...any) {
	l.count++
	l.errors = append(l.errors, lineError{line, fmt.Errorf(format, arguments...)})
	slices.SortStableFunc(l.errors, func(a, b lineError) int { return cmp.Compare(a.line, b.line) })
	l.errors = l.errors[:min(len(l.errors), maxErrorCount)]
}

func (l *errorList) joinErrors() error {
	var errs []error
	for _, failure := range l.errors {
		if failure.line != 0 {
			failure.err = fmt.Errorf("line %d: %w", failure.line, failure.err)
		}
		errs = append(errs, failure.err)
	}
	if l.count > len(errs) {
		errs = append(errs, fmt.Errorf("and %d more errors", l.count-len(errs)))
	}
	return errors.Join(errs...)
}

// ParseFile reads YAML or JSON. It checks the structure; only a state machine can check the values.
func ParseFile(input io.Reader, parseTime TimeParser) (*File, error) {
	file := &File{omittedApprovals: map[proto.Message]bool{}}
	p := &parser{parseTime: parseTime, foldedPositions: map[position]bool{}, omittedApprovals: file.omittedApprovals}
	root, err := p.readDocument(input)
	if err != nil {
		return nil, err
	}
	members := p.parseMapping(root, append([]string{"owner", "default_ttl", "fixtures", "tests"}, listSections()...))
	if owner := members["owner"]; owner != nil {
		file.Owner = p.parseText("owner", owner)
		if failure := validation.ValidateName("owner", file.Owner); failure != nil && file.Owner != "" {
			p.errors.addError(owner.Line, "%s", failure.Message)
		}
	} else if members != nil {
		p.errors.addError(root.Line, `owner is required: a name that no other file has, such as "owner: payments"`)
	}
	if node := members["default_ttl"]; node != nil {
		p.defaultTTL = durationpb.New(p.parseDuration("default_ttl", node))
	}
	file.Items = p.parseSections(members)
	if node := members["fixtures"]; !isAbsent(node) {
		file.Fixtures = p.parseSections(p.parseMapping(node, listSections()))
	}
	for _, node := range p.parseSection("tests", members["tests"]) {
		file.Assertions = append(file.Assertions, p.parseAssertion(node))
	}
	return file, p.errors.joinErrors()
}

func listSections() (names []string) {
	for _, kind := range Kinds {
		names = append(names, kind.Name+"s")
	}
	return names
}

func isAbsent(node *yaml.Node) bool { return node == nil || node.ShortTag() == "!!null" }

// resolveNode follows an alias. It returns nil once the file has exceeded maxValueCount.
func (p *parser) resolveNode(node *yaml.Node) *yaml.Node {
	if !p.countValues(node.Line, 1) {
		return nil
	}
	return cmp.Or(node.Alias, node)
}

func (p *parser) countValues(line, count int) (isWithinLimit bool) {
	if p.valueCount <= maxValueCount && p.valueCount+count > maxValueCount {
		p.errors.addError(line, "the file exceeds the limit of %d values, with its aliases and lists of subjects expanded", maxValueCount)
	}
	p.valueCount += count
	return p.valueCount <= maxValueCount
}

// parseMapping returns the members of node by their element of names, or nil if node is no mapping.
// A key may differ from its name in letter case, and have "-" for "_".
func (p *parser) parseMapping(node *yaml.Node, names []string) map[string]*yaml.Node {
	if node = p.resolveNode(node); node == nil {
		return nil
	}
	if node.Kind != yaml.MappingNode || len(node.Content) > 4*len(names) {
		p.errors.addError(node.Line, "expected a mapping with some of the keys %s", FormatList(names))
		return nil
	}
	var decoded map[string]yaml.Node
	if err := node.Decode(&decoded); err != nil { // This expands "<<", and refuses a repeated key.
		p.errors.addError(node.Line, "%s", strings.Join(strings.Fields(strings.TrimPrefix(err.Error(), "yaml: unmarshal errors:")), " "))
		return nil
	}
	members := map[string]*yaml.Node{}
	for _, key := range slices.Sorted(maps.Keys(decoded)) {
		name, value := strings.ReplaceAll(strings.ToLower(key), "-", "_"), decoded[key]
		switch {
		case !slices.Contains(names, name):
			p.errors.addError(findKeyLine(node, key), "unknown key %s; expected one of %s", model.Quote(key), FormatList(names))
		case members[name] != nil:
			p.errors.addError(findKeyLine(node, key), "the key %s is repeated", name)
		default:
			members[name] = &value
		}
	}
	return members
}

func findKeyLine(mapping *yaml.Node, key string) int {
	for pair := range slices.Chunk(mapping.Content, 2) {
		if pair[0].Value == key {
			return pair[0].Line
		}
	}
	return mapping.Line
}

// parseList takes a single value for a list of one.
func (p *parser) parseList(node *yaml.Node) []*yaml.Node {
	if resolved := p.resolveNode(node); resolved == nil {
		return nil
	} else if resolved.Kind == yaml.SequenceNode {
		return resolved.Content
	}
	return []*yaml.Node{node}
}

func (p *parser) parseSection(name string, node *yaml.Node) []*yaml.Node {
	if isAbsent(node) {
		return nil
	}
	if cmp.Or(node.Alias, node).Kind != yaml.SequenceNode {
		p.errors.addError(node.Line, `%s: expected a list, whose items each start with "- "`, name)
		return nil
	}
	return p.parseList(node)
}

// parseText returns a scalar as it is written, so that "no" and "007" stay text. It refuses an empty one,
// because a template that lost the value of a condition would otherwise widen a grant.
func (p *parser) parseText(name string, node *yaml.Node) string {
	switch node = p.resolveNode(node); {
	case node == nil:
	case node.Kind != yaml.ScalarNode:
		p.errors.addError(node.Line, `%s: expected a single value; quote one that contains ": " or starts with "[" or "{"`, name)
	case node.Style&yaml.TaggedStyle != 0 && node.Tag != "!!str":
		if strings.HasPrefix(node.Tag, "!!") { // inspectSource has refused any other tag.
			p.addTagError(node.Line, name, node.Tag)
		}
	case !isAbsent(node) && node.Value != "":
		if cause := p.findMisreading(name, node); cause != "" {
			p.errors.addError(node.Line, "%s: %s %s", name, model.Quote(node.Value), cause)
		}
		return node.Value
	case !MayBeEmpty(name):
		p.errors.addError(node.Line, "%s has no value; set one, or remove the key", name)
	}
	return ""
}

func (p *parser) parseDuration(name string, node *yaml.Node) time.Duration {
	text := p.parseText(name, node)
	value, err := duration.Parse(text)
	if err != nil && text != "" {
		p.errors.addError(node.Line, "%s: %s: %w", name, model.Quote(text), err)
	}
	return value
}

func (p *parser) parseSections(members map[string]*yaml.Node) (items []Item) {
	for _, kind := range Kinds {
		for _, node := range p.parseSection(kind.Name+"s", members[kind.Name+"s"]) {
			items = append(items, p.parseItems(kind, node)...)
		}
	}
	return items
}

// parseItems returns one item, or one for each element if its subject is a list.
func (p *parser) parseItems(kind *Kind, node *yaml.Node) (items []Item) {
	item := kind.NewItem()
	item.Line = node.Line
	message, previousValueCount := item.Spec.ProtoReflect(), p.valueCount
	members := p.parseMapping(node, listFieldNames(message))
	subjects := members["subject"]
	delete(members, "subject")
	p.setFields(message, members)
	if kind == Entitlement && members["required_approvals"] == nil {
		p.omittedApprovals[item.Spec] = true
	}
	if ttl := message.Descriptor().Fields().ByName("ttl"); ttl != nil && p.defaultTTL != nil &&
		members["ttl"] == nil && members["expires_at"] == nil {
		message.Set(ttl, protoreflect.ValueOfMessage(p.defaultTTL.ProtoReflect()))
	}
	if subjects == nil {
		return []Item{item}
	}
	itemValueCount := p.valueCount - previousValueCount
	for index, subject := range p.parseList(subjects) {
		if index > 0 && !p.countValues(subject.Line, itemValueCount) {
			break
		}
		expanded := Item{kind, proto.Clone(item.Spec), item.Line}
		if subject != subjects {
			expanded.Line = subject.Line
		}
		expanded.Spec.ProtoReflect().Set(message.Descriptor().Fields().ByName("subject"), protoreflect.ValueOf(p.parseText("subject", subject)))
		items = append(items, expanded)
	}
	return items
}

func listFieldNames(message protoreflect.Message) (names []string) {
	for _, field := range ListFields(message.Descriptor()) {
		names = append(names, field.TextName())
	}
	return names
}

func (p *parser) setFields(message protoreflect.Message, members map[string]*yaml.Node) {
	for _, name := range slices.Sorted(maps.Keys(members)) {
		field, node := message.Descriptor().Fields().ByTextName(name), members[name]
		if !field.IsList() {
			message.Set(field, p.parseValue(field, message.NewField(field), node))
			continue
		}
		list := message.Mutable(field).List()
		for _, element := range p.parseList(node) {
			list.Append(p.parseValue(field, list.NewElement(), element))
		}
		if err := ValidateLength(field, list.Len()); err != nil {
			p.errors.addError(node.Line, "%s %w", name, err)
		}
	}
}

// parseValue returns zero after an error.
func (p *parser) parseValue(field protoreflect.FieldDescriptor, zero protoreflect.Value, node *yaml.Node) protoreflect.Value {
	if IsObject(field) {
		members := map[string]*yaml.Node{"resource": node} // A scope can be only its pattern.
		if field.Name() != "scopes" || cmp.Or(node.Alias, node).Kind != yaml.ScalarNode {
			members = p.parseMapping(node, listFieldNames(zero.Message()))
		}
		p.setFields(zero.Message(), members)
		return zero
	}
	text := p.parseText(field.TextName(), node)
	if text == "" {
		return zero
	}
	value, err := ParseValue(field, text, p.parseTime)
	if err != nil {
		p.errors.addError(node.Line, "%s: %s: %w", field.Name(), model.Quote(text), err)
		return zero
	}
	return value
}

// MayBeEmpty is true for the fields whose omission changes no access.
func MayBeEmpty(name string) bool { return name == "description" || name == "reason" }

// ValidateLength refuses an empty list that would give more access than any other.
func ValidateLength(field protoreflect.FieldDescriptor, length int) error {
	if length == 0 && field.Name() == "scopes" {
		return errors.New("is empty; a role without that key applies to all resources")
	}
	return nil
}

// ParseValue converts the text of one value of a field for which IsObject is false.
func ParseValue(field protoreflect.FieldDescriptor, text string, parseTime TimeParser) (protoreflect.Value, error) {
	switch {
	case field.Kind() == protoreflect.BoolKind:
		var value bool
		if yaml.Unmarshal([]byte(text), &value) != nil {
			return protoreflect.Value{}, errors.New("expected true or false")
		}
		return protoreflect.ValueOfBool(value), nil
	case field.Kind() == protoreflect.Uint32Kind:
		value, err := strconv.ParseUint(text, 10, 32)
		if err != nil {
			return protoreflect.Value{}, errors.New("expected a whole number that is not negative")
		}
		return protoreflect.ValueOfUint32(uint32(value)), nil
	case field.Message() == nil:
		return protoreflect.ValueOfString(text), nil
	case field.Message().Name() == "Duration":
		value, err := duration.Parse(text)
		return protoreflect.ValueOfMessage(durationpb.New(value).ProtoReflect()), err
	default:
		value, err := parseTime(text)
		return protoreflect.ValueOfMessage(timestamppb.New(value).ProtoReflect()), err
	}
}
