package codec

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/audit"
)

const (
	// JSONCostFactor is roughly how many bytes of protobuf take as long to decode as one of JSON.
	JSONCostFactor = 4

	byteOrderMark = "\xef\xbb\xbf"
	// maxJSONDepth limits nesting. The deepest valid request, a batch of checks with contexts, has 11 levels.
	maxJSONDepth = 16
	// maxQuotedBytes limits how much of a request an error message repeats.
	maxQuotedBytes = 200
)

// JSON is the protobuf JSON mapping with snake_case names and explicit default values.
type JSON struct{ reserver MemoryReserver }

// Decode implements Format. An empty body is an empty message.
func (j JSON) Decode(data []byte, message proto.Message) *apierror.Error {
	data = bytes.TrimPrefix(data, []byte(byteOrderMark))
	if len(bytes.TrimSpace(data)) == 0 {
		return nil
	}
	if err := validateJSONSize(data, message, j.reserver); err != nil {
		return err
	}
	if err := protojson.Unmarshal(data, message); err != nil {
		return locateJSONError(data, message.ProtoReflect(), err)
	}
	return validateSelectors(data, message)
}

// Append implements Format. It removes the white space that protojson varies
// between builds, so that every replica answers a retry with the same bytes.
func (j JSON) Append(buffer []byte, message proto.Message) ([]byte, error) {
	if batch, isBatch := message.(*pb.BatchWriteResponse); isBatch {
		return j.appendResults(buffer, batch)
	}
	encoded, err := audit.MarshalJSON(protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}, message)
	if err != nil {
		return buffer, err
	}
	output := bytes.NewBuffer(buffer)
	err = json.Compact(output, encoded)
	return output.Bytes(), err
}

// appendResults encodes one result at a time, because protojson allocates several times the size of what it encodes.
func (j JSON) appendResults(buffer []byte, batch *pb.BatchWriteResponse) (_ []byte, err error) {
	buffer = append(slices.Grow(buffer, 2*batch.SizeVT()), `{"results":[`...)
	for index, result := range batch.GetResults() {
		if index > 0 {
			buffer = append(buffer, ',')
		}
		if buffer, err = j.Append(buffer, result); err != nil {
			return buffer, err
		}
	}
	return append(buffer, "]}"...), nil
}

// validateJSONSize enforces the limits on items and nesting in one pass without
// allocation, and then reserves the decoded size. It leaves syntax errors to the decoder.
func validateJSONSize(data []byte, message proto.Message, reserver MemoryReserver) *apierror.Error {
	objectBytes, valueBytes := decodedObjectBytes, decodedJSONValueBytes
	if _, lacksContexts := message.(*pb.BatchWriteRequest); lacksContexts {
		objectBytes, valueBytes = decodedMessageBytes, decodedItemBytes
	}
	var commaCounts [maxJSONDepth + 1]int
	var topLevelField, lastString []byte
	var contexts contextMeter
	depth, valueCount, decodedBytes := 0, 0, 0
	for offset := 0; offset < len(data); offset++ {
		switch data[offset] {
		case '"':
			start := offset + 1
			for offset++; offset < len(data) && data[offset] != '"'; offset++ {
				if data[offset] == '\\' {
					offset++
				}
			}
			if lastString = data[start:min(offset, len(data))]; depth == 1 && offset < len(data) {
				topLevelField = lastString
			}
		case '{', '[':
			if depth++; depth > maxJSONDepth {
				return apierror.NewForField(apierror.LimitExceeded, bodyField, "exceeds the nesting limit of %d levels", maxJSONDepth)
			}
			commaCounts[depth] = 0
			contexts.openValue(lastString, depth, decodedBytes)
			// No comma precedes the first element.
			if decodedBytes += valueBytes; data[offset] == '{' {
				decodedBytes += objectBytes
			} else {
				decodedBytes += decodedItemBytes
			}
		case '}', ']':
			if err := contexts.closeValue(depth, decodedBytes); err != nil {
				return err
			}
			depth = max(depth-1, 0)
		case ',':
			if commaCounts[depth]++; depth == 2 && commaCounts[depth] >= MaxBatchItems {
				return newItemLimitError(truncateText(string(topLevelField)))
			}
			if valueCount++; valueCount > maxValueCount {
				return newValueLimitError()
			}
			lastString, decodedBytes = nil, decodedBytes+valueBytes
		}
	}
	return reserver.reserveDecodedBytes(decodedBytes)
}

// locateJSONError returns an error that names the field for which protojson
// refused data with cause. protojson reports only a line and a column, in text
// that it does not keep stable, so the fields are decoded again one at a time.
// partial is what protojson had decoded; the items of its lists are valid, and are skipped.
func locateJSONError(data []byte, partial protoreflect.Message, cause error) *apierror.Error {
	descriptor := partial.Descriptor()
	var values map[string]json.RawMessage
	err := json.Unmarshal(data, &values)
	if syntaxError, found := errors.AsType[*json.SyntaxError](err); found {
		return apierror.NewInvalid(bodyField, "malformed JSON at byte %d: %v", syntaxError.Offset, syntaxError)
	}
	if values == nil {
		return newJSONValueError(bodyField, data, "an object")
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		field := descriptor.Fields().ByTextName(name)
		if field == nil {
			field = descriptor.Fields().ByJSONName(name)
		}
		if field == nil {
			return apierror.NewInvalid(truncateText(name), "unknown field %s; expected one of: %s",
				model.Quote(name), joinFieldNames(descriptor))
		}
		if err := locateJSONFieldError(values[name], field, partial); err != nil {
			return err
		}
	}
	// Each field is valid by itself: a name is repeated, or a oneof is set twice.
	return apierror.NewInvalid(bodyField, "%s", truncateText(cause.Error()))
}

func locateJSONFieldError(value json.RawMessage, field protoreflect.FieldDescriptor, partial protoreflect.Message) *apierror.Error {
	if string(value) == "null" {
		return nil
	}
	if !field.IsList() {
		return locateJSONValueError(field.TextName(), value, field)
	}
	var items []json.RawMessage
	if json.Unmarshal(value, &items) != nil {
		return newJSONValueError(field.TextName(), value, "an array")
	}
	for index := partial.Get(field).List().Len(); index < len(items); index++ {
		if err := locateJSONValueError(formatItemPath(field.TextName(), index), items[index], field); err != nil {
			return err
		}
	}
	return nil
}

// locateJSONValueError decodes value as field, or as one item of field if that is a list.
func locateJSONValueError(path string, value json.RawMessage, field protoreflect.FieldDescriptor) *apierror.Error {
	prefix, suffix := `{"`+field.TextName()+`":`, "}"
	if field.IsList() {
		prefix, suffix = prefix+"[", "]}"
	}
	err := protojson.Unmarshal(slices.Concat([]byte(prefix), value, []byte(suffix)), newEmptyMessage(field.ContainingMessage()).Interface())
	if err == nil {
		return nil
	}
	if expected := describeJSONScalar(field); expected != "" {
		return newJSONValueError(path, value, expected)
	}
	return prefixField(path, locateJSONError(value, newEmptyMessage(field.Message()), err))
}

// newEmptyMessage prefers the generated type, because a dynamic message takes several times the reserved memory.
func newEmptyMessage(descriptor protoreflect.MessageDescriptor) protoreflect.Message {
	if generated, err := protoregistry.GlobalTypes.FindMessageByName(descriptor.FullName()); err == nil {
		return generated.New()
	}
	return dynamicpb.NewMessage(descriptor)
}

// describeJSONScalar describes the values of field, or returns "" if they are objects.
func describeJSONScalar(field protoreflect.FieldDescriptor) string {
	switch field.Kind() {
	case protoreflect.MessageKind:
		switch field.Message().FullName() {
		case structTypeName:
			return `an object with distinct keys, such as {"mfa": true}`
		case "google.protobuf.Duration":
			return `a duration in seconds, such as "900s"`
		case "google.protobuf.Timestamp":
			return `an RFC 3339 timestamp, such as "2030-01-02T15:04:05Z"`
		}
		return ""
	case protoreflect.EnumKind:
		values := field.Enum().Values()
		names := make([]string, values.Len())
		for index := range names {
			names[index] = string(values.Get(index).Name())
		}
		return "one of: " + strings.Join(names, ", ")
	case protoreflect.StringKind:
		return "a UTF-8 string"
	case protoreflect.BytesKind:
		return "a base64 string"
	default:
		return "a value of type " + field.Kind().String()
	}
}

func joinFieldNames(descriptor protoreflect.MessageDescriptor) string {
	names := make([]string, descriptor.Fields().Len())
	for index := range names {
		names[index] = descriptor.Fields().Get(index).TextName()
	}
	return strings.Join(names, ", ")
}

func newJSONValueError(path string, value []byte, expected string) *apierror.Error {
	return apierror.NewInvalid(path, "invalid value %s; expected %s", truncateText(aliasString(value)), expected)
}

// truncateText returns a bounded copy of text that is valid UTF-8, as every string in a response must be.
func truncateText(text string) string {
	if len(text) > maxQuotedBytes {
		text = text[:maxQuotedBytes] + "..."
	}
	return strings.Clone(strings.ToValidUTF8(text, "\uFFFD"))
}
